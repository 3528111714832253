package com.dinvale.modelpool.cli.deploy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.pool.PoolFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A model's {@code config.pbtxt} in its JSON form, as {@link TritonSchema} has checked it.
 *
 * @param notes one line for each key that has no effect in the pool
 */
record TritonConfig(ObjectNode fields, List<String> notes) {
    static final String FILE_NAME = "config.pbtxt";
    static final String ENVIRONMENT_PARAMETER = "EXECUTION_ENV_PATH";
    static final List<String> TENSOR_KEYS = List.of("input", "output");

    private static final int MAX_BYTES = 1 << 20;
    private static final Map<String, String> BACKENDS_BY_PLATFORM =
            Map.of("onnxruntime_onnx", "onnxruntime", "pytorch_libtorch", "pytorch");

    /** Triton needs no file for some backends, and then neither does this. */
    static TritonConfig readConfig(Path modelDirectory) throws IOException {
        Path file = modelDirectory.resolve(FILE_NAME);
        try {
            if (Files.exists(file) && Files.size(file) > MAX_BYTES) {
                throw new InvalidInputException("it exceeds the limit of " + MAX_BYTES + " bytes");
            }
            ObjectNode fields = Files.exists(file)
                    ? TextProto.parseText(
                            PoolFile.decodeText(Files.readAllBytes(file)),
                            TritonSchema.LIST_NAMES,
                            TritonSchema.MAP_NAMES)
                    : JsonNodeFactory.instance.objectNode();
            TritonConfig config = new TritonConfig(fields, TritonSchema.checkFields(fields));
            TENSOR_KEYS.forEach(key -> fields.path(key).forEach(tensor -> checkReshape(key, tensor)));
            return config;
        } catch (InvalidInputException e) {
            throw new InvalidInputException(FILE_NAME + ": " + e.getMessage(), e);
        }
    }

    private static void checkReshape(String key, JsonNode tensor) {
        if (tensor.has("reshape")
                && !countFixedElements(tensor.path("dims")).equals(countFixedElements(tensor.at("/reshape/shape")))) {
            throw new InvalidInputException(key + "[" + tensor.path("name").asString("") + "].reshape is "
                    + tensor.path("reshape") + "; expected the number of elements of dims " + tensor.path("dims"));
        }
    }

    /** Returns the product of the dimensions before, between and after the variable ones. */
    private static List<Long> countFixedElements(JsonNode shape) {
        List<Long> counts = new ArrayList<>(List.of(1L));
        for (JsonNode size : shape) {
            counts.add(size.asLong() < 0 ? 1 : counts.removeLast() * size.asLong());
        }
        return counts;
    }

    /** Returns an empty string for a parameter that is not set. */
    String getParameter(String name) {
        return fields.path("parameters").path(name).path("string_value").asString("");
    }

    /** Returns a missing node unless the list {@code key} has a tensor {@code name}. */
    JsonNode findTensor(String key, String name) {
        return fields.path(key)
                .valueStream()
                .filter(tensor -> tensor.path("name").asString("").equals(name))
                .findFirst()
                .orElse(MissingNode.getInstance());
    }

    int getMaxBatchSize() {
        return fields.path("max_batch_size").asInt(0);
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
        return fields.has("dynamic_batching") ? getMaxBatchSize() : 0;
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

    /** Returns the content of {@code ModelFormat.TRITON_RESHAPE_NAME}, or null if no tensor changes its shape. */
    @Nullable
    String formatReshapes() {
        ObjectNode reshapes = JsonNodeFactory.instance.objectNode();
        for (String key : TENSOR_KEYS) {
            ObjectNode tensors = reshapes.putObject(key);
            for (JsonNode tensor : fields.path(key)) {
                if (tensor.has("reshape") && !tensor.path("dims").equals(tensor.at("/reshape/shape"))) {
                    ObjectNode entry = tensors.putObject(tensor.path("name").asString(""));
                    addFullShape(entry.putArray("dims"), tensor.path("dims"));
                    addFullShape(entry.putArray("shape"), tensor.at("/reshape/shape"));
                }
            }
        }
        return reshapes.valueStream().allMatch(JsonNode::isEmpty) ? null : reshapes.toString();
    }

    private void addFullShape(ArrayNode target, JsonNode shape) {
        if (getMaxBatchSize() > 0) {
            target.add(-1);
        }
        shape.forEach(target::add);
    }

    /** Returns the content of {@code ModelFormat.TRITON_CONFIG_NAME}. The adapter fills in the other defaults. */
    ObjectNode createJson(String modelName) {
        ObjectNode complete = JsonNodeFactory.instance.objectNode().put("max_batch_size", 0);
        complete.putArray("input");
        complete.putArray("output");
        complete.putObject("parameters");
        complete.setAll(fields.deepCopy());
        return complete.put("name", modelName);
    }
}
