package com.dinvale.modelpool.launcher;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Dinvale Ledger's 62 models as sample data for a local cluster. Quotas and reserves shrink with the cluster, sizes are
 * 1/256 of the real ones, and small models for which no capacity is left load on demand.
 */
public final class ExamplePool {
    private static final double FULL_SLOT_COUNT = 800;
    private static final int SMALL_MODEL_COUNT = 60;
    private static final long FULL_WORKER_MEMORY_MIB = 3072;
    private static final long MAX_BYTES_PER_MIB = 4096;
    private static final int LOAD_MILLIS = 3000;
    /** Exists from the creation of a cluster until it has its models, so that an interrupted start is completed. */
    private static final String PENDING_MARKER = "example-pool.pending";

    private final ClusterSpec spec;
    private final double scale;
    private final ArrayNode models = JsonMapper.shared().createArrayNode();
    private final List<SyntheticArtifact> artifacts = new ArrayList<>();

    private ExamplePool(ClusterSpec spec) {
        this.spec = spec;
        int slotCount = spec.workers() * spec.workerSlots();
        scale = slotCount / FULL_SLOT_COUNT;
        // Pinned replicas take at most half of the residency, so that models on demand find capacity.
        int pinnedBudget = Math.max(1, spec.workers() * spec.workerMaxModels() / 2);
        int receiptReplicas = Math.min(pinnedBudget, Math.ceilDiv(2 * spec.workers(), 5));
        // Replicas without an exclusive slot cover a failure by preempting shared slots.
        int receiptSlots = Math.ceilDiv(slotCount, 8);
        ObjectNode receipts = addModel("receipt-triage", "critical", 30, 512, 3600);
        receipts.put("deadline", "180ms").put("fallback", "manual-review");
        receipts.putObject("reserve").put("slots", receiptSlots).put("replicas", receiptReplicas);
        pinnedBudget = slotCount > receiptSlots ? pinnedBudget - receiptReplicas : 0;

        int invoiceReplicas = Math.min(pinnedBudget, Math.ceilDiv(spec.workers(), 10));
        reserveShared(addModel("invoice-classifier", "bulk", 100, 2048, 5500), invoiceReplicas, 70 * scale, "2s");
        pinnedBudget -= invoiceReplicas;
        for (int index = 0; index < SMALL_MODEL_COUNT; index++) {
            int replicas = Math.clamp(pinnedBudget, 0, 2);
            reserveShared(
                    addModel(String.format(Locale.ROOT, "small-%02d", index), "standard", 20, 256, 1600),
                    replicas,
                    0.5 * scale,
                    "1s");
            pinnedBudget -= replicas;
        }
    }

    /** Records that the cluster in {@code directory} is to get this pool, unless it has been started before. */
    public static void markPending(Path directory) {
        if (!Files.exists(directory.resolve(NodeCommands.TOKEN_FILE_NAME))) {
            Directories.createDirectory(directory.resolve(PENDING_MARKER));
        }
    }

    /** Removes that record, after applying the pool if {@code apply} is set and the cluster has no model. */
    public static void resolvePending(LocalCluster cluster, boolean apply) {
        Path marker = cluster.getDirectory().resolve(PENDING_MARKER);
        if (apply
                && Files.exists(marker)
                && cluster.getAdminClient().getJson("/v1/pool").path("models").isEmpty()) {
            applyTo(cluster);
        }
        Directories.deleteDirectory(marker);
    }

    /** Pushes the artifacts and applies the pool. */
    public static void applyTo(LocalCluster cluster) {
        ExamplePool pool = new ExamplePool(cluster.getManifest().spec());
        Path directory = Directories.createDirectory(cluster.getDirectory().resolve("example-artifacts"));
        List<String> pushed = cluster.pushFiles(pool.artifacts.stream()
                .map(artifact -> artifact.writeTo(directory.resolve(artifact.key())))
                .toList());
        Directories.deleteDirectory(directory);
        for (int index = 0; index < pushed.size(); index++) {
            ((ObjectNode) pool.models.get(index)).putArray("approved_digests").add(pushed.get(index));
        }
        String body = JsonMapper.shared()
                .createObjectNode()
                .set("models", pool.models)
                .toString();
        cluster.getAdminClient().sendRequest("PUT", "/v1/pool", body).requireSuccess();
    }

    private ObjectNode addModel(String name, String priority, int computeMillis, long fullSizeMib, double fullQuota) {
        long sizeBytes = fullSizeMib * Math.clamp(spec.workerMemory() / FULL_WORKER_MEMORY_MIB, 1, MAX_BYTES_PER_MIB);
        boolean coresSuffice =
                spec.workers() * spec.workerSlots() < Runtime.getRuntime().availableProcessors();
        artifacts.add(
                new SyntheticArtifact(computeMillis, LOAD_MILLIS, coresSuffice ? "burn" : "wait", name, sizeBytes));
        ObjectNode model = models.addObject()
                .put("name", name)
                .put("priority", priority)
                .put("runtime", "synthetic")
                .put("memory", sizeBytes);
        model.putObject("quota").put("rate", fullQuota * scale);
        return model;
    }

    /** A model without pinned replicas keeps the default deadline, which allows for a load. */
    private static void reserveShared(ObjectNode model, int replicas, double slots, String deadline) {
        if (replicas > 0) {
            model.put("deadline", deadline)
                    .putObject("reserve")
                    .put("slots", slots)
                    .put("replicas", replicas);
        } else {
            model.put("standby_replicas", 0);
        }
    }
}
