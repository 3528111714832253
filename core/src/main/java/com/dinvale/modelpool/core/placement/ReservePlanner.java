package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps each model's pinned replicas and reserved slots whole. It releases one only when the others suffice. */
final class ReservePlanner {
    private static final long RETRY_NANOS = 200_000_000;
    private static final long DEFRAGMENTATION_PERIOD_NANOS = 2_000_000_000;

    /** A critical reserve should be whole this long after a worker fell silent. */
    private static final long CRITICAL_RECOVERY_NANOS = 4_700_000_000L;

    private static final long MIN_SILENCE_NANOS = 1_350_000_000;

    /** Gateways have learned of a ready replica by then. */
    static final long HANDOVER_NANOS = 200_000_000;

    static final double TOLERANCE = 1e-6;

    private final ClusterState cluster;
    private final Placer placer;
    private long nextDefragmentationNanos;

    ReservePlanner(ClusterState cluster, Placer placer) {
        this.cluster = cluster;
        this.placer = placer;
        nextDefragmentationNanos = cluster.getNanos();
    }

    static double sumSlots(List<Replica> replicas) {
        double slots = 0;
        for (Replica replica : replicas) {
            slots += replica.reservedSlots;
        }
        return slots;
    }

    static boolean isWhole(ModelState model, List<Replica> pinned) {
        return pinned.size() >= model.getReserveReplicas() && sumSlots(pinned) >= model.getReserveSlots() - TOLERANCE;
    }

    /**
     * Returns for how long a silent worker's replicas are waited for before others are loaded. A critical model waits
     * as long as its load time allows, and so does a model that has no other replica.
     */
    static long getSilenceLimit(ModelState model) {
        if (!model.isCritical() && model.replicas.stream().anyMatch(replica -> replica.worker.isResponsive())) {
            return WorkerState.LOST_NANOS;
        }
        return Math.clamp(CRITICAL_RECOVERY_NANOS - model.loadNanos, MIN_SILENCE_NANOS, WorkerState.LOST_NANOS);
    }

    void planReserves() {
        long nowNanos = cluster.getNanos();
        for (ModelState model : cluster.models) {
            boolean retryDue = model.reserveIncomplete && nowNanos - model.reserveRetryNanos >= 0;
            boolean rolling = model.rollout.getPhase() == Rollout.Phase.ROLLING || model.rollout.isCanaryPending();
            if (placer.isExhausted()) {
                return;
            }
            if (model.reserveChanged || retryDue || rolling) {
                model.reserveChanged = false;
                planModel(model);
            }
        }
    }

    private void planModel(ModelState model) {
        Rollout rollout = model.rollout;
        boolean replacing = rollout.isCanaryPending() || rollout.getPhase() == Rollout.Phase.ROLLING;
        if (rollout.updatePhase(model, cluster.getNanos())
                && (replacing || rollout.getPhase() == Rollout.Phase.HALTED)) {
            String phase = EventLog.formatKeyword(rollout.getPhase());
            cluster.events.addEvent(
                    PlacementEvent.Kind.ROLLOUT,
                    "",
                    model.name,
                    rollout.activeDigest,
                    "",
                    phase,
                    rollout.getHaltReason());
            model.elasticChanged = true;
        }
        model.reserveIncomplete = false;
        if (rollout.getTargetDigest().isEmpty()) {
            return;
        }
        convertReserves(model);
        releaseReplicas(model);
        trimSlots(model);
        if (cluster.getNanos() - model.reserveRetryNanos < 0) {
            model.reserveIncomplete = true;
            return;
        }
        long silenceLimit = getSilenceLimit(model);
        boolean placed = fillReserve(model, silenceLimit, ReplicaRequest.Mode.PROMOTE_OR_LOAD);
        if (model.isCritical()) {
            fillReserve(model, WorkerState.SUSPECT_NANOS, ReplicaRequest.Mode.PROMOTE);
        }
        rollout.blocked = !startSuccessors(model, silenceLimit);
        if (!placed || rollout.blocked) {
            model.reserveIncomplete = true;
            model.reserveRetryNanos = cluster.getNanos() + RETRY_NANOS;
        }
    }

    /** After a change of priority, a reserve of the other kind is given up and then planned again. */
    private void convertReserves(ModelState model) {
        for (Replica replica : model.replicas) {
            if (replica.reservedSlots > 0 && replica.exclusive != model.isCritical() && replica.worker.isAssignable()) {
                cluster.assignReplica(replica, replica.replicaClass, 0);
            }
        }
    }

