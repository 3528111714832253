package com.dinvale.modelpool.cli.deploy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.pool.ModelSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** What an ensemble takes from the configurations of its steps' models, which lie beside it in the repository. */
final class TritonEnsemble {
    /** Ends the search for labels in ensembles that name each other. */
    private static final int MAX_NESTING = 16;

    /** The {@code label_filename} of an output, and the directory of the model that has it. */
    record Labels(Path directory, String fileName) {}

    private TritonEnsemble() {}

    /**
     * Returns the {@code max_batch_size} and the inputs of each step's model by its name, from which the adapter adds and
     * strips batch dimensions. It is empty if they all agree with the ensemble about having one.
     */
    static ObjectNode describeSteps(Path directory, TritonConfig config) throws IOException {
        ObjectNode models = JsonNodeFactory.instance.objectNode();
        boolean mixed = false;
        for (JsonNode step : config.fields().at("/ensemble_scheduling/step")) {
            String name = step.path("model_name").asString("");
            TritonConfig model = findStepConfig(directory, name);
            // Triton takes what the configuration of an ONNX model omits from its file.
            if (model != null
                    && !model.fields().path("input").isEmpty()
                    && (model.fields().has("max_batch_size")
                            || !model.getBackend().matches("onnxruntime|"))) {
                models.putObject(name)
                        .put("max_batch_size", model.getMaxBatchSize())
                        .set("input", model.fields().path("input"));
                mixed |= (model.getMaxBatchSize() > 0) != (config.getMaxBatchSize() > 0);
            }
        }
        return mixed ? models : models.removeAll();
    }

    /** Returns the labels of the output {@code outputName}, or else those of the step that produces it, or null. */
    static @Nullable Labels findLabels(Path directory, TritonConfig config, String outputName) throws IOException {
        return findLabels(directory, config, outputName, 0);
    }

    private static @Nullable Labels findLabels(Path directory, TritonConfig config, String outputName, int depth)
            throws IOException {
        String fileName =
                config.findTensor("output", outputName).path("label_filename").asString("");
        if (!fileName.isEmpty()) {
            return new Labels(directory, fileName);
        }
        for (JsonNode step : config.fields().at("/ensemble_scheduling/step")) {
            for (Map.Entry<String, JsonNode> output : step.path("output_map").properties()) {
                if (output.getValue().asString("").equals(outputName) && depth < MAX_NESTING) {
                    String name = step.path("model_name").asString("");
                    TritonConfig model = findStepConfig(directory, name);
                    return model == null
                            ? null
                            : findLabels(resolveStep(directory, name), model, output.getKey(), depth + 1);
                }
            }
        }
        return null;
    }

    private static Path resolveStep(Path directory, String modelName) {
        return directory.toAbsolutePath().normalize().resolveSibling(modelName);
    }

    /** Returns null for a model that cannot be imported, which its own import reports. */
    private static @Nullable TritonConfig findStepConfig(Path directory, String modelName) throws IOException {
        try {
            return ModelSchema.NAME.matcher(modelName).matches()
                    ? TritonConfig.readConfig(resolveStep(directory, modelName))
                    : null;
        } catch (InvalidInputException e) {
            return null;
        }
    }
}
