package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LOADS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.ROLLOUT;
import static com.dinvale.modelpool.core.rollout.RolloutRecords.NO_VERSION;

import com.dinvale.modelpool.api.proto.DigestOutcomes;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.ProvenVersion;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionProgress;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import com.dinvale.modelpool.core.rollout.RecordChanges;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one model toward a version: a digest, a runtime and an amount of memory. Its stage is in the policy's
 * {@link RolloutRecord}. This class proposes the next one, and the planner acts on that only once it is committed.
 *
 * <pre>
 * UNCHECKED -> CANARY     its signature breaks no client of the stable version; a held canary goes no further
 * UNCHECKED -> ROLLING    the same, for an idle model without a reserve, which has no requests for a canary stage
 * CANARY    -> ROLLING    it has served its share without more errors than the stable version
 * ROLLING   -> COMPLETE   its reported replicas cover the reserve, and no other version has any
 * COMPLETE  -> UNCHECKED  its first requests all fail, so it is compared with the stable version after all
 * any       -> HALTED     it fails, and the record still has a stable version
 * </pre>
 *
 * <p>While a halted record has a reference, the planner treats that version as a candidate in its canary stage.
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
     * The model's replicas, as the workers have reported them.
     *
     * @param readyCounts has an entry for each version with a replica in any state
     * @param soakNanos the longest time for which a replica of the new version has served; negative if none does
     * @param loading pinned replicas of the new version are not ready yet
     * @param idle the model gets no requests
     * @param unloadable the version that should serve has no ready replica, and cannot get one
     * @param missingPinnedCount the part of the reserve that no report shows as ready, and that a silent worker may hold
     * @param stableReplaced the stable version has replicas, and all of them stay only for a halt
     * @param reportDelayNanos by how much the gateways' reports may be late, because the leader has slowed them down
     * @param missingEvidence why the leader may not learn how the version handles the requests; empty if it does
     */
    record Observation(
            Map<ReplicaVersion, Integer> readyCounts,
            long soakNanos,
            boolean loading,
            boolean idle,
            boolean unloadable,
            int missingPinnedCount,
            boolean stableReplaced,
            long reportDelayNanos,
            String missingEvidence) {
        Set<ReplicaVersion> getLoadedVersions() {
            return readyCounts.keySet();
        }

        int countReady(ReplicaVersion version) {
            return readyCounts.getOrDefault(version, 0);
        }
    }

    private final ReplicaVersion version;
    private final VersionHistory history;
    private final boolean held;
    private final Evaluation evaluation;
    private boolean replacing;
    /** The failures of the stable version's replicas since one of them last became ready. */
    private int stableFailureCount;
    /** The version has passed its last verdict, so the replaced replicas of the stable one may go. */
    private boolean stableReleased;
    /** The stable version is ready, and no worker has reported a replica of an outgoing one. */
    private boolean outgoingVacated;
    /** Every reported replica has the new version, but they do not cover the reserve. */
    private boolean awaitingReserve;
    /** When the model, which has no reserve, was last seen idle during this rollout. */
    private @Nullable Long idleNanos;
    /** The model was idle until a moment ago. Its first requests after a change should get the new version. */
    private boolean skipsCanaryStage;
    /** The version, which needs no stored record, has loaded under this leader. */
    private boolean loadedWithoutRecord;

    private String waitReason = "";
    /** Since when the version has been ready for its next verdict, if it is. */
    private @Nullable Long soakStartNanos;

    private Stage soakStage = Stage.UNCHECKED;
    private String loggedPhase;

    Rollout(VersionHistory history, boolean held) {
        this.history = history;
        this.held = held;
        version = getProgress().getVersion();
        evaluation = new Evaluation(version);
        loggedPhase = formatPhase();
    }

    VersionProgress getProgress() {
        return held ? history.getRecord().getCanary() : history.getRecord().getActive();
    }

    public ReplicaVersion getVersion() {
        return version;
    }

    public Phase getPhase() {
        return switch (getProgress().getStage()) {
            case UNCHECKED, CANARY -> held ? Phase.HELD : replacing ? Phase.CANARY : Phase.LOADING;
            case ROLLING -> loadedWithoutRecord ? Phase.COMPLETE : replacing ? Phase.ROLLING : Phase.LOADING;
            case COMPLETE -> Phase.COMPLETE;
            case HALTED, UNRECOGNIZED -> hasReference() ? Phase.CANARY : Phase.HALTED;
        };
    }

    /** Returns whether the rollout has halted, and the stable version is being compared with the one before it. */
    public boolean hasReference() {
        return !held && RolloutRecords.hasReference(history.getRecord());
    }

    /** Returns the phase for operators. A version is not called halted while it can still give a result. */
    public String formatPhase() {
        RolloutRecord record = history.getRecord();
        boolean digestServes = !held
                && getProgress().getStage() == Stage.HALTED
                && !record.getStable().getDigest().equals(version.getDigest())
                && record.getOutgoingList().stream()
                        .anyMatch(outgoing -> outgoing.getDigest().equals(version.getDigest()));
        return isRollingBack() || digestServes
                ? "rolling_back"
                : EventLog.formatKeyword(hasReference() ? Phase.HALTED : getPhase());
    }

    /** Returns {@link #formatPhase} at the previous call. */
    String takeLoggedPhase() {
        String before = loggedPhase;
        loggedPhase = formatPhase();
        return before;
    }

    /** Returns whether no later observation can change the stage. */
    boolean hasEnded() {
        return held
                ? getPhase() == Phase.HALTED
                : getPhase() == Phase.COMPLETE && !history.getRecord().hasStable();
    }

    /** Returns whether the version has failed, and serves only until the stable one has enough replicas to take over. */
    public boolean isRollingBack() {
        return !held && history.getRecord().getOutgoingList().contains(version);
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
        if (hasReference()) {
            return history.getRecord().getReference();
        }
        return getPhase() != Phase.HALTED && !isRestoringStable()
                ? version
                : held ? NO_VERSION : history.getRecord().getStable();
    }

    /** Returns the version for replicas that are needed now. Until the new one has passed its canary stage, it is the stable one. */
    public ReplicaVersion getSafeVersion() {
        return isInCanaryStage() ? history.getRecord().getStable() : getTargetVersion();
    }

    /** Returns the version for a missing part of the reserve. A larger one that is still rolling may not fit beside the other reserves. */
    public ReplicaVersion getReserveVersion() {
        return isGrowing() && stableFailureCount < LOADS.failureCount()
                ? history.getRecord().getStable()
                : getSafeVersion();
    }

    /** Returns whether the new version needs more memory than the stable one that it is to replace. */
    public boolean isGrowing() {
        return !held
                && RolloutRecords.getSettledVersion(history.getRecord()).getMemoryBytes() < version.getMemoryBytes();
    }

    /** Returns whether replicas of other versions are being replaced. */
    public boolean isReplacing() {
        return getPhase() == Phase.CANARY || (getPhase() == Phase.ROLLING && !awaitingReserve);
    }

    /** Returns whether this is the rollout of the active version, and that has yet to pass its canary stage. */
    public boolean isInCanaryStage() {
        return (!held && RolloutRecords.isInCanaryStage(history.getRecord()) && !isRestoringStable()) || hasReference();
    }

    /** Returns whether the stable version must load, even without requests, because this leader has not seen its signature. */
    public boolean needsStableReplica() {
        return isInCanaryStage()
                && getProgress().getStage() == Stage.UNCHECKED
                && !isReturn()
                && findStableSignature() == null;
    }

    /** Returns whether the canary stage waits until the stable version has replaced one that was undone or superseded, or has failed. */
    private boolean isRestoringStable() {
        RolloutRecord record = history.getRecord();
        return !held
                && record.getActive().getStage() == Stage.UNCHECKED
                && record.getOutgoingCount() > 0
                && (isRollingBack() || !(outgoingVacated || stableFailureCount > 0 || isShrinking()));
    }

    private boolean isShrinking() {
        return history.getRecord().getStable().getMemoryBytes() > version.getMemoryBytes();
    }

    /** Returns whether {@code other} is the stable version, and requests may yet halt the version that is replacing it. */
    boolean retainsVersion(ReplicaVersion other) {
        return !held
                && !stableReleased
                && getProgress().getStage() == Stage.ROLLING
                && evaluation.countRequests() > 0
                && other.equals(history.getRecord().getStable());
    }

    /** Returns whether gateways may send any request to {@code other}. */
    boolean isServing(ReplicaVersion other) {
        return history.getServingVersions().contains(other);
    }

    void recordOutcomes(DigestOutcomes outcomes, long intervalNanos, long nowNanos) {
        evaluation.recordOutcomes(outcomes, intervalNanos, nowNanos);
    }

    void recordStableOutcomes(DigestOutcomes outcomes) {
        evaluation.recordStableOutcomes(outcomes);
    }

    /** Keeps the phase when the record of a complete rollout is dropped, because no other version is left. */
    void markLoaded() {
        loadedWithoutRecord = true;
    }

    void recordContention() {
        evaluation.recordContention();
    }

    void recordReady(ReplicaVersion loaded) {
        if (loaded.equals(version)) {
            evaluation.recordReady();
        } else if (loaded.equals(history.getRecord().getStable())) {
            stableFailureCount = 0;
        }
    }

    void recordFailure(ReplicaVersion failed, ReplicaFailure failure) {
        stableFailureCount += failed.equals(history.getRecord().getStable()) ? 1 : 0;
        if (failed.equals(version)) {
            evaluation.recordFailure(failure);
        }
    }

    /** Returns the record that should be committed next, which may be the current one. */
    RolloutRecord proposeRecord(Observation replicas, ModelPolicy policy, long nowNanos) {
        RolloutRecord record = history.getRecord();
        Stage stage = getProgress().getStage();
        RolloutRecord.Builder next = record.toBuilder();
        boolean finished = observeProgress(replicas, policy, nowNanos);
        if (!held) {
            retainOutgoing(next, replicas);
        }
        if (!held && !record.hasStable()) {
            loadedWithoutRecord = finished && !policy.hasRollout();
            // An undo may have returned to a version that has never given a result.
            ReplicaVersion rollback = RolloutRecords.findRollback(record, version);
            if (finished && rollback != null) {
                next.setStable(rollback);
            }
            return (finished ? setStage(next, Stage.COMPLETE) : next).build();
        }
        if (stage == Stage.COMPLETE) {
            return judgeFirstRequests(next, replicas, policy);
        }
        RolloutRecord judged = held ? null : judgeUnconfirmedStable(next.build(), replicas.idle());
        if (judged != null) {
            return judged;
        }
        if (stage == Stage.UNCHECKED && isRollingBack() && history.hasResult(version)) {
            // Its first requests were at fault.
            return setStage(next.clearOutgoing(), Stage.ROLLING).build();
        }
        if (stage == Stage.HALTED || isRestoringStable()) {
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
        boolean resultRequired = evaluation.isResultRequired(getProgress().getResultRequired());
        getProgress(next).setResultRequired(resultRequired);
        if (stage == Stage.UNCHECKED && isSignatureChecked(replicas)) {
            boolean promoted = skipsCanaryStage && !resultRequired;
            return promoted && finished
                    ? recordCompletion(next, policy)
                    : setStage(next, promoted ? Stage.ROLLING : Stage.CANARY).build();
        }
        // The other gateways' requests may be evidence enough.
        boolean uninformed =
                !replicas.missingEvidence().isEmpty() && evaluation.countRequests() < ROLLOUT.sufficientRequestCount();
        boolean soaking = !held
                && !uninformed
                && (stage == Stage.CANARY ? replicas.soakNanos() >= 0 : stage == Stage.ROLLING && finished);
        if (!soaking || stage != soakStage) {
            soakStage = stage;
            soakStartNanos = null;
            evaluation.restartVerdict();
        }
        waitReason = uninformed ? replicas.missingEvidence() : waitReason;
        return soaking ? proposeNextStage(next, replicas, policy, nowNanos) : next.build();
    }

    /** Updates what the planner sees of this rollout. Returns whether the version has replaced every other. */
    private boolean observeProgress(Observation replicas, ModelPolicy policy, long nowNanos) {
        RolloutRecord record = history.getRecord();
        Set<ReplicaVersion> loaded = replicas.getLoadedVersions();
        outgoingVacated =
                replicas.countReady(record.getStable()) > 0 && Collections.disjoint(loaded, record.getOutgoingList());
        // Nothing else would load such a model, and its next requests would find the rollout not yet begun.
        boolean idleOnDemand = isInCanaryStage()
                && replicas.idle()
                && replicas.missingEvidence().isEmpty()
                && ModelState.getReserveReplicas(policy) == 0
                && ModelState.getMaxReplicas(policy) > 0;
        boolean unchecked = getProgress().getStage() == Stage.UNCHECKED;
        if (idleOnDemand) {
            idleNanos = nowNanos;
        }
        skipsCanaryStage = unchecked && idleNanos != null && nowNanos - idleNanos < ROLLOUT.maxSoakNanos();
        boolean loadsAtOnce = unchecked
                ? skipsCanaryStage && !needsStableReplica()
                : idleOnDemand && !getProgress().getResultRequired();
        boolean replaced = loaded.stream()
                .allMatch(other ->
                        other.equals(version) || (replicas.stableReplaced() && other.equals(record.getStable())));
        boolean loadedAlone = replaced && replicas.soakNanos() >= 0 && !replicas.loading();
        awaitingReserve = loadedAlone
                && getProgress().getStage() == Stage.ROLLING
                && replicas.missingPinnedCount() > 0
                && history.getServingVersions().size() > 1;
        replacing = !replaced
                || awaitingReserve
                || (isInCanaryStage() && (replicas.unloadable() || loadsAtOnce))
                || ((replacing || isInCanaryStage()) && !loaded.isEmpty());
        waitReason = awaitingReserve
                ? "the reserve lacks " + replicas.missingPinnedCount()
                        + " ready replicas of the new version; add workers, or lower reserve.replicas"
                : "";
        return loadedAlone && !awaitingReserve;
    }

    /** Removal is final: a replica of the version that is reported afterwards serves nothing and is evicted. */
    private void retainOutgoing(RolloutRecord.Builder next, Observation replicas) {
        // An outgoing version delays the canary stage until the stable one is ready, so it is not retained for an
        // unloadable one.
        boolean retainsUnreported = replicas.missingPinnedCount() > 0 && !(next.hasStable() && replicas.unloadable());
        next.clearOutgoing()
                .addAllOutgoing(history.getRecord().getOutgoingList().stream()
                        .filter(other -> other.equals(version)
                                ? holdsMostReplicas(replicas)
                                : retainsUnreported
                                        || replicas.getLoadedVersions().contains(other))
                        .toList());
    }

    /**
     * Judges a version that has completed without a result. Failed requests alone do not halt it, because no other version
     * has had the same inputs: the stable version returns, and the canary stage that was skipped decides.
     */
    private RolloutRecord judgeFirstRequests(RolloutRecord.Builder next, Observation replicas, ModelPolicy policy) {
        if (history.hasResult(version)) {
            RecordChanges.addProven(next, policy, false);
            return next.clearStable().build();
        }
        String failure = evaluation.findReplicaFailure();
        if (failure == null && !evaluation.hasFailedRepeatedly()) {
            return next.build();
        }
        RolloutRecord.Builder unproven = RecordChanges.retainProven(next.build(), other -> !other.equals(version));
        if (failure != null) {
            return recordHalt(unproven, replicas, failure);
        }
        getProgress(unproven).setResultRequired(evaluation.hasErrors());
        return setStage(unproven.clearUndone().addOutgoing(version), Stage.UNCHECKED)
                .build();
    }

    /**
     * After two changes without a request, the stable version has never given a result either. Returns the record after
     * its first outcomes, or null while there is nothing to change.
     */
    private @Nullable RolloutRecord judgeUnconfirmedStable(RolloutRecord record, boolean idle) {
        ReplicaVersion stable = record.getStable();
        ReplicaVersion rollback = RolloutRecords.findRollback(record, stable);
        if (rollback == null) {
            return null;
        }
        if (history.hasResult(stable)) {
            RolloutRecord.Builder next = record.toBuilder().clearReference();
            next.getProvenBuilderList().stream()
                    .filter(proven -> proven.getVersion().equals(stable))
                    .forEach(ProvenVersion.Builder::clearUnconfirmed);
            return next.build();
        }
        // Rejections may be the inputs' fault. They count only while another version gets a share of the requests.
        boolean bothReject = record.getActive().getStage() == Stage.CANARY && evaluation.hasOnlySharedRejections();
        boolean referenceAnswers = history.getReferenceResultCount() >= ROLLOUT.sufficientRequestCount();
        if (!bothReject && !referenceAnswers && !history.hasOnlyFailed(stable)) {
            boolean compares = record.getActive().getStage() == Stage.HALTED
                    && !idle
                    && (hasReference() || history.getStableRejectionCount() >= LOADS.failureCount());
            if (compares == hasReference()) {
                return null;
            }
            return (compares
                            ? record.toBuilder().setReference(rollback)
                            : record.toBuilder().clearReference())
                    .build();
        }
        RolloutRecord.Builder next = RecordChanges.retainProven(record, other -> !other.equals(stable))
                .clearReference()
                .setStable(rollback)
                .addOutgoing(stable);
        // What the canary stage has compared so far shows nothing.
        if (RolloutRecords.isInCanaryStage(record)) {
            next.getActiveBuilder().setStage(Stage.UNCHECKED);
        }
        return next.build();
    }

    private RolloutRecord proposeNextStage(
            RolloutRecord.Builder next, Observation replicas, ModelPolicy policy, long nowNanos) {
        soakStartNanos = Objects.requireNonNullElse(soakStartNanos, nowNanos);
        long soakNanos = Math.min(replicas.soakNanos(), nowNanos - soakStartNanos);
        if (soakNanos
                < computeRequiredSoakNanos(replicas.idle()) + (replicas.idle() ? replicas.reportDelayNanos() : 0)) {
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
                if (!isInCanaryStage()) {
                    // The stable replicas go first, because a gateway may learn of the completion late.
                    stableReleased = true;
                    yield replicas.stableReplaced() ? next.build() : recordCompletion(next, policy);
                }
                evaluation.recordPassedCanaryStage();
                yield setStage(next, Stage.ROLLING).build();
            }
            case PENDING -> {
                waitReason = verdict.reason();
                yield next.build();
            }
        };
    }

    private long computeRequiredSoakNanos(boolean idle) {
        long requestCount = evaluation.countRequests();
        if (!isInCanaryStage()) {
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

    private RolloutRecord.Builder setStage(RolloutRecord.Builder record, Stage stage) {
        getProgress(record).setStage(stage);
        return record;
    }

    /** Going back to a version that has served before may undo a change of the signature. */
    private boolean isReturn() {
        return RolloutRecords.findLastProven(
                        history.getRecord(),
                        other -> other.getDigest().equals(version.getDigest())
                                && other.getRuntime().equals(version.getRuntime()))
                != null;
    }

    private @Nullable ModelSignature findStableSignature() {
        return history.findSignature(RolloutRecords.getSettledVersion(history.getRecord()));
    }

    private boolean isSignatureChecked(Observation replicas) {
        return history.findSignature(version) != null
                // The signature may be known from an earlier attempt, which shows nothing about this one's load.
                && (!skipsCanaryStage || replicas.soakNanos() >= 0)
                && (isReturn() || replicas.unloadable() || findStableSignature() != null);
    }

    private @Nullable String findBreakingChange() {
        ModelSignature earlier = findStableSignature();
        ModelSignature own = history.findSignature(version);
        String change =
                earlier == null || own == null || isReturn() ? null : SignatureCheck.findBreakingChange(earlier, own);
        return change == null ? null : Evaluation.formatVersion(version) + " would break existing clients: " + change;
    }

    private boolean holdsMostReplicas(Observation replicas) {
        return replicas.countReady(version)
                > replicas.countReady(history.getRecord().getStable());
    }

    private RolloutRecord recordHalt(RolloutRecord.Builder next, Observation replicas, String reason) {
        // It has passed its canary stage with results, and the model would be down until the stable version has loaded.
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

    private RolloutRecord recordCompletion(RolloutRecord.Builder next, ModelPolicy policy) {
        ReplicaVersion stable = next.getStable();
        // No undo should lead to the version that the operator has just rejected, or to a first one that never worked.
        boolean rejected = next.getUndone() || (next.getProvenCount() == 1 && history.hasOnlyFailed(stable));
        RolloutRecord.Builder completed = RecordChanges.retainProven(
                setStage(next, Stage.COMPLETE).build(), other -> !rejected || !other.equals(stable));
        RecordChanges.addProven(completed, policy, !history.hasResult(version));
        return (rejected || history.hasResult(version) ? completed.clearStable() : completed).build();
    }
}