    private static List<Replica> selectStaying(ModelState model, long silenceLimit) {
        return model.selectReplicas(
                replica -> replica.isPinned() && !replica.isLeaving() && replica.worker.silentNanos < silenceLimit);
    }

    /** Returns an even part of what {@code pinned} lacks, and at least the even part of the whole reserve. */
    private static double computeSlotsPerReplica(ModelState model, int pinnedCount, double pinnedSlots) {
        double missingSlots = Math.max(0, model.getReserveSlots() - pinnedSlots);
        double slots = missingSlots / Math.max(1, model.getReserveReplicas() - pinnedCount);
        double evenSlots = model.getReserveSlots() / Math.max(1, model.getReserveReplicas());
        return model.isCritical()
                ? Math.max(Math.ceil(slots - TOLERANCE), Math.floor(evenSlots))
                : Math.max(slots, evenSlots);
    }

    /** Returns whether the replicas on workers that have been silent for less than {@code silenceLimit} suffice. */
    private boolean fillReserve(ModelState model, long silenceLimit, ReplicaRequest.Mode mode) {
        List<Replica> pinned = selectStaying(model, silenceLimit);
        if (isWhole(model, pinned)) {
            return true;
        }
        int count = model.getReserveReplicas();
        addReplicas(model, pinned, model.rollout.getSafeDigest(), mode, count, "reserve");
        if (mode == ReplicaRequest.Mode.PROMOTE) {
            return false;
        }
        addSlots(model, pinned);
        if (pinned.size() < count) {
            makeRoom(model, count - pinned.size());
        } else if (!isWhole(model, pinned)) {
            addReplicas(model, pinned, model.rollout.getSafeDigest(), mode, model.getMaxReplicas(), "reserve");
        }
        return isWhole(model, pinned);
    }

    /** Adds to {@code pinned} until it is a whole reserve or has {@code maxCount} replicas. */
    private void addReplicas(
            ModelState model,
            List<Replica> pinned,
            String digest,
            ReplicaRequest.Mode mode,
            int maxCount,
            String cause) {
        if (pinned.size() >= maxCount) {
            return;
        }
        double slots = sumSlots(pinned);
        int reserveCount = model.getReserveReplicas();
        double slotsPerReplica = computeSlotsPerReplica(model, pinned.size(), slots);
        ReplicaRequest request = new ReplicaRequest(model, digest, ReplicaClass.PINNED, slotsPerReplica, mode, cause);
        Placer.Search search = placer.startSearch(request, maxCount - pinned.size(), Integer.MAX_VALUE);
        while (pinned.size() < maxCount
                && (pinned.size() < reserveCount || slots < model.getReserveSlots() - TOLERANCE)) {
            boolean extra = pinned.size() >= reserveCount;
            if (extra && !hasReservableSlots(model)) {
                return;
            }
            double requestedSlots = Math.min(slotsPerReplica, computeSlotsPerReplica(model, pinned.size(), slots));
            Replica replica = search.placeReplica(requestedSlots);
            if (replica == null) {
                return;
            }
            pinned.add(replica);
            slots += mode == ReplicaRequest.Mode.SUCCEED ? requestedSlots : replica.reservedSlots;
        }
    }

    /** A replica beyond reserve.replicas is pinned only for the slots that it brings. */
    private boolean hasReservableSlots(ModelState model) {
        return cluster.workers.stream()
                .anyMatch(worker -> worker.isSchedulable()
                        && (model.isCritical() ? worker.getSharedSlots() > 0 : worker.getUnreservedSlots() > 0.01)
                        && worker.replicas.stream().noneMatch(replica -> replica.model == model && replica.isPinned()));
    }

