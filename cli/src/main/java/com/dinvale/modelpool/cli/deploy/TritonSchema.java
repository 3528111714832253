package com.dinvale.modelpool.cli.deploy;

import com.dinvale.modelpool.api.InvalidInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The keys of Triton's {@code model_config.proto}. Each is implemented, cannot change an answer, or is refused, and so is a
 * key that is not listed here.
 */
final class TritonSchema {
    static final Set<String> LIST_NAMES =
            Set.of("input", "output", "dims", "shape", "step", "versions", "instance_group", "preferred_batch_size");
    static final Set<String> MAP_NAMES = Set.of("parameters", "input_map", "output_map");

    private enum Type {
        MESSAGE("one message"),
        STRING("one string"),
        BOOLEAN("true or false"),
        COUNT("one whole number"),
        INTEGER("an integer"),
        DATA_TYPE("a datatype such as TYPE_FP32");

        final String expectation;

        Type(String expectation) {
            this.expectation = expectation;
        }
    }

    /** The keys that are implemented. {@code *} stands for the key of a map. */
    private static final Map<String, Type> TYPES_BY_PATH = Map.ofEntries(
            Map.entry("name", Type.STRING),
            Map.entry("platform", Type.STRING),
            Map.entry("backend", Type.STRING),
            Map.entry("runtime", Type.STRING),
            Map.entry("default_model_filename", Type.STRING),
            Map.entry("max_batch_size", Type.COUNT),
            Map.entry("version_policy", Type.MESSAGE),
            Map.entry("version_policy.all", Type.MESSAGE),
            Map.entry("version_policy.latest", Type.MESSAGE),
            Map.entry("version_policy.latest.num_versions", Type.COUNT),
            Map.entry("version_policy.specific", Type.MESSAGE),
            Map.entry("version_policy.specific.versions", Type.INTEGER),
            Map.entry("input", Type.MESSAGE),
            Map.entry("input.name", Type.STRING),
            Map.entry("input.data_type", Type.DATA_TYPE),
            Map.entry("input.dims", Type.INTEGER),
            Map.entry("input.reshape", Type.MESSAGE),
            Map.entry("input.reshape.shape", Type.INTEGER),
            Map.entry("input.optional", Type.BOOLEAN),
            Map.entry("input.allow_ragged_batch", Type.BOOLEAN),
            Map.entry("output", Type.MESSAGE),
            Map.entry("output.name", Type.STRING),
            Map.entry("output.data_type", Type.DATA_TYPE),
            Map.entry("output.dims", Type.INTEGER),
            Map.entry("output.reshape", Type.MESSAGE),
            Map.entry("output.reshape.shape", Type.INTEGER),
            Map.entry("output.label_filename", Type.STRING),
            Map.entry("dynamic_batching", Type.MESSAGE),
            Map.entry("model_transaction_policy", Type.MESSAGE),
            Map.entry("ensemble_scheduling", Type.MESSAGE),
            Map.entry("ensemble_scheduling.step", Type.MESSAGE),
            Map.entry("ensemble_scheduling.step.model_name", Type.STRING),
            Map.entry("ensemble_scheduling.step.model_version", Type.INTEGER),
            Map.entry("ensemble_scheduling.step.input_map", Type.MESSAGE),
            Map.entry("ensemble_scheduling.step.input_map.*", Type.STRING),
            Map.entry("ensemble_scheduling.step.output_map", Type.MESSAGE),
            Map.entry("ensemble_scheduling.step.output_map.*", Type.STRING),
            Map.entry("parameters", Type.MESSAGE),
            Map.entry("parameters.*", Type.MESSAGE),
            Map.entry("parameters.*.string_value", Type.STRING));

    private static final String PRIORITIES = "a priority above 1 ranks a request below the others";
    private static final String QUEUE = "the model's deadline and quota bound its queue";
    private static final String METRICS = "the pool has its own metrics";

    /** The keys that cannot change an answer, with what the pool does instead. */
    private static final Map<String, String> EXPLANATIONS_BY_PATH = Map.ofEntries(
            Map.entry("instance_group", "replicas follow the demand and run on CPUs; --replicas pins some"),
            Map.entry("cc_model_filenames", "replicas run on CPUs"),
            Map.entry("input.format", "it only describes an image to clients"),
            Map.entry(
                    "dynamic_batching.max_queue_delay_microseconds",
                    "a batch is what waits, and no request waits for one"),
            Map.entry("dynamic_batching.preferred_batch_size", "a batch is what waits, up to max_batch_size"),
            Map.entry("dynamic_batching.preserve_ordering", "the replies of a stream always keep their order"),
            Map.entry("dynamic_batching.priority_levels", PRIORITIES),
            Map.entry("dynamic_batching.default_priority_level", PRIORITIES),
            Map.entry("dynamic_batching.default_queue_policy", QUEUE),
            Map.entry("dynamic_batching.priority_queue_policy", QUEUE),
            Map.entry("ensemble_scheduling.max_inflight_requests", QUEUE),
            Map.entry("model_warmup", "a replica warms up with zeros"),
            Map.entry("response_cache", "results are not cached"),
            Map.entry("optimization", "the model runs on CPUs, with its library's default optimizations"),
            Map.entry("metric_tags", METRICS),
            Map.entry("model_metrics", METRICS));

