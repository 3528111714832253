package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.Libc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Keeps files as they are for the life of the process. A read lease makes a writer wait, under any name and before it can
 * map the file, while {@code SIGIO} terminates this process. Locked pages are never read from the disk a second time.
 */
final class FilePins {
    private static final int F_SETLEASE = 1024;
    private static final int F_RDLCK = 0;
    private static final int PROT_READ = 1;
    private static final int MAP_SHARED = 1;

    /** Half of the default {@code vm.max_map_count}. */
    private static final int MAX_PIN_COUNT = 32_000;

    private final boolean supportsLeases;
    private long remainingCount = Math.min(MAX_PIN_COUNT, Linux.getDescriptorLimit() / 2);
    private long lockableBytes;

    /** Creates {@code probeFile}, to learn whether its file system has leases. Locks at most {@code lockableBytes}. */
    FilePins(Path probeFile, long lockableBytes) throws IOException {
        this.lockableBytes = lockableBytes;
        Linux.restoreDefaultAction(Linux.SIGIO);
        int descriptor = Linux.openReadOnly(Files.createFile(probeFile));
        supportsLeases = acquireLease(descriptor);
        Linux.closeDescriptor(descriptor);
    }

    private static boolean acquireLease(int descriptor) {
        return Libc.callFunction(Libc.findFunction("fcntl"), descriptor, F_SETLEASE, F_RDLCK, 0) == 0;
    }

    /** Pins {@code file} as far as the limits allow. Returns false if it is open or mapped for writing. */
    boolean pinFile(Path file, long byteCount) throws IOException {
        if (--remainingCount < 0) {
            return true;
        }
        int descriptor = Linux.openReadOnly(file);
        if (supportsLeases && !acquireLease(descriptor)) {
            return false;
        }
        if (byteCount > 0 && byteCount <= lockableBytes) {
            long address =
                    Libc.callWithArguments(Libc.findFunction("mmap"), 0, byteCount, PROT_READ, MAP_SHARED, descriptor);
            if (Libc.callFunction(Libc.findFunction("mlock"), address, byteCount, 0, 0) == 0) {
                lockableBytes -= byteCount;
            } else {
                Libc.callFunction(Libc.findFunction("munmap"), address, byteCount, 0, 0);
            }
        }
        return true;
    }
}
