package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LOADS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.ROLLOUT;

import com.dinvale.modelpool.api.proto.DigestOutcomes;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Judges one version by its replicas and by the outcomes of its attempts. */
final class Evaluation {
    /** {@code reason} says why the version has failed, or what the decision waits for. */
    record Verdict(Kind kind, String reason) {
        enum Kind {
            PASSED,
            PENDING,
            FAILED
        }
    }

    private final String name;
    private int readyCount;
    private int replicaFailureCount;
    private String lastFailureMessage = "";
    private long attemptCount;
    private long starvedCount;
    /** The attempts without an outcome when one last got no slot because of other models. */
    private long displacedCount;

    private long sharedFailureCount;
    /** The attempts that have failed because their replica crashed. They are not part of {@link #errorCount}. */
    private long crashedCount;

    private long resultCount;
    private long errorCount;
    private long firstErrorNanos;
    private long clientErrorCount;
    /** The stable version's requests and errors since this version's first error. */
    private long stableRequestCount;

    private long stableErrorCount;
    /** The stable version has rejected the inputs of this one's canary stage too, so rejections are no sign of a fault. */
    private boolean rejectionsExplained;
    /** When a verdict was first due. The attempts that began earlier must end before it is given. */
    private @Nullable Long dueNanos;
    /** Until when a gateway's report of such an attempt as running holds. */
    private @Nullable Long runningUntilNanos;

    Evaluation(ReplicaVersion version) {
        name = formatVersion(version);
    }

    static String formatVersion(ReplicaVersion version) {
        return version.getDigest() + " (" + version.getRuntime() + ", " + version.getMemoryBytes() + " bytes)";
    }

    /** Returns the outcomes that count against their version. */
    static int countErrors(DigestOutcomes outcomes) {
        return outcomes.getModelFailureCount()
                + outcomes.getTimeoutCount()
                + outcomes.getInvalidCount()
                - outcomes.getClientErrorCount()
                - outcomes.getSharedFailureCount();
    }

    void recordReady() {
        readyCount++;
    }

    /** A failed fetch or a rejection says nothing about the version; such loads only back off. */
    void recordFailure(ReplicaFailure failure) {
        if (failure.getKind() != ReplicaFailure.Kind.FETCH_FAILED
                && failure.getKind() != ReplicaFailure.Kind.REJECTED) {
            replicaFailureCount++;
            lastFailureMessage = failure.getMessage();
        }
    }

    void recordOutcomes(DigestOutcomes outcomes, long intervalNanos, long nowNanos) {
        attemptCount += outcomes.getAttemptCount();
        starvedCount += outcomes.getStarvedCount();
        sharedFailureCount += outcomes.getSharedFailureCount();
        resultCount += outcomes.getResultCount();
        firstErrorNanos = errorCount + crashedCount == 0 ? nowNanos : firstErrorNanos;
        errorCount += countErrors(outcomes) - outcomes.getCrashedCount();
        crashedCount += outcomes.getCrashedCount();
        clientErrorCount += outcomes.getClientErrorCount();
        if (outcomes.getCrashedCount() > 0) {
            // The repetitions of those attempts have found no replica.
            recordContention();
        }
        if (outcomes.getOldestAttemptNanos() > (dueNanos == null ? 0 : nowNanos - dueNanos)) {
            long untilNanos = nowNanos + DEMAND.computeExpiryNanos(intervalNanos);
            runningUntilNanos =
                    runningUntilNanos == null || untilNanos - runningUntilNanos > 0 ? untilNanos : runningUntilNanos;
        }
    }

    void recordStableOutcomes(DigestOutcomes outcomes) {
        if (hasErrors()) {
            stableErrorCount += countErrors(outcomes);
            stableRequestCount += countErrors(outcomes) + outcomes.getResultCount();
        }
    }

    /** Returns whether several inputs were rejected by this version and by the stable one, and none had a result. */
    boolean hasOnlySharedRejections() {
        return resultCount == 0 && clientErrorCount >= LOADS.failureCount();
    }

    void recordPassedCanaryStage() {
        rejectionsExplained = clientErrorCount >= LOADS.failureCount();
    }

    /** Other models hold the slots, or there were none, so the attempts that have had no outcome so far are not the version's fault. */
    void recordContention() {
        displacedCount = countUnanswered() - countFailures();
    }

    /** Returns the errors, with one for each crash, because a killed replica fails all its running attempts at once. */
    private long countFailures() {
        return errorCount + Math.min(crashedCount, Math.max(1, replicaFailureCount));
    }

    long countRequests() {
        return resultCount + countFailures() + clientErrorCount;
    }

    boolean hasErrors() {
        return countFailures() > 0;
    }

    /** Returns whether attempts have failed, here or by {@code failedEarlier}, and none has given a result. */
    boolean isResultRequired(boolean failedEarlier) {
        return resultCount == 0 && (failedEarlier || hasErrors());
    }

