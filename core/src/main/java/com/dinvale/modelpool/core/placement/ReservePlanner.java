package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ReplicaClass;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;

/** Keeps each model's pinned replicas and reserved slots whole, and moves them to its target digest. */
final class ReservePlanner {

    private static final long DEFRAGMENTATION_PERIOD_NANOS = 2_000_000_000;

    /** A critical reserve should be whole this long after a worker fell silent. */
    private static final long CRITICAL_RECOVERY_NANOS = 4_500_000_000L;

    /** A pause of one second, a heartbeat period and a margin. */
    private static final long MIN_SILENCE_NANOS = 1_300_000_000;

    static final double TOLERANCE = 1e-6;

    private final ClusterState cluster;
    private final Placer placer;
    private final ReserveReleaser releaser;
    private long nextDefragmentationNanos;
    private int incompleteCount;

    ReservePlanner(ClusterState cluster, Placer placer) {
        this.cluster = cluster;
        this.placer = placer;
        releaser = new ReserveReleaser(cluster);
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
        return isWhole(model, pinned.size(), sumSlots(pinned));
    }

    private static boolean isWhole(ModelState model, int count, double slots) {
        return count >= model.getReserveReplicas() && slots >= model.getReserveSlots() - TOLERANCE;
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
        incompleteCount = (int)
                cluster.models.stream().filter(model -> model.reserveIncomplete).count();
        for (ModelState model : cluster.models) {
            boolean retryDue = model.reserveIncomplete && nowNanos - model.reserveRetryNanos >= 0;
            boolean rolling = model.rollout.getPhase() == Rollout.Phase.ROLLING || model.rollout.isCanaryPending();
            if (placer.isExhausted()) {
                return;
            }
            if (model.reserveChanged || retryDue || rolling) {
                model.reserveChanged = false;
                placer.chargeModel(model);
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
        releaser.releaseReplicas(model);
        releaser.trimSlots(model);
        if (cluster.getNanos() - model.reserveRetryNanos < 0) {
            model.reserveIncomplete = true;
            return;
        }
        long silenceLimit = getSilenceLimit(model);
        boolean placed = fillReserve(model, silenceLimit, ReplicaRequest.Mode.PROMOTE_OR_LOAD);
        if (model.isCritical() && !placer.isInterrupted()) {
            fillReserve(model, WorkerState.SUSPECT_NANOS, ReplicaRequest.Mode.PROMOTE);
        }
        if (placer.isInterrupted()) {
            model.reserveChanged = true;
            return;
        }
        takeOverSlots(model);
        rollout.blocked = !startSuccessors(model, silenceLimit);
        if (!placed || rollout.blocked) {
            model.reserveIncomplete = true;
            model.reserveRetryNanos = placer.computeRetryNanos(model, incompleteCount);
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
        double evenSlots = model.getEvenReserveSlots();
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
        addReplicas(model, pinned, mode, count);
        if (mode == ReplicaRequest.Mode.PROMOTE || placer.isInterrupted()) {
            return false;
        }
        addSlots(model, pinned, model.getReserveSlots() - sumSlots(pinned));
        if (pinned.size() < count) {
            makeRoom(model, count - pinned.size());
        } else if (!isWhole(model, pinned)) {
            addReplicas(model, pinned, mode, model.getMaxReplicas());
        }
        return isWhole(model, pinned);
    }

    /** Adds to {@code pinned} until it is a whole reserve or has {@code maxCount} replicas. */
    private void addReplicas(ModelState model, List<Replica> pinned, ReplicaRequest.Mode mode, int maxCount) {
        if (pinned.size() >= maxCount) {
            return;
        }
        double slots = sumSlots(pinned);
        int reserveCount = model.getReserveReplicas();
        double slotsPerReplica = computeSlotsPerReplica(model, pinned.size(), slots);
        ReplicaRequest request = new ReplicaRequest(
                model, model.rollout.getSafeDigest(), ReplicaClass.PINNED, slotsPerReplica, mode, "reserve");
        Placer.Search search = placer.startSearch(request, maxCount - pinned.size(), Integer.MAX_VALUE);
        while (pinned.size() < maxCount && !isWhole(model, pinned.size(), slots)) {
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
            slots += replica.reservedSlots;
        }
    }

    /** A replica beyond reserve.replicas is pinned only for the slots that it brings. */
    private boolean hasReservableSlots(ModelState model) {
        return cluster.workers.stream()
                .anyMatch(worker -> worker.isSchedulable()
                        && (model.isCritical() ? worker.getSharedSlots() > 0 : worker.getUnreservedSlots() > 0.01)
                        && worker.replicas.stream().noneMatch(replica -> replica.model == model && replica.isPinned()));
    }

    /**
     * Spreads {@code slots} over the replicas in {@code pinned}, as far as their workers have them. A share grows by at
     * least a replica's even part, so that the loss of a few workers does not change every other one.
     */
    private void addSlots(ModelState model, List<Replica> pinned, double slots) {
        double missingSlots = slots;
        double evenSlots = model.getEvenReserveSlots();
        List<Replica> growing = new ArrayList<>();
        pinned.stream().filter(replica -> replica.worker.isAssignable()).forEach(growing::add);
        growing.sort(Comparator.comparingDouble(replica -> replica.reservedSlots));
        while (missingSlots > TOLERANCE && !growing.isEmpty()) {
            double evenStep = Math.max(missingSlots / growing.size(), evenSlots);
            for (var iterator = growing.iterator(); iterator.hasNext() && missingSlots > TOLERANCE; ) {
                Replica replica = iterator.next();
                double step = model.isCritical() ? 1 : Math.min(evenStep, missingSlots);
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
        if (!model.isFailingToLoad() && nowNanos - nextDefragmentationNanos >= 0) {
            nextDefragmentationNanos = nowNanos + DEFRAGMENTATION_PERIOD_NANOS;
            new Defragmenter(cluster, model).retireObstacles(count);
        }
    }

    /** Lets the successors reserve what one outdated replica holds, where only its slots keep it from being released. */
    private void takeOverSlots(ModelState model) {
        List<Replica> staying = selectStaying(model, WorkerState.SUSPECT_NANOS);
        if (staying.size() > model.getReserveReplicas()
                && staying.stream().allMatch(replica -> replica.isEstablished(cluster.getNanos()))) {
            double spareSlots = sumSlots(staying) - model.getReserveSlots();
            OptionalDouble heldSlots = staying.stream()
                    .filter(model::isOutdated)
                    .mapToDouble(replica -> replica.reservedSlots)
                    .min();
            staying.removeIf(model::isOutdated);
            heldSlots.ifPresent(slots -> addSlots(model, staying, slots - spareSlots));
        }
    }

    /** Loads the next batch of the target digest: a twentieth as canaries, then half at a time. Returns false without room. */
    private boolean startSuccessors(ModelState model, long silenceLimit) {
        List<Replica> staying = selectStaying(model, silenceLimit);
        int outdatedCount = 0;
        int pendingCount = 0;
        double currentSlots = 0;
        double largestSlots = 0;
        for (Replica replica : staying) {
            if (model.isOutdated(replica)) {
                outdatedCount++;
                largestSlots = Math.max(largestSlots, replica.reservedSlots);
            } else {
                Replica predecessor = replica.findPredecessor();
                currentSlots += replica.reservedSlots + (predecessor == null ? 0 : predecessor.reservedSlots);
                pendingCount += replica.isEstablished(cluster.getNanos()) ? 0 : 1;
            }
        }
        int currentCount = staying.size() - outdatedCount;
        int batchSize = Math.ceilDiv(model.getReserveReplicas(), model.rollout.isCanaryPending() ? 20 : 2);
        int count = Math.min(batchSize, outdatedCount) - pendingCount;
        if (count <= 0 || isWhole(model, currentCount, currentSlots)) {
            return true;
        }
        double slots = Math.min(largestSlots, computeSlotsPerReplica(model, currentCount, currentSlots));
        ReplicaRequest request = new ReplicaRequest(
                model,
                model.rollout.getTargetDigest(),
                ReplicaClass.PINNED,
                slots,
                ReplicaRequest.Mode.SUCCEED,
                "rollout");
        Placer.Search search = placer.startSearch(request, count, Integer.MAX_VALUE);
        int placedCount = 0;
        while (placedCount < count
                && !isWhole(model, currentCount + placedCount, currentSlots + placedCount * slots)
                && search.placeReplica(slots) != null) {
            placedCount++;
        }
        return placedCount + pendingCount > 0 || model.isFailingToLoad() || placer.isInterrupted();
    }
}
