package com.dinvale.modelpool.runtime;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.dinvale.modelpool.api.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The inotify events of a tree. The JDK's {@code WatchService} reports through a thread, so
 * a result could overtake the report. Not thread-safe.
 */
final class DirectoryWatch {
    private static final int IN_CLOEXEC = 0x80000;
    private static final int IN_NONBLOCK = 0x800;
    private static final int IN_OPEN = 0x20;
    private static final int IN_Q_OVERFLOW = 0x4000;
    private static final int IN_ISDIR = 0x40000000;

    /** Every event of a modification, creation, move or deletion. */
    private static final int CHANGE_EVENTS = 0xfc2;

    private static final int BUFFER_BYTES = 16 << 10;
    private static final MemorySegment READ = Libc.findFunction("read");
    private static final MemorySegment IOCTL = Libc.findFunction("ioctl");
    private static final int FIONREAD = 0x541b;

    private static final MemorySegment POLL = Libc.findFunction("poll");
    private static final int POLLIN = 1;

    interface Listener {
        void onChanged(Path file);

        void onOpened(Path file) throws IOException;

        /** The kernel's queue was full, so any event may have been lost. */
        void onOverflow() throws IOException;
    }

    private final int descriptor =
            Libc.callFunction(Libc.findFunction("inotify_init1"), IN_CLOEXEC | IN_NONBLOCK, 0, 0, 0);
    private final MemorySegment pollRequest = Arena.global().allocateFrom(ValueLayout.JAVA_INT, descriptor, POLLIN);
    private final ByteBuffer events = ByteBuffer.allocateDirect(BUFFER_BYTES).order(ByteOrder.nativeOrder());
    private final Map<Integer, Path> directoriesByWatch = new HashMap<>();

    DirectoryWatch(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            addWatches(
                    paths.filter(path -> Files.isDirectory(path, NOFOLLOW_LINKS))
                            .toList(),
                    CHANGE_EVENTS);
        } catch (IOException e) {
            Linux.closeDescriptor(descriptor);
            throw e;
        }
    }

    void setReportsOpens(boolean enabled) throws IOException {
        addWatches(List.copyOf(directoriesByWatch.values()), CHANGE_EVENTS | (enabled ? IN_OPEN : 0));
    }

    private void addWatches(List<Path> directories, int mask) throws IOException {
        MemorySegment addWatch = Libc.findFunction("inotify_add_watch");
        for (Path directory : directories) {
            try (Arena arena = Arena.ofConfined()) {
                int watch = Libc.callFunction(
                        addWatch,
                        descriptor,
                        arena.allocateFrom(directory.toString()).address(),
                        mask,
                        0);
                if (watch < 0) {
                    throw new IOException("cannot watch " + directory
                            + "; raise fs.inotify.max_user_instances or fs.inotify.max_user_watches");
                }
                directoriesByWatch.put(watch, directory);
            }
        }
    }

    /** Blocks until there is an event, for at most {@code timeoutMillis}. Any thread may call it at any time. */
    void waitForEvent(int timeoutMillis) {
        Libc.callFunction(POLL, pollRequest.address(), 1, timeoutMillis, 0);
    }

    /** Passes the queued events to {@code listener}. It ends even if further ones keep arriving. */
    void readEvents(Listener listener) throws IOException {
        long address = MemorySegment.ofBuffer(events.clear()).address();
        if (Libc.callFunction(IOCTL, descriptor, FIONREAD, address, 0) != 0) {
            throw new IOException("cannot query the size of the inotify queue");
        }
        for (int remainingBytes = events.getInt(0); remainingBytes > 0; ) {
            int byteCount = Libc.callFunction(READ, descriptor, address, BUFFER_BYTES, 0);
            if (byteCount <= 0) {
                throw new IOException("cannot read the inotify queue");
            }
            remainingBytes -= byteCount;
            for (events.clear().limit(byteCount); events.hasRemaining(); ) {
                readEvent(listener);
            }
        }
    }

    /** Reads the fields wd, mask, cookie, len and name of a {@code struct inotify_event}. */
    private void readEvent(Listener listener) throws IOException {
        Path directory = directoriesByWatch.get(events.getInt());
        int mask = events.getInt();
        events.position(events.position() + Integer.BYTES);
        byte[] paddedName = new byte[events.getInt()];
        events.get(paddedName);
        switch (mask) {
            case IN_OPEN -> listener.onOpened(resolveName(directory, paddedName));
            case IN_OPEN | IN_ISDIR -> {}
            case IN_Q_OVERFLOW -> listener.onOverflow();
            default -> listener.onChanged(resolveName(directory, paddedName));
        }
    }

    /** Must be called at most once. */
    void close() {
        Linux.closeDescriptor(descriptor);
    }

    /** An event of the directory itself has no name. */
    private static Path resolveName(@Nullable Path directory, byte[] paddedName) {
        return Objects.requireNonNull(directory)
                .resolve(
                        paddedName.length == 0
                                ? ""
                                : MemorySegment.ofArray(paddedName).getString(0));
    }
}
