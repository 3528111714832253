package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.format.ModelFormat;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Triton's classification extension: an output becomes the texts {@code SCORE:INDEX[:LABEL]} of each row's best classes. */
final class Classifier {
    static final Classifier WITHOUT_LABELS = new Classifier(Map.of());

    /** The labels are on the model process's small heap. */
    private static final int MAX_LABEL_BYTES = 1 << 20;

    private static final int MAX_RESULT_BYTES = 2 << 20;
    private static final int MAX_CLASS_COUNT = 50_000;

    /** Each file is kept in full, because a string for each line would take several times its size. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Labels(String text, int[] lineStarts) {
        String findLabel(int index) {
            return index + 1 < lineStarts.length
                    ? text.substring(lineStarts[index], lineStarts[index + 1]).stripTrailing()
                    : "";
        }
    }

    private final Map<String, Labels> labelsByFileName;

    private Classifier(Map<String, Labels> labelsByFileName) {
        this.labelsByFileName = labelsByFileName;
    }

    /** Reads the files of {@link ModelFormat#formatLabelsName} for {@code outputNames}, or all if the model declares none. */
    static Classifier readLabels(Path directory, List<String> outputNames) throws IOException {
        Path labelDirectory = directory.resolve(ModelFormat.LABEL_DIRECTORY);
        if (!Files.isDirectory(labelDirectory)) {
            return WITHOUT_LABELS;
        }
        List<String> names =
                outputNames.stream().map(ModelFormat::formatLabelsName).toList();
        Map<String, Labels> labels = new HashMap<>();
        long remainingBytes = MAX_LABEL_BYTES;
        try (Stream<Path> files = Files.list(labelDirectory)) {
            for (Path file : files.limit(Byte.MAX_VALUE).sorted().toList()) {
                String name = directory.relativize(file).toString();
                if ((names.isEmpty() || names.contains(name))
                        && Files.isRegularFile(file)
                        && Files.size(file) <= remainingBytes) {
                    remainingBytes -= Files.size(file);
                    String text = new String(Files.readAllBytes(file), UTF_8).replaceFirst("^\uFEFF", "") + "\n";
                    int[] starts = new int
                            [(int) text.chars()
                                            .filter(character -> character == '\n')
                                            .count()
                                    + 1];
                    for (int index = 1; index < starts.length; index++) {
                        starts[index] = text.indexOf('\n', starts[index - 1]) + 1;
                    }
                    labels.put(name, new Labels(text, starts));
                }
            }
        }
        return new Classifier(labels);
    }

    /** Returns {@code outputs}, with those converted for which the request's {@code parameterRecords} ask it, in memory of {@code arena}. */
    List<Tensor> classifyOutputs(List<Tensor> outputs, ByteBuffer parameterRecords, Arena arena) {
        // A model that reads no parameters must not fail on those that cannot be decoded.
        if (!ParameterRecords.removeRequestId(parameterRecords).hasRemaining()
                || !ISO_8859_1
                        .decode(ParameterRecords.removeRequestId(parameterRecords))
                        .toString()
                        .contains(Parameter.CLASSIFICATION)) {
            return outputs;
        }
        List<Parameter> parameters = ParameterRecords.decodeParameters(parameterRecords.duplicate());
        List<Tensor> converted = new ArrayList<>();
        for (Tensor output : outputs) {
            Object count = Parameter.selectValues(parameters, Parameter.Scope.OUTPUT, output.getName())
                    .get(Parameter.CLASSIFICATION);
            converted.add(
                    count instanceof Long classCount && classCount > 0
                            ? classifyOutput(output, classCount, arena)
                            : output);
        }
        return converted;
    }

