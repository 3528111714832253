package com.dinvale.modelpool.api.pool;

import com.dinvale.modelpool.api.ByteSizes;
import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.Durations;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Isolation;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts one entry of {@code models} to a {@link ModelPolicy} and back. */
public final class ModelSchema {
    /** The syntax of the names of models, tokens and keys. */
    public static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

    public static final String NAME_RULE = "1 to 128 letters, digits, '.', '_' or '-', starting with a letter or digit";

    /** The limit on the body of any inference request, and the upper bound of {@code max_request_size}. */
    public static final int MAX_REQUEST_BYTES = 64 << 20;

    /** A gateway moves a connection to an I/O thread after a body above this size, so clients send those on another one. */
    public static final int MAX_SMALL_BODY_BYTES = 32 << 10;

    /** Rises with each release that adds a key to the pool file, or a field of the policy that nodes must obey. */
    public static final int VERSION = 2;

    /** That of release 0.4.0. A node with a lower one is refused. */
    public static final int MIN_VERSION = 1;

    /** A key that releases with a lower {@link #VERSION} than {@code version} may not know. */
    public record AddedKey(String name, int version, Predicate<ModelPolicy> presence) {}

    public static final List<AddedKey> ADDED_KEYS = List.of(
            new AddedKey("worker_selector", 2, model -> model.getWorkerSelectorCount() > 0),
            new AddedKey("batching", 2, model -> model.getMaxBatchSize() > 0),
            new AddedKey(ModelVersions.KEY, 2, model -> model.getVersionLabelsCount() > 0),
            new AddedKey("threads", 2, model -> model.getThreads() > 0),
            new AddedKey("isolation", 2, model -> model.getIsolation() != Isolation.ISOLATION_DEFAULT),
            new AddedKey("runtime", 2, model -> model.getRuntime().equals("python")));

    private static final List<String> KEYS = List.of(
            "name",
            "priority",
            "runtime",
            "environment",
            "approved_digests",
            "active_digest",
            ModelVersions.KEY,
            "canary",
            "memory",
            "deadline",
            "fallback",
            "quota",
            "reserve",
            "standby_replicas",
            "max_replicas",
            "max_request_size",
            "prefetch",
            "worker_selector",
            "batching",
            "threads",
            "isolation");
    /** The fallback is sent in a header. */
    private static final Pattern FALLBACK = Pattern.compile("[!-~]([ -~]{0,254}[!-~])?");

    public static final int MAX_BATCH_SIZE = 1024;
    public static final int MAX_THREADS = 256;

    public static final int MAX_DIGESTS = 256;
    private static final int MAX_COUNT = 1_000_000;
    private static final int MAX_RATE = 1_000_000_000;
    private static final long MAX_MEMORY_BYTES = 16L << 40;
    private static final long MIN_DEADLINE_NANOS = 1_000_000;
    private static final long DEFAULT_DEADLINE_NANOS = 10_000_000_000L;
    private static final long MAX_DEADLINE_NANOS = 3_600_000_000_000L;

    private ModelSchema() {}

