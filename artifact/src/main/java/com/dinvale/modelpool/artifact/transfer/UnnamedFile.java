package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A new file that no other program can find, and so none can have written, until it gets its name ({@code O_TMPFILE}). */
final class UnnamedFile implements AutoCloseable {
    private static final int O_WRONLY = 1;
    private static final int O_TMPFILE = System.getProperty("os.arch").equals("amd64") ? 0x410000 : 0x404000;
    private static final int AT_FDCWD = -100;
    private static final int AT_SYMLINK_FOLLOW = 0x400;

    /** Is read-only, because a writable one would prevent a read lease. */
    private final int descriptor;

    private UnnamedFile(int descriptor) {
        this.descriptor = descriptor;
    }

    /** Returns a file that is one hole of {@code sizeBytes}, or null if the file system does not allow that. */
    static @Nullable UnnamedFile tryCreate(Path directory, long sizeBytes) {
        int writable = Descriptors.openFile(directory, O_TMPFILE | O_WRONLY);
        if (writable < 0) {
            return null;
        }
        boolean sized = Libc.callFunction(Libc.findFunction("ftruncate"), writable, sizeBytes, 0, 0) == 0;
        int readable = sized ? Descriptors.openFile(Descriptors.getPath(writable), 0) : -1;
        Descriptors.closeDescriptor(writable);
        return readable < 0 ? null : new UnnamedFile(readable);
    }

    /** Is valid until {@link #close}. */
    Path getPath() {
        return Descriptors.getPath(descriptor);
    }

    /** Replaces any file at {@code target}. */
    void linkTo(Path target) throws IOException {
        Files.deleteIfExists(target);
        try (Arena arena = Arena.ofConfined()) {
            long status = Libc.callWithArguments(
                    Libc.findFunction("linkat"),
                    AT_FDCWD,
                    arena.allocateFrom(getPath().toString()).address(),
                    AT_FDCWD,
                    arena.allocateFrom(target.toString()).address(),
                    AT_SYMLINK_FOLLOW);
            if ((int) status != 0) {
                throw new IOException("cannot create " + target);
            }
        }
    }

    @Override
    public void close() {
        Descriptors.closeDescriptor(descriptor);
    }
}
