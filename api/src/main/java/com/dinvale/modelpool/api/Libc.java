package com.dinvale.modelpool.api;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Calls functions of the C library. All of them share one downcall handle with four integer registers, because linking
 * a handle takes tens of milliseconds.
 */
@SuppressWarnings("restricted")
public final class Libc {
    private static final MethodHandle CALL = Linker.nativeLinker()
            .downcallHandle(FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

    private Libc() {}

    public static MemorySegment findFunction(String name) {
        return Linker.nativeLinker().defaultLookup().findOrThrow(name);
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
}
