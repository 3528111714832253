package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LOADS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.ROLLOUT;
import static com.dinvale.modelpool.core.rollout.RolloutRecords.NO_VERSION;

import com.dinvale.modelpool.api.proto.DigestOutcomes;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionProgress;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one model toward a version: a digest, a runtime and an amount of memory. Its stage is in the replicated
 * {@link RolloutRecord}. This class proposes the next one, and the planner acts on that only once it is committed.
 *
 * <pre>
 * UNCHECKED -> TRIAL      its signature breaks no client of the proven version; a held canary goes no further
 * TRIAL     -> ROLLING    it has served its share without more errors than the proven version
 * ROLLING   -> COMPLETE   its replicas are ready, and no other version has any
 * any but COMPLETE -> HALTED   it fails, and there is a proven version to fall back on
 * </pre>
 */
public final class Rollout {
    private static final int MAX_REASON_LENGTH = 2000;

    /** The stage as operators see it. {@code LOADING} is a version that has no replicas of another to replace. */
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
     * @param unloadable the version that should serve has no ready replica, and cannot get one
     * @param reserveMissing no replica of the reserve is known to be ready, and a worker that does not report may have one
     * @param missingEvidence why the leader may not learn how the version handles the requests; empty if it does
     */
    record Observation(
            Map<ReplicaVersion, Integer> readyCounts,
            long soakNanos,
            boolean loading,
            boolean idle,
            boolean unloadable,
            boolean reserveMissing,
            String missingEvidence) {}

    private final ReplicaVersion version;
    private final VersionHistory history;
    private final boolean held;
    private final Evaluation evaluation;
    private boolean replacing;
    private boolean fallbackFailed;
    private String waitReason = "";
    /** Since when the version has been ready for its next verdict, if it is. */
    private @Nullable Long soakStartNanos;

    private Stage soakStage = Stage.UNCHECKED;
    private Phase loggedPhase;

    Rollout(VersionHistory history, boolean held) {
        this.history = history;
        this.held = held;
        version = getProgress().getVersion();
        evaluation = new Evaluation(version);
        loggedPhase = getPhase();
    }

    VersionProgress getProgress() {
        return held ? history.getRecord().getCanary() : history.getRecord().getActive();
    }

    public ReplicaVersion getVersion() {
        return version;
    }

    public Phase getPhase() {
        return switch (getProgress().getStage()) {
            case UNCHECKED, TRIAL -> held ? Phase.HELD : replacing ? Phase.CANARY : Phase.LOADING;
            case ROLLING -> replacing ? Phase.ROLLING : Phase.LOADING;
            case COMPLETE -> Phase.COMPLETE;
            case HALTED, UNRECOGNIZED -> Phase.HALTED;
        };
    }

    /** Returns the phase at the previous call. */
    Phase takeLoggedPhase() {
        Phase before = loggedPhase;
        loggedPhase = getPhase();
        return before;
    }

    public String getHaltReason() {
        return getProgress().getHaltReason();
    }

    /** Returns what keeps a version that has served for long enough from its next stage; empty if nothing does. */
    public String getWaitReason() {
        return waitReason;
    }

    /** Returns the version that every replica should end up with; its digest is empty if there is none. */
    public ReplicaVersion getTargetVersion() {
        return getPhase() != Phase.HALTED && !isRestoringFallback()
                ? version
                : held ? NO_VERSION : history.getRecord().getFallback();
    }

    /** Returns the version for replicas that are needed now. Until the new one has passed its trial, it is the earlier one. */
    public ReplicaVersion getSafeVersion() {
        return isOnTrial() ? history.getRecord().getFallback() : getTargetVersion();
    }

    /** Returns the version for a missing part of the reserve. A larger one that is still rolling may not fit beside the other reserves. */
    public ReplicaVersion getReserveVersion() {
        return isGrowing() && !fallbackFailed && !getProgress().getTrialSkipped()
                ? history.getRecord().getFallback()
                : getSafeVersion();
    }

    /** Returns whether the new version needs more memory than the proven one that it is to replace. */
    public boolean isGrowing() {
        RolloutRecord record = history.getRecord();
        return !held && record.hasFallback() && record.getFallback().getMemoryBytes() < version.getMemoryBytes();
    }

    /** Returns whether replicas of other versions are being replaced. */
    public boolean isReplacing() {
        return getPhase() == Phase.CANARY || getPhase() == Phase.ROLLING;
    }