    /** Fills in every default except {@code memory}, which needs the artifacts' sizes. */
    static ModelPolicy parseModel(int index, @Nullable Object entry) {
        boolean named = entry instanceof Map<?, ?> map
                && map.get("name") instanceof String name
                && NAME.matcher(name).matches();
        Fields fields = new Fields(
                "models[" + (named && entry instanceof Map<?, ?> map ? map.get("name") : index) + "]", entry, KEYS);
        ModelPolicy.Builder model = ModelPolicy.newBuilder()
                .setName(fields.getText("name", NAME, NAME_RULE))
                .setRuntime(
                        fields.hasKey("runtime")
                                ? fields.getChoice("runtime", List.of("synthetic", "onnx", "process", "python"))
                                : fields.hasKey("environment") ? "python" : "synthetic")
                .setRuntimeOmitted(!fields.hasKey("runtime"));
        if (fields.hasKey("priority")) {
            model.setPriority(Priority.valueOf(fields.getChoice("priority", List.of("critical", "standard", "bulk"))
                    .toUpperCase(Locale.ROOT)));
        }
        for (String key : List.of("reserve", "deadline")) {
            if (model.getPriority() == Priority.CRITICAL && !fields.hasKey(key)) {
                throw new InvalidInputException(fields.getPath(key) + " is required for priority critical");
            }
        }
        if (fields.hasKey("fallback")) {
            model.setFallback(fields.getText(
                    "fallback", FALLBACK, "1 to 256 printable ASCII characters without surrounding spaces"));
        }
        parseDigests(fields, model);
        if (fields.hasKey("environment")) {
            Environments.parseEnvironments(fields, model);
        }
        if (fields.hasKey("canary") && model.getApprovedCount() > 0) {
            parseCanary(fields.getMapping("canary", List.of("digest", "percent")), model);
        }
        if (fields.hasKey(ModelVersions.KEY)) {
            ModelVersions.parseLabels(fields, model);
        }
        parseMemoryAndDeadline(fields, model);
        parseExecutionShape(fields, model);
        parseQuota(fields.getMapping("quota", List.of("rate", "burst")), model);
        if (fields.hasKey("reserve")) {
            parseReserve(fields.getMapping("reserve", List.of("slots", "replicas")), model);
        }
        parseReplicaLimits(fields, model);
        if (fields.hasKey("max_request_size")) {
            model.setMaxRequestBytes(fields.getSize("max_request_size", MAX_REQUEST_BYTES));
        }
        if (fields.hasKey("worker_selector")) {
            model.putAllWorkerSelector(WorkerLabels.validateLabels(
                    fields.getPath("worker_selector"), fields.getTextMapping("worker_selector")));
        }
        if (fields.hasKey("isolation")) {
            boolean shared =
                    fields.getChoice("isolation", List.of("process", "shared")).equals("shared");
            model.setIsolation(shared ? Isolation.ISOLATION_SHARED : Isolation.ISOLATION_PROCESS);
        }
        model.setPrefetchDisabled(fields.hasKey("prefetch") && !fields.getBoolean("prefetch"));
        return model.build();
    }

    private static void parseDigests(Fields fields, ModelPolicy.Builder model) {
        String path = fields.getPath("approved_digests");
        Set<String> digests = new LinkedHashSet<>();
        for (Object element : fields.getList("approved_digests", MAX_DIGESTS)) {
            String digest = Fields.parseScalar(path, element, Digests::parseDigest);
            if (!digests.add(digest)) {
                throw new InvalidInputException(path + " has the duplicate digest " + digest);
            }
            model.addApproved(ApprovedArtifact.newBuilder().setDigest(digest));
        }
        // Emptying approved_digests in the output of 'get' revokes the last digest, whatever active_digest still names.
        if (fields.hasKey("active_digest") && !digests.isEmpty()) {
            model.setActiveDigest(fields.parseValue("active_digest", Digests::parseDigest));
            if (!digests.contains(model.getActiveDigest())) {
                throw fields.createError("active_digest", "one of approved_digests");
            }
        } else if (digests.size() > 1) {
            throw new InvalidInputException(
                    fields.getPath("active_digest") + " is required with " + digests.size() + " approved digests");
        } else {
            digests.forEach(model::setActiveDigest);
        }
    }

    private static void parseCanary(Fields canary, ModelPolicy.Builder model) {
        String digest = canary.parseValue("digest", Digests::parseDigest);
        if (digest.equals(model.getActiveDigest())
                || !listDigests(model.build()).contains(digest)) {
            throw canary.createError("digest", "one of approved_digests other than active_digest");
        }
        model.setCanaryDigest(digest).setCanaryPercent(canary.getNumber("percent", 0, 100));
    }

