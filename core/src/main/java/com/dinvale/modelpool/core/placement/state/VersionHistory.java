package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;

import com.dinvale.modelpool.api.proto.DigestOutcomes;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What this leader has seen of the versions of one model. Its rollout and its held canary share it. */
final class VersionHistory {
    private final Map<ReplicaVersion, ModelSignature> signatures = new HashMap<>();
    /** The versions that have served in place of all others, the latest last. */
    private final SequencedSet<ReplicaVersion> provenVersions = new LinkedHashSet<>();

    private final Set<ReplicaVersion> failedVersions = new HashSet<>();
    private final Map<String, DigestStatistics> statisticsByDigest = new HashMap<>();
    private final DecayingRate baselineRequests = new DecayingRate(DEMAND.popularitySeconds());
    private final DecayingRate baselineErrors = new DecayingRate(DEMAND.popularitySeconds());

    void retainVersions(Predicate<ReplicaVersion> approved) {
        Stream.of(signatures.keySet(), provenVersions, failedVersions)
                .forEach(versions -> versions.removeIf(approved.negate()));
    }

    void recordSignature(ReplicaVersion version, ModelSignature signature) {
        signatures.merge(version, signature, (known, next) -> next.getOutputsCount() == 0 ? known : next);
    }

    ModelSignature getSignature(ReplicaVersion version) {
        return signatures.getOrDefault(version, ModelSignature.getDefaultInstance());
    }

    void recordProven(ReplicaVersion version) {
        provenVersions.addLast(version);
    }

    boolean wasProven(ReplicaVersion version) {
        return provenVersions.contains(version);
    }

    @Nullable
    ReplicaVersion findLastProven() {
        return provenVersions.isEmpty() ? null : provenVersions.getLast();
    }

    void recordFailed(ReplicaVersion version) {
        failedVersions.add(version);
    }

    boolean hasFailed(ReplicaVersion version) {
        return failedVersions.contains(version);
    }

    /** {@code underEvaluation} keeps the outcomes out of the baseline against which a new version is judged. */
    void recordOutcomes(DigestOutcomes outcomes, boolean underEvaluation, long nowNanos) {
        statisticsByDigest.put(
                outcomes.getDigest(), getStatistics(outcomes.getDigest()).addOutcomes(outcomes));
        if (!underEvaluation) {
            int errorCount = outcomes.getModelFailureCount() + outcomes.getTimeoutCount() + outcomes.getInvalidCount();
            baselineErrors.addCount(errorCount, nowNanos);
            baselineRequests.addCount(errorCount + outcomes.getResultCount(), nowNanos);
        }
    }

    DigestStatistics getStatistics(String digest) {
        return statisticsByDigest.getOrDefault(digest, new DigestStatistics());
    }

    void resetStatistics() {
        statisticsByDigest.clear();
    }

    double computeBaselineErrorRatio(long nowNanos) {
        double requestRate = baselineRequests.getRate(nowNanos);
        return requestRate == 0 ? 0 : baselineErrors.getRate(nowNanos) / requestRate;
    }
}
