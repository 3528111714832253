package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the cheapest workers for replicas, and carries out the evictions and loads. */
final class Placer {
    /** Bounds the duration of a round. Work beyond it continues in the next one. */
    private static final int EVALUATIONS_PER_ROUND = 20_000;

    /** A placement, with its events and its assignment, takes about as long as this many evaluations. */
    private static final int EVALUATIONS_PER_PLACEMENT = 40;

    /** No search starts later in a round, because a busy machine stretches the evaluations. */
    private static final long MAX_ROUND_NANOS = 25_000_000;

    /** Replicas are chosen among this many feasible workers, plus a multiple of the number requested. */
    private static final int MIN_SAMPLE_SIZE = 256;

    private static final int MIN_PINNED_SAMPLE_SIZE = 1024;

    private static final long MIN_RETRY_NANOS = 200_000_000;
    private static final long RETRY_NANOS_PER_EVALUATION = 5000;

    private final ClusterState cluster;
    private final Function<String, Set<String>> cachingWorkers;
    private int evaluationLimit;
    private int remainingEvaluations;
    private int remainingPlacements;
    private long roundStartNanos;
    private boolean interrupted;
    private int scanIndex;

    Placer(ClusterState cluster, Function<String, Set<String>> cachingWorkers) {
        this.cluster = cluster;
        this.cachingWorkers = cachingWorkers;
    }

    /**
     * Returns when a model that found no room should search again. The delay grows with {@code blockedCount}, the number of such models, so that their searches never use up the rounds of the others.
     */
    long computeRetryNanos(ModelState model, int blockedCount) {
        long delayNanos = model.isCritical() ? 0 : RETRY_NANOS_PER_EVALUATION * blockedCount * cluster.workers.size();
        return cluster.getNanos() + Math.max(MIN_RETRY_NANOS, delayNanos);
    }

    /** The limit starts low and rises with use, because a new leader runs this code before it is compiled. */
    void startRound() {
        if (remainingEvaluations <= 0 || remainingPlacements <= 0) {
            evaluationLimit = Math.min(EVALUATIONS_PER_ROUND, evaluationLimit + EVALUATIONS_PER_ROUND / 10);
        }
        remainingEvaluations = evaluationLimit;
        remainingPlacements = evaluationLimit / EVALUATIONS_PER_PLACEMENT;
        roundStartNanos = cluster.getNanos();
        interrupted = false;
    }

    /** Counts a pass over the replicas of {@code model} against the round's limit. */
    void chargeModel(ModelState model) {
        remainingEvaluations -= 8 + model.replicas.size() / 8;
    }

    boolean isExhausted() {
        return remainingEvaluations <= 0
                || remainingPlacements <= 0
                || cluster.getNanos() - roundStartNanos >= MAX_ROUND_NANOS;
    }

    /** Returns whether a search has stopped at the round's limit, and not for lack of room. */
    boolean isInterrupted() {
        return interrupted;
    }

    /** Ranks the workers for about {@code expectedCount} replicas, of which at most {@code loadLimit} are loads. */
    Search startSearch(ReplicaRequest request, int expectedCount, int loadLimit) {
        return new Search(request, expectedCount, loadLimit);
    }

    /** Returns how much of {@code slots} a replica of {@code model} can reserve on {@code worker} without harm. */
    static double limitReserve(WorkerState worker, ModelState model, double slots) {
        double unreserved = worker.getUnreservedSlots();
        return Math.min(
                slots, model.isCritical() ? Math.floor(unreserved + CandidateScorer.SLOT_TOLERANCE) : unreserved);
    }

    /** Reduces the guaranteed shares on {@code worker} until one slot is unreserved. Their models reserve elsewhere. */
    void freeOneSlot(WorkerState worker) {
        double sharedSlots = worker.getSharedSlots();
        double factor = (sharedSlots - 1) / (sharedSlots - worker.getUnreservedSlots());
        for (Replica replica : worker.replicas) {
            if (replica.getReservedShare() > 0) {
                double share = replica.model.isCritical() ? 0 : replica.getReservedShare() * factor;
                cluster.assignReplica(replica, replica.replicaClass, share);
            }
        }
    }

    private static final class Zone {
        final PriorityQueue<Candidate> candidates = new PriorityQueue<>(Comparator.comparingDouble(Candidate::cost));
        int pinnedCount;