    private static void parseMemoryAndDeadline(Fields fields, ModelPolicy.Builder model) {
        model.setMemoryDerived(!fields.hasKey("memory"));
        if (fields.hasKey("memory")) {
            model.setMemoryBytes(fields.getSize("memory", MAX_MEMORY_BYTES));
        }
        model.setDeadlineNanos(
                fields.hasKey("deadline")
                        ? fields.parseValue("deadline", Durations::parseDuration)
                                .toNanos()
                        : DEFAULT_DEADLINE_NANOS);
        if (model.getDeadlineNanos() < MIN_DEADLINE_NANOS || model.getDeadlineNanos() > MAX_DEADLINE_NANOS) {
            throw fields.createError("deadline", "1ms to 1h");
        }
    }

    /**
     * Batching multiplies the throughput of small models. It is off by default, because a model whose rows depend on each
     * other would give wrong answers; turn it on where {@code modelpool measure} advises it. See journal/batching.md.
     */
    private static void parseExecutionShape(Fields fields, ModelPolicy.Builder model) {
        if (fields.hasKey("batching")) {
            model.setMaxBatchSize((int) fields.getMapping("batching", List.of("max_batch_size"))
                    .getInteger("max_batch_size", 1, MAX_BATCH_SIZE));
        }
        if (fields.hasKey("threads")) {
            model.setThreads((int) fields.getInteger("threads", 1, MAX_THREADS));
        }
    }

    private static void parseQuota(Fields quota, ModelPolicy.Builder model) {
        model.setQuotaRate(quota.getNumber("rate", 0, MAX_RATE))
                .setBurstDerived(!quota.hasKey("burst"))
                .setQuotaBurst(
                        quota.hasKey("burst")
                                ? quota.getNumber("burst", 1, MAX_RATE)
                                : Math.max(10, model.getQuotaRate() / 4));
    }

    /** Without {@code replicas}, or for a critical model without {@code slots}, each replica has {@code threads} slots. */
    private static void parseReserve(Fields reserve, ModelPolicy.Builder model) {
        boolean critical = model.getPriority() == Priority.CRITICAL;
        int threadCount = Math.max(1, model.getThreads());
        if (reserve.hasKey("slots") || (critical && !reserve.hasKey("replicas"))) {
            model.setReserveSlots(reserve.getNumber("slots", 0, MAX_COUNT));
            if (critical && model.getReserveSlots() == 0) {
                throw reserve.createError("slots", "more than 0 for priority critical");
            }
        }
        model.setReserveReplicas(
                reserve.hasKey("replicas")
                        ? (int) reserve.getInteger("replicas", critical ? 1 : 0, MAX_COUNT)
                        : (int) Math.ceil(model.getReserveSlots() / threadCount));
        if (critical && !reserve.hasKey("slots")) {
            if (model.getReserveReplicas() > MAX_COUNT / threadCount) {
                throw reserve.createError(
                        "replicas", "at most " + MAX_COUNT / threadCount + " with " + threadCount + " threads");
            }
            model.setReserveSlots(model.getReserveReplicas() * threadCount);
        }
    }

    private static void parseReplicaLimits(Fields fields, ModelPolicy.Builder model) {
        if (fields.hasKey("standby_replicas")
                && !(fields.getValue("standby_replicas") instanceof String text && text.equalsIgnoreCase("auto"))) {
            model.setStandbyReplicas((int) fields.getInteger("standby_replicas", 0, MAX_COUNT));
        }
        if (fields.hasKey("max_replicas")) {
            model.setMaxReplicas((int) fields.getInteger("max_replicas", 0, MAX_COUNT));
            if (model.getMaxReplicas() < model.getReserveReplicas()) {
                throw fields.createError(
                        "max_replicas", "at least reserve.replicas, which is " + model.getReserveReplicas());
            }
        }
    }

