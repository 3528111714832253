package com.dinvale.modelpool.cli.deploy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.pool.PoolFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** A model's {@code config.pbtxt} in its JSON form, with the defaults that a Python model expects to find there. */
record TritonConfig(ObjectNode fields) {
    static final String FILE_NAME = "config.pbtxt";
    static final String ENVIRONMENT_PARAMETER = "EXECUTION_ENV_PATH";

    private static final int MAX_BYTES = 1 << 20;
    private static final Set<String> LIST_NAMES =
            Set.of("input", "output", "dims", "shape", "step", "versions", "instance_group", "preferred_batch_size");
    private static final Set<String> MAP_NAMES = Set.of("parameters", "input_map", "output_map");
    private static final Map<String, String> BACKENDS_BY_PLATFORM =
            Map.of("onnxruntime_onnx", "onnxruntime", "pytorch_libtorch", "pytorch");

    /** The settings that the import reads, or that the model's file makes redundant. */
    private static final Set<String> CARRIED_PATHS = Set.of(
            "name",
            "platform",
            "backend",
            "max_batch_size",
            "default_model_filename",
            "version_policy",
            "ensemble_scheduling",
            "input.name",
            "input.data_type",
            "input.dims",
            "input.optional",
            "output.name",
            "output.data_type",
            "output.dims",
            "output.label_filename");

    private static final Set<String> PARTLY_CARRIED_PATHS = Set.of("input", "output", "dynamic_batching", "parameters");

    private static final Map<String, String> EXPLANATIONS = Map.ofEntries(
            Map.entry("instance_group", "replicas follow the demand and run on CPUs; --replicas pins some"),
            Map.entry(
                    "dynamic_batching.max_queue_delay_microseconds",
                    "a batch is what waits, and no request waits for one"),
            Map.entry("dynamic_batching.preferred_batch_size", "a batch is what waits, up to max_batch_size"),
            Map.entry("dynamic_batching.priority_levels", "a priority above 1 ranks a request below the others"),
            Map.entry("dynamic_batching.default_queue_policy", "the model's deadline and quota bound its queue"),
            Map.entry("model_warmup", "a replica warms up with zeros"),
            Map.entry("response_cache", "results are not cached"),
            Map.entry("optimization", "ONNX Runtime's CPU provider runs with its default optimizations"),
            Map.entry("input.reshape", "clients must send the shape that the model's file has"),
            Map.entry("output.reshape", "clients get the shape that the model's file has"),
            Map.entry("parameters.intra_op_thread_count", "set threads in the pool file"));

    /** Triton needs no file for some backends, and then neither does this. */
    static TritonConfig readConfig(Path modelDirectory) throws IOException {
        Path file = modelDirectory.resolve(FILE_NAME);
        try {
            if (Files.exists(file) && Files.size(file) > MAX_BYTES) {
                throw new InvalidInputException("it exceeds the limit of " + MAX_BYTES + " bytes");
            }
            TritonConfig config = new TritonConfig(
                    Files.exists(file)
                            ? TextProto.parseText(PoolFile.decodeText(Files.readAllBytes(file)), LIST_NAMES, MAP_NAMES)
                            : JsonNodeFactory.instance.objectNode());
            config.checkSupport();
            return config;
        } catch (InvalidInputException e) {
            throw new InvalidInputException(FILE_NAME + ": " + e.getMessage(), e);
        }
    }

    /** Refuses the settings without which the model would give other answers. */
    private void checkSupport() {
        for (String path : List.of("/name", "/platform", "/backend", "/default_model_filename")) {
            checkValue(path, fields.at(path).isString(), "one string");
        }
        for (String path : List.of("/max_batch_size", "/version_policy/latest/num_versions")) {
            checkValue(
                    path,
                    fields.at(path).isIntegralNumber()
                            && fields.at(path).canConvertToInt()
                            && fields.at(path).asInt() >= 0,
                    "one whole number");
        }
        if (fields.has("sequence_batching")) {
            throw new InvalidInputException(
                    "sequence_batching is not supported: any replica may get any request, so a model keeps no state between them");
        }
        if (fields.at("/model_transaction_policy/decoupled").asBoolean(false)) {
            throw new InvalidInputException(
                    "model_transaction_policy.decoupled is not supported: a request has exactly one reply");
        }
        if (fields.has("batch_input") || fields.has("batch_output")) {
            throw new InvalidInputException(
                    "batch_input and batch_output are not supported: only tensors of equal shapes are joined");
        }
    }

