package com.dinvale.modelpool.runtime;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/**
 * Ensures that a result depends only on unchanged files of an unpacked archive. All files are verified again when the
 * load ends. One that is in use then, or is opened later, is pinned and verified before the next result. Thread-safe.
 */
final class ArchiveVerifier implements DirectoryWatch.Listener {
    private static final int BUFFER_BYTES = 64 << 10;

    /** A pin stays active for one to two of these periods after its last use. */
    private static final int DEACTIVATION_PERIOD_MILLIS = 5000;

    private final Path directory;
    private final DirectoryWatch watch;
    private final FilePins pins;
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);

    /** The paths of the largest archive would not fit the heap. */
    private final Set<Long> fingerprints = new HashSet<>();

    /** The files in use when the load ended. In this process, their use cannot be distinguished from their pin. */
    private final Set<Object> loadedFileKeys = new HashSet<>();

    private volatile long evictionCount;
    private int fileCount;
    private boolean changed;

    /** The pages of files in use are locked up to {@code lockableBytes}. */
    ArchiveVerifier(Path directory, long lockableBytes) throws IOException {
        this.directory = directory;
        watch = new DirectoryWatch(directory);
        pins = new FilePins(directory.resolveSibling("lease-probe"), lockableBytes);
    }

    /** Takes the current state of {@code file} as the approved one, and returns its CRC-32. */
    synchronized long addFile(Path file) throws IOException {
        long fingerprint = computeFingerprint(file);
        fingerprints.add(fingerprint);
        fileCount++;
        return fingerprint >>> Integer.SIZE;
    }

    private long computeFingerprint(Path file) throws IOException {
        CRC32 checksum = new CRC32();
        try (FileChannel channel = FileChannel.open(file, NOFOLLOW_LINKS)) {
            while (channel.read(buffer.clear()) >= 0) {
                checksum.update(buffer.flip());
            }
        }
        return computeFingerprint(file, checksum.getValue());
    }

    /** The modification time reveals a change that has been undone. */
    private static long computeFingerprint(Path file, long checksum) throws IOException {
        return (checksum << Integer.SIZE) | Integer.toUnsignedLong(Objects.hash(file, Files.getLastModifiedTime(file)));
    }

    @SuppressWarnings("StreamResourceLeak") // The callers close it.
    private Stream<Path> listFiles() throws IOException {
        return Files.find(directory, Integer.MAX_VALUE, (_, attributes) -> !attributes.isDirectory());
    }

    synchronized boolean hasExpectedFileCount() throws IOException {
        try (Stream<Path> files = listFiles()) {
            return files.count() == fileCount;
        }
    }

    /** Verifies what the load may have read, and pins what it has left open or mapped. */
    synchronized void finishLoad() throws IOException {
        try (Stream<Path> files = listFiles()) {
            for (Iterator<Path> iterator = files.iterator(); iterator.hasNext(); ) {
                changed |= !fingerprints.contains(computeFingerprint(iterator.next()));
            }
        }
        watch.setReportsOpens(true);
        for (Path file : ProcessTree.listFilesInUse(ProcessHandle.current().pid(), directory)) {
            loadedFileKeys.add(readAttributes(file).fileKey());
            onOpened(file);
        }
        Thread.ofPlatform().name("archive-monitor").daemon().start(this::monitorFiles);
    }

    /** Reads events as they occur, because a scan between two requests would overflow their queue. */
    private void monitorFiles() {
        long deactivationNanos = System.nanoTime();
        while (runCheck(() -> watch.readEvents(this))) {
            if (System.nanoTime() - deactivationNanos > DEACTIVATION_PERIOD_MILLIS * 1_000_000L) {
                runCheck(this::deactivateUnusedPins);
                deactivationNanos = System.nanoTime();
            }
            watch.waitForEvent(DEACTIVATION_PERIOD_MILLIS);
        }
    }

    private void deactivateUnusedPins() throws IOException {
        if (pins.hasActivePins()) {
            Set<Object> fileKeys = new HashSet<>(loadedFileKeys);
            for (Path file : ProcessTree.listFilesInUse(
                    ProcessTree.listDescendants(ProcessHandle.current().pid()), directory)) {
                fileKeys.add(readAttributes(file).fileKey());
            }
            pins.deactivateUnusedPins(fileKeys);
        }
    }

    private static BasicFileAttributes readAttributes(Path file) throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS);
    }

    boolean hasChanged() {
        return !runCheck(() -> {
            watch.readEvents(this);
            evictionCount = pins.verifyEvictedPages();
        });
    }

    /** Returns a number that {@link #hasChanged} raises if a page of a file in use was read from the disk again. */
    long getEvictionCount() {
        return evictionCount;
    }

    private interface Check {
        void run() throws IOException;
    }

    /** Returns whether the files are still unchanged. */
    private synchronized boolean runCheck(Check check) {
        try {
            check.run();
        } catch (IOException | UncheckedIOException | InternalError | OutOfMemoryError e) {
            // An InternalError is a failed read of a mapped page. After any of these, an event may have been lost.
            System.err.println("cannot verify the unpacked artifact: " + e);
            changed = true;
        }
        return !changed;
    }

    @Override
    public void onChanged() {
        changed = true;
    }

    @Override
    public void onOpened(Path file) throws IOException {
        BasicFileAttributes attributes = readAttributes(file);
        if (!pins.isPinned(attributes)) {
            changed |= !fingerprints.contains(computeFingerprint(file, pins.pinFile(file, attributes)));
        }
        changed |= !pins.recordOpen(attributes);
    }

    @Override
    public void onOverflow() throws IOException {
        // Every file is about to be pinned, and reading them would fill the queue again.
        watch.setReportsOpens(false);
        try (Stream<Path> files = listFiles()) {
            for (Iterator<Path> iterator = files.iterator(); iterator.hasNext(); ) {
                onOpened(iterator.next());
            }
        }
        changed |= !hasExpectedFileCount();
        watch.setReportsOpens(true);
    }
}