    /** Spreads the slots that are still missing over the replicas in {@code pinned}. */
    private void addSlots(ModelState model, List<Replica> pinned) {
        double missingSlots = model.getReserveSlots() - sumSlots(pinned);
        List<Replica> growing = model.selectReplicas(replica -> false);
        pinned.stream().filter(replica -> replica.worker.isAssignable()).forEach(growing::add);
        growing.sort(Comparator.comparingDouble(replica -> replica.reservedSlots));
        while (missingSlots > TOLERANCE && !growing.isEmpty()) {
            double step = model.isCritical() ? 1 : missingSlots / growing.size();
            for (var iterator = growing.iterator(); iterator.hasNext() && missingSlots > TOLERANCE; ) {
                Replica replica = iterator.next();
                double added = Placer.limitReserve(replica.worker, model, step);
                if (added < step - TOLERANCE / 1000 || takesLastSlotOfPinned(replica)) {
                    iterator.remove();
                }
                if (added > CandidateScorer.SLOT_TOLERANCE && !takesLastSlotOfPinned(replica)) {
                    cluster.assignReplica(replica, ReplicaClass.PINNED, replica.reservedSlots + added);
                    missingSlots -= added;
                } else if (added >= step - TOLERANCE / 1000 && added <= CandidateScorer.SLOT_TOLERANCE) {
                    return;
                }
            }
        }
    }

    private static boolean takesLastSlotOfPinned(Replica replica) {
        return replica.model.isCritical()
                && replica.worker.getSharedSlots() <= 1
                && replica.worker.replicas.stream()
                        .anyMatch(other -> other.model != replica.model && other.isPinned() && !other.exclusive);
    }

    /**
     * Starts to move smaller pinned replicas off up to {@code count} workers on which {@code model} would then fit.
     * Each stays until its successor is ready elsewhere.
     */
    private void makeRoom(ModelState model, int count) {
        long nowNanos = cluster.getNanos();
        // If this model was itself making room, there is none for its successors after all.
        model.selectReplicas(Replica::isPinned).forEach(replica -> replica.retiring = false);
        if (!model.isFailingToLoad()
                && nowNanos - nextDefragmentationNanos >= 0) {
            nextDefragmentationNanos = nowNanos + DEFRAGMENTATION_PERIOD_NANOS;
            new Defragmenter(cluster, model).retireObstacles(count);
        }
    }

    /** Loads the next batch of the target digest. Returns false if it has no room. */
    private boolean startSuccessors(ModelState model, long silenceLimit) {
        List<Replica> current = selectStaying(model, silenceLimit);
        int stayingCount = current.size();
        current.removeIf(model::isOutdated);
        int outdatedCount = stayingCount - current.size();
        if (outdatedCount == 0) {
            return true;
        }
        int reserveCount = model.getReserveReplicas();
        int surplusCount = Math.max(0, stayingCount - reserveCount);
        int maxCount = model.rollout.isCanaryPending()
                ? Math.ceilDiv(reserveCount, 20)
                : current.size() + Math.ceilDiv(reserveCount, 2) - surplusCount;
        boolean slotsMissing = current.size() >= reserveCount && !isWhole(model, current);
        if (slotsMissing && !model.rollout.isCanaryPending() && current.stream().allMatch(Replica::isReady)) {
            addSlots(model, current);
            maxCount = current.size() + 1;
        } else {
            maxCount = Math.min(maxCount, reserveCount);
        }
        int countBefore = current.size();
        if (countBefore >= maxCount || isWhole(model, current)) {
            return true;
        }
        String digest = model.rollout.getTargetDigest();
        addReplicas(model, current, digest, ReplicaRequest.Mode.SUCCEED, maxCount, "rollout");
        return current.size() > countBefore || !current.stream().allMatch(Replica::isReady);
    }

    private static @Nullable Replica findSuccessor(Replica replica) {
        for (Replica other : replica.worker.replicas) {
            if (other != replica
                    && other.model == replica.model
                    && other.isPinned()
                    && !other.model.isOutdated(other)) {
                return other;
            }
        }
        return null;
    }

    private boolean isEstablished(Replica replica) {
        ModelState model = replica.model;
        boolean unproven = model.rollout.isCanaryPending() && !model.isOutdated(replica);
        return replica.isServing() && !unproven && cluster.getNanos() - replica.readyNanos >= HANDOVER_NANOS;
    }

    private static boolean isReplaced(Replica replica) {
        return replica.isLeaving() || (replica.model.isOutdated(replica) && !replica.model.rollout.isCanaryPending());
    }