    /** A tensor of rank 2 or more has a row for each index of its first dimension. */
    private Tensor classifyOutput(Tensor output, long requestedCount, Arena arena) {
        DataType type = output.getDataType();
        if (type == DataType.BYTES) {
            throw new InvalidInputException(
                    "output '" + output.getName() + "' has the datatype BYTES; classification needs numbers");
        }
        long[] shape = output.getShape();
        long rowCount = shape.length < 2 ? 1 : shape[0];
        int columnCount = (int) (output.getByteCount() / type.getElementBytes() / Math.max(1, rowCount));
        int classCount = (int) Math.min(requestedCount, columnCount);
        ByteBuffer data = output.getData().slice().order(ByteOrder.LITTLE_ENDIAN);
        Labels labels = labelsByFileName.get(ModelFormat.formatLabelsName(output.getName()));
        if (classCount > MAX_CLASS_COUNT) {
            throw createSizeError(output);
        }
        NativeBuffer texts = new NativeBuffer(arena);
        IntBuffer best =
                arena.allocate(ValueLayout.JAVA_INT, classCount).asByteBuffer().asIntBuffer();
        for (int row = 0; row < rowCount && classCount > 0; row++) {
            int first = row * columnCount;
            selectBest(type, data, first, columnCount, best);
            for (int position = 0; position < classCount; position++) {
                int index = best.get(position);
                String label = labels == null ? "" : labels.findLabel(index - first);
                String scoreText = NumericElements.isFloatingPoint(type)
                        ? String.format(Locale.ROOT, "%f", NumericElements.readDouble(type, data, index))
                        : NumericElements.formatInteger(type, NumericElements.readLong(type, data, index));
                byte[] text =
                        (scoreText + ":" + (index - first) + (label.isEmpty() ? "" : ":" + label)).getBytes(UTF_8);
                texts.reserveBytes(Integer.BYTES + text.length)
                        .putInt(text.length)
                        .put(text);
                if (texts.getByteCount() > MAX_RESULT_BYTES) {
                    throw createSizeError(output);
                }
            }
        }
        return new Tensor(
                output.getName(),
                DataType.BYTES,
                shape.length < 2 ? new long[] {classCount} : new long[] {rowCount, classCount},
                texts.getContents());
    }

    private static InvalidInputException createSizeError(Tensor output) {
        return new InvalidInputException("the classification of output '" + output.getName() + "' exceeds "
                + MAX_CLASS_COUNT + " classes or " + MAX_RESULT_BYTES + " bytes; request fewer classes");
    }

    /** Fills {@code best} with the indexes of the highest scores, the highest first. It is a heap whose root is the lowest. */
    private static void selectBest(DataType type, ByteBuffer data, int first, int columnCount, IntBuffer best) {
        int count = best.limit();
        for (int position = count - 1; position >= 0; position--) {
            siftDown(type, data, best, count, position, first + position);
        }
        for (int index = first + count; index < first + columnCount; index++) {
            if (isLower(type, data, best.get(0), index)) {
                siftDown(type, data, best, count, 0, index);
            }
        }
        for (int size = count - 1; size > 0; size--) {
            int last = best.get(size);
            best.put(size, best.get(0));
            siftDown(type, data, best, size, 0, last);
        }
    }

    /** Inserts {@code index} into the subtree at {@code root} of a heap of {@code size} indexes, in place of that root. */
    private static void siftDown(DataType type, ByteBuffer data, IntBuffer heap, int size, int root, int index) {
        int position = root;
        for (int child = 2 * position + 1; child < size; child = 2 * position + 1) {
            child += child + 1 < size && isLower(type, data, heap.get(child + 1), heap.get(child)) ? 1 : 0;
            if (!isLower(type, data, heap.get(child), index)) {
                break;
            }
            heap.put(position, heap.get(child));
            position = child;
        }
        heap.put(position, index);
    }

    /** Of equal scores the lower index wins, and NaN loses. */
    private static boolean isLower(DataType type, ByteBuffer data, int index, int otherIndex) {
        int order = Long.compare(readRank(type, data, index), readRank(type, data, otherIndex));
        return order < 0 || (order == 0 && index > otherIndex);
    }

    /** Returns a number whose order is that of the scores. */
    private static long readRank(DataType type, ByteBuffer data, int index) {
        if (!NumericElements.isFloatingPoint(type)) {
            return NumericElements.readLong(type, data, index) + (type == DataType.UINT64 ? Long.MIN_VALUE : 0);
        }
        double score = NumericElements.readDouble(type, data, index);
        if (Double.isNaN(score)) {
            return Long.MIN_VALUE;
        }
        long magnitude = Double.doubleToLongBits(Math.abs(score));
        return score < 0 ? -magnitude : magnitude;
    }
}
