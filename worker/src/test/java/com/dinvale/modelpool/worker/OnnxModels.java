package com.dinvale.modelpool.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;

/** Writes ONNX models by the field numbers of onnx.proto. */
final class OnnxModels {
    static final int LOOKUP_SIZE = 1000;

    private static final int INT = 2;
    private static final int FLOAT = 1;
    private static final int INT64 = 7;
    private static final int TEXT = 8;
    private static final int BOOL = 9;
    private static final int GRAPH = 5;
    private static final int STRING = 3;
    private static final int INTS = 7;

    private OnnxModels() {}

    /** The model squares a matrix of zeros whose INT64 {@code shape} is its input: one operator, of any time and size. */
    static Path writeSquare(Path file) throws IOException {
        ByteString graph = encode(
                1, encode(1, "shape", 2, "matrix", 4, "ConstantOfShape"),
                1, encode(1, "matrix", 1, "matrix", 2, "square", 4, "MatMul"),
                1, encode(1, "square", 2, "sum", 4, "ReduceSum"),
                2, "square",
                11, encode(1, "shape", 2, encode(1, encode(1, INT64, 2, encode(1, encode(1, 2))))),
                12, encode(1, "sum", 2, encode(1, encode(1, FLOAT))));
        return writeModel(file, graph);
    }

    /** Like {@link #writeSquare}, but the multiplication is the last operator, and its whole result is the output. */
    static Path writeWholeSquare(Path file) throws IOException {
        ByteString graph = encode(
                1, encode(1, "shape", 2, "matrix", 4, "ConstantOfShape"),
                1, encode(1, "matrix", 1, "matrix", 2, "square", 4, "MatMul"),
                2, "square",
                11, encode(1, "shape", 2, encode(1, encode(1, INT64, 2, encode(1, encode(1, 2))))),
                12, encode(1, "square", 2, encode(1, encode(1, FLOAT))));
        return writeModel(file, graph);
    }

    /** The model multiplies {@code x} by the one float in the file {@code weightsName}. */
    static Path writeScale(Path file, String weightsName) throws IOException {
        ByteString floats = encode(1, encode(1, FLOAT));
        return writeModel(
                file,
                encode(
                        1, encode(1, "x", 1, "weight", 2, "y", 4, "Mul"),
                        2, "scale",
                        5, encode(1, 1, 2, FLOAT, 8, "weight", 13, encode(1, "location", 2, weightsName), 14, 1),
                        11, encode(1, "x", 2, floats),
                        12, encode(1, "y", 2, floats)));
    }

    /** The model looks up the INT64 {@code index} in a table of more than {@code byteCount} bytes. */
    static Path writeTable(Path file, int byteCount) throws IOException {
        ByteString table = ByteString.copyFrom(new byte[byteCount + Float.BYTES]);
        return writeModel(
                file,
                encode(
                        1, encode(1, "table", 1, "index", 2, "value", 4, "Gather"),
                        2, "table",
                        5, encode(1, table.size() / Float.BYTES, 2, FLOAT, 8, "table", 9, table),
                        11, encode(1, "index", 2, encode(1, encode(1, INT64))),
                        12, encode(1, "value", 2, encode(1, encode(1, FLOAT)))));
    }

