package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.Libc;
import java.lang.foreign.Arena;
import java.nio.file.Path;

/** File descriptors, for the calls that the JDK lacks. */
final class Descriptors {
    private static final int O_CLOEXEC = 0x80000;

    /** Read and write for all, before the umask. */
    private static final int MODE = 0x1b6;

    private Descriptors() {}

    /** Returns a descriptor, or -1. */
    static int openFile(Path path, int flags) {
        try (Arena arena = Arena.ofConfined()) {
            return Libc.callFunction(
                    Libc.findFunction("open"),
                    arena.allocateFrom(path.toString()).address(),
                    flags | O_CLOEXEC,
                    MODE,
                    0);
        }
    }

    /** Names the descriptor's inode for this user's processes, whatever name that has. */
    static Path getPath(int descriptor) {
        return Path.of("/proc/" + ProcessHandle.current().pid() + "/fd/" + descriptor);
    }

    static void closeDescriptor(int descriptor) {
        Libc.callFunction(Libc.findFunction("close"), descriptor, 0, 0, 0);
    }
}