    /** Returns whether this is the rollout of the active version, and that has yet to pass its trial. */
    public boolean isOnTrial() {
        return !held
                && RolloutRecords.isOnTrial(history.getRecord())
                && history.getRecord().getUnverifiedCount() != 1
                && !isRestoringFallback();
    }

    /** Returns whether the trial waits until the proven version has replaced one that was undone or superseded. */
    private boolean isRestoringFallback() {
        RolloutRecord record = history.getRecord();
        return !held
                && record.getActive().getStage() == Stage.UNCHECKED
                && history.getServingVersions().size() > 1
                && !fallbackFailed
                && record.getFallback().getMemoryBytes() <= version.getMemoryBytes();
    }

    /** Returns whether earlier versions load in turn, and serve nothing, to show which of them is proven. */
    public boolean isVerifying() {
        return history.getRecord().getUnverifiedCount() > 0;
    }

    /** Returns whether gateways may send any request to {@code other}. */
    boolean isServing(ReplicaVersion other) {
        return history.getServingVersions().contains(other);
    }

    void recordOutcomes(DigestOutcomes outcomes, long nowNanos) {
        evaluation.recordOutcomes(outcomes, nowNanos);
    }

    void recordContention() {
        evaluation.recordContention();
    }

    void recordReady(ReplicaVersion loaded) {
        if (loaded.equals(version)) {
            evaluation.recordReady();
        }
    }

    void recordFailure(ReplicaVersion failed, ReplicaFailure failure) {
        fallbackFailed |= failed.equals(history.getRecord().getFallback());
        if (failed.equals(version)) {
            evaluation.recordFailure(failure);
        }
    }

    /** Returns the record that should be committed next, which may be the current one. */
    RolloutRecord proposeRecord(Observation replicas, ModelPolicy policy, long nowNanos) {
        RolloutRecord record = history.getRecord();
        Stage stage = getProgress().getStage();
        Set<ReplicaVersion> loaded = replicas.readyCounts().keySet();
        boolean replaced = loaded.stream().allMatch(version::equals);
        replacing = !replaced
                || (isOnTrial() && replicas.unloadable())
                || ((replacing || isOnTrial()) && !loaded.isEmpty());
        waitReason = "";
        if (stage == Stage.COMPLETE || (held && stage == Stage.HALTED)) {
            return record;
        }
        RolloutRecord.Builder next = record.toBuilder();
        boolean ready = replicas.soakNanos() >= 0;
        if (!held) {
            // Removal is final: a replica of the version that is reported afterwards serves nothing and is evicted.
            boolean retainsUnreported = replicas.reserveMissing() && !ready;
            next.clearOutgoing()
                    .addAllOutgoing(record.getOutgoingList().stream()
                            .filter(other -> retainsUnreported || loaded.contains(other))
                            .filter(other -> !other.equals(version) || holdsMostReplicas(replicas))
                            .toList());
        }
        boolean finished = ready && replaced && !replicas.loading();
        if (!held && !record.hasFallback()) {
            return ready ? recordProven(next, policy, finished ? Stage.COMPLETE : stage) : next.build();
        }
        if (stage == Stage.HALTED || isRestoringFallback()) {
            return next.build();
        }
        String failure = evaluation.findFailure(history.computeBaselineErrorRatio(nowNanos), nowNanos);
        if (failure == null && stage != Stage.ROLLING) {
            failure = findBreakingChange();
            getProgress(next).setIncompatible(failure != null);
        }
        if (failure != null) {
            return recordHalt(next, replicas, failure);
        }
        if (stage == Stage.UNCHECKED && isSignatureChecked(replicas)) {
            getProgress(next).setStage(Stage.TRIAL);
        }
        // The other gateways' requests may be evidence enough.
        boolean uninformed =
                !replicas.missingEvidence().isEmpty() && evaluation.countRequests() < ROLLOUT.sufficientRequestCount();
        boolean soaking = !held && !uninformed && (stage == Stage.TRIAL ? ready : stage == Stage.ROLLING && finished);
        if (!soaking || stage != soakStage) {
            soakStage = stage;
            soakStartNanos = null;
            evaluation.restartVerdict();
        }
        getProgress(next)
                .setResultRequired(evaluation.isResultRequired(getProgress().getResultRequired()));
        waitReason = uninformed ? replicas.missingEvidence() : "";
        return soaking ? proposeNextStage(next, replicas, policy, nowNanos) : next.build();
    }

