package com.dinvale.modelpool.runtime;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.dinvale.modelpool.api.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** Makes a tree read-only even for root, in a mount namespace of the calling thread and of what it starts from now on. */
public final class ReadOnlyMount {
    private static final int CLONE_NEWNS = 0x20000;
    private static final int MS_BIND = 1 << 12;
    private static final int MS_REC = 1 << 14;
    private static final int MS_SLAVE = 1 << 19;
    private static final int SYS_MOUNT_SETATTR = 442;
    private static final long MOUNT_ATTR_RDONLY = 1;

    private ReadOnlyMount() {}

    /** Returns false without {@code CAP_SYS_ADMIN} or before Linux 5.12. Landlock denies mounts, so it must come later. */
    public static boolean mountTree(Path directory) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            long root = arena.allocateFrom("/").address();
            long path = arena.allocateFrom(directory.toRealPath().toString()).address();
            // The fields attr_set, attr_clr, propagation and userns_fd of struct mount_attr.
            MemorySegment attributes = arena.allocateFrom(JAVA_LONG, MOUNT_ATTR_RDONLY, 0, 0, 0);
            // MS_SLAVE keeps the new mount from propagating to the machine's namespace.
            return callFunction("unshare", CLONE_NEWNS)
                    && callFunction("mount", 0, root, 0, MS_REC | MS_SLAVE)
                    && callFunction("mount", path, path, 0, MS_BIND)
                    && callFunction(
                            "syscall", SYS_MOUNT_SETATTR, -1, path, 0, attributes.address(), attributes.byteSize());
        }
    }

    private static boolean callFunction(String name, long... arguments) {
        return (int) Libc.callWithArguments(Libc.findFunction(name), arguments) == 0;
    }
}