    private void checkValue(String path, boolean valid, String expectation) {
        if (!valid && !fields.at(path).isMissingNode()) {
            throw new InvalidInputException(
                    path.substring(1).replace('/', '.') + " is " + fields.at(path) + "; expected " + expectation);
        }
    }

    /** Returns {@code ensemble}, a backend such as {@code onnxruntime}, or an empty string if the file names none. */
    String getBackend() {
        String platform = fields.path("platform").asString("");
        String backend = fields.path("backend").asString("");
        return fields.has("ensemble_scheduling")
                ? "ensemble"
                : backend.isEmpty() ? BACKENDS_BY_PLATFORM.getOrDefault(platform, platform) : backend;
    }

    /** A step of an ensemble that names a version. */
    record VersionedStep(String modelName, String version) {}

    List<VersionedStep> listVersionedSteps() {
        return fields.at("/ensemble_scheduling/step")
                .valueStream()
                .filter(step -> step.path("model_version").asLong(-1) >= 0)
                .map(step -> new VersionedStep(
                        step.path("model_name").asString(""),
                        Long.toString(step.path("model_version").asLong())))
                .distinct()
                .toList();
    }

    /** Returns 0 unless Triton would join requests. */
    int getBatchingLimit() {
        return fields.has("dynamic_batching") ? fields.path("max_batch_size").asInt(0) : 0;
    }

    /** Returns those of {@code versions}, which are in descending order, that Triton would serve. */
    List<Long> selectVersions(List<Long> versions) {
        JsonNode policy = fields.path("version_policy");
        if (policy.has("specific")) {
            List<Long> listed = policy.at("/specific/versions")
                    .valueStream()
                    .map(version -> version.asLong(-1))
                    .toList();
            return versions.stream().filter(listed::contains).toList();
        }
        return policy.has("all")
                ? versions
                : versions.stream()
                        .limit(policy.at("/latest/num_versions").asLong(1))
                        .toList();
    }

    /** Returns one line for each setting that has no effect in the pool. A Python model gets its {@code parameters}. */
    List<String> listIgnoredSettings(boolean python) {
        List<String> lines = new ArrayList<>();
        for (Map.Entry<String, JsonNode> field : fields.properties()) {
            String name = field.getKey();
            JsonNode value = field.getValue();
            if (!PARTLY_CARRIED_PATHS.contains(name)) {
                addIgnored(name, name, value, lines);
            } else if (!(python && name.equals("parameters"))) {
                for (JsonNode message : value.isArray() ? value : List.of(value)) {
                    String prefix =
                            name + (value.isArray() ? "[" + message.path("name").asString("") + "]." : ".");
                    message.properties()
                            .forEach(inner -> addIgnored(
                                    name + "." + inner.getKey(), prefix + inner.getKey(), inner.getValue(), lines));
                }
            }
        }
        return lines;
    }

    private static void addIgnored(String path, String displayedPath, JsonNode value, List<String> lines) {
        if (!CARRIED_PATHS.contains(path)) {
            String explanation = EXPLANATIONS.get(path);
            lines.add(displayedPath + (value.isValueNode() ? " " + value : "") + " is not carried over"
                    + (explanation == null ? "" : ": " + explanation));
        }
    }

    String formatJson(String modelName) {
        ObjectNode complete = JsonNodeFactory.instance.objectNode().put("max_batch_size", 0);
        complete.putArray("input");
        complete.putArray("output");
        complete.putObject("parameters");
        complete.setAll(fields);
        return complete.put("name", modelName).toString();
    }
}
