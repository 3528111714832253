package com.dinvale.modelpool.core.routing;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Queues an attempt where the backlog of all gateways is least, for models that run on shared slots.
 *
 * <p>Every reply reports the worker's backlog, so a gateway knows most about the replicas that answered it last. It
 * prefers those that reported an idle slot, then those with room in a shallow queue, and samples the others. Each
 * gateway thus refills the slots that it has just vacated, and the gateways divide the pool without communicating.
 */
final class BacklogStrategy<P> implements DispatchStrategy<P> {
    /** Another gateway's attempt is assumed to be replaced by its next one for this many service times. */
    private static final int FOREIGN_LIFETIME_SERVICES = 8;

    private static final double MAX_FOREIGN_SHARE = 0.7;

    private final ModelRoute<P> route;
    private final IndexedSet<Replica<P>> replicas = new IndexedSet<>();
    private final IndexedSet<Replica<P>> reservedReplicas = new IndexedSet<>();
    private final Map<Replica<P>, Report> reports = new HashMap<>();
    private final SequencedSet<Replica<P>> idleReplicas = new LinkedHashSet<>();
    private final SequencedSet<Replica<P>> shallowReplicas = new LinkedHashSet<>();

    BacklogStrategy(ModelRoute<P> route) {
        this.route = route;
    }

    @Override
    public void addReplica(Replica<P> replica) {
        replicas.add(replica);
        idleReplicas.addFirst(replica);
        if (replica.reserved) {
            reservedReplicas.add(replica);
        }
    }

    @Override
    public void removeReplica(Replica<P> replica) {
        replicas.remove(replica);
        reservedReplicas.remove(replica);
        reports.remove(replica);
        idleReplicas.remove(replica);
        shallowReplicas.remove(replica);
    }

    @Override
    public @Nullable Target<P> selectTarget(Call<P> call, long nowNanos) {
        if (!call.isUndispatched()) {
            // A second attempt has less time left, so it goes where the model's share is guaranteed.
            Target<P> reserved = sampleReplicas(reservedReplicas, call, nowNanos, route.context.random);
            if (reserved != null && !reserved.replica().suspect && route.admission.isShallow(reserved)) {
                return reserved;
            }
        }
        // Under light load any idle replica will do, and taking turns keeps all of them warm for a surge.
        boolean lightLoad = (long) route.inFlightCount * route.context.gatewayCount * 2 < route.getRoutableCount();
        Target<P> best = selectFirst(lightLoad ? idleReplicas : idleReplicas.reversed(), call, nowNanos);
        if (best != null && best.isIdle()) {
            return best;
        }
        Target<P> shallow = selectFirst(shallowReplicas.reversed(), call, nowNanos);
        best = shallow != null ? shallow.selectBetter(best) : best;
        Target<P> sampled = sampleReplicas(replicas, call, nowNanos, route.context.random);
        return sampled != null ? sampled.selectBetter(best) : best;
    }

    private @Nullable Target<P> selectFirst(SequencedSet<Replica<P>> candidates, Call<P> call, long nowNanos) {
        Target<P> best = null;
        int count = 0;
        for (Replica<P> replica : candidates) {
            if (call.acceptsReplica(replica, nowNanos)) {
                best = evaluateReplica(replica, nowNanos).selectBetter(best);
            }
            if (++count == SAMPLE_COUNT || (best != null && best.isIdle())) {
                break;
            }
        }
        return best;
    }

    @Override
    public Target<P> evaluateReplica(Replica<P> replica, long nowNanos) {
        Report report = reports.get(replica);
        int foreignCount = 0;
        if (report != null) {
            double services = (double) (nowNanos - report.nanos) / Math.max(1, route.serviceTime.getMeanNanos());
            // A queue drains at the slots' rate, but the slots themselves tend to stay taken.
            int queuedCount = report.foreignCount - (int) (services * replica.getSlotCount());
            int lastingCount = Math.min(report.foreignCount, replica.getSlotCount() + 1)
                    - (int) (services * replica.getSlotCount() / (2 * FOREIGN_LIFETIME_SERVICES));
            foreignCount = Math.max(0, Math.max(queuedCount, lastingCount));
        }
        Target<P> target = Target.createQueued(replica, replica.getInFlightCount() + foreignCount);
        // Requests within another model's reserve keep going first, which a backlog does not show.
        boolean starved = replica.starvedUntilNanos - nowNanos > 0
                || (!replica.reserved && replica.foreignShare > MAX_FOREIGN_SHARE);
        return starved ? target.addWait(route.policy.getDeadlineNanos() / 4) : target;
    }

    @Override
    public void onAttemptSent(Attempt<P> attempt) {
        classifyReplica(attempt.replica, attempt.sentNanos);
    }

    @Override
    public void onAttemptEnded(Attempt<P> attempt) {
        Replica<P> replica = attempt.replica;
        if (replicas.contains(replica)) {
            long nowNanos = route.context.scheduler.getNanos();
            if (attempt.reportedBacklog >= 0) {
                reports.put(
                        replica,
                        new Report(Math.max(0, attempt.reportedBacklog - replica.getInFlightCount()), nowNanos));
            }
            classifyReplica(replica, nowNanos);
        }
    }

    private void classifyReplica(Replica<P> replica, long nowNanos) {
        Target<P> target = evaluateReplica(replica, nowNanos);
        idleReplicas.remove(replica);
        shallowReplicas.remove(replica);
        if (target.queuePosition() == 0 && target.waitNanos() == 0) {
            idleReplicas.add(replica);
        } else if (route.admission.isShallow(target)) {
            shallowReplicas.add(replica);
        }
    }

    /** @param foreignCount the part of a reported backlog that is not this gateway's attempts for this replica */
    private record Report(int foreignCount, long nanos) {}
}
