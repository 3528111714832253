package com.dinvale.modelpool.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;

/** Moves the contents of string tensors from and to ONNX Runtime. */
final class OnnxStrings {
    private static final ValueLayout.OfInt LENGTH_LAYOUT =
            ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final int SCRATCH_CHARACTERS = 1024;

    private OnnxStrings() {}

    /** ONNX Runtime copies the elements. */
    static void fillInput(long value, Tensor input) {
        try (Arena arena = Arena.ofConfined()) {
            fillInput(value, input, arena);
        }
    }

    private static void fillInput(long value, Tensor input, Arena arena) {
        int elementCount = Tensor.countElements(input.getName(), input.getShape());
        MemorySegment pointers = arena.allocate(ADDRESS, elementCount);
        // Each element loses its 4-byte length and gains a terminating NUL.
        MemorySegment texts = arena.allocate(input.getByteCount());
        ByteBuffer target = texts.asByteBuffer();
        ByteBuffer source = input.getData();
        CharsetDecoder decoder = UTF_8.newDecoder();
        CharBuffer scratch = CharBuffer.allocate(SCRATCH_CHARACTERS);
        for (int index = 0; index < elementCount; index++) {
            int byteCount = source.getInt();
            ByteBuffer element = source.slice(source.position(), byteCount);
            source.position(source.position() + byteCount);
            if (!isText(element, decoder, scratch)) {
                throw new InvalidInputException(
                        "element " + index + " of input '" + input.getName() + "' is not UTF-8 text without NUL");
            }
            pointers.setAtIndex(JAVA_LONG, index, texts.address() + target.position());
            target.put(element).put((byte) 0);
        }
        OrtFunction.FILL_STRING_TENSOR.call(value, pointers.address(), elementCount);
    }

    /** Decodes {@code element} in pieces through {@code scratch}, so that a long text takes no heap memory. */
    private static boolean isText(ByteBuffer element, CharsetDecoder decoder, CharBuffer scratch) {
        ByteBuffer source = element.duplicate();
        decoder.reset();
        CoderResult result;
        do {
            result = decoder.decode(source, scratch.clear(), true);
            if (scratch.flip().chars().anyMatch(character -> character == 0)) {
                return false;
            }
        } while (result.isOverflow());
        return !result.isError();
    }

    /** Returns the elements in the protocol's encoding, in memory of {@code arena}. */
    static ByteBuffer readOutput(long value, int elementCount, Arena arena) {
        long textBytes = OrtFunction.GET_STRING_TENSOR_DATA_LENGTH.query(value);
        // One offset per element, and then the total length.
        MemorySegment offsets = arena.allocate(JAVA_LONG, elementCount + 1L);
        offsets.setAtIndex(JAVA_LONG, elementCount, textBytes);
        // The texts arrive at the end, and each moves forward to follow its length.
        long textOffset = (long) Integer.BYTES * elementCount;
        MemorySegment data = ProcessMemory.allocateBuffer(arena, textOffset + textBytes);
        OrtFunction.GET_STRING_TENSOR_CONTENT.call(
                value, data.address() + textOffset, textBytes, offsets.address(), elementCount);
        for (int index = 0; index < elementCount; index++) {
            long offset = offsets.getAtIndex(JAVA_LONG, index);
            int byteCount = (int) (offsets.getAtIndex(JAVA_LONG, index + 1L) - offset);
            long lengthOffset = offset + (long) Integer.BYTES * index;
            MemorySegment.copy(data, textOffset + offset, data, lengthOffset + Integer.BYTES, byteCount);
            data.set(LENGTH_LAYOUT, lengthOffset, byteCount);
        }
        return data.asByteBuffer();
    }
}
