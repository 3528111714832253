package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;

import com.dinvale.modelpool.api.proto.DigestOutcomes;
import com.dinvale.modelpool.api.proto.ModelDemand;
import com.dinvale.modelpool.api.proto.ModelRouting;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One model's record, and what this leader has seen of its versions. Its rollout and its held canary share it. */
final class VersionHistory {
    private final Map<ReplicaVersion, ModelSignature> signatures = new HashMap<>();
    private final Map<String, DigestStatistics> statisticsByDigest = new HashMap<>();
    /** The next two have the versions as gateways report them. */
    private final Set<ReplicaVersion> versionsWithResult = new HashSet<>();

    private final Map<ReplicaVersion, Long> errorCountsByVersion = new HashMap<>();
    /** The stable version's rejections, and the results of the record's reference, since either has changed. */
    private long stableRejectionCount;

    private long referenceResultCount;
    private DecayingRate baselineRequests = new DecayingRate(DEMAND.popularitySeconds());
    private DecayingRate baselineErrors = new DecayingRate(DEMAND.popularitySeconds());
    private final DecayingRate offeredRequests = new DecayingRate(DEMAND.meanSeconds());
    private final DecayingRate namedCanaryRequests = new DecayingRate(DEMAND.meanSeconds());
    private RolloutRecord record = RolloutRecord.getDefaultInstance();
    private List<ReplicaVersion> servingVersions = List.of();

    private @Nullable ModelRouting routing;

    /** Returns what the gateways were last told; null before the first policy. */
    @Nullable
    ModelRouting findRouting() {
        return routing;
    }

    void setRouting(ModelRouting next) {
        routing = next;
    }

    RolloutRecord getRecord() {
        return record;
    }

    /** Returns the version with whose errors a new one is compared. */
    ReplicaVersion getBaselineVersion() {
        return record.hasStable() ? record.getStable() : record.getActive().getVersion();
    }

    void setRecord(RolloutRecord next) {
        ReplicaVersion baseline = getBaselineVersion();
        if (!record.getStable().equals(next.getStable())
                || !record.getReference().equals(next.getReference())) {
            stableRejectionCount = 0;
            referenceResultCount = 0;
        }
        record = next;
        if (!baseline.equals(getBaselineVersion())) {
            baselineRequests = new DecayingRate(DEMAND.popularitySeconds());
            baselineErrors = new DecayingRate(DEMAND.popularitySeconds());
        }
        servingVersions = RolloutRecords.listServing(next);
    }

    List<ReplicaVersion> getServingVersions() {
        return servingVersions;
    }

    void retainVersions(Predicate<ReplicaVersion> approved) {
        signatures.keySet().removeIf(approved.negate());
        versionsWithResult.removeIf(approved.negate());
        errorCountsByVersion.keySet().removeIf(approved.negate());
    }

    void recordSignature(ReplicaVersion version, ModelSignature signature) {
        signatures.merge(version, signature, (known, next) -> next.getOutputsCount() == 0 ? known : next);
    }

    /** Returns null unless a replica has shown it to this leader. */
    @Nullable
    ModelSignature findSignature(ReplicaVersion version) {
        return signatures.get(version);
    }

    /** {@code underEvaluation} keeps the outcomes out of the baseline against which a new version is judged. */
    void recordOutcomes(ReplicaVersion reported, DigestOutcomes outcomes, boolean underEvaluation, long nowNanos) {
        int errorCount = Evaluation.countErrors(outcomes);
        if (outcomes.getResultCount() > 0) {
            versionsWithResult.add(reported);
        } else {
            errorCountsByVersion.merge(reported, (long) errorCount, Long::sum);
        }
        if (RolloutRecords.matchesVersion(reported, record.getStable())) {
            stableRejectionCount += outcomes.getInvalidCount();
        } else if (RolloutRecords.matchesVersion(reported, record.getReference())) {
            referenceResultCount += outcomes.getResultCount();
        }
        statisticsByDigest.put(
                outcomes.getDigest(), getStatistics(outcomes.getDigest()).addOutcomes(outcomes));
        if (!underEvaluation) {
            baselineErrors.addCount(errorCount, nowNanos);
            baselineRequests.addCount(errorCount + outcomes.getResultCount(), nowNanos);
        }
    }

    /** Only while the model has a held canary. */
    void recordOffers(ModelDemand demand, long nowNanos) {
        offeredRequests.addCount(demand.getOfferedCount(), nowNanos);
        namedCanaryRequests.addCount(demand.getNamedCanaryCount(), nowNanos);
    }

    /** Returns the part of the recent requests that name the held canary. */
    double computeNamedCanaryShare(long nowNanos) {
        double offeredRate = record.hasCanary() ? offeredRequests.getRate(nowNanos) : 0;
        return offeredRate == 0 ? 0 : Math.min(1, namedCanaryRequests.getRate(nowNanos) / offeredRate);
    }

    /** Returns whether the replicas in service answer the requests that name the held canary. */
    boolean isCanaryInService() {
        return servingVersions.stream()
                .anyMatch(version -> version.getDigest()
                        .equals(record.getCanary().getVersion().getDigest()));
    }

    long getStableRejectionCount() {
        return stableRejectionCount;
    }

    long getReferenceResultCount() {
        return referenceResultCount;
    }

    boolean hasResult(ReplicaVersion version) {
        return versionsWithResult.stream().anyMatch(reported -> RolloutRecords.matchesVersion(reported, version));
    }

    /** Returns whether the version has given no result, and more errors than a few faulty inputs explain. */
    boolean hasOnlyFailed(ReplicaVersion version) {
        return !hasResult(version)
                && errorCountsByVersion.entrySet().stream()
                        .anyMatch(entry -> entry.getValue() >= PlacementThresholds.ROLLOUT.sufficientRequestCount()
                                && RolloutRecords.matchesVersion(entry.getKey(), version));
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
