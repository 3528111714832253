package com.dinvale.modelpool.runtime;

import static java.nio.file.StandardOpenOption.CREATE_NEW;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * The files of a ZIP artifact, in a directory of their own. Links are created last, so no entry is written through one, and
 * none may lead outside. A directory cannot be sealed without privileges, so it is read-only and watched, and {@link
 * #findChange} must be checked before every result.
 */
public final class UnpackedArchive {
    /** The index of this many entries fits the heap of a model process. */
    static final int MAX_ENTRY_COUNT = 50_000;

    /** The files may take this many times the model's memory on disk. */
    public static final int MAX_SIZE_FACTOR = 4;

    private static final byte[] MAGIC = {'P', 'K', 3, 4};
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int DISK_BLOCK_BYTES = 4096;
    private static final Set<PosixFilePermission> READ_AND_EXECUTE = PosixFilePermissions.fromString("r-x------");

    private final Path directory;
    private final int[] modes;
    private final boolean hasSlashes;
    private final WriteDetection writeDetection;
    private final ArchiveVerifier verifier;

    /** The disk has no room for the files. */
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
        long neededBytes = 0;
        try (ZipFile zip = new ZipFile(archive.toFile())) {
            checkLimits(zip, memoryBytes);
            neededBytes = zip.stream()
                    .mapToLong(entry -> entry.getSize() + DISK_BLOCK_BYTES)
                    .sum();
            this.directory = Files.createDirectories(directory).toRealPath();
            modes = ZipModes.readModes(archive, zip.size());
            hasSlashes = zip.stream().anyMatch(entry -> entry.getName().contains("/"));
            visitEntries(zip, (entry, path, type) -> extractEntry(zip, entry, path, type));
            visitEntries(zip, (entry, path, type) -> {
                if (type == ZipModes.LINK) {
                    Files.createSymbolicLink(path, ArchiveLinks.readTarget(zip, entry));
                }
            });
            protectFiles();
            writeDetection = WriteDetection.selectMethod(
                    directory.resolveSibling("write-probe"), hasProgram && Capabilities.canOverrideFileModes());
            verifier = new ArchiveVerifier(this.directory, writeDetection, lockableBytes);
            checkContents(zip);
            verifier.beginLoad(!hasProgram);
        } catch (ZipException e) {
            throw new InvalidInputException("the artifact is not a valid ZIP archive: " + e.getMessage(), e);
        } catch (IOException e) {
            throw new File(".").getUsableSpace() < neededBytes ? new DiskFullException(neededBytes, e) : e;
        }
    }

    static boolean isArchive(Path artifact) throws IOException {
        try (InputStream input = Files.newInputStream(artifact)) {
            return Arrays.equals(input.readNBytes(MAGIC.length), MAGIC);
        }
    }

    private static void checkLimits(ZipFile zip, long memoryBytes) {
        if (zip.size() > MAX_ENTRY_COUNT) {
            throw new InvalidInputException(
                    "the archive has " + zip.size() + " entries; the limit is " + MAX_ENTRY_COUNT);
        }
        double totalBytes = zip.stream().mapToDouble(ZipEntry::getSize).sum();
        if (totalBytes > MAX_SIZE_FACTOR * memoryBytes) {
            throw new InvalidInputException("the archive unpacks to " + (long) totalBytes + " bytes; the limit is "
                    + MAX_SIZE_FACTOR * memoryBytes + ", " + MAX_SIZE_FACTOR + " times the model's memory");
        }
    }

    private interface EntryVisitor {
        /** {@code type} is one of the types of {@link ZipModes}. */
        void visitEntry(ZipEntry entry, Path path, int type) throws IOException;
    }

    private void visitEntries(ZipFile zip, EntryVisitor visitor) throws IOException {
        Iterator<? extends ZipEntry> entries = zip.stream().iterator();
        for (int mode : modes) {
            ZipEntry entry = entries.next();
            // Some Windows tools separate names with backslashes, which on Unix are part of a name.
            String name =
                    mode != 0 && hasSlashes ? entry.getName() : entry.getName().replace('\\', '/');
            Path path = directory.resolve(name).normalize();
            if (!path.startsWith(directory)) {
                throw new InvalidInputException(
                        "the archive's entry '" + entry.getName() + "' lies outside its directory");
            }
            try {
                visitor.visitEntry(entry, path, name.endsWith("/") ? ZipModes.DIRECTORY : selectType(entry, mode));
            } catch (FileAlreadyExistsException e) {
                throw new InvalidInputException(
                        "the archive's entry '" + entry.getName() + "' collides with another", e);
            }
        }
    }

    /** Info-ZIP stores what it has read from a pipe with the pipe's mode, so contents make a regular file of any type. */
    private static int selectType(ZipEntry entry, int mode) {
        int type = mode & ZipModes.TYPE_MASK;
        if (type == ZipModes.LINK || (type == ZipModes.DIRECTORY && entry.getSize() == 0)) {
            return type;
        }
        if (type != 0 && type != ZipModes.REGULAR_FILE && entry.getSize() == 0) {
            throw new InvalidInputException("the archive's entry '" + entry.getName()
                    + "' is a device, a pipe or a socket; expected a regular file, a directory or a symbolic link");
        }
        return ZipModes.REGULAR_FILE;
    }

    private static void extractEntry(ZipFile zip, ZipEntry entry, Path path, int type) throws IOException {
        Files.createDirectories(type == ZipModes.DIRECTORY ? path : path.getParent());
        if (type == ZipModes.REGULAR_FILE) {
            try (InputStream input = zip.getInputStream(entry);
                    OutputStream output = Files.newOutputStream(path, CREATE_NEW)) {
                copyBytes(entry, input, output);
            }
        }
    }

    /** The limit was checked against the declared sizes, so no entry may exceed its own. */
    private static void copyBytes(ZipEntry entry, InputStream input, OutputStream output) throws IOException {
        byte[] buffer = new byte[BUFFER_BYTES];
        long remainingBytes = entry.getSize();
        for (int byteCount; (byteCount = input.readNBytes(buffer, 0, BUFFER_BYTES)) > 0; ) {
            remainingBytes -= byteCount;
            if (remainingBytes < 0) {
                throw new ZipException(
                        "entry '" + entry.getName() + "' exceeds its size of " + entry.getSize() + " bytes");
            }
            // A larger write creates a large folio. Compaction unmaps those to split them, which looks like an
            // eviction.
            for (int offset = 0; offset < byteCount; offset += PageTable.PAGE_BYTES) {
                output.write(buffer, offset, Math.min(PageTable.PAGE_BYTES, byteCount - offset));
            }
        }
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
    private void checkContents(ZipFile zip) throws IOException {
        visitEntries(zip, (entry, path, type) -> {
            if (type == ZipModes.LINK) {
                ArchiveLinks.checkLink(directory, path);
                verifier.addLink(path, ArchiveLinks.readTarget(zip, entry));
            } else if (type == ZipModes.REGULAR_FILE && verifier.addFile(path) != entry.getCrc()) {
                throw new ZipException("entry '" + entry.getName() + "' does not match its checksum");
            }
        });
        if (!verifier.hasExpectedEntries()) {
            throw new OperationFailedException("a file or link of the unpacked artifact was added or replaced");
        }
    }

    /**
     * Returns the file that matches the first of {@code globs} that any file matches. It must be the only match at the top
     * of the archive, or else in the directories there. Hidden files, such as the metadata that macOS adds, never match.
     * Links to one file are one match.
     */
    Path findFile(String... globs) throws IOException {
        List<Path> files = listChildren(directory)
                .flatMap(child -> Files.isDirectory(child) ? listChildren(child) : Stream.of(child))
                .filter(path -> Files.isRegularFile(path) && !path.toFile().isHidden())
                .sorted(Comparator.comparing(Files::isSymbolicLink))
                .toList();
        List<Path> matches = List.of();
        for (int index = 0; index < globs.length && matches.isEmpty(); index++) {
            PathMatcher matcher = directory.getFileSystem().getPathMatcher("glob:" + globs[index]);
            matches = files.stream()
                    .filter(path -> matcher.matches(path.getFileName()))
                    .toList();
        }
        List<Path> topMatches = matches.stream()
                .filter(path -> directory.equals(path.getParent()))
                .toList();
        Map<Path, Path> candidates = new HashMap<>();
        for (Path match : topMatches.isEmpty() ? matches : topMatches) {
            candidates.putIfAbsent(match.toRealPath(), match);
        }
        if (candidates.size() != 1) {
            throw new InvalidInputException("the archive has " + candidates.size() + " files called "
                    + String.join(" or ", globs) + " at its top or in a directory there; expected 1");
        }
        return candidates.values().iterator().next();
    }

    private static Stream<Path> listChildren(Path parent) {
        return Stream.of(Objects.requireNonNullElse(parent.toFile().listFiles(), new File[0]))
                .map(File::toPath);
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