    /** Evicts or demotes the pinned replicas without which the established ones are still a whole reserve. */
    private void releaseReplicas(ModelState model) {
        List<Replica> pinned = model.selectReplicas(Replica::isPinned);
        if (pinned.size() <= model.getReserveReplicas() && pinned.stream().noneMatch(Replica::isLeaving)) {
            return;
        }
        // Nothing but time establishes a replica that has just become ready.
        model.reserveChanged |= pinned.stream().anyMatch(replica -> replica.isServing() && !isEstablished(replica));
        for (Replica replica : pinned) {
            Replica successor = model.isOutdated(replica) ? findSuccessor(replica) : null;
            if (successor != null && isEstablished(successor) && replica.worker.isAssignable()) {
                double slots = successor.reservedSlots + replica.reservedSlots;
                cluster.evictReplica(
                        replica, Eviction.Cause.REPLACED, "by " + successor.digest + " on the same worker");
                cluster.assignReplica(successor, ReplicaClass.PINNED, slots);
            } else if (isReplaced(replica)
                    && !replica.isReady()
                    && successor == null
                    && replica.worker.isAssignable()
                    && (replica.isLeaving() || model.rollout.getPhase() == Rollout.Phase.HALTED)) {
                cluster.evictReplica(replica, Eviction.Cause.REPLACED, "before it was ready");
            }
        }
        // A successor that waits beside its predecessor does not stand in for any other replica.
        pinned = model.selectReplicas(replica -> replica.isPinned() && !isBesidePredecessor(replica));
        List<Replica> established = model.selectReplicas(replica -> false);
        pinned.stream().filter(this::isEstablished).forEach(established::add);
        releaseEstablished(model, established);
        cancelSurplusLoads(model);
    }

    private static boolean isBesidePredecessor(Replica replica) {
        return !replica.model.isOutdated(replica)
                && replica.worker.replicas.stream()
                        .anyMatch(other -> other != replica && other.model == replica.model && other.isPinned());
    }

    private void releaseEstablished(ModelState model, List<Replica> established) {
        int count = established.size();
        double slots = sumSlots(established);
        if (count <= model.getReserveReplicas()) {
            return;
        }
        boolean replacementPending = established.stream().anyMatch(ReservePlanner::isReplaced);
        // Gateways may still have ejected a worker that has just returned, so its replicas go first.
        established.sort(Comparator.comparing((Replica replica) -> !replica.isLeaving())
                .thenComparingDouble(replica -> replica.reservedSlots > 0 ? 1 : 0)
                .thenComparingLong(replica -> cluster.getNanos() - replica.worker.responsiveSinceNanos));
        for (Replica replica : established) {
            if (count <= model.getReserveReplicas()
                    || slots - replica.reservedSlots < Math.min(slots, model.getReserveSlots()) - TOLERANCE
                    || !replica.worker.isAssignable()
                    || replacementPending != isReplaced(replica)
                    || (findSuccessor(replica) != null && !replica.isLeaving())) {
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

    /** Cancels the loads that were started for a worker that has since returned. */
    private void cancelSurplusLoads(ModelState model) {
        List<Replica> pinned = selectStaying(model, WorkerState.SUSPECT_NANOS);
        if (pinned.stream().anyMatch(model::isOutdated)) {
            return;
        }
        int count = pinned.size();
        double slots = sumSlots(pinned);
        for (Replica replica : pinned.reversed()) {
            if (!replica.isReady()
                    && replica.worker.isAssignable()
                    && count > model.getReserveReplicas()
                    && slots - replica.reservedSlots >= model.getReserveSlots() - TOLERANCE) {
                count--;
                slots -= replica.reservedSlots;
                cluster.evictReplica(replica, Eviction.Cause.SCALED_IN, "the reserve is whole without this load");
            }
        }
    }

    /** Returns the slots that the ready replicas hold beyond the reserve, taking from the largest holders. */
    private void trimSlots(ModelState model) {
        List<Replica> holders = model.selectReplicas(
                replica -> replica.reservedSlots > 0 && replica.isServing() && replica.worker.isAssignable());
        double excess = sumSlots(holders) - model.getReserveSlots();
        if (excess <= TOLERANCE) {
            return;
        }
        boolean releasePending = holders.size() > model.getReserveReplicas()
                && model.replicas.stream()
                        .anyMatch(replica -> replica.isPinned()
                                && (replica.isLeaving() || model.isOutdated(replica) || !isEstablished(replica)));
        if (releasePending) {
            return;
        }
        holders.sort(Comparator.comparingDouble(replica -> -replica.reservedSlots));
        double evenSlots = model.getReserveSlots() / Math.max(1, model.getReserveReplicas());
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
