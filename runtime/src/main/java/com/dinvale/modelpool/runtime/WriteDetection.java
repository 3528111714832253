package com.dinvale.modelpool.runtime;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;

/** How the writes that inotify does not report are detected: those through a hard link or a shared mapping. */
enum WriteDetection {
    /** A read lease makes a process that opens the file for writing wait, while {@code SIGIO} terminates this one. */
    LEASE,

    /** The timestamps of the files in use are compared before each result. The kernel sets them before a write. */
    TIMESTAMP,

    /** The files in use are read before each result. */
    CHECKSUM;

    /**
     * Creates {@code probeFile} to test its file system. With {@code prefersWritableFiles}, a method that lets a file be
     * opened for writing takes precedence.
     */
    static WriteDetection selectMethod(Path probeFile, boolean prefersWritableFiles) throws IOException {
        int descriptor = Linux.openReadOnly(Files.write(probeFile, new byte[1]));
        boolean supportsLeases = Linux.acquireReadLease(descriptor);
        Linux.closeDescriptor(descriptor);
        if ((prefersWritableFiles || !supportsLeases) && isMappedWriteTimestamped(probeFile)) {
            return TIMESTAMP;
        }
        return supportsLeases ? LEASE : CHECKSUM;
    }

    /** tmpfs makes a page writable when it is first read, and then does not notice the write. */
    private static boolean isMappedWriteTimestamped(Path probeFile) throws IOException {
        try (Arena arena = Arena.ofConfined();
                FileChannel channel = FileChannel.open(probeFile, READ, WRITE)) {
            ByteBuffer page =
                    channel.map(FileChannel.MapMode.READ_WRITE, 0, 1, arena).asByteBuffer();
            byte value = page.get(0);
            FileTime initialTime =
                    Files.getLastModifiedTime(Files.setLastModifiedTime(probeFile, FileTime.fromMillis(0)));
            page.put(0, (byte) (value + 1));
            return !Files.getLastModifiedTime(probeFile).equals(initialTime);
        }
    }
}
