package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.Libc;
import com.dinvale.modelpool.artifact.VerifiedImage;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A cached file that serves as its own image, without a copy. A read lease makes every writer wait and reveals it, and
 * locked pages are never read from the disk a second time. See journal/artifact-image.md.
 */
final class LeasedFile implements AutoCloseable {
    /** Elsewhere a file can change without an open that the lease sees: on a server, or below an overlay. */
    private static final Set<String> LOCAL_FILE_SYSTEMS = Set.of("ext4", "xfs", "btrfs");

    private static final int O_CLOEXEC = 0x80000;
    private static final int F_SETSIG = 10;
    private static final int F_SETLEASE = 1024;
    private static final int F_GETLEASE = 1025;
    private static final int F_RDLCK = 0;

    /** Replaces {@code SIGIO}, which would terminate the worker, as the signal of a lease break. It is ignored. */
    private static final int SIGURG = 23;

    private static final MemorySegment FCNTL = Libc.findFunction("fcntl");

    private final int descriptor;
    private final MappedFile mapping;
    private boolean closed;

    private LeasedFile(int descriptor, MappedFile mapping) {
        this.descriptor = descriptor;
        this.mapping = mapping;
    }

    /** Returns null if the file is open for writing, or if its file system or the process's limits do not allow this. */
    static @Nullable LeasedFile tryAcquire(Path file) {
        int descriptor;
        try (Arena arena = Arena.ofConfined()) {
            descriptor = Libc.callFunction(
                    Libc.findFunction("open"),
                    arena.allocateFrom(file.toString()).address(),
                    O_CLOEXEC,
                    0,
                    0);
        }
        try {
            if (Libc.callFunction(FCNTL, descriptor, F_SETSIG, SIGURG, 0) == 0
                    && Libc.callFunction(FCNTL, descriptor, F_SETLEASE, F_RDLCK, 0) == 0
                    && LOCAL_FILE_SYSTEMS.contains(Files.getFileStore(file).type())) {
                MappedFile mapping = new MappedFile(getPath(descriptor));
                if (mapping.lockPages()) {
                    return new LeasedFile(descriptor, mapping);
                }
                mapping.close();
            }
        } catch (IOException expected) {
            // The copy reports what is wrong with the file.
        }
        closeDescriptor(descriptor);
        return null;
    }

    /** Names the leased inode, even after another file has taken its name in the cache. */
    private static Path getPath(int descriptor) {
        return Path.of("/proc/" + ProcessHandle.current().pid() + "/fd/" + descriptor);
    }

    MappedFile getMapping() {
        return mapping;
    }

    /** The caller has verified the whole mapping. */
    VerifiedImage toImage() {
        return new VerifiedImage(getPath(descriptor), this::holdsLease);
    }

    /** Returns false from the moment at which a writer begins to wait. */
    private synchronized boolean holdsLease() {
        return !closed && Libc.callFunction(FCNTL, descriptor, F_GETLEASE, 0, 0) == F_RDLCK;
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        mapping.close();
        closeDescriptor(descriptor);
    }

    private static void closeDescriptor(int descriptor) {
        Libc.callFunction(Libc.findFunction("close"), descriptor, 0, 0, 0);
    }
}
