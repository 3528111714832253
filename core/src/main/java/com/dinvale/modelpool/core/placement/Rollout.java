package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.DigestOutcomes;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one model toward its active digest.
 *
 * <pre>
 * CANARY  -> ROLLING   the first replicas have served without failing
 * CANARY  -> COMPLETE  a replica is ready, and none has another digest
 * ROLLING -> COMPLETE  no replica has another digest
 * CANARY, ROLLING -> HALTED   the digest fails, and an earlier one is still approved; that one is restored
 * HALTED  -> CANARY    the earlier digest is revoked
 * </pre>
 */
final class Rollout {
    enum Phase {
        CANARY,
        ROLLING,
        HALTED,
        COMPLETE
    }

    private static final long MIN_SOAK_NANOS = 1_000_000_000;
    private static final long MAX_SOAK_NANOS = 3_000_000_000L;
    private static final int SUFFICIENT_RESULT_COUNT = 20;
    private static final int MIN_FAILURE_COUNT = 3;
    private static final double MAX_FAILURE_RATIO = 0.1;

    final String activeDigest;
    private Phase phase = Phase.CANARY;
    private String previousDigest = "";
    private String haltReason = "";
    private long resultCount;
    private long failureCount;
    private long previousResultCount;
    private long previousFailureCount;
    private int readyCount;
    private int replicaFailureCount;
    private String lastFailureMessage = "";

    /** No worker has room for a successor, so the rollout waits. */
    boolean blocked;

    Rollout(String activeDigest) {
        this.activeDigest = activeDigest;
    }

    Phase getPhase() {
        return phase;
    }

    String getHaltReason() {
        return haltReason;
    }

    /** Returns the digest that every replica should end up with; empty if none is approved. */
    String getTargetDigest() {
        return phase == Phase.HALTED ? previousDigest : activeDigest;
    }

    /** Returns the digest for replicas that are needed now. Until the active digest is proven, it is the earlier one. */
    String getSafeDigest() {
        return isCanaryPending() ? previousDigest : getTargetDigest();
    }

    /** Returns whether an earlier digest serves and must stay until the active one has proven itself. */
    boolean isCanaryPending() {
        return phase == Phase.CANARY && !previousDigest.isEmpty();
    }

    void recordOutcomes(DigestOutcomes outcomes) {
        if (outcomes.getDigest().equals(activeDigest)) {
            resultCount += outcomes.getResultCount();
            failureCount += outcomes.getModelFailureCount();
        } else {
            previousResultCount += outcomes.getResultCount();
            previousFailureCount += outcomes.getModelFailureCount();
        }
    }

    void recordReady(String digest) {
        readyCount += digest.equals(activeDigest) ? 1 : 0;
    }

    /** A failed fetch or a rejection says nothing about the digest; such loads only back off. */
    void recordFailure(ReplicaFailure failure) {
        if (failure.getDigest().equals(activeDigest)
                && failure.getKind() != ReplicaFailure.Kind.FETCH_FAILED
                && failure.getKind() != ReplicaFailure.Kind.REJECTED) {
            replicaFailureCount++;
            lastFailureMessage = failure.getMessage();
        }
    }

    /** Advances the phase, and returns whether it has changed. */
    boolean updatePhase(ModelState model, long nowNanos) {
        Phase before = phase;
        if (phase == Phase.HALTED && !model.isApproved(previousDigest)) {
            phase = Phase.CANARY;
            haltReason = "";
        }
        if (phase == Phase.HALTED || phase == Phase.COMPLETE) {
            return false;
        }
        String residentDigest = "";
        long soakNanos = -1;
        for (Replica replica : model.replicas) {
            if (!replica.digest.equals(activeDigest)) {
                boolean preferred = replica.digest.equals(model.policy.getPreviousDigest());
                residentDigest = residentDigest.isEmpty() || preferred ? replica.digest : residentDigest;
            } else if (replica.isServing()) {
                soakNanos = Math.max(soakNanos, nowNanos - replica.readyNanos);
            }
        }
        previousDigest = residentDigest;
        String fallbackDigest = residentDigest.isEmpty() ? model.policy.getPreviousDigest() : residentDigest;
        String reason = findHaltReason();
        if (reason != null && model.isApproved(fallbackDigest)) {
            phase = Phase.HALTED;
            previousDigest = fallbackDigest;
            haltReason = reason;
        } else if (residentDigest.isEmpty() && soakNanos >= 0) {
            phase = Phase.COMPLETE;
        } else if (isProven(soakNanos)) {
            phase = Phase.ROLLING;
        }
        return phase != before;
    }

    private boolean isProven(long soakNanos) {
        boolean suspicious = replicaFailureCount * 2 >= readyCount && replicaFailureCount > 0 && resultCount == 0;
        return !isFailureRatioExcessive()
                && soakNanos
                        >= (resultCount >= SUFFICIENT_RESULT_COUNT && !suspicious ? MIN_SOAK_NANOS : MAX_SOAK_NANOS);
    }

    /** Requests that also fail on the earlier digest are not held against the active one. */
    private boolean isFailureRatioExcessive() {
        double previousRatio = previousFailureCount / (double) Math.max(1, previousResultCount + previousFailureCount);
        return failureCount > (MAX_FAILURE_RATIO + 2 * previousRatio) * (resultCount + failureCount);
    }

    private @Nullable String findHaltReason() {
        if (replicaFailureCount >= MIN_FAILURE_COUNT && replicaFailureCount * 2 > readyCount) {
            return replicaFailureCount + " replicas of " + activeDigest + " failed; the last with: "
                    + lastFailureMessage;
        }
        if (failureCount >= MIN_FAILURE_COUNT && isFailureRatioExcessive()) {
            return failureCount + " of " + (resultCount + failureCount) + " requests failed on " + activeDigest;
        }
        return null;
    }
}
