package com.dinvale.modelpool.core.routing.selection;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses among routable replicas of one model, without visiting all of them. journal/dispatch.md compares strategies. */
interface DispatchStrategy {
    void addReplica(Replica replica);

    void removeReplica(Replica replica);

    /** Returns the best target that {@code criteria} accepts, or null if there is none now. Reserves nothing. */
    @Nullable
    Target selectTarget(ReplicaCriteria criteria, long nowNanos);

    /** Returns the target for an attempt that must go to the routable {@code replica}. */
    @Nullable
    Target evaluateReplica(Replica replica, ReplicaCriteria criteria, long nowNanos);

    /** The replica's counters include the attempt. */
    void onAttemptSent(Target target, long nowNanos);

    /** The replica's counters no longer include the attempt. The replica may have been removed. */
    void onAttemptEnded(Target target, SlotReport report, long nowNanos);

    /** Returns the best target among a few adjacent {@code replicas}, from a random index. */
    default @Nullable Target sampleReplicas(
            IndexedSet<Replica> replicas, ReplicaCriteria criteria, long nowNanos, RandomGenerator random) {
        Target best = null;
        int offset = replicas.size() == 0 ? 0 : random.nextInt(replicas.size());
        for (int index = 0; index < Math.min(THRESHOLDS.sampleCount(), replicas.size()); index++) {
            Replica replica = replicas.get((offset + index) % replicas.size());
            if (criteria.acceptsReplica(replica, nowNanos)) {
                best = Target.selectBetter(evaluateReplica(replica, criteria, nowNanos), best);
            }
        }
        return best;
    }
}
