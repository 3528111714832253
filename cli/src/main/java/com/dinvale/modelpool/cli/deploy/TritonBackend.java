package com.dinvale.modelpool.cli.deploy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.format.ModelFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** The backends of Triton that the pool serves, with the settings that only some of them have. */
enum TritonBackend {
    ONNXRUNTIME("arena_extend_strategy|cudnn_conv_algo_search|cudnn_conv_use_max_workspace|do_copy_in_default_stream"
            + "|enable_mem_arena|enable_mem_pattern|execution_mode|gpu_mem_limit|int(er|ra)_op_thread_count"
            + "|io_pooling|memory\\.enable_memory_arena_shrinkage|session\\.use_device_allocator_for_initializers"
            + "|use_ep_level_unified_stream"),
    PYTORCH("CACHE_CLEANING_ENABLED|DISABLE_CUDNN|DISABLE_OPTIMIZED_EXECUTION|ENABLE_CACHE_CLEANING|ENABLE_JIT_EXECUTOR"
            + "|ENABLE_JIT_PROFILING|ENABLE_NVFUSER|ENABLE_TENSOR_FUSER|ENABLE_WEIGHT_SHARING|INFERENCE_MODE"
            + "|INT(ER|RA)_OP_THREAD_COUNT"),
    FIL("algo|blocks_per_sm|chunk_size|cpu_nthread|layout|storage_type|threads_per_tree|transfer_threshold"
            + "|use_experimental_optimizations|xgboost_allow_unknown_field"),
    PYTHON(""),
    ENSEMBLE("");

    private static final String BOOLEAN_PATTERN = "true|false";

    /** The parameters of FIL that the adapter applies, with the pattern of their values. */
    private static final Map<String, String> FIL_PATTERNS_BY_NAME = Map.of(
            "model_type", "xgboost|xgboost_json|xgboost_ubj|lightgbm",
            "is_classifier", BOOLEAN_PATTERN,
            "output_class", BOOLEAN_PATTERN,
            "predict_proba", BOOLEAN_PATTERN,
            "threshold", "[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d+)?");

    /** The parameters that change only the speed or the memory of Triton's own execution. */
    private final String tuningPattern;

    TritonBackend(String tuningPattern) {
        this.tuningPattern = tuningPattern;
    }

    static TritonBackend parseName(String name) {
        for (TritonBackend backend : values()) {
            if (backend.getName().equals(name)) {
                return backend;
            }
        }
        throw new InvalidInputException(
                "the backend " + name + " is not supported; expected onnxruntime, python, pytorch, fil or an ensemble");
    }

    String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns the file of a version that Triton loads if the configuration has no {@code default_model_filename}. */
    String getDefaultFileName(TritonConfig config) {
        return switch (this) {
            case ONNXRUNTIME -> "model.onnx";
            case PYTORCH -> "model.pt";
            case PYTHON, ENSEMBLE -> "model.py";
            case FIL ->
                switch (config.getParameter("model_type")) {
                    case "lightgbm" -> "model.txt";
                    case "xgboost_json" -> "xgboost.json";
                    case "xgboost_ubj" -> "xgboost.ubj";
                    default -> "xgboost.model";
                };
        };
    }

    boolean loadsFormat(ModelFormat format) {
        return switch (this) {
            case ONNXRUNTIME -> format == ModelFormat.ONNX || format == ModelFormat.ORT;
            case PYTORCH -> format == ModelFormat.TORCHSCRIPT;
            case FIL -> format == ModelFormat.XGBOOST || format == ModelFormat.LIGHTGBM;
            case PYTHON, ENSEMBLE -> false;
        };
    }

    /** Returns whether Triton joins the tensors of a batch. A Python model gets its requests as a list. */
    boolean joinsRequests() {
        return this != PYTHON && this != ENSEMBLE;
    }

    /** Throws for a setting that might change an answer, and returns a note for each one without an effect. */
    List<String> checkSettings(TritonConfig config) {
        JsonNode fields = config.fields();
        String runtime = fields.path("runtime").asString("");
        if (!Set.of("", "libtriton_" + getName() + ".so").contains(runtime)) {
            throw createRefusal("runtime '" + runtime + "'", "the pool has only the standard one");
        }
        for (JsonNode input : fields.path("input")) {
            if (joinsRequests() && input.path("allow_ragged_batch").asBoolean(false)) {
                throw createRefusal(
                        "input[" + input.path("name").asString("") + "].allow_ragged_batch",
                        "only tensors of equal shapes are joined");
            }
        }
        if (this == FIL && config.findTensor("output", "treeshap_output").isObject()) {
            throw createRefusal("output[treeshap_output]", "the pool computes no Shapley values");
        }
        List<String> notes = new ArrayList<>();
        if (!joinsRequests() && fields.has("dynamic_batching")) {
            notes.add("dynamic_batching is not carried over: each request runs alone");
        }
        // A Python model reads its parameters itself.
        for (String name :
                this == PYTHON ? List.<String>of() : fields.path("parameters").propertyNames()) {
            String pattern = this == FIL ? FIL_PATTERNS_BY_NAME.get(name) : null;
            if (pattern != null && !config.getParameter(name).matches(pattern)) {
                throw createRefusal(
                        "parameters." + name + " '" + config.getParameter(name) + "'",
                        "expected " + (name.equals("threshold") ? "a number" : pattern.replace("|", " or ")));
            }
            // Nothing reads the parameters of an ensemble.
            if (this == ENSEMBLE || name.matches(tuningPattern)) {
                notes.add("parameters." + name + " is not carried over: "
                        + (name.matches("(?i)intra_op_thread_count|cpu_nthread")
                                ? "set threads in the pool file"
                                : "it cannot change an answer"));
            } else if (pattern == null) {
                throw createRefusal("parameters." + name, "it is an unknown parameter, which might change an answer");
            }
        }
        return notes;
    }

    private InvalidInputException createRefusal(String setting, String reason) {
        return new InvalidInputException(TritonConfig.FILE_NAME + ": " + setting + " is not supported for the backend "
                + getName() + ": " + reason);
    }
}