    /** Returns whether more than one request has ended without a result, whoever was at fault, and none with one. */
    boolean hasFailedRepeatedly() {
        return resultCount == 0
                && (countFailures() + (rejectionsExplained ? 0 : clientErrorCount) >= LOADS.failureCount()
                        || (hasErrors() && countUnanswered() - displacedCount >= ROLLOUT.sufficientRequestCount()));
    }

    /** Returns how the version's replicas have failed, or null if too few have. */
    @Nullable
    String findReplicaFailure() {
        return replicaFailureCount >= LOADS.failureCount() && 2 * replicaFailureCount > readyCount
                ? replicaFailureCount + " replicas of " + name + " failed; the last with: " + lastFailureMessage
                : null;
    }

    /** Returns why the version must halt at once, or null. {@code baseline} is the error ratio of the stable version. */
    @Nullable
    String findFailure(double baseline, long nowNanos) {
        String replicaFailure = findReplicaFailure();
        if (replicaFailure != null) {
            return replicaFailure;
        }
        // Attempts that expire behind a blocked one never run, so they are not counted as errors.
        if (isResultRequired(false)
                && countUnanswered() - displacedCount >= ROLLOUT.sufficientRequestCount()
                && nowNanos - firstErrorNanos >= ROLLOUT.maxSoakNanos()) {
            return describeMissingResult();
        }
        return computeErrorEvidence(countFailures(), baseline) >= ROLLOUT.errorEvidence() ? describeErrors() : null;
    }

    /** Makes the next verdict wait for the attempts that run then. */
    void restartVerdict() {
        dueNanos = null;
    }

    /**
     * Judges a version that has served for long enough.
     *
     * @param expired no further requests are waited for to settle a doubtful error ratio
     * @param resultRequired an earlier leader has seen only errors
     */
    Verdict decideVerdict(double baseline, boolean expired, boolean resultRequired, long nowNanos) {
        dueNanos = Objects.requireNonNullElse(dueNanos, nowNanos);
        if (runningUntilNanos != null && nowNanos - runningUntilNanos < 0) {
            return new Verdict(Verdict.Kind.PENDING, "requests are still running on " + name);
        }
        long unansweredCount = countUnanswered();
        // A version that rejects what the stable one rejects does answer, so an attempt that found it busy leaves no
        // doubt.
        long doubtfulCount = unansweredCount
                - (hasOnlySharedRejections() ? Math.min(starvedCount, unansweredCount - countFailures()) : 0);
        if (resultCount == 0 && (resultRequired || doubtfulCount + sharedFailureCount > 0)) {
            restartVerdict();
            // An input or a timeout that no version could serve is no reason for a halt, which is permanent.
            // Nor is a lack of slots, unless the version's own blocked attempts may hold them.
            long failedCount =
                    !hasErrors() && !resultRequired ? 0 : Math.max(countFailures(), unansweredCount - displacedCount);
            return expired && computeErrorEvidence(failedCount, baseline) >= ROLLOUT.errorEvidence()
                    ? new Verdict(Verdict.Kind.FAILED, describeMissingResult())
                    : new Verdict(
                            Verdict.Kind.PENDING,
                            name + " has had requests, and has yet to give a result"
                                    + (starvedCount > 0 ? "; " + starvedCount + " got no slot" : ""));
        }
        // So few errors may be chance, or the attempts of one request, unless they hold the slots that later ones lack.
        boolean inconclusive = countFailures() < LOADS.failureCount()
                && countUnanswered() - resultCount - displacedCount < ROLLOUT.sufficientRequestCount();
        if (computeErrorEvidence(countFailures(), baseline) == 0
                || (expired && inconclusive && countFailures() <= resultCount)) {
            return new Verdict(Verdict.Kind.PASSED, "");
        }
        return new Verdict(expired && !inconclusive ? Verdict.Kind.FAILED : Verdict.Kind.PENDING, describeErrors());
    }

    /** Counts the attempts of a version that has given no result. */
    private long countUnanswered() {
        return countFailures()
                + Math.max(0, attemptCount - errorCount - crashedCount - clientErrorCount - sharedFailureCount);
    }

    private String describeMissingResult() {
        return "none of " + countUnanswered() + " requests got a timely result from " + name;
    }

    private String describeErrors() {
        return countFailures() + " of " + (resultCount + countFailures())
                + " requests failed, timed out or were rejected on " + name;
    }

    /** Returns the log-likelihood ratio of the measured error ratio against the tolerated one, or 0 if it is no higher. */
    private double computeErrorEvidence(long failedCount, double baseline) {
        // A burst of faulty inputs raises the stable version's ratio of the same period, but hardly that of the last
        // minute.
        double expected = Math.max(baseline, (double) stableErrorCount / (stableRequestCount + LOADS.failureCount()));
        double tolerated = expected + ROLLOUT.errorMargin() * (1 - expected);
        double requestCount = (double) (resultCount + failedCount);
        if (failedCount <= tolerated * requestCount) {
            return 0;
        }
        return failedCount * StrictMath.log(failedCount / requestCount / tolerated)
                + (resultCount == 0 ? 0 : resultCount * StrictMath.log(resultCount / requestCount / (1 - tolerated)));
    }
}
