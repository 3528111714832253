package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ClientKey;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.TenantPolicy;
import java.util.*;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;

/** Changes the pool through the leader, and tells the checker what is acknowledged. Digests are never approved again. */
final class Operator {
    static final String CRITICAL_MODEL = "receipt";
    static final long CRITICAL_DEADLINE_NANOS = 180 * World.MILLISECOND;
    static final List<String> OTHER_MODELS = List.of("invoice", "small");

    /** What {@link #applyPool} lists. */
    List<TenantPolicy> tenants = List.of();

    private final World world;
    private int digestCount;
    private int keyCount;

    Operator(World world) {
        this.world = world;
    }

    ModelPolicy.Builder createModel(String name, double rate, double burst) {
        return approveDigest(ModelPolicy.newBuilder()
                .setName(name)
                .setRuntime("synthetic")
                .setMemoryBytes(WorkerNode.MODEL_BYTES)
                .setDeadlineNanos(World.SECOND)
                .setQuotaRate(rate)
                .setQuotaBurst(burst));
    }

    /** Returns a critical model with a reserve of three replicas, one model with one pinned replica, and one with none. */
    List<ModelPolicy> createPool() {
        return List.of(
                createModel(CRITICAL_MODEL, 60, 30)
                        .setPriority(Priority.CRITICAL)
                        .setDeadlineNanos(CRITICAL_DEADLINE_NANOS)
                        .setReserveSlots(3)
                        .setReserveReplicas(3)
                        .build(),
                createModel(OTHER_MODELS.get(0), drawRate(), drawBurst())
                        .setPriority(Priority.BULK)
                        .setReserveSlots(0.5)
                        .setReserveReplicas(1)
                        .build(),
                createModel(OTHER_MODELS.get(1), drawRate(), drawBurst()).build());
    }

    void applyPool(List<ModelPolicy> models) {
        submitChange(
                "apply",
                policy -> policy.toBuilder()
                        .clearModels()
                        .addAllModels(models)
                        .clearTenants()
                        .addAllTenants(tenants)
                        .build());
    }

    void applyRandomChange() {
        switch (world.random.nextInt(world.workers.isEmpty() ? 4 : 5)) {
            case 0 ->
                changeModel(
                        "set quota",
                        world.selectRandom(OTHER_MODELS),
                        model -> model.setQuotaRate(drawRate()).setQuotaBurst(drawBurst()));
            case 1 ->
                changeModel(
                        "roll out",
                        world.drawChance(0.5) ? CRITICAL_MODEL : world.selectRandom(OTHER_MODELS),
                        this::approveDigest);
            case 4 ->
                changeModel(
                        "start a canary",
                        world.drawChance(0.5) ? CRITICAL_MODEL : world.selectRandom(OTHER_MODELS),
                        this::startCanary);
            default ->
                revokeDigests(world.drawChance(0.2) ? CRITICAL_MODEL : world.selectRandom(OTHER_MODELS), _ -> {});
        }
    }

    /** Replaces the only client key with a new one. */
    void revokeKey() {
        ClientKey key = ClientKey.newBuilder().setName("key-" + ++keyCount).build();
        submitChange(
                "revoke a key",
                policy ->
                        policy.toBuilder().clearClientKeys().addClientKeys(key).build(),
                List.of(),
                world.checker::recordKeyRevocation);
    }

    /** Replaces every digest of the model with a new one. */
    void revokeDigests(String name, LongConsumer onAcknowledged) {
        List<String> revoked = new ArrayList<>();
        changeModel(
                "revoke",
                name,
                model -> {
                    model.getApprovedList().forEach(artifact -> revoked.add(artifact.getDigest()));
                    return approveDigest(model.clearApproved().clearActiveDigest());
                },
                revoked,
                onAcknowledged);
    }

    ModelPolicy.Builder approveDigest(ModelPolicy.Builder model) {
        String digest = model.getName() + "." + ++digestCount;
        return model.setPreviousDigest(model.getActiveDigest())
                .setActiveDigest(digest)
                .clearCanaryDigest()
                .clearCanaryPercent()
                .addApproved(ApprovedArtifact.newBuilder().setDigest(digest).setSizeBytes(WorkerNode.MODEL_BYTES));
    }

    private ModelPolicy.Builder startCanary(ModelPolicy.Builder model) {
        String digest = model.getName() + "." + ++digestCount;
        return model.setCanaryDigest(digest)
                .setCanaryPercent(30)
                .addApproved(ApprovedArtifact.newBuilder().setDigest(digest).setSizeBytes(WorkerNode.MODEL_BYTES));
    }

    private double drawRate() {
        return world.selectRandom(List.of(0.5, 3.0, 10.0, 40.0));
    }

    private double drawBurst() {
        return world.selectRandom(List.of(1.0, 4.0, 10.0, 30.0, 100.0));
    }

    void changeModel(String action, String name, UnaryOperator<ModelPolicy.Builder> change) {
        changeModel(action, name, change, List.of(), _ -> {});
    }

    private void changeModel(
            String action,
            String name,
            UnaryOperator<ModelPolicy.Builder> change,
            List<String> revoked,
            LongConsumer onAcknowledged) {
        submitChange(
                action + " " + name,
                policy -> policy.toBuilder()
                        .clearModels()
                        .addAllModels(policy.getModelsList().stream()
                                .map(model -> model.getName().equals(name)
                                        ? change.apply(model.toBuilder()).build()
                                        : model)
                                .toList())
                        .build(),
                revoked,
                onAcknowledged);
    }

    void submitChange(String summary, UnaryOperator<Policy> change) {
        submitChange(summary, change, List.of(), _ -> {});
    }

    private void submitChange(
            String summary, UnaryOperator<Policy> change, List<String> revoked, LongConsumer onAcknowledged) {
        Leader leader = world.log.getLeader();
        if (leader != null) {
            leader.process.deliverMessage(() -> leader.applyChange(summary, change, revision -> {
                world.checker.recordAcknowledgement(revision, revoked);
                onAcknowledged.accept(revision);
            }));
        }
    }
}
