package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.Libc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Keeps the files in use as they are. A read lease makes a writer wait, under any name and before it can map the file,
 * while {@code SIGIO} terminates this process. Locked pages are never read from the disk a second time, and the eviction
 * of other pages is detected. Not thread-safe.
 */
final class FilePins {
    private static final int F_SETLEASE = 1024;
    private static final int F_RDLCK = 0;

    /** One pinned file. */
    private static final class Pin {
        final FileMapping mapping;
        final Object fileKey;
        final long modifiedNanos;
        final boolean locked;
        boolean recentlyOpened;

        Pin(FileMapping mapping, BasicFileAttributes attributes, boolean locked) {
            this.mapping = mapping;
            this.locked = locked;
            fileKey = attributes.fileKey();
            modifiedNanos = attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS);
        }
    }

    /** The unlocked pins that a running request may depend on. Each costs time for every result. */
    private final Set<Pin> activePins = new LinkedHashSet<>();

    private final Map<Object, Pin> pinsByFileKey = new HashMap<>();
    private final boolean supportsLeases;
    private long lockableBytes;
    private long evictionCount;
    private List<String> reclaimCounters = List.of();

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

    boolean isPinned(BasicFileAttributes attributes) {
        return pinsByFileKey.containsKey(attributes.fileKey());
    }

    /** Activates the pin of a file. Returns false if the file has been modified since it was pinned. */
    boolean recordOpen(BasicFileAttributes attributes) {
        Pin pin = Objects.requireNonNull(pinsByFileKey.get(attributes.fileKey()));
        if (!pin.locked) {
            pin.recentlyOpened = true;
            activePins.add(pin);
        }
        return pin.modifiedNanos == attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS);
    }

    boolean hasActivePins() {
        return !activePins.isEmpty();
    }

    /** Returns the CRC-32 of the pinned pages. Throws if {@code file} is open or mapped for writing. */
    long pinFile(Path file, BasicFileAttributes attributes) throws IOException {
        int descriptor = Linux.openReadOnly(file);
        try {
            if (supportsLeases && !acquireLease(descriptor)) {
                throw new IOException(file + " is open for writing");
            }
            FileMapping mapping = new FileMapping(descriptor, attributes.size());
            long majorFaultCount = PageFaults.countMajorForCurrentThread();
            boolean locked = mapping.byteCount <= lockableBytes && mapping.lockPages();
            lockableBytes -= locked ? mapping.byteCount : 0;
            pinsByFileKey.put(attributes.fileKey(), new Pin(mapping, attributes, locked));
            long checksum = mapping.recordChecksums();
            // The request that has opened the file may have read a page that was evicted since.
            evictionCount += PageFaults.countMajorForCurrentThread() == majorFaultCount ? 0 : 1;
            return checksum;
        } finally {
            // The mapping keeps the file open, and with it the lease.
            Linux.closeDescriptor(descriptor);
        }
    }

    /** Verifies the pages that were evicted, and returns how often that has happened so far. Throws if one differs. */
    long verifyEvictedPages() throws IOException {
        for (Pin pin : activePins) {
            verifyPin(pin);
        }
        return evictionCount;
    }

    private void verifyPin(Pin pin) throws IOException {
        evictionCount += pin.mapping.verifyEvictedPages() && hasReclaimedPages() ? 1 : 0;
    }

    /** Returns whether the kernel may have evicted any page since the previous call. Compaction unmaps pages too. */
    private boolean hasReclaimedPages() {
        List<String> previousCounters = reclaimCounters;
        try (Stream<String> lines = Files.lines(Path.of("/proc/vmstat"))) {
            reclaimCounters = lines.filter(line -> line.startsWith("pgsteal")
                            || line.startsWith("workingset_refault")
                            || line.startsWith("drop_pagecache"))
                    .toList();
        } catch (IOException e) {
            return true;
        }
        return reclaimCounters.isEmpty() || !reclaimCounters.equals(previousCounters);
    }

    /** Deactivates the pins of the files that were not opened since the previous call, except {@code fileKeysInUse}. */
    void deactivateUnusedPins(Set<Object> fileKeysInUse) throws IOException {
        for (Iterator<Pin> iterator = activePins.iterator(); iterator.hasNext(); ) {
            Pin pin = iterator.next();
            if (!pin.recentlyOpened && !fileKeysInUse.contains(pin.fileKey)) {
                // A request that is still running may have read the file.
                verifyPin(pin);
                iterator.remove();
            }
            pin.recentlyOpened = false;
        }
    }
}