    private static final String RAGGED = "only tensors of equal shapes are joined";
    private static final String TENSOR_RT = "it belongs to TensorRT";

    /** The keys that are refused unless they have protobuf's default value, with the reason. */
    private static final Map<String, String> REASONS_BY_PATH = Map.ofEntries(
            Map.entry("sequence_batching", "any replica may get any request, so a model keeps no state between them"),
            Map.entry("model_transaction_policy.decoupled", "a request has exactly one reply"),
            Map.entry("batch_input", RAGGED),
            Map.entry("batch_output", RAGGED),
            Map.entry("input.is_shape_tensor", TENSOR_RT),
            Map.entry("output.is_shape_tensor", TENSOR_RT),
            Map.entry("input.is_non_linear_format_io", TENSOR_RT),
            Map.entry("output.is_non_linear_format_io", TENSOR_RT),
            Map.entry("model_operations", "the pool loads no libraries of custom operators"),
            Map.entry("model_repository_agents", "an agent may change the model's files, and the pool runs none"),
            Map.entry("ensemble_scheduling.step.model_namespace", "the pool has one namespace"));

    /** The spellings of protobuf's text format, besides those that {@link TextProto} knows. */
    private static final Map<String, Boolean> BOOLEANS_BY_TEXT =
            Map.of("true", true, "t", true, "1", true, "false", false, "f", false, "0", false);

    private final List<String> notes = new ArrayList<>();

    private TritonSchema() {}

    /** Throws for a key that is refused, normalizes the booleans, and returns a note for each key without an effect. */
    static List<String> checkFields(ObjectNode fields) {
        TritonSchema schema = new TritonSchema();
        schema.checkMessage(fields, "", "");
        return List.copyOf(schema.notes);
    }

    private void checkMessage(ObjectNode message, String prefix, String displayedPrefix) {
        for (String name : List.copyOf(message.propertyNames())) {
            String path = prefix + (TYPES_BY_PATH.containsKey(prefix + "*") ? "*" : name);
            String displayedPath = displayedPrefix + name;
            JsonNode value = message.path(name);
            Type type = TYPES_BY_PATH.get(path);
            if (EXPLANATIONS_BY_PATH.containsKey(path)) {
                notes.add(displayedPath + (value.isValueNode() ? " " + value : "") + " is not carried over: "
                        + EXPLANATIONS_BY_PATH.get(path));
            } else if (REASONS_BY_PATH.containsKey(path)) {
                if (!isDefault(value)) {
                    throw new InvalidInputException(displayedPath + " is not supported: " + REASONS_BY_PATH.get(path));
                }
                if (value.isValueNode() && !value.asString().isEmpty()) {
                    message.put(name, false);
                }
            } else if (type == null) {
                throw new InvalidInputException(
                        displayedPath + " is not supported: it is an unknown key, which might change an answer");
            } else if (value instanceof ArrayNode list && LIST_NAMES.contains(name) && !path.endsWith("*")) {
                for (JsonNode element : list) {
                    String elementName = element.path("name").asString("");
                    checkValue(
                            element,
                            type,
                            path,
                            displayedPath + (elementName.isEmpty() ? "" : "[" + elementName + "]"));
                }
            } else {
                message.set(name, checkValue(value, type, path, displayedPath));
            }
        }
    }

    private static boolean isDefault(JsonNode value) {
        return value.isValueNode()
                ? !BOOLEANS_BY_TEXT.getOrDefault(
                        value.asString(), !value.asString().isEmpty())
                : value.isArray() && value.isEmpty();
    }

    /** Returns {@code value}, or for a boolean its usual form. */
    private JsonNode checkValue(JsonNode value, Type type, String path, String displayedPath) {
        boolean valid = switch (type) {
            case MESSAGE -> value.isObject();
            case STRING -> value.isString();
            case BOOLEAN -> value.isValueNode() && BOOLEANS_BY_TEXT.containsKey(value.asString());
            case COUNT -> value.isIntegralNumber() && value.canConvertToInt() && value.asInt() >= 0;
            case INTEGER -> value.isIntegralNumber();
            case DATA_TYPE ->
                value.isString() && value.asString().matches("TYPE_(BOOL|U?INT(8|16|32|64)|FP(16|32|64)|BF16|STRING)");
        };
        if (!valid) {
            throw new InvalidInputException(displayedPath + " is " + value + "; expected " + type.expectation);
        }
        if (value instanceof ObjectNode message) {
            checkMessage(message, path + ".", displayedPath + ".");
        }
        return type == Type.BOOLEAN ? JsonNodeFactory.instance.booleanNode(!isDefault(value)) : value;
    }
}
