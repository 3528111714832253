package com.dinvale.modelpool.core.routing;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses among the routable replicas of one model. A choice must not visit all of them. */
interface DispatchStrategy<P> {
    int SAMPLE_COUNT = 8;

    void addReplica(Replica<P> replica);

    void removeReplica(Replica<P> replica);

    /** Returns the best target that {@code call} accepts, or null if there is none now. Reserves nothing. */
    @Nullable
    Target<P> selectTarget(Call<P> call, long nowNanos);

    /** Returns the target for an attempt that must go to the routable {@code replica}. */
    Target<P> evaluateReplica(Replica<P> replica, long nowNanos);

    /** Called after the replica's counters include {@code attempt}. */
    void onAttemptSent(Attempt<P> attempt);

    /** The worker expects to start {@code attempt} in {@code waitNanos}. */
    default void onAttemptAccepted(Attempt<P> attempt, long waitNanos) {}

    /** Called after the replica's counters reflect the worker's reply. The replica may have been removed. */
    void onAttemptEnded(Attempt<P> attempt);

    default void onIdleToken(Replica<P> replica, long nowNanos) {}

    /** Returns the best target among a few adjacent {@code replicas}, from a random index. */
    default @Nullable Target<P> sampleReplicas(
            IndexedSet<Replica<P>> replicas, Call<P> call, long nowNanos, RandomGenerator random) {
        Target<P> best = null;
        int offset = replicas.size() == 0 ? 0 : random.nextInt(replicas.size());
        for (int index = 0; index < Math.min(SAMPLE_COUNT, replicas.size()); index++) {
            Replica<P> replica = replicas.get((offset + index) % replicas.size());
            if (call.acceptsReplica(replica, nowNanos)) {
                best = evaluateReplica(replica, nowNanos).selectBetter(best);
            }
        }
        return best;
    }
}
