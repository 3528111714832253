package com.dinvale.modelpool.runtime;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.format.ArchiveEntry;
import com.dinvale.modelpool.api.format.ArchiveReader;
import com.dinvale.modelpool.api.format.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;

/**
 * Writes the entries of an archive into a directory. No entry is written through a link or outside the directory. Where the
 * links lead is left to {@link ArchiveLinks#checkLink}, once all exist.
 */
public final class ArchiveExtractor {
    private final Path directory;
    private final byte[] buffer = new byte[64 << 10];

    /** A directory that exists, and has no link in its path. */
    private Path checkedDirectory;

    /** {@code directory} must be a real path. */
    ArchiveExtractor(Path directory) {
        this.directory = directory;
        checkedDirectory = directory;
    }

    /** Unpacks {@code archive} into the empty {@code directory}, and throws if a link leads outside it. */
    public static void extractArchive(Path archive, Path directory) throws IOException {
        ArchiveExtractor extractor = new ArchiveExtractor(directory.toRealPath());
        List<Path> links = new ArrayList<>();
        ArchiveReader.visitEntries(ByteSource.ofFile(archive), entry -> {
            if (!extractor.isRepetition(entry)) {
                extractor.extractEntry(entry);
            }
            if (entry.type() == ArchiveEntry.Type.SYMBOLIC_LINK) {
                links.add(extractor.resolveName(entry.name()));
            }
        });
        for (Path link : links) {
            ArchiveLinks.checkLink(extractor.directory, link);
        }
    }

    Path resolveName(String name) {
        Path path = directory.resolve(name).normalize();
        if (!path.startsWith(directory)) {
            throw new InvalidInputException("the archive's entry '" + name + "' lies outside its directory");
        }
        return path;
    }

    /**
     * Returns whether {@code entry} adds nothing to an earlier one of its name: tar stores a file that it is given twice as a
     * hard link to its own name, and conda-pack as a second copy. It may read the entry's content.
     */
    boolean isRepetition(ArchiveEntry entry) throws IOException {
        Path path = resolveName(entry.name());
        return switch (entry.type()) {
            case DIRECTORY -> false;
            case HARD_LINK -> path.equals(resolveName(entry.linkTarget()));
            case SYMBOLIC_LINK ->
                Files.isSymbolicLink(path)
                        && isRealPath(path.resolve("..").normalize())
                        && Files.readSymbolicLink(path).equals(Path.of(entry.linkTarget()));
            case FILE ->
                Files.isRegularFile(path, NOFOLLOW_LINKS)
                        && isRealPath(path)
                        && Files.size(path) == entry.sizeBytes()
                        && checkEqualContent(entry, path);
        };
    }

    private static boolean isRealPath(Path path) throws IOException {
        return path.toRealPath().equals(path);
    }

    /** Returns true, or throws, because a content that has been read cannot be extracted. */
    private boolean checkEqualContent(ArchiveEntry entry, Path path) throws IOException {
        try (InputStream content = entry.content().openStream();
                InputStream existing = Files.newInputStream(path)) {
            for (int byteCount; (byteCount = content.readNBytes(buffer, 0, buffer.length)) > 0; ) {
                if (!Arrays.equals(Arrays.copyOf(buffer, byteCount), existing.readNBytes(byteCount))) {
                    throw createCollisionError(entry.name());
                }
            }
        }
        return true;
    }

    private static InvalidInputException createCollisionError(String name) {
        return new InvalidInputException("the archive's entry '" + name + "' collides with another");
    }

    /** Returns the bytes that {@link #extractEntry} would write. */
    long measureEntry(ArchiveEntry entry) throws IOException {
        return entry.type() == ArchiveEntry.Type.HARD_LINK ? Files.size(resolveHardLink(entry)) : entry.sizeBytes();
    }

    /** Returns the CRC-32 of a file, and otherwise 0. A hard link becomes a copy, because each file is watched by its path. */
    long extractEntry(ArchiveEntry entry) throws IOException {
        Path path = resolveName(entry.name());
        try {
            createDirectories(
                    entry.type() == ArchiveEntry.Type.DIRECTORY
                            ? path
                            : path.resolve("..").normalize());
            return switch (entry.type()) {
                case DIRECTORY -> 0;
                case SYMBOLIC_LINK -> {
                    Files.createSymbolicLink(path, Path.of(entry.linkTarget()));
                    yield 0;
                }
                case HARD_LINK -> writeFile(Files.newInputStream(resolveHardLink(entry)), path);
                case FILE -> writeFile(entry.content().openStream(), path);
            };
        } catch (FileAlreadyExistsException e) {
            Path existing = Path.of(e.getFile());
            String name = existing.equals(path)
                    ? entry.name()
                    : directory.relativize(existing).toString();
            throw createCollisionError(name);
        }
    }

    private Path resolveHardLink(ArchiveEntry entry) throws IOException {
        Path target = resolveName(entry.linkTarget());
        if (!Files.isRegularFile(target, NOFOLLOW_LINKS) || !isRealPath(target)) {
            throw new InvalidInputException("the archive's hard link '" + entry.name() + "' to '" + entry.linkTarget()
                    + "' does not name an earlier file");
        }
        return target;
    }

    private void createDirectories(Path target) throws IOException {
        if (!target.startsWith(directory)) {
            throw new FileAlreadyExistsException(directory.toString());
        }
        while (!target.startsWith(checkedDirectory)) {
            checkedDirectory = checkedDirectory.resolve("..").normalize();
        }
        while (!checkedDirectory.equals(target)) {
            Path child = checkedDirectory.resolve(target.getName(checkedDirectory.getNameCount()));
            if (!Files.isDirectory(child, NOFOLLOW_LINKS)) {
                Files.createDirectory(child);
            }
            checkedDirectory = child;
        }
    }

    private long writeFile(InputStream content, Path path) throws IOException {
        CRC32 checksum = new CRC32();
        try (content;
                OutputStream output = Files.newOutputStream(path, CREATE_NEW)) {
            for (int byteCount; (byteCount = content.readNBytes(buffer, 0, buffer.length)) > 0; ) {
                checksum.update(buffer, 0, byteCount);
                // A larger write creates a large folio. Compaction unmaps those to split them, which looks like an
                // eviction.
                for (int offset = 0; offset < byteCount; offset += PageTable.PAGE_BYTES) {
                    output.write(buffer, offset, Math.min(PageTable.PAGE_BYTES, byteCount - offset));
                }
            }
        }
        return checksum.getValue();
    }
}
