package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionDefinition;
import com.dinvale.modelpool.core.placement.SimulatedGateway.Reply;
import com.dinvale.modelpool.core.policy.PoolChange;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import com.dinvale.modelpool.core.rollout.VersionDefinitions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One model behind production routers, its clients' record, and the operator's rollout commands, in virtual time. */
final class RolloutFixture {
    static final String MODEL = "model";
    static final String FIRST = "model.0";
    static final long DEADLINE_NANOS = 180_000_000;
    static final ModelSignature SIGNATURE = createSignature("x", "y");
    private static final long TICK_NANOS = 2_000_000;

    final SimulatedPool pool;
    final List<Reply> replies = new ArrayList<>();
    final Map<String, SimulatedWorker.Behavior> behaviorsByDigest = new HashMap<>();
    /** Requests per second that name no version. */
    double rate;

    /** What the requests of {@link #rate} name instead, if it is not empty. */
    String requestedVersion = "";

    RolloutFixture(long seed) {
        pool = new SimulatedPool(seed);
        pool.loadNanos = 1_000_000_000;
        pool.behaviors = version -> behaviorsByDigest.getOrDefault(version.getDigest(), SimulatedWorker.Behavior.GOOD);
        pool.signaturesByDigest.put(FIRST, SIGNATURE);
        pool.scheduler.scheduleRepeating(TICK_NANOS, () -> {
            if (pool.random.nextDouble() < rate * TICK_NANOS / 1e9) {
                pool.gateways
                        .get(pool.random.nextInt(pool.gateways.size()))
                        .sendRequest(MODEL, requestedVersion, replies::add);
            }
        });
    }

    static ModelSignature createSignature(String input, String... outputs) {
        ModelSignature.Builder signature = ModelSignature.newBuilder();
        signature.addInputsBuilder().setName(input).setDatatype("FP32");
        Stream.of(outputs)
                .forEach(output -> signature.addOutputsBuilder().setName(output).setDatatype("FP32"));
        return signature.build();
    }

    /** Starts the model with {@link #FIRST}. It is critical if it has a reserve. */
    void startModel(int workerCount, int maxModels, int reserve, double requestRate) {
        pool.addGateways(2);
        pool.addWorkers(workerCount, SimulatedPool.createSpec(2, 3072, maxModels));
        pool.addModels(
                pool.createModel(MODEL, reserve > 0 ? Priority.CRITICAL : Priority.STANDARD, 512, 30, reserve, reserve)
                        .setRuntime("onnx")
                        .setDeadlineNanos(reserve > 0 ? DEADLINE_NANOS : 20 * DEADLINE_NANOS));
        rate = requestRate;
        waitForPhase("complete");
        pool.advanceSeconds(8);
        replies.clear();
    }

    ModelPolicy getPolicy() {
        return Objects.requireNonNull(pool.policy.findModel(MODEL));
    }

    RolloutRecord getRecord() {
        return RolloutRecords.getRecord(getPolicy());
    }

    ModelView.RolloutState getRollout() {
        return pool.describeModel(MODEL).rollout();
    }

    /** Loads an unloaded model, as {@code rollout status --wait} does. */
    void waitForPhase(String phase) {
        double seconds = pool.advanceUntil(() -> {
            if (getRollout().phase().equals("unloaded")) {
                pool.planner.requestReplica(MODEL);
            }
            return getRollout().phase().equals(phase);
        });
        if (Double.isInfinite(seconds)) {
            throw new AssertionError("expected the phase " + phase + ", but got " + getRollout());
        }
    }

    /** Returns the replies of the next {@code seconds}. */
    List<Reply> collectReplies(double seconds) {
        int startIndex = replies.size();
        pool.advanceSeconds(seconds);
        return List.copyOf(replies.subList(startIndex, replies.size()));
    }

    /** Returns the digests that give results in the next 30 s. */
    List<String> collectResultDigests() {
        return collectReplies(30).stream()
                .filter(Reply::isSuccess)
                .map(Reply::digest)
                .distinct()
                .toList();
    }

