package com.dinvale.modelpool.core.placement.state;

import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.TensorSpec;
import com.dinvale.modelpool.api.tensor.InputHashes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the changes of a signature that break the clients of the earlier one. */
final class SignatureCheck {
    private SignatureCheck() {}

    /** Returns the first such change, or null. A signature without outputs is unknown, and breaks nothing. */
    static @Nullable String findBreakingChange(ModelSignature earlier, ModelSignature next) {
        if (earlier.getOutputsCount() == 0 || next.getOutputsCount() == 0) {
            return null;
        }
        List<TensorSpec> nextInputs = listInputs(next);
        boolean truncated =
                next.getOptionalInputCount() > next.getOptionalInputsCount() + next.getUnlistedInputHashesCount();
        Set<Integer> nextHashes = new HashSet<>(next.getUnlistedInputHashesList());
        nextInputs.forEach(input -> nextHashes.add(InputHashes.computeHash(input)));
        for (TensorSpec input : listInputs(earlier)) {
            TensorSpec other = findByName(nextInputs, input);
            if (other == null
                    ? !truncated && !nextHashes.contains(InputHashes.computeHash(input))
                    : !hasDatatype(other, input)) {
                return "it lacks the " + describeTensor("input", input);
            }
            if (other != null && !acceptsShape(other, input)) {
                return describeShape("input", other, input);
            }
        }
        if (!truncated && !nextHashes.containsAll(earlier.getUnlistedInputHashesList())) {
            return "it lacks one of the optional inputs after the first " + earlier.getOptionalInputsCount();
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
            if (!acceptsShape(output, other)) {
                return describeShape("output", other, output);
            }
        }
        return null;
    }

    private static List<TensorSpec> listInputs(ModelSignature signature) {
        return Stream.concat(signature.getInputsList().stream(), signature.getOptionalInputsList().stream())
                .toList();
    }

    private static String describeShape(String role, TensorSpec next, TensorSpec earlier) {
        return "the shape of the " + describeTensor(role, earlier) + " is " + next.getShapeList() + ", not "
                + earlier.getShapeList();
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

    /** Returns whether every shape of {@code sent} is one of {@code accepted}. An empty shape may stand for an unknown rank. */
    private static boolean acceptsShape(TensorSpec accepted, TensorSpec sent) {
        return accepted.getShapeCount() == 0
                || sent.getShapeCount() == 0
                || (accepted.getShapeCount() == sent.getShapeCount()
                        && IntStream.range(0, accepted.getShapeCount())
                                .allMatch(index -> accepted.getShape(index) < 0
                                        || accepted.getShape(index) == sent.getShape(index)));
    }

    private static String describeTensor(String role, TensorSpec tensor) {
        return tensor.getDatatype() + " " + role + " '" + tensor.getName() + "'";
    }
}
