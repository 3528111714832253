package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.Libc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the files in use as they are. A read lease makes a writer wait, under any name and before it can map the file,
 * while {@code SIGIO} terminates this process. Locked pages are never read from the disk a second time, and the eviction
 * of other pages is detected. Not thread-safe.
 */
final class FilePins {
    private static final int F_SETLEASE = 1024;
    private static final int F_RDLCK = 0;

    /** One pinned file. */
    static final class Pin {
        final FileMapping mapping;
        private final long modifiedNanos;
        private final boolean locked;
        private boolean recentlyOpened = true;

        private Pin(FileMapping mapping, BasicFileAttributes attributes, boolean locked) {
            this.mapping = mapping;
            this.locked = locked;
            modifiedNanos = attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS);
        }

        /** Returns false if the file has been modified since it was pinned. */
        boolean recordOpen(BasicFileAttributes attributes) {
            recentlyOpened = true;
            return modifiedNanos == attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS);
        }
    }

    private final Map<Object, Pin> pinsByFileKey = new HashMap<>();
    private final boolean supportsLeases;
    private long lockableBytes;
    private long evictionCount;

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

    @Nullable
    Pin findPin(BasicFileAttributes attributes) {
        return pinsByFileKey.get(attributes.fileKey());
    }

    boolean hasUnlockedPins() {
        return pinsByFileKey.values().stream().anyMatch(pin -> !pin.locked);
    }

    /** Returns the CRC-32 of the pinned pages. Throws if {@code file} is open or mapped for writing. */
    long pinFile(Path file, BasicFileAttributes attributes) throws IOException {
        int descriptor = Linux.openReadOnly(file);
        try {
            if (supportsLeases && !acquireLease(descriptor)) {
                throw new IOException(file + " is open for writing");
            }
            FileMapping mapping = new FileMapping(descriptor, attributes.size());
            boolean locked = mapping.byteCount <= lockableBytes && mapping.lockPages();
            lockableBytes -= locked ? mapping.byteCount : 0;
            pinsByFileKey.put(attributes.fileKey(), new Pin(mapping, attributes, locked));
            return mapping.recordChecksums();
        } finally {
            // The mapping keeps the file open, and with it the lease.
            Linux.closeDescriptor(descriptor);
        }
    }

    /** Verifies the pages that were evicted, and returns how often that has happened so far. Throws if one differs. */
    long verifyEvictedPages() throws IOException {
        long faultCount = PageFaults.countForCurrentThread();
        for (Pin pin : pinsByFileKey.values()) {
            if (!pin.locked) {
                faultCount = verifyPin(pin, faultCount);
            }
        }
        return evictionCount;
    }

    /** Takes and returns the calling thread's count of page faults. */
    private long verifyPin(Pin pin, long previousFaultCount) throws IOException {
        long faultCount = pin.mapping.verifyEvictedPages(previousFaultCount);
        evictionCount += faultCount == previousFaultCount ? 0 : 1;
        return faultCount;
    }

    /** Unlocked pins cost time for each result. Releases those of the files that were not opened since the previous call, except {@code fileKeysInUse}. */
    void releaseUnusedPins(Set<Object> fileKeysInUse) throws IOException {
        for (Iterator<Map.Entry<Object, Pin>> entries = pinsByFileKey.entrySet().iterator(); entries.hasNext(); ) {
            Map.Entry<Object, Pin> entry = entries.next();
            Pin pin = entry.getValue();
            if (!pin.locked && !pin.recentlyOpened && !fileKeysInUse.contains(entry.getKey())) {
                // A request that is still running may have read the file.
                long _ = verifyPin(pin, PageFaults.countForCurrentThread());
                pin.mapping.unmapFile();
                entries.remove();
            }
            pin.recentlyOpened = false;
        }
    }
}
