package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.ReservePlanner.TOLERANCE;
import static com.dinvale.modelpool.core.placement.ReservePlanner.isWhole;
import static com.dinvale.modelpool.core.placement.ReservePlanner.sumSlots;

import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Gives up pinned replicas and reserved slots, but only those without which the reserve is still whole. */
final class ReserveReleaser {
    private final ClusterState cluster;

    ReserveReleaser(ClusterState cluster) {
        this.cluster = cluster;
    }

    private static boolean isReplaced(Replica replica) {
        return replica.isLeaving() || (replica.model.isOutdated(replica) && !replica.model.rollout.isCanaryPending());
    }

    /** Evicts or demotes the pinned replicas without which the established ones are still a whole reserve. */
    void releaseReplicas(ModelState model) {
        List<Replica> pinned = model.selectReplicas(Replica::isPinned);
        if (pinned.size() <= model.getReserveReplicas() && pinned.stream().noneMatch(Replica::isLeaving)) {
            return;
        }
        // Nothing but time establishes a replica that has just become ready.
        model.reserveChanged |=
                pinned.stream().anyMatch(replica -> replica.isServing() && !replica.isEstablished(cluster.getNanos()));
        for (Replica replica : pinned) {
            Replica successor = model.isOutdated(replica) ? replica.findSuccessor() : null;
            if (successor != null && successor.isEstablished(cluster.getNanos()) && replica.worker.isAssignable()) {
                double slots = successor.reservedSlots + replica.reservedSlots;
                cluster.evictReplica(
                        replica, Eviction.Cause.REPLACED, "by " + successor.digest + " on the same worker");
                cluster.assignReplica(successor, ReplicaClass.PINNED, slots);
            }
        }
        // A successor that waits beside its predecessor does not stand in for any other replica.
        pinned = model.selectReplicas(replica -> replica.isPinned() && replica.findPredecessor() == null);
        List<Replica> established = new ArrayList<>();
        pinned.stream()
                .filter(replica -> replica.isEstablished(cluster.getNanos()))
                .forEach(established::add);
        releaseEstablished(model, established);
        cancelSurplusLoads(model);
    }

    private void releaseEstablished(ModelState model, List<Replica> established) {
        int count = established.size();
        double slots = sumSlots(established);
        if (count <= model.getReserveReplicas()) {
            return;
        }
        boolean replacementPending = established.stream().anyMatch(ReserveReleaser::isReplaced);
        // Gateways may still have ejected a worker that has just returned, so its replicas go first.
        established.sort(Comparator.comparing((Replica replica) -> !replica.isLeaving())
                .thenComparingDouble(replica -> replica.reservedSlots > 0 ? 1 : 0)
                .thenComparingLong(replica -> cluster.getNanos() - replica.worker.responsiveSinceNanos));
        for (Replica replica : established) {
            if (count <= model.getReserveReplicas()
                    || slots - replica.reservedSlots < Math.min(slots, model.getReserveSlots()) - TOLERANCE
                    || !replica.worker.isAssignable()
                    || replacementPending != isReplaced(replica)
                    || (replica.findSuccessor() != null && !replica.isLeaving())) {
                continue;
            }
            count--;
            slots -= replica.reservedSlots;
            if (replacementPending) {
                String message = replica.isLeaving()
                        ? "by a replica on another worker"
                        : "by " + model.rollout.getTargetDigest();
                cluster.evictReplica(replica, Eviction.Cause.REPLACED, message);
            } else {
                cluster.assignReplica(replica, ReplicaClass.ELASTIC, 0);
            }
        }
    }

    /**
     * Cancels loads that the reserve no longer needs, such as those for a worker that has since returned. Such a replica may be ready already, with its report under way, so the ready ones must be whole without it.
     */
    private void cancelSurplusLoads(ModelState model) {
        List<Replica> serving = model.selectReplicas(replica -> replica.isPinned() && replica.isServing());
        if (!isWhole(model, serving)) {
            return;
        }
        serving.removeIf(replica -> replica.isLeaving() || model.isOutdated(replica));
        boolean surplus = isWhole(model, serving);
        for (Replica replica : model.selectReplicas(replica -> replica.isPinned() && !replica.isReady())) {
            if (replica.worker.isAssignable() && (surplus || isReplaced(replica))) {
                cluster.evictReplica(replica, Eviction.Cause.SCALED_IN, "the reserve is whole without this load");
            }
        }
    }

    /** Returns the slots that the ready replicas hold beyond the reserve, taking from the largest holders. */
    void trimSlots(ModelState model) {
        List<Replica> holders = model.selectReplicas(
                replica -> replica.reservedSlots > 0 && replica.isServing() && replica.worker.isAssignable());
        double excess = sumSlots(holders) - model.getReserveSlots();
        if (excess <= TOLERANCE) {
            return;
        }
        boolean releasePending = model.countReplicas(Replica::isPinned) > model.getReserveReplicas()
                && model.replicas.stream()
                        .anyMatch(replica -> replica.isPinned()
                                && (replica.isLeaving()
                                        || model.isOutdated(replica)
                                        || !replica.isEstablished(cluster.getNanos())));
        if (releasePending) {
            return;
        }
        holders.sort(Comparator.comparingDouble(replica -> -replica.reservedSlots));
        double evenSlots = model.getEvenReserveSlots();
        double[] floors = model.isCritical()
                ? new double[] {Math.ceil(evenSlots), Math.floor(evenSlots), 0}
                : new double[] {evenSlots, 0};
        for (double floor : floors) {
            for (Replica replica : floor == 0 ? holders.reversed() : holders) {
                double removed = Math.min(excess, replica.reservedSlots - floor);
                if (removed > TOLERANCE) {
                    cluster.assignReplica(replica, replica.replicaClass, replica.reservedSlots - removed);
                    excess -= removed;
                }
            }
        }
    }
}
