package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LOADS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.ROLLOUT;

import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;

/**
 * The progress of one model toward a version: a digest, a runtime and an amount of memory.
 *
 * <pre>
 * LOADING -> CANARY     replicas of an earlier version serve; they stay until this one is proven
 * CANARY  -> ROLLING    it has served without more errors than the earlier one
 * LOADING -> ROLLING    other versions have replicas, but none of them can be restored
 * any but HELD -> COMPLETE   its replicas are ready, and no other version has any
 * any but COMPLETE -> HALTED   it fails or breaks the signature; the earlier version is restored
 * HALTED  -> LOADING    the earlier version is revoked
 * HELD                  a canary that only the operator promotes; once HALTED, it has no replicas
 * </pre>
 */
public final class Rollout {
    /** The version of a model that has nothing to load. */
    static final ReplicaVersion NO_VERSION = ReplicaVersion.getDefaultInstance();

    /** See the transitions above. */
    public enum Phase {
        LOADING,
        CANARY,
        ROLLING,
        HELD,
        HALTED,
        COMPLETE
    }

    /**
     * The model's replicas.
     *
     * @param readyCounts has an entry for each version with a replica in any state
     * @param soakNanos the longest time for which a replica of the new version has served; negative if none does
     * @param loading pinned replicas of the new version are not ready yet
     * @param idle the model gets no requests
     */
    record Observation(Map<ReplicaVersion, Integer> readyCounts, long soakNanos, boolean loading, boolean idle) {}

    private final ReplicaVersion version;
    private final VersionHistory history;
    private Phase phase;
    private ReplicaVersion fallback = NO_VERSION;
    private String haltReason = "";
    private int readyCount;
    private int replicaFailureCount;
    private String lastFailureMessage = "";

    Rollout(ReplicaVersion version, VersionHistory history, boolean held) {
        this.version = version;
        this.history = history;
        phase = held ? Phase.HELD : Phase.LOADING;
    }

    public ReplicaVersion getVersion() {
        return version;
    }

    public Phase getPhase() {
        return phase;
    }

    public String getHaltReason() {
        return haltReason;
    }

    /** Returns the version that every replica should end up with; its digest is empty if there is none. */
    public ReplicaVersion getTargetVersion() {
        return phase == Phase.HALTED ? fallback : version;
    }

    /** Returns the version for replicas that are needed now. Until the new one is proven, it is the earlier one. */
    public ReplicaVersion getSafeVersion() {
        return phase == Phase.CANARY ? fallback : getTargetVersion();
    }

    /** Returns whether replicas of other versions are being replaced. */
    public boolean isReplacing() {
        return phase == Phase.CANARY || phase == Phase.ROLLING;
    }

    boolean isUnderEvaluation(String digest) {
        return phase != Phase.COMPLETE && phase != Phase.HALTED && digest.equals(version.getDigest());
    }

    void recordReady(ReplicaVersion loaded) {
        readyCount += loaded.equals(version) ? 1 : 0;
    }

    /** A failed fetch or a rejection says nothing about the version; such loads only back off. */
    void recordFailure(ReplicaVersion failed, ReplicaFailure failure) {
        if (failed.equals(version)
                && failure.getKind() != ReplicaFailure.Kind.FETCH_FAILED
                && failure.getKind() != ReplicaFailure.Kind.REJECTED) {
            replicaFailureCount++;
            lastFailureMessage = failure.getMessage();
            if (readyCount == 0) {
                history.recordFailed(version);
            }
        }
    }

