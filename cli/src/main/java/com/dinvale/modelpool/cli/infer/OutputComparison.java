package com.dinvale.modelpool.cli.infer;

import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorRows;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares two results. Kernels add in another order for other shapes, so floating-point numbers may differ by rounding. */
final class OutputComparison {
    /** Of the largest finite magnitude in the expected tensor. */
    private static final double TOLERANCE = 1e-4;

    private static final double HALF_PRECISION_TOLERANCE = 2e-2;

    private OutputComparison() {}

    /** Returns null if the results agree. */
    static @Nullable String findDifference(List<Tensor> expected, List<Tensor> actual) {
        if (!TensorRows.haveEqualShapes(expected, actual)) {
            return "the outputs have other shapes";
        }
        for (int index = 0; index < expected.size(); index++) {
            if (!haveCloseContents(expected.get(index), actual.get(index))) {
                return "output '" + expected.get(index).getName() + "' has other values";
            }
        }
        return null;
    }

    private static boolean haveCloseContents(Tensor expected, Tensor actual) {
        DataType type = expected.getDataType();
        ByteBuffer first = expected.getData();
        ByteBuffer second = actual.getData();
        if (!List.of(DataType.FP16, DataType.BF16, DataType.FP32, DataType.FP64).contains(type)) {
            return first.equals(second);
        }
        double magnitude = 0;
        double difference = 0;
        while (first.hasRemaining()) {
            double one = readNumber(first, type);
            double other = readNumber(second, type);
            magnitude = Double.isFinite(one) ? Math.max(magnitude, Math.abs(one)) : magnitude;
            difference = Double.compare(one, other) == 0 ? difference : Math.max(difference, Math.abs(one - other));
        }
        return difference <= magnitude * (type.getElementBytes() == 2 ? HALF_PRECISION_TOLERANCE : TOLERANCE);
    }

    private static double readNumber(ByteBuffer source, DataType type) {
        return switch (type) {
            case FP16 -> Float.float16ToFloat(source.getShort());
            case BF16 -> Float.intBitsToFloat(source.getShort() << Short.SIZE);
            case FP32 -> source.getFloat();
            default -> source.getDouble();
        };
    }
}
