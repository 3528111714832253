package com.dinvale.modelpool.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.TensorInfo.OnnxTensorType;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Moves the contents of string tensors through ONNX Runtime's C API. Its Java API uses JNI's modified UTF-8, so a model
 * would see, and return, wrong bytes for every character above U+FFFF.
 */
@SuppressWarnings("restricted")
final class OnnxStrings {
    // Indexes in struct OrtApi, to which later versions only append.
    private static final int CREATE_TENSOR = 48;
    private static final int FILL_STRING_TENSOR = 52;
    private static final int GET_STRING_TENSOR_DATA_LENGTH = 53;
    private static final int GET_STRING_TENSOR_CONTENT = 54;
    private static final int API_VERSION = 1;

    /** The C API numbers its element types differently from the Java API. */
    private static final int NATIVE_STRING_TYPE = 8;

    private static final ValueLayout.OfInt LENGTH_LAYOUT =
            ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final int SCRATCH_CHARACTERS = 1024;
    private static final OnnxTensorType STRING_TYPE = OnnxTensorType.ONNX_TENSOR_ELEMENT_DATA_TYPE_STRING;

    private static final MethodHandle CALL = Linker.nativeLinker()
            .downcallHandle(FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final long API = findApi();

    private OnnxStrings() {}

    /** ONNX Runtime copies the elements. */
    static OnnxTensor createInput(OrtEnvironment environment, Tensor input) {
        try (Arena arena = Arena.ofConfined()) {
            return createInput(environment, input, arena);
        }
    }

    private static OnnxTensor createInput(OrtEnvironment environment, Tensor input, Arena arena) {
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
        OnnxTensor tensor = createEmptyStrings(environment, input.getShape(), arena);
        callApi(FILL_STRING_TENSOR, tensor, pointers.address(), elementCount, 0, 0);
        return tensor;
    }

    /** The Java API needs an array on the heap with one reference per element. */
    private static OnnxTensor createEmptyStrings(OrtEnvironment environment, long[] shape, Arena arena) {
        MemorySegment handle = arena.allocate(JAVA_LONG);
        long status = callFunction(
                readFunction(API, CREATE_TENSOR),
                OnnxInternals.getAllocatorHandle(environment),
                arena.allocateFrom(JAVA_LONG, shape).address(),
                shape.length,
                NATIVE_STRING_TYPE,
                handle.address());
        if (status != 0) {
            throw new OutOfMemoryError("cannot allocate a string tensor of shape " + Arrays.toString(shape));
        }
        return OnnxInternals.wrapHandle(environment, handle.get(JAVA_LONG, 0), shape, STRING_TYPE);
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
    static ByteBuffer readOutput(OnnxTensor output, Arena arena) {
        int elementCount = Math.toIntExact(output.getInfo().getNumElements());
        // One offset per element, and then the total length.
        MemorySegment offsets = arena.allocate(JAVA_LONG, elementCount + 1L);
        callApi(GET_STRING_TENSOR_DATA_LENGTH, output, offsets.address() + (long) Long.BYTES * elementCount, 0, 0, 0);
        long textBytes = offsets.getAtIndex(JAVA_LONG, elementCount);
        // The texts arrive at the end, and each moves forward to follow its length.
        long textOffset = (long) Integer.BYTES * elementCount;
        MemorySegment data = arena.allocate(textOffset + textBytes);
        callApi(
                GET_STRING_TENSOR_CONTENT,
                output,
                data.address() + textOffset,
                textBytes,
                offsets.address(),
                elementCount);
        for (int index = 0; index < elementCount; index++) {
            long offset = offsets.getAtIndex(JAVA_LONG, index);
            int byteCount = (int) (offsets.getAtIndex(JAVA_LONG, index + 1L) - offset);
            long lengthOffset = offset + (long) Integer.BYTES * index;
            MemorySegment.copy(data, textOffset + offset, data, lengthOffset + Integer.BYTES, byteCount);
            data.set(LENGTH_LAYOUT, lengthOffset, byteCount);
        }
        return data.asByteBuffer();
    }

    private static long findApi() {
        MemorySegment getApiBase = SymbolLookup.libraryLookup(
                        Path.of(OnnxModel.LIBRARY_NAME).toAbsolutePath(), Arena.global())
                .findOrThrow("OrtGetApiBase");
        return callFunction(readFunction(callFunction(getApiBase, 0, 0, 0, 0, 0), 0), API_VERSION, 0, 0, 0, 0);
    }

    private static MemorySegment readFunction(long table, int index) {
        return MemorySegment.ofAddress(table)
                .reinterpret((index + 1) * ADDRESS.byteSize())
                .getAtIndex(ADDRESS, index);
    }

    private static void callApi(int index, OnnxTensor tensor, long first, long second, long third, long fourth) {
        if (callFunction(readFunction(API, index), OnnxInternals.getNativeHandle(tensor), first, second, third, fourth)
                != 0) {
            throw new OperationFailedException("function " + index + " of OrtApi failed on a string tensor");
        }
    }

    private static long callFunction(
            MemorySegment function, long handle, long first, long second, long third, long fourth) {
        try {
            return (long) CALL.invokeExact(function, handle, first, second, third, fourth);
        } catch (Throwable e) {
            throw new AssertionError("a native call cannot throw", e);
        }
    }
}
