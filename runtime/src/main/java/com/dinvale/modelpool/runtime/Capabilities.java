package com.dinvale.modelpool.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.dinvale.modelpool.api.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;

/** The capabilities of the calling thread, which a program inherits. */
final class Capabilities {
    private static final int PR_SET_NO_NEW_PRIVS = 38;
    private static final int CAPABILITY_VERSION = 0x20080522;
    private static final int DAC_OVERRIDE = 1 << 1;

    /** CHOWN, DAC_READ_SEARCH, FOWNER, KILL, SETGID, SETUID, NET_BIND_SERVICE, IPC_LOCK and SYS_NICE. */
    private static final int KEPT_CAPABILITIES =
            IntStream.of(0, 2, 3, 5, 6, 7, 10, 14, 23).map(bit -> 1 << bit).sum();

    /** The effective, permitted and inheritable sets of capabilities 0 to 31, and then of the others. */
    private static final int SET_COUNT = 6;

    private Capabilities() {}

    static boolean canOverrideFileModes() {
        try (Arena arena = Arena.ofConfined()) {
            return (readSets(arena).get(JAVA_INT, 0) & DAC_OVERRIDE) != 0;
        }
    }

    /** Drops those that bypass Landlock. With {@code no_new_privs}, not even root regains them at an {@code exec}. */
    static void dropCapabilities(boolean keepsFileModeOverride) throws IOException {
        int keptMask = KEPT_CAPABILITIES | (keepsFileModeOverride ? DAC_OVERRIDE : 0);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment sets = readSets(arena);
            for (int index = 0; index < SET_COUNT; index++) {
                sets.setAtIndex(
                        JAVA_INT, index, index < SET_COUNT / 2 ? sets.getAtIndex(JAVA_INT, index) & keptMask : 0);
            }
            if (Libc.callWithArguments(Libc.findFunction("prctl"), PR_SET_NO_NEW_PRIVS, 1) != 0
                    || callFunction("capset", sets, arena) != 0) {
                throw new IOException("cannot drop the capabilities of the program");
            }
        }
    }

    private static MemorySegment readSets(Arena arena) {
        MemorySegment sets = arena.allocate(JAVA_INT, SET_COUNT);
        callFunction("capget", sets, arena);
        return sets;
    }

    private static int callFunction(String name, MemorySegment sets, Arena arena) {
        long header = arena.allocateFrom(JAVA_INT, CAPABILITY_VERSION, 0).address();
        return Libc.callFunction(Libc.findFunction(name), header, sets.address(), 0, 0);
    }
}
