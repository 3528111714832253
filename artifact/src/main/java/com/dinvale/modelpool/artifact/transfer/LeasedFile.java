package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.Libc;
import com.dinvale.modelpool.artifact.VerifiedImage;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A cached file that serves as its own image, without a copy. A read lease makes every writer wait and reveals it, and
 * locked pages are never read from the disk a second time. See journal/artifact-image.md.
 */
final class LeasedFile implements AutoCloseable {
    /** Elsewhere a file can change without an open that the lease sees: on a server, or below an overlay. */
    private static final Set<String> LOCAL_FILE_SYSTEMS = Set.of("ext4", "xfs", "btrfs");

    private static final int F_SETSIG = 10;
    private static final int F_SETLEASE = 1024;
    private static final int F_GETLEASE = 1025;
    private static final int F_RDLCK = 0;

    /** Replaces {@code SIGIO}, which would terminate the worker, as the signal of a lease break. It is ignored. */
    private static final int SIGURG = 23;

    private static final MemorySegment FCNTL = Libc.findFunction("fcntl");

    private final int descriptor;
    private final MappedFile mapping;
    private final Set<Integer> verifiedChunks = ConcurrentHashMap.newKeySet();
    private boolean closed;

    private LeasedFile(int descriptor, MappedFile mapping) {
        this.descriptor = descriptor;
        this.mapping = mapping;
    }

    /** Maps the file, still without a lease. Returns null if its file system or the process's limits do not allow this. */
    static @Nullable LeasedFile tryMap(Path file, Path directory) {
        int descriptor = Descriptors.openFile(file, 0);
        try {
            if (LOCAL_FILE_SYSTEMS.contains(Files.getFileStore(directory).type())) {
                MappedFile mapping = new MappedFile(Descriptors.getPath(descriptor));
                if (mapping.lockPages()) {
                    return new LeasedFile(descriptor, mapping);
                }
                mapping.close();
            }
        } catch (IOException expected) {
            // The copy reports what is wrong with the file.
        }
        Descriptors.closeDescriptor(descriptor);
        return null;
    }

    /** Has no effect if the file is open for writing. Called once, before any chunk is verified or the file has a name. */
    synchronized void acquireLease() {
        if (!closed && Libc.callFunction(FCNTL, descriptor, F_SETSIG, SIGURG, 0) == 0) {
            Libc.callFunction(FCNTL, descriptor, F_SETLEASE, F_RDLCK, 0);
        }
    }

    /** Returns the chunks that are locked in memory and known to be the approved ones. */
    Set<Integer> getVerifiedChunks() {
        return verifiedChunks;
    }

    MappedFile getMapping() {
        return mapping;
    }

    /** The caller has verified the whole mapping. */
    VerifiedImage toImage() {
        return new VerifiedImage(Descriptors.getPath(descriptor), this::holdsLease);
    }

    /** Returns false from the moment at which a writer begins to wait. */
    synchronized boolean holdsLease() {
        return !closed && Libc.callFunction(FCNTL, descriptor, F_GETLEASE, 0, 0) == F_RDLCK;
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        mapping.close();
        Descriptors.closeDescriptor(descriptor);
    }
}
