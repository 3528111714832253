package com.dinvale.modelpool.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.dinvale.modelpool.api.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Tells whether anything in a tree has changed, for the life of the process. The JDK's {@code WatchService} reports
 * through a thread, so a result could overtake the report. Thread-safe.
 */
final class DirectoryWatch {
    private static final int IN_CLOEXEC = 0x80000;
    private static final int FIONREAD = 0x541B;

    /** Every inotify event but {@code IN_ACCESS}, {@code IN_ATTRIB}, {@code IN_CLOSE_NOWRITE} and {@code IN_OPEN}. */
    private static final int CHANGE_EVENTS = 0xfca;

    private static final MemorySegment IOCTL = Libc.findFunction("ioctl");

    private final int descriptor = Libc.callFunction(Libc.findFunction("inotify_init1"), IN_CLOEXEC, 0, 0, 0);

    DirectoryWatch(Path root) throws IOException {
        MemorySegment addWatch = Libc.findFunction("inotify_add_watch");
        try (Arena arena = Arena.ofConfined();
                Stream<Path> paths = Files.walk(root)) {
            if (!paths.filter(path -> Files.isDirectory(path, NOFOLLOW_LINKS))
                    .map(path -> arena.allocateFrom(path.toString()))
                    .allMatch(name -> Libc.callFunction(addWatch, descriptor, name.address(), CHANGE_EVENTS, 0) >= 0)) {
                throw new IOException("cannot watch " + root
                        + "; raise fs.inotify.max_user_instances or fs.inotify.max_user_watches");
            }
        }
    }

    /** No event is ever read, so a change stays reported. */
    boolean hasChanged() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment byteCount = arena.allocate(JAVA_INT);
            return Libc.callFunction(IOCTL, descriptor, FIONREAD, byteCount.address(), 0) != 0
                    || byteCount.get(JAVA_INT, 0) != 0;
        }
    }
}
