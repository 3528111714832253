package com.dinvale.modelpool.core.routing.selection;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.routing.state.ModelContext;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * For models that run on shared slots: starts an attempt on an idle slot, or queues it where the backlog is least.
 *
 * <p>Every reply reports the worker's backlog, so a gateway knows most about the replicas that answered it last. It
 * prefers those that reported an idle slot, then those with capacity in a shallow queue, and samples the others. Each
 * gateway thus refills the slots that it has just vacated, and the gateways divide the pool without communicating.
 */
sealed class BacklogStrategy implements DispatchStrategy permits SubsetStrategy {
    final ModelContext model;
    private final IndexedSet<Replica> replicas = new IndexedSet<>();
    private final IndexedSet<Replica> reservedReplicas = new IndexedSet<>();
    private final Map<Replica, ForeignBacklog> backlogs = new HashMap<>();
    private final SequencedSet<Replica> idleReplicas = new LinkedHashSet<>();
    private final SequencedSet<Replica> shallowReplicas = new LinkedHashSet<>();

    BacklogStrategy(ModelContext model) {
        this.model = model;
    }

    @Override
    public void addReplica(Replica replica) {
        replicas.add(replica);
        idleReplicas.add(replica);
        if (replica.slots.reserved()) {
            reservedReplicas.add(replica);
        }
    }

    @Override
    public void removeReplica(Replica replica) {
        replicas.remove(replica);
        reservedReplicas.remove(replica);
        backlogs.remove(replica);
        idleReplicas.remove(replica);
        shallowReplicas.remove(replica);
    }

    @Override
    public @Nullable Target selectTarget(ReplicaCriteria criteria, long nowNanos) {
        if (model.isStarved(nowNanos)) {
            // A backlog does not show the requests of other models that will arrive and go first.
            Target reserved = sampleReplicas(reservedReplicas, criteria, nowNanos, model.gateway.random);
            if (reserved != null && !reserved.replica().health.isSuspect() && reserved.isShallow(replicas.size())) {
                return reserved;
            }
        }
        Target best = selectFirst(idleReplicas.reversed(), criteria, nowNanos);
        if (best == null || !best.isIdle()) {
            best = Target.selectBetter(selectFirst(shallowReplicas.reversed(), criteria, nowNanos), best);
            best = Target.selectBetter(sampleReplicas(replicas, criteria, nowNanos, model.gateway.random), best);
        }
        // The belief that a slot is idle may be stale. A refusal costs a round trip, but a wrong belief a service time.
        if (best != null
                && best.isIdle()
                && model.getPolicy().getPriority() != Priority.BULK
                && criteria.getRefusalCount() < THRESHOLDS.maxStandardRefusals()) {
            return new Target(
                    best.replica(), DispatchMode.START_ANY, 0, 0, 2 * model.gateway.roundTrip.getMeanNanos(), 0);
        }
        return best;
    }

    private @Nullable Target selectFirst(SequencedSet<Replica> candidates, ReplicaCriteria criteria, long nowNanos) {
        Target best = null;
        int count = 0;
        for (Replica replica : candidates) {
            if (criteria.acceptsReplica(replica, nowNanos)) {
                best = Target.selectBetter(evaluateReplica(replica, criteria, nowNanos), best);
            }
            if (++count == THRESHOLDS.sampleCount() || (best != null && best.isIdle())) {
                break;
            }
        }
        return best;
    }

    @Override
    public Target evaluateReplica(Replica replica, ReplicaCriteria criteria, long nowNanos) {
        return createTarget(replica, nowNanos);
    }

    private Target createTarget(Replica replica, long nowNanos) {
        int slotCount = replica.getSlotCount();
        int attemptCount = replica.getInFlightCount() + estimateForeignCount(replica, nowNanos);
        // Batches form only in a queue, so the first attempts take a slot each.
        int position = attemptCount < slotCount
                ? 0
                : Math.max(1, (int) (attemptCount / model.getMeanBatchSize()) + 1 - slotCount);
        // With a larger penalty, a slow replica would stay idle while requests are refused for the others' full queues.
        long penaltyNanos = Math.min(
                replica.getPenaltyNanos(),
                Target.getShallowPosition(slotCount) * model.getExecutionNanos() / slotCount);
        long waitNanos = position * model.getExecutionNanos() / slotCount + penaltyNanos;
        return new Target(replica, DispatchMode.QUEUE, position, waitNanos, 0, 0);
    }

    private int estimateForeignCount(Replica replica, long nowNanos) {
        ForeignBacklog backlog = backlogs.get(replica);
        if (backlog == null) {
            return 0;
        }
        long attemptNanos = (long) (model.getMeanBatchSize() * (double) (nowNanos - backlog.nanos));
        long endedCount = attemptNanos * replica.getSlotCount() / Math.max(1, model.getExecutionNanos());
        // A queue drains at the slots' rate, but the slots themselves tend to stay taken.
        long lastingCount = Math.min(backlog.count, replica.getSlotCount() + 1)
                - endedCount / (2L * THRESHOLDS.backlogLifetimeServices());
        return (int) Math.max(0, Math.max(backlog.count - endedCount, lastingCount));
    }

    @Override
    public void onAttemptSent(Target target, long nowNanos) {
        onAttemptEnded(target, SlotReport.NONE, nowNanos);
    }

    @Override
    public void onAttemptEnded(Target ended, SlotReport report, long nowNanos) {
        Replica replica = ended.replica();
        if (!replicas.contains(replica)) {
            return;
        }
        if (report.backlog() >= 0) {
            backlogs.put(
                    replica, new ForeignBacklog(Math.max(0, report.backlog() - replica.getInFlightCount()), nowNanos));
        }
        Target target = createTarget(replica, nowNanos);
        idleReplicas.remove(replica);
        shallowReplicas.remove(replica);
        if (target.isIdle()) {
            idleReplicas.add(replica);
        } else if (target.isShallow(replicas.size())) {
            shallowReplicas.add(replica);
        }
    }

    /** @param count the part of a reported backlog that is not this gateway's attempts for this replica */
    private record ForeignBacklog(int count, long nanos) {}
}