    /** Leaves out the derived values, so that they stay derived when the result is applied. */
    public static Map<String, Object> formatModel(ModelPolicy model) {
        Map<String, Object> entry = new LinkedHashMap<>();
        entry.put("name", model.getName());
        entry.put("priority", model.getPriority().name().toLowerCase(Locale.ROOT));
        if (!model.getRuntimeOmitted()) {
            entry.put("runtime", model.getRuntime());
        }
        entry.put("approved_digests", listDigests(model));
        if (!model.getActiveDigest().isEmpty()) {
            entry.put("active_digest", model.getActiveDigest());
        }
        if (!Environments.listDigests(model).isEmpty()) {
            entry.put("environment", Environments.formatEnvironments(model));
        }
        if (model.getVersionLabelsCount() > 0) {
            entry.put(ModelVersions.KEY, new TreeMap<>(model.getVersionLabelsMap()));
        }
        if (!model.getCanaryDigest().isEmpty()) {
            Map<String, Object> canary = new LinkedHashMap<>();
            canary.put("digest", model.getCanaryDigest());
            canary.put("percent", formatNumber(model.getCanaryPercent()));
            entry.put("canary", canary);
        }
        if (!model.getMemoryDerived()) {
            entry.put("memory", formatSize(model.getMemoryBytes()));
        }
        entry.put("deadline", Durations.formatNanos(model.getDeadlineNanos()));
        if (!model.getFallback().isEmpty()) {
            entry.put("fallback", model.getFallback());
        }
        Map<String, Object> quota = new LinkedHashMap<>();
        quota.put("rate", formatNumber(model.getQuotaRate()));
        if (!model.getBurstDerived()) {
            quota.put("burst", formatNumber(model.getQuotaBurst()));
        }
        entry.put("quota", quota);
        if (model.getReserveSlots() != 0 || model.getReserveReplicas() != 0) {
            Map<String, Object> reserve = new LinkedHashMap<>();
            reserve.put("slots", formatNumber(model.getReserveSlots()));
            reserve.put("replicas", model.getReserveReplicas());
            entry.put("reserve", reserve);
        }
        entry.put("standby_replicas", model.hasStandbyReplicas() ? (Object) model.getStandbyReplicas() : "auto");
        if (model.hasMaxReplicas()) {
            entry.put("max_replicas", model.getMaxReplicas());
        }
        if (model.getMaxRequestBytes() != 0) {
            entry.put("max_request_size", formatSize(model.getMaxRequestBytes()));
        }
        if (model.getPrefetchDisabled()) {
            entry.put("prefetch", false);
        }
        if (model.getWorkerSelectorCount() > 0) {
            entry.put("worker_selector", new TreeMap<>(model.getWorkerSelectorMap()));
        }
        if (model.getMaxBatchSize() > 0) {
            entry.put("batching", Map.of("max_batch_size", model.getMaxBatchSize()));
        }
        if (model.getThreads() > 0) {
            entry.put("threads", model.getThreads());
        }
        if (model.getIsolation() != Isolation.ISOLATION_DEFAULT) {
            entry.put("isolation", model.getIsolation() == Isolation.ISOLATION_SHARED ? "shared" : "process");
        }
        return entry;
    }

    private static Object formatSize(long bytes) {
        String size = ByteSizes.formatSize(bytes);
        return size.endsWith("B") ? size : (Object) bytes;
    }

    public static List<String> listDigests(ModelPolicy model) {
        return model.getApprovedList().stream().map(ApprovedArtifact::getDigest).toList();
    }

    /** Returns whether the artifacts of {@code runtime} are programs, which only some workers allow. */
    public static boolean runsProgram(String runtime) {
        return runtime.equals("process") || runtime.equals("python");
    }

    /** Returns a number that prints without a fraction if it has none. */
    public static Number formatNumber(double value) {
        if (value == Math.rint(value)) {
            return (long) value;
        }
        return value;
    }
}
