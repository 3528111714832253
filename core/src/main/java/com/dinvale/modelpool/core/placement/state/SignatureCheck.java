package com.dinvale.modelpool.core.placement.state;

import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.TensorSpec;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the changes of a signature that break the clients of the earlier one. */
final class SignatureCheck {
    private SignatureCheck() {}

    /** Returns the first such change, or null. A signature without outputs is unknown, and breaks nothing. */
    static @Nullable String findBreakingChange(ModelSignature earlier, ModelSignature next) {
        if (earlier.getOutputsCount() == 0 || next.getOutputsCount() == 0) {
            return null;
        }
        for (TensorSpec input : earlier.getInputsList()) {
            TensorSpec other = findTensor(next.getInputsList(), input);
            if (other == null || !acceptsShape(other, input)) {
                return describeChange("input", input, other);
            }
        }
        for (TensorSpec input : next.getInputsList()) {
            if (earlier.getInputsList().stream()
                    .noneMatch(other -> other.getName().equals(input.getName()))) {
                return "it requires the new input '" + input.getName() + "'";
            }
        }
        for (TensorSpec output : earlier.getOutputsList()) {
            if (findTensor(next.getOutputsList(), output) == null) {
                return describeChange("output", output, null);
            }
        }
        return null;
    }

    private static @Nullable TensorSpec findTensor(List<TensorSpec> tensors, TensorSpec expected) {
        return tensors.stream()
                .filter(tensor -> tensor.getName().equals(expected.getName())
                        && tensor.getDatatype().equals(expected.getDatatype()))
                .findFirst()
                .orElse(null);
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

    private static String describeChange(String role, TensorSpec earlier, @Nullable TensorSpec next) {
        String tensor = earlier.getDatatype() + " " + role + " '" + earlier.getName() + "'";
        return next == null
                ? "it lacks the " + tensor
                : "the shape of the " + tensor + " is " + next.getShapeList() + ", not " + earlier.getShapeList();
    }
}
