package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.format.ArchiveEntry;
import com.dinvale.modelpool.api.format.ArchiveReader;
import com.dinvale.modelpool.api.format.ByteSource;
import com.dinvale.modelpool.api.format.DetectedModel;
import com.dinvale.modelpool.api.format.FileType;
import com.dinvale.modelpool.api.format.FormatDetector;
import com.dinvale.modelpool.api.format.ModelFormat;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Iterator;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of an archive, in a directory of their own. No link may lead outside. A directory cannot be sealed without privileges, so it is read-only and watched, and {@link
 * #findChange} must be checked before every result.
 */
public final class UnpackedArchive {
    /** The pins of this many entries fit the heap of a model process. */
    static final int MAX_ENTRY_COUNT = 50_000;

    /** The files may take this many times the model's memory on disk. */
    public static final int MAX_SIZE_FACTOR = 4;

    private static final int DISK_BLOCK_BYTES = 4096;
    private static final Set<PosixFilePermission> READ_AND_EXECUTE = PosixFilePermissions.fromString("r-x------");

    private final Path directory;
    private final FileType type;
    private final WriteDetection writeDetection;
    private final ArchiveVerifier verifier;

    /** The hashes of the extracted files and links minus those of the pinned ones, because their paths might not fit the heap. */
    private long uncheckedHashSum;

    /** The directory of the file that {@link #findModel} has found. */
    private @Nullable Path modelDirectory;

    /** The disk has no space for the files. */
    static final class DiskFullException extends IOException {
        private static final long serialVersionUID = 1;

        final long neededBytes;

        DiskFullException(long neededBytes, IOException cause) {
            super(cause);
            this.neededBytes = neededBytes;
        }
    }

    /** The load may have read pages from the disk that were evicted again before their verification. */
    static final class FilesEvictedException extends IOException {
        private static final long serialVersionUID = 1;
    }

    /** {@code directory} must not exist. */
    UnpackedArchive(Path archive, Path directory, long memoryBytes, long lockableBytes, boolean hasProgram)
            throws IOException {
        ByteSource source = ByteSource.ofFile(archive);
        type = FileType.detectType(source);
        try {
            if (type == FileType.ZIP) {
                // Only its directory is read, so an archive beyond the limits is refused before any write.
                ArchiveSize.measureArchive(source).checkLimits(memoryBytes, "");
            }
            this.directory = Files.createDirectories(directory).toRealPath();
            extractEntries(source, memoryBytes);
            protectFiles();
            writeDetection = WriteDetection.selectMethod(
                    directory.resolveSibling("write-probe"), hasProgram && Capabilities.canOverrideFileModes());
            verifier = new ArchiveVerifier(this.directory, writeDetection, lockableBytes);
            checkContents(source);
            verifier.beginLoad(!hasProgram);
        } catch (IOException e) {
            ArchiveSize size = ArchiveSize.measureArchive(source);
            long neededBytes = (long) (size.byteCount + size.entryCount * DISK_BLOCK_BYTES);
            throw new File(".").getUsableSpace() < neededBytes ? new DiskFullException(neededBytes, e) : e;
        }
    }

    private static final class ArchiveSize {
        long entryCount;
        double byteCount;

        static ArchiveSize measureArchive(ByteSource source) throws IOException {
            ArchiveSize size = new ArchiveSize();
            ArchiveReader.visitEntries(source, entry -> size.addEntry(entry.sizeBytes()));
            return size;
        }

        void addEntry(long sizeBytes) {
            entryCount++;
            byteCount += (double) sizeBytes;
        }

        /** {@code qualifier} precedes the counts in the message. */
        void checkLimits(long memoryBytes, String qualifier) {
            if (entryCount > MAX_ENTRY_COUNT) {
                throw new InvalidInputException(
                        "the archive has " + qualifier + entryCount + " entries; the limit is " + MAX_ENTRY_COUNT);
            }
            if (byteCount > (double) MAX_SIZE_FACTOR * memoryBytes) {
                throw new InvalidInputException(
                        "the archive unpacks to " + qualifier + (long) byteCount + " bytes; the limit is "
                                + MAX_SIZE_FACTOR * memoryBytes + ", " + MAX_SIZE_FACTOR + " times the model's memory");
            }
        }
    }

    private void extractEntries(ByteSource source, long memoryBytes) throws IOException {
        ArchiveExtractor extractor = new ArchiveExtractor(directory);
        ArchiveSize size = new ArchiveSize();
        ArchiveReader.visitEntries(source, entry -> {
            if (extractor.isRepetition(entry)) {
                return;
            }
            size.addEntry(extractor.measureEntry(entry));
            size.checkLimits(memoryBytes, "at least ");
            long checksum = extractor.extractEntry(entry);
            Path path = extractor.resolveName(entry.name());
            if (entry.type() == ArchiveEntry.Type.SYMBOLIC_LINK) {
                uncheckedHashSum += ArchiveVerifier.hashEntry(path, "link " + Path.of(entry.linkTarget()));
            } else if (entry.type() != ArchiveEntry.Type.DIRECTORY) {
                uncheckedHashSum += ArchiveVerifier.hashEntry(path, "file " + checksum);
            }
        });
    }

    private void protectFiles() throws IOException {
        try (Stream<Path> paths =
                Files.find(directory, Integer.MAX_VALUE, (_, attributes) -> !attributes.isSymbolicLink())) {
            for (Iterator<Path> iterator = paths.iterator(); iterator.hasNext(); ) {
                Files.setPosixFilePermissions(iterator.next(), READ_AND_EXECUTE);
            }
        }
    }

    /** Finds what changed before the watch began. */
    private void checkContents(ByteSource source) throws IOException {
        try (Stream<Path> paths =
                Files.find(directory, Integer.MAX_VALUE, (_, attributes) -> !attributes.isDirectory())) {
            for (Iterator<Path> iterator = paths.iterator(); iterator.hasNext(); ) {
                Path path = iterator.next();
                if (Files.isSymbolicLink(path)) {
                    ArchiveLinks.checkLink(directory, path);
                    Path target = Files.readSymbolicLink(path);
                    verifier.addLink(path, target);
                    uncheckedHashSum -= ArchiveVerifier.hashEntry(path, "link " + target);
                } else {
                    uncheckedHashSum -= ArchiveVerifier.hashEntry(path, "file " + verifier.addFile(path));
                }
            }
        } catch (InvalidInputException e) {
            // The order of a directory differs between workers, and the message should not.
            ArchiveReader.visitEntries(
                    source,
                    entry -> ArchiveLinks.checkLink(
                            directory, Path.of(directory + "/" + entry.name()).normalize()));
            throw e;
        }
        if (uncheckedHashSum != 0) {
            throw new OperationFailedException("a file or link of the unpacked artifact was added or replaced");
        }
    }

    Path getDirectory() {
        return directory;
    }

    /** Returns the archive's one model for {@code runtime}. Its name is relative to {@link #getDirectory}. */
    DetectedModel findModel(String runtime) throws IOException {
        DetectedModel model = FormatDetector.inspectDirectory(directory, type.getDescription())
                .selectModel(runtime);
        modelDirectory = directory.resolve(model.name()).getParent();
        return model;
    }

    /** Returns the directory nearest to the model's file, from its own up to the top, that has a directory of labels. */
    Path findLabelsParent() {
        for (Path parent = modelDirectory;
                parent != null && parent.startsWith(directory);
                parent = parent.getParent()) {
            if (Files.isDirectory(parent.resolve(ModelFormat.LABEL_DIRECTORY))) {
                return parent;
            }
        }
        return directory;
    }

    /** Returns the file that defines the archive's one model for {@code runtime}. */
    Path findModelFile(String runtime) throws IOException {
        return directory.resolve(findModel(runtime).name());
    }

    /** Must follow the model's load. */
    void finishLoad() {
        verifier.finishLoad();
    }

    /** Returns whether a file that is opened for writing, as SQLite does if it may, still counts as unchanged. */
    boolean allowsOpenForWriting() {
        return writeDetection != WriteDetection.LEASE;
    }

    /** Returns how much the verification adds to the resident size of this process. */
    long sumMappedBytes() {
        return verifier.sumMappedBytes();
    }

    /** Returns how a file has changed, or null if none has. */
    @Nullable
    String findChange() {
        return verifier.findChange();
    }

    long getEvictionCount() {
        return verifier.getEvictionCount();
    }
}