    private RolloutRecord proposeNextStage(
            RolloutRecord.Builder next, Observation replicas, ModelPolicy policy, long nowNanos) {
        soakStartNanos = Objects.requireNonNullElse(soakStartNanos, nowNanos);
        long soakNanos = Math.min(replicas.soakNanos(), nowNanos - soakStartNanos);
        if (soakNanos < computeRequiredSoakNanos(replicas.idle())) {
            return next.build();
        }
        Evaluation.Verdict verdict = evaluation.decideVerdict(
                history.computeBaselineErrorRatio(nowNanos),
                soakNanos >= ROLLOUT.maxSoakNanos(),
                getProgress().getResultRequired(),
                nowNanos);
        return switch (verdict.kind()) {
            case FAILED -> recordHalt(next, replicas, verdict.reason());
            case PASSED -> {
                getProgress(next).setStage(Stage.ROLLING);
                yield isOnTrial() ? next.build() : recordProven(releaseFallback(next.build()), policy, Stage.COMPLETE);
            }
            case PENDING -> {
                waitReason = verdict.reason();
                yield next.build();
            }
        };
    }

    private long computeRequiredSoakNanos(boolean idle) {
        long requestCount = evaluation.countRequests();
        if (!isOnTrial() && !getProgress().getTrialSkipped()) {
            // A canary without a slot, or with a share of very few requests, may have had none.
            return requestCount > 0 || idle ? 0 : ROLLOUT.maxSoakNanos();
        }
        return requestCount >= ROLLOUT.sufficientRequestCount()
                ? ROLLOUT.minSoakNanos()
                : requestCount >= LOADS.failureCount() || idle ? ROLLOUT.idleSoakNanos() : ROLLOUT.maxSoakNanos();
    }

    private VersionProgress.Builder getProgress(RolloutRecord.Builder record) {
        return held ? record.getCanaryBuilder() : record.getActiveBuilder();
    }

    /** Going back to a version that has served before may undo a change of the signature. */
    private boolean isReturn() {
        return RolloutRecords.findLastProven(
                        history.getRecord(),
                        other -> other.getDigest().equals(version.getDigest())
                                && other.getRuntime().equals(version.getRuntime()))
                != null;
    }

    private @Nullable ModelSignature findServingSignature() {
        return history.findSignature(history.getServingVersions().getFirst());
    }

    private boolean isSignatureChecked(Observation replicas) {
        return history.findSignature(version) != null
                && (isReturn() || replicas.unloadable() || findServingSignature() != null);
    }

    private @Nullable String findBreakingChange() {
        ModelSignature earlier = findServingSignature();
        ModelSignature own = history.findSignature(version);
        String change =
                earlier == null || own == null || isReturn() ? null : SignatureCheck.findBreakingChange(earlier, own);
        return change == null ? null : Evaluation.formatVersion(version) + " would break existing clients: " + change;
    }

    private boolean holdsMostReplicas(Observation replicas) {
        return replicas.readyCounts().getOrDefault(version, 0)
                > replicas.readyCounts().getOrDefault(history.getRecord().getFallback(), 0);
    }

    private RolloutRecord recordHalt(RolloutRecord.Builder next, Observation replicas, String reason) {
        // It has passed its trial with results, and without it the model would be down.
        if (getProgress().getStage() == Stage.ROLLING && history.hasResult(version) && holdsMostReplicas(replicas)) {
            next.addOutgoing(version);
        }
        int[] codePoints = reason.codePoints().limit(MAX_REASON_LENGTH).toArray();
        getProgress(next)
                .setResultRequired(getProgress().getResultRequired() || evaluation.hasErrors())
                .setStage(Stage.HALTED)
                .setHaltReason(new String(codePoints, 0, codePoints.length));
        return next.build();
    }

    private RolloutRecord recordProven(RolloutRecord.Builder next, ModelPolicy policy, Stage stage) {
        next.getActiveBuilder().setStage(stage);
        return new ProvenVersions(history, policy).addVersion(next, version).build();
    }

    /** After an undo that needed a trial, the fallback is the version that the operator has rejected. */
    private static RolloutRecord.Builder releaseFallback(RolloutRecord record) {
        return RolloutRecords.retainProven(record, other -> !record.getUndone() || !other.equals(record.getFallback()))
                .clearFallback();
    }
}
