package com.dinvale.modelpool.artifact.transfer;

import static java.nio.file.StandardOpenOption.WRITE;

import com.dinvale.modelpool.api.Libc;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file in memory ({@code memfd_create}). Once it is sealed, no process can change it, not even root's. Thread-safe. */
final class MemoryFile implements Closeable {
    private static final int MFD_CLOEXEC = 1;
    private static final int MFD_ALLOW_SEALING = 2;
    private static final int F_ADD_SEALS = 1033;
    /** {@code F_SEAL_SEAL}, {@code F_SEAL_SHRINK}, {@code F_SEAL_GROW} and {@code F_SEAL_WRITE}. */
    private static final int ALL_SEALS = 15;

    private final int descriptor;
    private final Path path;
    private final FileChannel channel;

    MemoryFile(String name) throws IOException {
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
        path = Descriptors.getPath(descriptor);
        try {
            channel = FileChannel.open(path, WRITE);
        } catch (IOException e) {
            Descriptors.closeDescriptor(descriptor);
            throw e;
        }
    }

    void writeBytes(ByteBuffer data, long offset) throws IOException {
        for (long position = offset; data.hasRemaining(); ) {
            position += channel.write(data, position);
        }
    }

    /** Returns a path that this user's processes can open until {@link #close}. After that it may name another file. */
    synchronized Path seal() throws IOException {
        if (!channel.isOpen()) {
            throw new ClosedChannelException();
        }
        if (Libc.callFunction(Libc.findFunction("fcntl"), descriptor, F_ADD_SEALS, ALL_SEALS, 0) != 0) {
            throw new IOException("cannot seal " + path);
        }
        return path;
    }

    /** Frees the memory unless a process has opened or mapped the file. That takes about 0.4 s per GiB. */
    @Override
    public synchronized void close() throws IOException {
        if (channel.isOpen()) {
            channel.close();
            Descriptors.closeDescriptor(descriptor);
        }
    }
}