    /**
     * The model looks up the INT64 matrix {@code x} in a table of {@link #LOOKUP_SIZE} squares. Its outputs are {@code value},
     * the same as {@code text} and {@code transposed}, and a {@code constant} of four elements.
     */
    static Path writeLookup(Path file) throws IOException {
        ByteBuffer table = ByteBuffer.allocate(LOOKUP_SIZE * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        LongStream.range(0, LOOKUP_SIZE).forEach(index -> table.putLong(index * index));
        ByteString squares = ByteString.copyFrom(table.flip());
        ByteString integers = encode(1, encode(1, INT64));
        return writeModel(
                file,
                encode(
                        1, encode(1, "table", 1, "x", 2, "value", 4, "Gather"),
                        1, encode(1, "value", 2, "text", 4, "Cast", 5, encode(1, "to", 3, TEXT, 20, INT)),
                        1, encode(1, "value", 2, "transposed", 4, "Transpose"),
                        1, encode(1, "four", 2, "constant", 4, "Identity"),
                        2, "lookup",
                        5, encode(1, LOOKUP_SIZE, 2, INT64, 8, "table", 9, squares),
                        5, encode(1, 4, 2, INT64, 8, "four", 9, squares.substring(0, 4 * Long.BYTES)),
                        11, encode(1, "x", 2, integers),
                        12, encode(1, "value", 2, integers),
                        12, encode(1, "text", 2, encode(1, encode(1, TEXT))),
                        12, encode(1, "transposed", 2, integers),
                        12, encode(1, "constant", 2, integers)));
    }

    /** The model collects {@code count} rows of the INT64 {@code shape} in a loop, each in an allocation of its own. */
    static Path writeRowLoop(Path file) throws IOException {
        ByteString floats = encode(1, encode(1, FLOAT));
        ByteString integer = encode(1, encode(1, INT64, 2, encode()));
        ByteString flag = encode(1, encode(1, BOOL, 2, encode()));
        ByteString body = encode(
                1, encode(1, "proceed", 2, "again", 4, "Identity"),
                1, encode(1, "shape", 2, "row", 4, "ConstantOfShape"),
                2, "step",
                11, encode(1, "index", 2, integer),
                11, encode(1, "proceed", 2, flag),
                12, encode(1, "again", 2, flag),
                12, encode(1, "row", 2, floats));
        ByteString graph = encode(
                1, encode(1, "count", 1, "", 2, "rows", 4, "Loop", 5, encode(1, "body", 6, body, 20, GRAPH)),
                1, encode(1, "rows", 2, "sum", 4, "ReduceSum"),
                2, "loop",
                11, encode(1, "count", 2, integer),
                11, encode(1, "shape", 2, encode(1, encode(1, INT64, 2, encode(1, encode(1, 2))))),
                12, encode(1, "sum", 2, floats));
        return writeModel(file, graph);
    }

    /** The model resizes {@code x} by {@code scales}, with {@code interpolation} and aligned corners. */
    static Path writeResize(Path file, String interpolation) throws IOException {
        ByteString floats = encode(1, encode(1, FLOAT));
        ByteString mode = encode(1, "mode", 4, interpolation, 20, STRING);
        ByteString corners = encode(1, "coordinate_transformation_mode", 4, "align_corners", 20, STRING);
        return writeModel(
                file,
                encode(
                        1, encode(1, "x", 1, "", 1, "scales", 2, "y", 4, "Resize", 5, mode, 5, corners),
                        2, "resize",
                        11, encode(1, "x", 2, floats),
                        11, encode(1, "scales", 2, floats),
                        12, encode(1, "y", 2, floats)));
    }

    /** The model pools {@code x} in windows of 2 by 2, and unpools the result to the shape of {@code x}. */
    static Path writePoolAndUnpool(Path file) throws IOException {
        ByteString floats = encode(1, encode(1, FLOAT));
        ByteString kernel = encode(1, "kernel_shape", 8, 2, 8, 2, 20, INTS);
        ByteString strides = encode(1, "strides", 8, 2, 8, 2, 20, INTS);
        return writeModel(
                file,
                encode(
                        1, encode(1, "x", 2, "pooled", 2, "indexes", 4, "MaxPool", 5, kernel, 5, strides),
                        1, encode(1, "x", 2, "shape", 4, "Shape"),
                        1, encode(1, "pooled", 1, "indexes", 1, "shape", 2, "y", 4, "MaxUnpool", 5, kernel, 5, strides),
                        2, "unpool",
                        11, encode(1, "x", 2, floats),
                        12, encode(1, "y", 2, floats)));
    }

    /** The model returns zeros of the INT64 {@code shape}. */
    static Path writeZeros(Path file) throws IOException {
        return writeModel(
                file,
                encode(
                        1, encode(1, "shape", 2, "zeros", 4, "ConstantOfShape"),
                        2, "zeros",
                        11, encode(1, "shape", 2, encode(1, encode(1, INT64))),
                        12, encode(1, "zeros", 2, encode(1, encode(1, FLOAT)))));
    }

    /** The model copies {@code text} to the INT64 {@code shape}: one operator, with an allocation for each element. */
    static Path writeTextCopies(Path file) throws IOException {
        ByteString texts = encode(1, encode(1, TEXT));
        return writeModel(
                file,
                encode(
                        1, encode(1, "text", 1, "shape", 2, "copies", 4, "Expand"),
                        2, "copies",
                        11, encode(1, "text", 2, texts),
                        11, encode(1, "shape", 2, encode(1, encode(1, INT64))),
                        12, encode(1, "copies", 2, texts)));
    }

    /** The model negates the BOOL input {@code x}. */
    static Path writeNot(Path file) throws IOException {
        ByteString booleans = encode(1, encode(1, BOOL));
        return writeModel(
                file,
                encode(
                        1, encode(1, "x", 2, "y", 4, "Not"),
                        2, "not",
                        11, encode(1, "x", 2, booleans),
                        12, encode(1, "y", 2, booleans)));
    }

    private static Path writeModel(Path file, ByteString graph) throws IOException {
        return Files.write(file, encode(1, 9, 7, graph, 8, encode(2, 17)).toByteArray());
    }

    /** Encodes pairs of a field number and its value. */
    private static ByteString encode(Object... fields) {
        UnknownFieldSet.Builder message = UnknownFieldSet.newBuilder();
        for (int index = 0; index < fields.length; index += 2) {
            Field.Builder field = switch (fields[index + 1]) {
                case Integer number -> Field.newBuilder().addVarint(number);
                case String text -> Field.newBuilder().addLengthDelimited(ByteString.copyFromUtf8(text));
                default -> Field.newBuilder().addLengthDelimited((ByteString) fields[index + 1]);
            };
            message.mergeField((Integer) fields[index], field.build());
        }
        return message.build().toByteString();
    }
}