    /** {@code previous} is the policy's previous version, or {@link #NO_VERSION}. */
    void updatePhase(Observation replicas, ReplicaVersion previous, long nowNanos) {
        if (phase == Phase.HELD) {
            haltOnFailure(Objects.requireNonNullElse(history.findLastProven(), NO_VERSION), nowNanos);
            return;
        }
        // The history has dropped a fallback that was revoked.
        boolean halted = phase == Phase.HALTED && (fallback.equals(NO_VERSION) || history.wasProven(fallback));
        if (halted || phase == Phase.COMPLETE) {
            return;
        }
        haltReason = "";
        fallback = selectFallback(replicas.readyCounts(), previous);
        boolean fallbackServes = replicas.readyCounts().getOrDefault(fallback, 0) > 0;
        if (fallbackServes) {
            history.recordProven(fallback);
        }
        if (!fallback.equals(NO_VERSION) && haltOnFailure(fallback, nowNanos)) {
            history.recordProven(fallback);
            return;
        }
        boolean proven = phase == Phase.ROLLING || !history.wasProven(fallback) || hasSoaked(replicas, nowNanos);
        if (!replicas.readyCounts().keySet().stream().allMatch(version::equals)) {
            phase = proven || !fallbackServes ? Phase.ROLLING : Phase.CANARY;
        } else if (proven && replicas.soakNanos() >= 0 && !replicas.loading()) {
            phase = Phase.COMPLETE;
            history.recordProven(version);
        } else {
            phase = Phase.LOADING;
        }
    }

    /** A new leader has proven nothing. It relies on the policy, or on a version with more ready replicas. */
    private ReplicaVersion selectFallback(Map<ReplicaVersion, Integer> readyCounts, ReplicaVersion previous) {
        ReplicaVersion selected = history.findLastProven();
        if (selected == null && readyCounts.getOrDefault(previous, 0) == 0) {
            selected = readyCounts.keySet().stream()
                    .filter(other -> readyCounts.getOrDefault(other, 0) > readyCounts.getOrDefault(version, 0))
                    .max(Comparator.comparing(other -> readyCounts.getOrDefault(other, 0)))
                    .orElse(history.hasFailed(previous) ? NO_VERSION : previous);
        }
        return selected == null ? previous : selected.equals(version) ? NO_VERSION : selected;
    }

    private boolean hasSoaked(Observation replicas, long nowNanos) {
        long requestCount = getStatistics().countRequests();
        long requiredNanos = requestCount >= ROLLOUT.sufficientRequestCount()
                ? ROLLOUT.minSoakNanos()
                : requestCount >= LOADS.failureCount() || replicas.idle()
                        ? ROLLOUT.idleSoakNanos()
                        : ROLLOUT.maxSoakNanos();
        return replicas.soakNanos() >= requiredNanos && computeErrorEvidence(nowNanos) == 0;
    }

    private boolean haltOnFailure(ReplicaVersion earlier, long nowNanos) {
        // Going back to a version that has served before may undo a change of the signature.
        String change = history.wasProven(version)
                ? null
                : SignatureCheck.findBreakingChange(history.getSignature(earlier), history.getSignature(version));
        String name = version.getDigest() + " (" + version.getRuntime() + ", " + version.getMemoryBytes() + " bytes)";
        if (replicaFailureCount >= LOADS.failureCount() && 2 * replicaFailureCount > readyCount) {
            haltReason = replicaFailureCount + " replicas of " + name + " failed; the last with: " + lastFailureMessage;
        } else if (change != null) {
            haltReason = name + " would break existing clients: " + change;
        } else if (history.wasProven(earlier) && computeErrorEvidence(nowNanos) >= ROLLOUT.errorEvidence()) {
            haltReason = getStatistics().countErrors() + " of "
                    + getStatistics().countRequests() + " requests failed or were rejected on " + name;
        } else {
            return false;
        }
        phase = Phase.HALTED;
        history.recordFailed(version);
        return true;
    }

    private DigestStatistics getStatistics() {
        return history.getStatistics(version.getDigest());
    }

    /**
     * Returns the log-likelihood ratio of the measured error ratio against the tolerated one, or 0 if it is no higher.
     * Requests that also fail on the earlier version, such as those of a faulty client, are thus not held against it.
     */
    private double computeErrorEvidence(long nowNanos) {
        double baseline = history.computeBaselineErrorRatio(nowNanos);
        double tolerated = baseline + ROLLOUT.errorMargin() * (1 - baseline);
        double requestCount = (double) getStatistics().countRequests();
        double resultCount = (double) getStatistics().resultCount();
        double errorCount = requestCount - resultCount;
        if (errorCount <= tolerated * requestCount) {
            return 0;
        }
        return errorCount * StrictMath.log(errorCount / requestCount / tolerated)
                + (resultCount == 0 ? 0 : resultCount * StrictMath.log(resultCount / requestCount / (1 - tolerated)));
    }
}