        double getCost() {
            return candidates.element().cost() + pinnedCount * CandidateScorer.ZONE_COST;
        }
    }

    /** The ranked workers for one request. */
    final class Search {
        private final ReplicaRequest request;
        private final CandidateScorer scorer;
        private final Map<String, Zone> zones = new LinkedHashMap<>();
        private int remainingLoads;

        private Search(ReplicaRequest request, int expectedCount, int loadLimit) {
            this.request = request;
            ModelState model = request.model();
            scorer = new CandidateScorer(cluster, request, cachingWorkers.apply(request.digest()));
            remainingLoads = request.mode() == ReplicaRequest.Mode.PROMOTE
                    ? 0
                    : Math.min(loadLimit, model.getLoadLimit(request.digest(), cluster.getNanos()));
            for (Replica replica : model.replicas) {
                if (!replica.isPinned()) {
                    addCandidate(scorer.evaluateWorker(replica.worker, false));
                } else if (request.isPinned() && !replica.isLeaving() && !model.isOutdated(replica)) {
                    getZone(replica.worker).pinnedCount++;
                }
            }
            List<WorkerState> workers = cluster.workers;
            long sampleSize = (request.isPinned() ? MIN_PINNED_SAMPLE_SIZE : MIN_SAMPLE_SIZE)
                    + 4L * Math.min(expectedCount, remainingPlacements);
            for (int count = 0; remainingLoads > 0 && sampleSize > 0 && count < workers.size(); count++) {
                scanIndex = (scanIndex + 1) % workers.size();
                remainingEvaluations--;
                Candidate candidate = scorer.evaluateWorker(workers.get(scanIndex), true);
                if (candidate != null && candidate.existing() == null) {
                    addCandidate(candidate);
                    sampleSize--;
                }
            }
        }

        private Zone getZone(WorkerState worker) {
            return zones.computeIfAbsent(request.isPinned() ? worker.spec.getZone() : "", unused -> new Zone());
        }

        private void addCandidate(@Nullable Candidate candidate) {
            if (candidate != null) {
                getZone(candidate.worker()).candidates.add(candidate);
            }
        }

        /** Places one replica, with up to {@code reservedSlots} if it is pinned. Returns null if no worker is left, or if the round's limit {@linkplain #isInterrupted interrupts} the search. */
        @Nullable
        Replica placeReplica(double reservedSlots) {
            while (true) {
                Zone best = null;
                for (Zone zone : zones.values()) {
                    if (!zone.candidates.isEmpty() && (best == null || zone.getCost() < best.getCost())) {
                        best = zone;
                    }
                }
                if (best == null) {
                    return null;
                }
                if (remainingPlacements <= 0) {
                    interrupted = true;
                    return null;
                }
                // Earlier evictions may have made this worker's victims more valuable.
                Candidate ranked = best.candidates.remove();
                Candidate current = scorer.evaluateWorker(ranked.worker(), remainingLoads > 0);
                if (current != null && current.cost() > ranked.cost() + 1) {
                    best.candidates.add(current);
                } else if (current != null) {
                    best.pinnedCount += request.isPinned() ? 1 : 0;
                    remainingPlacements--;
                    return applyCandidate(current, reservedSlots);
                }
            }
        }

        private Replica applyCandidate(Candidate candidate, double requestedSlots) {
            WorkerState worker = candidate.worker();
            ModelState model = request.model();
            for (Replica victim : candidate.victims()) {
                victim.model.residentSlots *= 1 - 1.0 / victim.model.replicas.size();
                Eviction.Cause cause = victim.model == model ? Eviction.Cause.REPLACED : Eviction.Cause.DISPLACED;
                cluster.evictReplica(victim, cause, "for a replica of " + model.name);
            }
            double slots = candidate.inheritsReserve() ? 0 : requestedSlots;
            if (model.isCritical() && slots > 0 && limitReserve(worker, model, slots) == 0) {
                freeOneSlot(worker);
            }
            slots = request.replicaClass() == ReplicaClass.PINNED ? limitReserve(worker, model, slots) : 0;
            if (candidate.existing() != null) {
                cluster.assignReplica(candidate.existing(), request.replicaClass(), slots);
                return candidate.existing();
            }
            remainingLoads--;
            cluster.loadReplica(worker, request, slots);
            Replica replica = worker.replicas.getLast();
            replica.readingStore = cachingWorkers.apply(request.digest()).isEmpty();
            return replica;
        }
    }
}
