package com.dinvale.modelpool.runtime;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Keeps every file mapped from its verification on, which reveals whether its pages are still the verified ones. Locked
 * pages are never read from the disk a second time, and the eviction of other pages is detected. Not thread-safe.
 */
final class FilePins {
    private record FileStatus(long inode, long byteCount, long modifiedNanos, long changedNanos) {
        static FileStatus readStatus(Path file) throws IOException {
            Map<String, Object> values =
                    Files.readAttributes(file, "unix:ino,size,lastModifiedTime,ctime", NOFOLLOW_LINKS);
            return new FileStatus(
                    (Long) Objects.requireNonNull(values.get("ino")),
                    (Long) Objects.requireNonNull(values.get("size")),
                    ((FileTime) Objects.requireNonNull(values.get("lastModifiedTime"))).to(TimeUnit.NANOSECONDS),
                    ((FileTime) Objects.requireNonNull(values.get("ctime"))).to(TimeUnit.NANOSECONDS));
        }
    }

    /** One pinned file. */
    private static final class Pin {
        final FileMapping mapping;

        /** In native memory, because the paths of the largest archive would not fit the heap. */
        final MemorySegment path;

        final long modifiedNanos;
        long changedNanos;
        boolean locked;
        boolean recentlyOpened;

        Pin(FileMapping mapping, Path file, FileStatus status) {
            this.mapping = mapping;
            path = Arena.global().allocateFrom(file.toString());
            modifiedNanos = status.modifiedNanos;
            changedNanos = status.changedNanos;
        }

        Path getPath() {
            return Path.of(path.getString(0));
        }
    }

    /** The pins that the load or a running request may depend on, and that need a check before every result. */
    private final Map<Path, Pin> activePins = new LinkedHashMap<>();

    private final Map<Long, Pin> pinsByInode = new HashMap<>();
    private final PageTable pageTable = new PageTable(FileMapping.CHUNK_BYTES);
    private final WriteDetection writeDetection;
    private long lockableBytes;
    private long evictionCount;

    /** Locks at most {@code lockableBytes}. */
    FilePins(WriteDetection writeDetection, long lockableBytes) throws IOException {
        this.writeDetection = writeDetection;
        this.lockableBytes = lockableBytes;
        Linux.restoreDefaultAction(Linux.SIGIO);
    }

    /** Returns the CRC-32 of the pinned pages, which the caller must check. */
    long pinFile(Path file) throws IOException {
        int descriptor = Linux.openReadOnly(file);
        try {
            if (writeDetection == WriteDetection.LEASE && !Linux.acquireReadLease(descriptor)) {
                throw new IOException(file + " is open for writing");
            }
            FileStatus status = FileStatus.readStatus(file);
            Pin pin = new Pin(new FileMapping(descriptor, status.byteCount), file, status);
            pinsByInode.put(status.inode, pin);
            tryLockPin(pin);
            return pin.mapping.recordChecksums();
        } finally {
            // The mapping keeps the file open, and with it the lease.
            Linux.closeDescriptor(descriptor);
        }
    }

    /** Returns whether this call has locked it. */
    private boolean tryLockPin(Pin pin) {
        if (pin.locked || pin.mapping.getMappedBytes() > lockableBytes || !pin.mapping.lockPages()) {
            return false;
        }
        pin.locked = true;
        lockableBytes -= pin.mapping.getMappedBytes();
        return true;
    }

    /** The files that are still in use must then be activated again. */
    void unlockPins() {
        for (Pin pin : pinsByInode.values()) {
            if (pin.locked) {
                pin.mapping.unlockPages();
                pin.locked = false;
                lockableBytes += pin.mapping.getMappedBytes();
            }
        }
    }

    Stream<Path> listFiles() {
        return pinsByInode.values().stream().map(Pin::getPath);
    }

    int getPinCount() {
        return pinsByInode.size();
    }

    int getActivePinCount() {
        return activePins.size();
    }

    long sumMappedBytes() {
        return pinsByInode.values().stream()
                .mapToLong(pin -> pin.mapping.getMappedBytes())
                .sum();
    }

    /** Returns the sorted addresses of the mappings. */
    long[] listAddresses() {
        return pinsByInode.values().stream()
                .mapToLong(pin -> pin.mapping.address)
                .sorted()
                .toArray();
    }

    /** Records that {@code file} is in use. Throws if it has changed. */
    void activatePin(Path file) throws IOException {
        Pin activePin = activePins.get(file);
        if (activePin != null) {
            activePin.recentlyOpened = true;
            return;
        }
        FileStatus status = FileStatus.readStatus(file);
        Pin pin = pinsByInode.get(status.inode);
        if (pin == null || !pin.getPath().equals(file)) {
            throw new IOException(file + " has been replaced");
        }
        requireUnmodified(file, pin, status);
        if (tryLockPin(pin)) {
            verifyEvictedPages(pin);
        }
        if (!pin.locked || writeDetection != WriteDetection.LEASE) {
            pin.recentlyOpened = true;
            activePins.put(file, pin);
        }
    }

    /** The modification time also reveals a change that has been undone. */
    private static void requireUnmodified(Path file, Pin pin, FileStatus status) throws IOException {
        if (status.modifiedNanos != pin.modifiedNanos || status.byteCount != pin.mapping.byteCount) {
            throw new IOException(file + " has been modified");
        }
    }

    /** Returns how often evicted pages have been found so far. */
    long getEvictionCount() {
        return evictionCount;
    }

    /** Throws if a file has changed. */
    void verifyActivePins() throws IOException {
        for (Map.Entry<Path, Pin> entry : activePins.entrySet()) {
            verifyPin(entry.getKey(), entry.getValue());
        }
    }

    private void verifyPin(Path file, Pin pin) throws IOException {
        if (writeDetection == WriteDetection.LEASE) {
            verifyEvictedPages(pin);
            return;
        }
        FileStatus status = FileStatus.readStatus(file);
        requireUnmodified(file, pin, status);
        if (!pin.locked) {
            verifyEvictedPages(pin);
        }
        // The status change time does not distinguish chmod from a write whose modification time has been reset.
        if (status.changedNanos != pin.changedNanos || writeDetection == WriteDetection.CHECKSUM) {
            pin.mapping.verifyAllPages();
            pin.changedNanos = status.changedNanos;
        }
    }

    private void verifyEvictedPages(Pin pin) throws IOException {
        if (pin.mapping.verifyEvictedPages(pageTable)) {
            evictionCount++;
        } else if (!pin.locked) {
            pin.mapping.markPagesAccessed();
        }
    }

    /** Deactivates all pins but those of {@code filesInUse}, and with {@code keepsRecent} those opened since the previous call. */
    void deactivatePins(Set<Path> filesInUse, boolean keepsRecent) throws IOException {
        for (Iterator<Map.Entry<Path, Pin>> iterator = activePins.entrySet().iterator(); iterator.hasNext(); ) {
            Map.Entry<Path, Pin> entry = iterator.next();
            boolean recent = keepsRecent && entry.getValue().recentlyOpened;
            entry.getValue().recentlyOpened = false;
            if (!recent && !filesInUse.contains(entry.getKey())) {
                // A request that is still running may have read the file.
                verifyPin(entry.getKey(), entry.getValue());
                iterator.remove();
            }
        }
    }
}
