package com.dinvale.modelpool.runtime;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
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

    private final Path directory;
    private final DirectoryWatch watch;
    private final FilePins pins;
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);

    /** The paths of the largest archive would not fit the heap. */
    private final Set<Long> fingerprints = new HashSet<>();

    private final Map<Object, FileTime> pinnedTimesByFileKey = new HashMap<>();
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
        return fingerprint >>> Integer.SIZE;
    }

    /** The modification time reveals a change that has been undone. */
    private long computeFingerprint(Path file) throws IOException {
        CRC32 checksum = new CRC32();
        try (FileChannel channel = FileChannel.open(file, NOFOLLOW_LINKS)) {
            while (channel.read(buffer.clear()) >= 0) {
                checksum.update(buffer.flip());
            }
        }
        return (checksum.getValue() << Integer.SIZE)
                | Integer.toUnsignedLong(Objects.hash(file, Files.getLastModifiedTime(file)));
    }

    @SuppressWarnings("StreamResourceLeak") // The callers close it.
    private Stream<Path> listFiles() throws IOException {
        return Files.find(directory, Integer.MAX_VALUE, (_, attributes) -> !attributes.isDirectory());
    }

    synchronized boolean hasExpectedFileCount() throws IOException {
        try (Stream<Path> files = listFiles()) {
            return files.count() == fingerprints.size();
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
            onOpened(file);
        }
    }

    synchronized boolean hasChanged() {
        try {
            watch.readEvents(this);
        } catch (IOException | UncheckedIOException e) {
            System.err.println("cannot verify the unpacked artifact: " + e);
            changed = true;
        }
        return changed;
    }

    @Override
    public void onChanged() {
        changed = true;
    }

    @Override
    public void onOpened(Path file) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS);
        FileTime pinnedTime = pinnedTimesByFileKey.putIfAbsent(attributes.fileKey(), attributes.lastModifiedTime());
        changed |= pinnedTime == null
                ? !pins.pinFile(file, attributes.size()) || !fingerprints.contains(computeFingerprint(file))
                : !pinnedTime.equals(attributes.lastModifiedTime());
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
    }
}
