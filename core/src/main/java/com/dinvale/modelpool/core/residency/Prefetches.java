package com.dinvale.modelpool.core.residency;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;

/** Starts only the prefetches that the worker's policy approves, and cancels those that it revokes. */
final class Prefetches {
    /** Far more than a worker runs at once. */
    private static final int MAX_TRACKED_COUNT = 32;

    private final ReplicaHost<?> host;
    private final SequencedMap<String, List<String>> modelsByDigest = new LinkedHashMap<>();

    Prefetches(ReplicaHost<?> host) {
        this.host = host;
    }

    void startPrefetch(ApprovedArtifact artifact, PolicySnapshot policy) {
        List<String> models = policy.listApprovingModels(artifact.getDigest());
        if (!models.isEmpty()) {
            modelsByDigest.putLast(artifact.getDigest(), models);
            if (modelsByDigest.size() > MAX_TRACKED_COUNT) {
                modelsByDigest.pollFirstEntry();
            }
            host.prefetchArtifact(Objects.requireNonNull(policy.findModel(models.getFirst())), artifact);
        }
    }

    /** An excerpt says nothing about a model that is neither in {@code policy} nor in {@code absentModels}. */
    void applyPolicy(PolicySnapshot policy, List<String> absentModels) {
        new LinkedHashMap<>(modelsByDigest).forEach((digest, models) -> {
            if (policy.listApprovingModels(digest).isEmpty()
                    && models.stream()
                            .allMatch(name -> policy.findModel(name) != null || absentModels.contains(name))) {
                modelsByDigest.remove(digest);
                host.cancelPrefetch(digest);
            }
        });
    }
}
