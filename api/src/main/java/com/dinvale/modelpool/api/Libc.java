package com.dinvale.modelpool.api;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Calls functions of the C library. They share a downcall handle with four integer registers, or one with eight, because
 * linking a handle takes tens of milliseconds and a function ignores surplus arguments.
 */
@SuppressWarnings("restricted")
public final class Libc {
    private static final MethodHandle CALL = Linker.nativeLinker()
            .downcallHandle(FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

    private static final Map<String, MemorySegment> FUNCTIONS_BY_NAME = new ConcurrentHashMap<>();

    private Libc() {}

    public static MemorySegment findFunction(String name) {
        MemorySegment function = FUNCTIONS_BY_NAME.get(name);
        if (function == null) {
            function = Linker.nativeLinker().defaultLookup().findOrThrow(name);
            FUNCTIONS_BY_NAME.put(name, function);
        }
        return function;
    }

    /** Calls a function that returns an {@code int}. */
    public static int callFunction(MemorySegment function, long first, long second, long third, long fourth) {
        return (int) callLongFunction(function, first, second, third, fourth);
    }

    /** Calls a function that returns a {@code long} or a pointer. */
    public static long callLongFunction(MemorySegment function, long first, long second, long third, long fourth) {
        try {
            return (long) CALL.invokeExact(function, first, second, third, fourth);
        } catch (Throwable e) {
            throw new AssertionError("a native call cannot throw", e);
        }
    }

    /** Calls a function of any library with up to eight arguments. The missing ones are 0. */
    public static long callWithArguments(MemorySegment function, long... arguments) {
        long[] all = Arrays.copyOf(arguments, WideHandle.ARGUMENT_COUNT);
        try {
            return (long) WideHandle.CALL.invokeExact(
                    function, all[0], all[1], all[2], all[3], all[4], all[5], all[6], all[7]);
        } catch (Throwable e) {
            throw new AssertionError("a native call cannot throw", e);
        }
    }

    /** Is linked only in a process that needs it. */
    private static final class WideHandle {
        static final int ARGUMENT_COUNT = 8;
        static final MethodHandle CALL = Linker.nativeLinker()
                .downcallHandle(FunctionDescriptor.of(
                        JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG,
                        JAVA_LONG));
    }
}