    /** Commits an edit of the model as the admin API does. */
    void editModel(String summary, UnaryOperator<ModelPolicy.Builder> edit) {
        ModelPolicy.Builder model = edit.apply(getPolicy().toBuilder().clearFormerDigestsByLabel());
        if (model.getCanaryDigest().equals(model.getActiveDigest())
                || !ModelSchema.listDigests(model.build()).contains(model.getCanaryDigest())) {
            model.clearCanaryDigest().clearCanaryPercent();
        }
        // As the parser of a pool file does.
        List<String> digests = ModelSchema.listDigests(model.build());
        Map.copyOf(model.getVersionLabelsMap()).forEach((label, digest) -> {
            if (!digests.contains(digest)) {
                model.removeVersionLabels(label);
            }
        });
        List<ModelPolicy> resolved = new PoolChange(List.of(model.build()), OptionalLong.empty(), false, true)
                .resolveModels(
                        pool.policy,
                        PoolChange.indexArtifacts(PolicySnapshot.NONE.changeModels(List.of(model.build()), List.of())));
        pool.updatePolicy(summary, policy -> policy.setModels(0, resolved.getFirst()));
    }

    private ModelPolicy.Builder approveDigest(ModelPolicy.Builder model, String digest) {
        pool.signaturesByDigest.putIfAbsent(digest, SIGNATURE);
        return pool.policy.findApproval(MODEL, digest) != null
                ? model
                : model.addApproved(ApprovedArtifact.newBuilder().setDigest(digest));
    }

    void startRollout(String digest) {
        editModel("rollout start", model -> approveDigest(model, digest).setActiveDigest(digest));
    }

    /** As {@code deploy --label}. */
    void startRollout(String digest, String label) {
        editModel(
                "deploy",
                model -> approveDigest(model, digest).setActiveDigest(digest).putVersionLabels(label, digest));
    }

    void holdCanary(String digest, double percent) {
        editModel(
                "rollout start",
                model -> approveDigest(model, digest).setCanaryDigest(digest).setCanaryPercent(percent));
    }

    void abortCanary() {
        editModel("rollout abort", ModelPolicy.Builder::clearCanaryDigest);
    }

    private static ModelPolicy.Builder activateVersion(
            ModelPolicy.Builder model, @Nullable VersionDefinition proven, String defaultDigest) {
        return proven == null
                ? model.setActiveDigest(defaultDigest)
                : VersionDefinitions.applyDefinition(model.build(), proven);
    }

    /** Has no effect where the command is refused. */
    void undoRollout() {
        String digest = RolloutRecords.getUndoDigest(getPolicy());
        if (!digest.isEmpty()) {
            editModel(
                    RolloutRecords.formatUndoSummary(MODEL),
                    model -> activateVersion(model, VersionDefinitions.findUndoTarget(getPolicy()), digest));
        }
    }

    /** Another digest must be approved. */
    void revokeDigest(String digest) {
        List<ApprovedArtifact> remaining = getPolicy().getApprovedList().stream()
                .filter(artifact -> !artifact.getDigest().equals(digest))
                .toList();
        editModel(
                "revoke",
                model -> (model.getActiveDigest().equals(digest)
                                ? activateVersion(
                                        model,
                                        VersionDefinitions.findTakeover(getPolicy()),
                                        remaining.getLast().getDigest())
                                : model)
                        .clearApproved()
                        .addAllApproved(remaining));
    }

    void restartCluster() {
        List.copyOf(pool.workersById.values()).forEach(worker -> pool.restartWorker(worker, 1));
        pool.replaceLeader(0.1);
    }

    SimulatedWorker findHolder(String digest) {
        return pool.workersById.values().stream()
                .filter(worker -> worker.listReady(MODEL).stream()
                        .anyMatch(replica -> replica.getDigest().equals(digest)))
                .findFirst()
                .orElseThrow();
    }
}
