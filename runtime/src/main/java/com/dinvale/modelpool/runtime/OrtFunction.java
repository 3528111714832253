package com.dinvale.modelpool.runtime;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Libc;
import com.dinvale.modelpool.api.OperationFailedException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * The functions of ONNX Runtime's C API, by their index in {@code struct OrtApi}, to which later versions only append. Its
 * Java API damages characters above U+FFFF, and lacks unsigned types, optional inputs and inputs with a default.
 */
enum OrtFunction {
    GET_ERROR_CODE(1),
    GET_ERROR_MESSAGE(2),
    CREATE_ENV(3),
    DISABLE_TELEMETRY_EVENTS(6),
    CREATE_SESSION(7),
    RUN(9),
    CREATE_SESSION_OPTIONS(10),
    DISABLE_MEM_PATTERN(17),
    DISABLE_CPU_MEM_ARENA(19),
    SET_SESSION_LOG_SEVERITY_LEVEL(22),
    SET_INTRA_OP_NUM_THREADS(24),
    SET_INTER_OP_NUM_THREADS(25),
    GET_INPUT_COUNT(30),
    GET_OUTPUT_COUNT(31),
    GET_OVERRIDABLE_INITIALIZER_COUNT(32),
    GET_INPUT_TYPE_INFO(33),
    GET_OUTPUT_TYPE_INFO(34),
    GET_OVERRIDABLE_INITIALIZER_TYPE_INFO(35),
    GET_INPUT_NAME(36),
    GET_OUTPUT_NAME(37),
    GET_OVERRIDABLE_INITIALIZER_NAME(38),
    CREATE_RUN_OPTIONS(39),
    RUN_OPTIONS_SET_TERMINATE(46),
    RUN_OPTIONS_UNSET_TERMINATE(47),
    CREATE_TENSOR(48),
    GET_TENSOR_MUTABLE_DATA(51),
    FILL_STRING_TENSOR(52),
    GET_STRING_TENSOR_DATA_LENGTH(53),
    GET_STRING_TENSOR_CONTENT(54),
    CAST_TO_TENSOR_INFO(55),
    GET_ONNX_TYPE(56),
    GET_TENSOR_ELEMENT_TYPE(60),
    GET_DIMENSIONS_COUNT(61),
    GET_DIMENSIONS(62),
    GET_VALUE_TYPE(67),
    ALLOCATOR_FREE(76),
    GET_DEFAULT_ALLOCATOR(78),
    GET_VALUE(80),
    GET_VALUE_COUNT(81),
    RELEASE_STATUS(93),
    RELEASE_SESSION(95),
    RELEASE_VALUE(96),
    RELEASE_TYPE_INFO(98),
    RELEASE_SESSION_OPTIONS(100),
    CAST_TO_SEQUENCE_TYPE_INFO(104),
    GET_SEQUENCE_ELEMENT_TYPE(107),
    ADD_SESSION_CONFIG_ENTRY(130),
    HAS_VALUE(192),
    CAST_TO_OPTIONAL_TYPE_INFO(250),
    GET_OPTIONAL_CONTAINED_TYPE_INFO(251),
    HAS_SHAPE(390),
    GET_TENSOR_TYPE_AND_SHAPE_REFERENCE(414);

    // An operator that rejects the shapes or values of its inputs reports one of these three values of OrtErrorCode.
    private static final int FAIL = 1;
    private static final int INVALID_ARGUMENT = 2;
    private static final int RUNTIME_EXCEPTION = 6;

    /** Receives the results of each thread's calls. */
    private static final ThreadLocal<MemorySegment> RESULTS =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG));

    @SuppressWarnings("ImmutableEnumChecker") // It has no bytes.
    private final MemorySegment function;

    OrtFunction(int index) {
        function = OrtLibrary.findFunction(index);
    }

    /** Calls a function that returns no status. */
    long invoke(long... arguments) {
        return Libc.callWithArguments(function, arguments);
    }

    /** Calls a function that returns a status, and throws unless that is a success. */
    void call(long... arguments) {
        long status = invoke(arguments);
        if (status == 0) {
            return;
        }
        int code = (int) GET_ERROR_CODE.invoke(status);
        String message = OrtLibrary.readText(GET_ERROR_MESSAGE.invoke(status));
        RELEASE_STATUS.invoke(status);
        // There is no error code for a failed allocation.
        if (message.contains("bad_alloc") || message.contains("Failed to allocate memory")) {
            throw new OutOfMemoryError(message);
        }
        throw code == FAIL || code == INVALID_ARGUMENT || code == RUNTIME_EXCEPTION
                ? new InvalidInputException(message)
                : new OperationFailedException(message);
    }

    /** As {@link #call}, for a function whose further, last parameter receives the result. */
    long query(long... arguments) {
        MemorySegment result = RESULTS.get();
        // Some results have only four bytes.
        result.set(JAVA_LONG, 0, 0);
        long[] allArguments = Arrays.copyOf(arguments, arguments.length + 1);
        allArguments[arguments.length] = result.address();
        call(allArguments);
        return result.get(JAVA_LONG, 0);
    }
}
