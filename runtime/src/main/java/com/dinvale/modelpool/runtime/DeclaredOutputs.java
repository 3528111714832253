package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives outputs the datatypes and shapes that their model declares, or fails the request. Only a conversion between
 * floating-point datatypes may round, and only dimensions of size 1 are added or removed. Thread-safe.
 */
final class DeclaredOutputs {
    private final Map<String, Signature.Entry> entriesByName = new HashMap<>();

    DeclaredOutputs(List<Signature.Entry> entries) {
        entries.forEach(entry -> entriesByName.put(entry.name(), entry));
    }

    /** Returns the size of the first dimension of the first of {@code inputs} that has one, or else 1. */
    static long countRows(List<Tensor> inputs) {
        for (Tensor input : inputs) {
            long[] shape = input.getShape();
            if (shape.length > 0) {
                return shape[0];
            }
        }
        return 1;
    }

    /** An output that is not declared is passed on as it is. {@code rowCount} is that of the request. */
    void writeOutputs(List<Tensor> outputs, long rowCount, byte[] parameterRecords, Model.OutputSink sink) {
        if (entriesByName.isEmpty()) {
            sink.writeOutputs(outputs, parameterRecords);
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            List<Tensor> converted = new ArrayList<>(outputs.size());
            for (Tensor output : outputs) {
                Signature.Entry entry = entriesByName.get(output.getName());
                converted.add(entry == null ? output : convertOutput(output, entry, rowCount, arena));
            }
            sink.writeOutputs(converted, parameterRecords);
        }
    }

    private static Tensor convertOutput(Tensor output, Signature.Entry entry, long rowCount, Arena arena) {
        long[] actual = output.getShape();
        // Servers list an empty shape if they do not know the rank.
        boolean hasShape = entry.shape().isEmpty() || entry.acceptsShape(actual);
        boolean hasDataType = output.getDataType() == entry.dataType();
        if (hasShape && hasDataType) {
            return output;
        }
        long[] shape = hasShape ? actual : fitShape(actual, entry, rowCount);
        if (shape == null
                || (!hasDataType && (output.getDataType() == DataType.BYTES || entry.dataType() == DataType.BYTES))) {
            throw new OperationFailedException("output '" + entry.name() + "' has datatype " + output.getDataType()
                    + " and shape " + Arrays.toString(actual) + ", but the model declares " + entry.dataType()
                    + (entry.shape().isEmpty() ? "" : " and " + entry.shape()));
        }
        return new Tensor(
                entry.name(),
                entry.dataType(),
                shape,
                hasDataType ? output.getData() : convertElements(output, entry.dataType(), arena));
    }

    /**
     * Returns {@code actual} with dimensions of size 1 added or removed, or null if {@code entry} accepts no such shape. If it
     * accepts several, the result is the first with {@code rowCount} rows, or null.
     */
    private static long @Nullable [] fitShape(long[] actual, Signature.Entry entry, long rowCount) {
        int rank = entry.shape().size();
        List<Long> sizes = new ArrayList<>(Arrays.stream(actual).boxed().toList());
        while (sizes.size() > rank && sizes.contains(1L)) {
            sizes.remove(sizes.lastIndexOf(1L));
        }
        List<long[]> candidates = new ArrayList<>();
        for (int offset = 0; offset + sizes.size() <= rank; offset++) {
            long[] shape = new long[rank];
            for (int index = 0; index < rank; index++) {
                shape[index] = index >= offset && index < offset + sizes.size() ? sizes.get(index - offset) : 1;
            }
            if (entry.acceptsShape(shape) && candidates.stream().noneMatch(each -> Arrays.equals(each, shape))) {
                candidates.add(shape);
            }
        }
        return candidates.stream()
                .filter(shape -> candidates.size() == 1 || shape[0] == rowCount)
                .findFirst()
                .orElse(null);
    }

    private static ByteBuffer convertElements(Tensor output, DataType target, Arena arena) {
        DataType source = output.getDataType();
        ByteBuffer data = output.getData();
        int elementCount = output.getByteCount() / source.getElementBytes();
        long byteCount = (long) elementCount * target.getElementBytes();
        if (byteCount > ModelProtocol.MAX_BODY_BYTES) {
            throw new OutputsTooLargeException("output '" + output.getName() + "' has " + byteCount + " bytes as "
                    + target + "; the limit is " + ModelProtocol.MAX_BODY_BYTES);
        }
        ByteBuffer converted = arena.allocate(byteCount).asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        for (int index = 0; index < elementCount; index++) {
            boolean fits = NumericElements.isFloatingPoint(source)
                    ? writeNumber(NumericElements.readDouble(source, data, index), target, converted)
                    : writeInteger(
                            NumericElements.readLong(source, data, index),
                            source == DataType.UINT64,
                            target,
                            converted);
            if (!fits) {
                throw new OperationFailedException("output '" + output.getName() + "' has datatype " + source
                        + ", and its element " + index + " does not fit the declared datatype " + target);
            }
        }
        return converted.flip();
    }

    /** Returns whether {@code target} holds {@code value}, apart from the rounding of a floating-point datatype. */
    private static boolean writeNumber(double value, DataType target, ByteBuffer contents) {
        if (NumericElements.isFloatingPoint(target)) {
            return Double.isInfinite(writeRounded(value, target, contents)) == Double.isInfinite(value);
        }
        if (value != Math.rint(value) || value < -0x1p63 || value >= 0x1p64) {
            return false;
        }
        return value < 0x1p63
                ? writeInteger((long) value, false, target, contents)
                : writeInteger((long) (value - 0x1p64), true, target, contents);
    }

    /** Returns whether {@code target} holds exactly {@code value}. */
    private static boolean writeInteger(long value, boolean unsigned, DataType target, ByteBuffer contents) {
        boolean exceedsSigned = unsigned && value < 0;
        if (NumericElements.isFloatingPoint(target)) {
            double offset = exceedsSigned ? 0x1p64 : 0;
            double written = writeRounded((double) value + offset, target, contents) - offset;
            return Math.abs(written) <= 0x1p63 && written != 0x1p63 && (long) written == value;
        }
        int index = contents.position() / target.getElementBytes();
        for (int byteIndex = 0; byteIndex < target.getElementBytes(); byteIndex++) {
            contents.put((byte) (value >> (Byte.SIZE * byteIndex)));
        }
        return NumericElements.readLong(target, contents, index) == value
                && (value >= 0 || exceedsSigned == (target == DataType.UINT64))
                && (target != DataType.BOOL || value <= 1);
    }

    /** Returns the value that it has written. */
    private static double writeRounded(double value, DataType target, ByteBuffer contents) {
        int index = contents.position() / target.getElementBytes();
        switch (target) {
            case FP16 -> contents.putShort(Float.floatToFloat16(NumericElements.roundToOdd(value)));
            case BF16 -> {
                int bits = Float.floatToIntBits(NumericElements.roundToOdd(value));
                contents.putShort((short) ((bits + 0x7fff + ((bits >> Short.SIZE) & 1)) >> Short.SIZE));
            }
            case FP32 -> contents.putFloat((float) value);
            default -> contents.putDouble(value);
        }
        return NumericElements.readDouble(target, contents, index);
    }
}
