package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Keeps the artifact of each critical reserve that lacks standby replicas in the disk caches of workers that could take
 * over, so that a replacement needs no fetch (journal/placement-recovery.md).
 */
final class PrefetchPlanner {
    /** Some of the chosen workers fail together with the reserve, or have no room by then. */
    private static final int COPIES_PER_REPLICA = 2;

    /** Bounds the transfers to a worker whose fetch fails, or whose cache keeps evicting the artifact. */
    private static final long RETRY_NANOS = 300_000_000_000L;

    private static final int SAMPLE_SIZE = 256;
    private static final int MAX_PREFETCHES_PER_CALL = 8;

    private final ClusterState cluster;
    private final Function<String, Set<String>> cachingWorkers;
    private int modelIndex;
    private int workerIndex;

    PrefetchPlanner(ClusterState cluster, Function<String, Set<String>> cachingWorkers) {
        this.cluster = cluster;
        this.cachingWorkers = cachingWorkers;
    }

    /** Plans for the next model in turn that lacks standby replicas. */
    void planPrefetches() {
        for (int count = 0; count < cluster.models.size() && !cluster.loadingHeavily; count++) {
            modelIndex = (modelIndex + 1) % cluster.models.size();
            ModelState model = cluster.models.get(modelIndex);
            int uncoveredCount = StandbyPlanner.getFailoverCount(model) - model.standbyCount;
            if (uncoveredCount > 0 && planModel(model, COPIES_PER_REPLICA * uncoveredCount)) {
                return;
            }
        }
    }

    /** Returns false, without a pass over the workers, while the model's own loads come first. */
    private boolean planModel(ModelState model, int copyCount) {
        String digest = model.rollout.getSafeDigest();
        ApprovedArtifact artifact = cluster.policy.findApproval(model.name, digest);
        Set<String> caching = cachingWorkers.apply(digest);
        if (artifact == null || caching.isEmpty() || !model.replicas.stream().allMatch(Replica::isReady)) {
            return false;
        }
        long nowNanos = cluster.getNanos();
        int missingCount = copyCount;
        for (WorkerState worker : cluster.workers) {
            worker.prefetchNanosByDigest.values().removeIf(nanos -> nowNanos - nanos >= RETRY_NANOS);
            if (worker.isSchedulable()
                    && hasCopy(worker, digest, caching)
                    && worker.findReplica(model.name, digest) == null) {
                missingCount--;
            }
        }
        if (missingCount > 0) {
            sampleCandidates(model, digest, caching).stream()
                    .sorted(Comparator.comparingDouble(Candidate::cost))
                    .limit(Math.min(missingCount, MAX_PREFETCHES_PER_CALL))
                    .forEach(candidate -> {
                        candidate.worker().prefetchNanosByDigest.put(digest, nowNanos);
                        cluster.assignments.addPrefetch(candidate.worker(), artifact);
                    });
        }
        return true;
    }

    private static boolean hasCopy(WorkerState worker, String digest, Set<String> caching) {
        return caching.contains(worker.id) || worker.prefetchNanosByDigest.containsKey(digest);
    }

    /** Evaluates the next workers in turn as a search for a replacement would. */
    private List<Candidate> sampleCandidates(ModelState model, String digest, Set<String> caching) {
        ReplicaRequest request = new ReplicaRequest(
                model,
                digest,
                ReplicaClass.PINNED,
                Math.ceil(model.getEvenReserveSlots()),
                ReplicaRequest.Mode.PROMOTE_OR_LOAD,
                "reserve");
        CandidateScorer scorer = new CandidateScorer(cluster, request, caching);
        List<Candidate> candidates = new ArrayList<>();
        for (int count = 0; count < Math.min(SAMPLE_SIZE, cluster.workers.size()); count++) {
            workerIndex = (workerIndex + 1) % cluster.workers.size();
            WorkerState worker = cluster.workers.get(workerIndex);
            Candidate candidate = hasCopy(worker, digest, caching) ? null : scorer.evaluateWorker(worker, true);
            if (candidate != null && candidate.existing() == null) {
                candidates.add(candidate);
            }
        }
        return candidates;
    }
}
