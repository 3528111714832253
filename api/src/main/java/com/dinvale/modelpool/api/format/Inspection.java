package com.dinvale.modelpool.api.format;

import com.dinvale.modelpool.api.InvalidInputException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The models that {@link FormatDetector} has found.
 *
 * @param description what was inspected, as a noun phrase that continues "the artifact is"
 * @param choices for each runtime that has a match, its best matches; the most likely runtime is first
 */
public record Inspection(String description, List<List<DetectedModel>> choices) {
    private static final int MAX_LISTED_NAMES = 5;

    /** Returns the model for {@code runtime}, or with null the most likely one. Throws unless there is exactly one. */
    public DetectedModel selectModel(@Nullable String runtime) {
        String problem = findProblem(runtime);
        if (problem != null) {
            throw new InvalidInputException("the artifact is " + problem);
        }
        return findMatches(runtime).getFirst();
    }

    /** Returns the runtime of the most likely model, or null if there is no model. */
    public @Nullable String findRuntime() {
        return choices.isEmpty() ? null : choices.getFirst().getFirst().format().getRuntime();
    }

    /** Returns why {@link #selectModel} would fail, as a continuation of "the artifact is", or null. */
    public @Nullable String findProblem(@Nullable String runtime) {
        List<DetectedModel> matches = findMatches(runtime);
        if (matches.size() == 1) {
            return null;
        }
        if (matches.size() > 1) {
            return description + " with " + matches.size() + " models ("
                    + formatNames(matches.stream().map(DetectedModel::name).toList()) + "); expected 1";
        }
        if (choices.isEmpty()) {
            return description + "; expected " + describeExpected(runtime);
        }
        DetectedModel other = choices.getFirst().getFirst();
        return description
                + (other.name().isEmpty() ? "" : " with " + other.format().getDescription() + " (" + other.name() + ")")
                + ", which needs runtime " + other.format().getRuntime() + ", not " + runtime;
    }

    private List<DetectedModel> findMatches(@Nullable String runtime) {
        return choices.stream()
                .filter(matches -> runtime == null
                        || matches.getFirst().format().getRuntime().equals(runtime))
                .findFirst()
                .orElse(List.of());
    }

    private static String describeExpected(@Nullable String runtime) {
        String python = "an MLflow, scikit-learn, XGBoost, LightGBM or TorchScript model, or a model.py";
        return switch (runtime) {
            case "synthetic" -> "a first line of JSON with compute_ms";
            case "onnx" -> "an .onnx or .ort file, alone or in a ZIP or tar.gz archive";
            case "process" -> "a ZIP or tar.gz archive with a modelpool.json";
            case "python" -> python;
            case null, default -> "an ONNX model, a program with a modelpool.json, " + python;
        };
    }

    static String formatNames(List<String> names) {
        return names.stream().limit(MAX_LISTED_NAMES).collect(Collectors.joining(", "))
                + (names.size() > MAX_LISTED_NAMES ? ", ..." : "");
    }
}
