package com.dinvale.modelpool.runtime;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads what ONNX Runtime's Java API does not tell from the protobuf encoding of a model that it has loaded. */
final class OnnxGraph {
    // Field numbers in onnx.proto.
    private static final int MODEL_GRAPH = 7;
    private static final int GRAPH_INPUT = 11;
    private static final int VALUE_INFO_NAME = 1;
    private static final int VALUE_INFO_TYPE = 2;
    private static final int TYPE_TENSOR = 1;
    private static final int TENSOR_SHAPE = 2;

    private final MemorySegment message;
    private long offset;

    private OnnxGraph(MemorySegment message) {
        this.message = message;
    }

    /** Returns the inputs that declare a shape. The Java API gives a scalar and an input of any rank the same shape. */
    static Set<String> readRankedInputs(Path artifact) throws IOException {
        try (Arena arena = Arena.ofConfined();
                FileChannel file = FileChannel.open(artifact)) {
            MemorySegment model = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
            Set<String> names = new HashSet<>();
            for (MemorySegment input : findFields(model, MODEL_GRAPH, GRAPH_INPUT)) {
                if (!findFields(input, VALUE_INFO_TYPE, TYPE_TENSOR, TENSOR_SHAPE)
                        .isEmpty()) {
                    findFields(input, VALUE_INFO_NAME)
                            .forEach(name -> names.add(new String(name.toArray(JAVA_BYTE), UTF_8)));
                }
            }
            return names;
        }
    }

    /** Returns the length-delimited fields at the path {@code fieldNumbers}. */
    private static List<MemorySegment> findFields(MemorySegment root, int... fieldNumbers) throws IOException {
        List<MemorySegment> messages = List.of(root);
        for (int fieldNumber : fieldNumbers) {
            List<MemorySegment> fields = new ArrayList<>();
            for (MemorySegment message : messages) {
                new OnnxGraph(message).collectFields(fieldNumber, fields);
            }
            messages = fields;
        }
        return messages;
    }

    private void collectFields(int fieldNumber, List<MemorySegment> fields) throws IOException {
        while (offset < message.byteSize()) {
            long tag = readVarint();
            switch ((int) (tag & 7)) {
                case 0 -> readVarint();
                case 1 -> offset += Long.BYTES;
                case 5 -> offset += Integer.BYTES;
                case 2 -> {
                    long length = readVarint();
                    if (tag >>> 3 == fieldNumber) {
                        fields.add(message.asSlice(offset, length));
                    }
                    offset += length;
                }
                default -> throw new IOException("the ONNX file has a field of wire type " + (tag & 7));
            }
        }
    }

    private long readVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = message.get(JAVA_BYTE, offset++);
            value |= (long) (next & 0x7f) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }
}
