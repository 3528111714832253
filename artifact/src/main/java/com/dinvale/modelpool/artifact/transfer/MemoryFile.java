package com.dinvale.modelpool.artifact.transfer;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.dinvale.modelpool.api.Libc;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A file in memory ({@code memfd_create}). Once it is sealed, no process can change it, not even root's. Thread-safe. */
final class MemoryFile implements Closeable {
    static final int HUGE_PAGE_BYTES = 2 << 20;

    private static final int MADV_COLLAPSE = 25;
    private static final MemorySegment MADVISE = Libc.findFunction("madvise");
    private static final int MFD_CLOEXEC = 1;
    private static final int MFD_ALLOW_SEALING = 2;
    private static final int F_ADD_SEALS = 1033;
    /** {@code F_SEAL_SEAL}, {@code F_SEAL_SHRINK}, {@code F_SEAL_GROW} and {@code F_SEAL_WRITE}. */
    private static final int ALL_SEALS = 15;

    private final int descriptor;
    private final Path path;
    private final FileChannel channel;

    private final Arena mappingArena = Arena.ofShared();

    /** The whole huge pages of the file. It is never accessed, and only names them to the kernel. */
    private final MemorySegment mapping;

    private final Set<Long> allocatedBlocks = ConcurrentHashMap.newKeySet();

    MemoryFile(String name, long sizeBytes) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            descriptor = Libc.callFunction(
                    Libc.findFunction("memfd_create"),
                    arena.allocateFrom(name).address(),
                    MFD_CLOEXEC | MFD_ALLOW_SEALING,
                    0,
                    0);
        }
        if (descriptor < 0) {
            throw new IOException("memfd_create failed");
        }
        path = Path.of("/proc/" + ProcessHandle.current().pid() + "/fd/" + descriptor);
        try {
            channel = FileChannel.open(path, READ, WRITE);
        } catch (IOException e) {
            closeDescriptor();
            throw e;
        }
        try {
            mapping = channel.map(
                    FileChannel.MapMode.READ_ONLY, 0, sizeBytes - sizeBytes % HUGE_PAGE_BYTES, mappingArena);
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** {@code data} must lie within one huge page. */
    void writeBytes(ByteBuffer data, long offset) throws IOException {
        long blockOffset = offset - offset % HUGE_PAGE_BYTES;
        if (blockOffset < mapping.byteSize() && allocatedBlocks.add(blockOffset)) {
            // Memory files get huge pages only this way by default, and only for a block that has a page already. They
            // cost a quarter as much to write, map and free. If the kernel has none, the block gets small ones.
            channel.write(data.slice(data.position(), 1), offset);
            collapseBlock(blockOffset);
        }
        for (long position = offset; data.hasRemaining(); ) {
            position += channel.write(data, position);
        }
    }

    private void collapseBlock(long offset) {
        // After a concurrent close the address may be another mapping's, whose contents this advice does not change.
        Libc.callFunction(MADVISE, mapping.address() + offset, HUGE_PAGE_BYTES, MADV_COLLAPSE, 0);
    }

    /** Returns a path that this user's processes can open until {@link #close}. After that it may name another file. */
    synchronized Path seal() throws IOException {
        if (!channel.isOpen()) {
            throw new ClosedChannelException();
        }
        unmapFile();
        if (Libc.callFunction(Libc.findFunction("fcntl"), descriptor, F_ADD_SEALS, ALL_SEALS, 0) != 0) {
            throw new IOException("cannot seal " + path);
        }
        return path;
    }

    /** Frees the memory unless a process has opened or mapped the file. That takes up to 0.5 s per GiB. */
    @Override
    public synchronized void close() throws IOException {
        if (channel.isOpen()) {
            channel.close();
            unmapFile();
            closeDescriptor();
        }
    }

    private void unmapFile() {
        if (mappingArena.scope().isAlive()) {
            mappingArena.close();
        }
    }

    private void closeDescriptor() {
        Libc.callFunction(Libc.findFunction("close"), descriptor, 0, 0, 0);
    }
}
