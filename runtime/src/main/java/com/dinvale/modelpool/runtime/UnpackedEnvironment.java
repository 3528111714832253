package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.format.ArchiveEntry;
import com.dinvale.modelpool.api.format.ArchiveReader;
import com.dinvale.modelpool.api.format.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * A packed conda or virtual environment in a read-only, watched directory, which a worker's Python models share. Unlike an
 * {@link UnpackedArchive}, it may link to the host's interpreter, and its pages are not pinned (journal/environments.md).
 * One thread uses it at a time.
 */
public final class UnpackedEnvironment implements AutoCloseable {
    /** Environments compress by a factor of 3 to 5. Each entry counts as at least a block of the disk. */
    private static final int MAX_SIZE_FACTOR = 20;

    private static final long MIN_SIZE_LIMIT_BYTES = 256 << 20;
    private static final int DISK_BLOCK_BYTES = 4096;
    private static final String INTERPRETER = "bin/python";
    private static final Set<PosixFilePermission> READ_AND_EXECUTE = PosixFilePermissions.fromString("r-x------");

    private final Path directory;
    private final Path prefix;
    private final AtomicLong progress;
    private final DirectoryWatch watch;
    private final long sizeLimitBytes;
    private long sizeBytes;

    /** The sum of {@link #hashEntry} over the files and links. */
    private long hashSum;

    private @Nullable String change;

    private final DirectoryWatch.Listener listener = new DirectoryWatch.Listener() {
        @Override
        public void onChanged(Path file) {
            change = Objects.requireNonNullElse(change, "'" + directory.relativize(file) + "' has changed");
        }

        @Override
        public void onOpened(Path file) {}

        @Override
        public void onOverflow() {
            onChanged(directory);
        }
    };

    /** Unpacks {@code archive} into {@code directory}, which must not exist. {@code progress} rises meanwhile. */
    public UnpackedEnvironment(Path archive, Path directory, AtomicLong progress) throws IOException {
        this.directory = Files.createDirectories(directory).toRealPath();
        this.progress = progress;
        sizeLimitBytes = Math.max(MIN_SIZE_LIMIT_BYTES, MAX_SIZE_FACTOR * Files.size(archive));
        ArchiveExtractor extractor = new ArchiveExtractor(this.directory);
        ArchiveReader.visitEntries(ByteSource.ofFile(archive), entry -> extractEntry(extractor, entry));
        prefix = findPrefix(this.directory);
        visitTree(path -> {
            if (!Files.isSymbolicLink(path)) {
                Files.setPosixFilePermissions(path, READ_AND_EXECUTE);
            }
        });
        watch = new DirectoryWatch(this.directory);
        try {
            checkContents();
        } catch (IOException | RuntimeException e) {
            watch.close();
            throw e;
        }
    }

    /** Returns about how much disk space {@code archive} unpacks to, as far as it can be read. */
    public static long measureArchive(Path archive) {
        AtomicLong totalBytes = new AtomicLong();
        try {
            ArchiveReader.visitEntries(
                    ByteSource.ofFile(archive), entry -> totalBytes.addAndGet(entry.sizeBytes() + DISK_BLOCK_BYTES));
            return totalBytes.get();
        } catch (IOException e) {
            return totalBytes.get();
        }
    }

    private void extractEntry(ArchiveExtractor extractor, ArchiveEntry entry) throws IOException {
        if (extractor.isRepetition(entry)) {
            return;
        }
        sizeBytes += extractor.measureEntry(entry) + DISK_BLOCK_BYTES;
        if (sizeBytes > sizeLimitBytes) {
            throw new InvalidInputException("it unpacks to more than " + sizeLimitBytes + " bytes, which is "
                    + MAX_SIZE_FACTOR + " times its size or " + (MIN_SIZE_LIMIT_BYTES >> 20) + " MiB");
        }
        long checksum = extractor.extractEntry(entry);
        Path path = extractor.resolveName(entry.name());
        progress.incrementAndGet();
        if (entry.type() == ArchiveEntry.Type.SYMBOLIC_LINK) {
            hashSum += hashEntry(path, Path.of(entry.linkTarget()).toString());
        } else if (entry.type() != ArchiveEntry.Type.DIRECTORY) {
            hashSum += hashEntry(path, checksum);
            // Python compiles a module again unless it has the time that its cached bytecode names.
            Files.setLastModifiedTime(path, FileTime.from(entry.modifiedSeconds(), TimeUnit.SECONDS));
        }
    }

    private static long hashEntry(Path path, Object contents) {
        CRC32 hash = new CRC32();
        hash.update((path + "\0" + contents).getBytes(UTF_8));
        return hash.getValue();
    }

    private static Path findPrefix(Path directory) throws IOException {
        List<Path> prefixes;
        try (Stream<Path> children = Files.list(directory)) {
            prefixes = Stream.concat(Stream.of(directory), children)
                    .filter(path -> Files.exists(path.resolve(INTERPRETER), NOFOLLOW_LINKS))
                    .toList();
        }
        if (prefixes.isEmpty() || (prefixes.size() > 1 && !prefixes.contains(directory))) {
            throw new InvalidInputException("it has " + prefixes.size() + " files " + INTERPRETER
                    + " at its top or in a directory there; expected a conda or virtual environment with one");
        }
        Path interpreter = prefixes.getFirst().resolve(INTERPRETER);
        if (Files.isSymbolicLink(interpreter) && !Files.exists(interpreter)) {
            throw new InvalidInputException("its " + INTERPRETER + " links to an interpreter that this worker lacks;"
                    + " install the one that has created the virtual environment, or pack a conda environment");
        }
        return prefixes.getFirst();
    }

    private interface PathVisitor {
        void visitPath(Path path) throws IOException;
    }

    private void visitTree(PathVisitor visitor) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Iterator<Path> iterator = paths.iterator(); iterator.hasNext(); progress.incrementAndGet()) {
                visitor.visitPath(iterator.next());
            }
        }
    }

    /** Finds what changed before the watch began. */
    private void checkContents() throws IOException {
        byte[] buffer = new byte[64 << 10];
        visitTree(path -> {
            if (Files.isSymbolicLink(path)) {
                hashSum -= hashEntry(path, Files.readSymbolicLink(path));
            } else if (!Files.isDirectory(path)) {
                CRC32 checksum = new CRC32();
                try (InputStream input = Files.newInputStream(path)) {
                    for (int byteCount; (byteCount = input.read(buffer)) > 0; ) {
                        checksum.update(buffer, 0, byteCount);
                    }
                }
                hashSum -= hashEntry(path, checksum.getValue());
            }
        });
        if (hashSum != 0) {
            throw new IOException("its files have changed while it was unpacked");
        }
    }

    /** Returns the directory that has {@code bin/python}. */
    public Path getPrefix() {
        return prefix;
    }

    /** Returns which file has changed, or null if none has. */
    public @Nullable String findChange() {
        try {
            watch.readEvents(listener);
        } catch (IOException e) {
            change = Objects.requireNonNullElse(change, "its files cannot be watched");
        }
        return change;
    }

    /** Leaves the files. */
    @Override
    public void close() {
        watch.close();
    }
}
