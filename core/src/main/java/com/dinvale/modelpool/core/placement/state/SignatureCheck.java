package com.dinvale.modelpool.core.placement.state;

import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.TensorSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the changes of a signature that break the clients of the earlier one. */
final class SignatureCheck {
    private SignatureCheck() {}

    /**
     * Returns the first such change, or null. A signature without outputs is unknown, and breaks nothing. Changes of
     * optional inputs, which may be weights that no client sends, are left to the rollout's count of rejected requests.
     */
    static @Nullable String findBreakingChange(ModelSignature earlier, ModelSignature next) {
        if (earlier.getOutputsCount() == 0 || next.getOutputsCount() == 0) {
            return null;
        }
        List<TensorSpec> nextInputs = new ArrayList<>(next.getInputsList());
        nextInputs.addAll(next.getOptionalInputsList());
        boolean truncated = next.getOptionalInputCount() > next.getOptionalInputsCount();
        for (TensorSpec input : earlier.getInputsList()) {
            TensorSpec other = findByName(nextInputs, input);
            if (other == null ? !truncated : !hasDatatype(other, input)) {
                return "it lacks the " + describeTensor("input", input);
            }
            if (other != null && !acceptsShape(other, input)) {
                return "the shape of the " + describeTensor("input", input) + " is " + other.getShapeList() + ", not "
                        + input.getShapeList();
            }
        }
        for (TensorSpec input : next.getInputsList()) {
            if (findByName(earlier.getInputsList(), input) == null) {
                return "it requires the new input '" + input.getName() + "'";
            }
        }
        for (TensorSpec output : earlier.getOutputsList()) {
            TensorSpec other = findByName(next.getOutputsList(), output);
            if (other == null || !hasDatatype(other, output)) {
                return "it lacks the " + describeTensor("output", output);
            }
        }
        return null;
    }

    private static @Nullable TensorSpec findByName(List<TensorSpec> tensors, TensorSpec expected) {
        return tensors.stream()
                .filter(tensor -> tensor.getName().equals(expected.getName()))
                .findFirst()
                .orElse(null);
    }

    private static boolean hasDatatype(TensorSpec tensor, TensorSpec expected) {
        return tensor.getDatatype().equals(expected.getDatatype());
    }

    /** An empty shape may stand for an unknown rank. */
    private static boolean acceptsShape(TensorSpec next, TensorSpec earlier) {
        return next.getShapeCount() == 0
                || earlier.getShapeCount() == 0
                || (next.getShapeCount() == earlier.getShapeCount()
                        && IntStream.range(0, next.getShapeCount())
                                .allMatch(index ->
                                        next.getShape(index) < 0 || next.getShape(index) == earlier.getShape(index)));
    }

    private static String describeTensor(String role, TensorSpec tensor) {
        return tensor.getDatatype() + " " + role + " '" + tensor.getName() + "'";
    }
}
