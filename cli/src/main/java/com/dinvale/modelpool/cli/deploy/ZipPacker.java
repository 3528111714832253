package com.dinvale.modelpool.cli.deploy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.launcher.ClusterManifest;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Packs files into a ZIP archive whose digest depends only on their names and contents. Nothing is compressed: weights shrink
 * by a few percent, at a thirtieth of the speed.
 */
final class ZipPacker {
    private static final LocalDateTime ENTRY_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);
    private static final Set<String> GENERATED_NAMES = Set.of("__pycache__", "__MACOSX", ".DS_Store", ".git");

    /** The entries of a directory that are left out. */
    enum Filter {
        NONE,
        /** {@link #GENERATED_NAMES}, hidden virtual environments, and the directories of local clusters, which hold admin tokens. */
        GENERATED,
        /** Also the hidden entries at the top, which hold secrets and tools, such as .env. */
        GENERATED_AND_HIDDEN
    }

    private final Map<String, Path> pathsByName = new TreeMap<>();
    private final List<String> skippedNames = new ArrayList<>();
    private final byte[] buffer = new byte[256 << 10];

    void addPath(String name, Path root) throws IOException {
        addPath(name, root, Filter.GENERATED);
    }

    /** Adds a file, or a directory with its contents, as {@code name}, which is empty for the top. Links are followed. */
    void addPath(String name, Path root, Filter filter) throws IOException {
        Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes)
                    throws IOException {
                return addEntry(directory, "/") ? FileVisitResult.CONTINUE : FileVisitResult.SKIP_SUBTREE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                if (addEntry(file, "") && !attributes.isRegularFile()) {
                    throw new InvalidInputException(file
                            + (attributes.isSymbolicLink() ? " is a link without a target" : " is not a regular file"));
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException error) throws IOException {
                if (error instanceof FileSystemLoopException) {
                    throw new InvalidInputException(
                            file + " is a link to a directory that holds it; deploy an archive that keeps the links",
                            error);
                }
                throw error;
            }

            private boolean addEntry(Path path, String suffix) throws IOException {
                String entryName = Path.of(name).resolve(root.relativize(path)).toString();
                String fileName = String.valueOf(path.getFileName());
                boolean filtered = filter != Filter.NONE && !entryName.isEmpty();
                if (filtered && GENERATED_NAMES.contains(fileName)) {
                    return false;
                }
                boolean hidden = filtered && fileName.startsWith(".");
                if ((hidden && filter == Filter.GENERATED_AND_HIDDEN && root.equals(path.getParent()))
                        || (hidden && Files.exists(path.resolve("pyvenv.cfg")))
                        || (filtered && !suffix.isEmpty() && ClusterManifest.existsIn(path))) {
                    skippedNames.add(entryName);
                    return false;
                }
                Path earlier = entryName.isEmpty() ? null : pathsByName.put(entryName + suffix, path);
                if (earlier != null && suffix.isEmpty() && Files.mismatch(earlier, path) >= 0) {
                    throw new InvalidInputException(
                            path + " would replace another file as " + entryName + " of the artifact; rename it");
                }
                return true;
            }
        });
    }

    boolean containsName(String name) {
        return pathsByName.containsKey(name) || pathsByName.containsKey(name + "/");
    }

    boolean isEmpty() {
        return pathsByName.isEmpty();
    }

    /** Returns the files, without the directories. */
    Map<String, Path> getFilesByName() {
        Map<String, Path> files = new TreeMap<>(pathsByName);
        files.keySet().removeIf(name -> name.endsWith("/"));
        return files;
    }

    /** Returns a note that names what the filter has left out, except {@link #GENERATED_NAMES}, or no note. */
    List<String> describeSkippedEntries() {
        return skippedNames.isEmpty()
                ? List.of()
                : List.of("left out "
                        + String.join(", ", skippedNames.stream().sorted().toList()));
    }

    void writeArchive(Path archive) throws IOException {
        long totalBytes = 0;
        for (Map.Entry<String, Path> file : pathsByName.entrySet()) {
            totalBytes += file.getKey().endsWith("/") ? 0 : Files.size(file.getValue());
        }
        try (ProgressBar progress = new ProgressBar("Packing", totalBytes);
                ZipOutputStream zip =
                        new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(archive), buffer.length))) {
            for (Map.Entry<String, Path> file : pathsByName.entrySet()) {
                boolean directory = file.getKey().endsWith("/");
                CRC32 checksum = new CRC32();
                ZipEntry entry = new ZipEntry(file.getKey());
                entry.setMethod(ZipEntry.STORED);
                entry.setTimeLocal(ENTRY_TIME);
                entry.setSize(
                        directory ? 0 : copyFile(file.getValue(), OutputStream.nullOutputStream(), checksum, _ -> {}));
                entry.setCrc(checksum.getValue());
                zip.putNextEntry(entry);
                if (!directory) {
                    copyFile(file.getValue(), zip, new CRC32(), progress);
                }
            }
        }
    }

    private long copyFile(Path file, OutputStream output, CRC32 checksum, LongConsumer progress) throws IOException {
        long sizeBytes = 0;
        try (InputStream input = Files.newInputStream(file)) {
            for (int byteCount; (byteCount = input.read(buffer)) >= 0; sizeBytes += byteCount) {
                checksum.update(buffer, 0, byteCount);
                output.write(buffer, 0, byteCount);
                progress.accept(byteCount);
            }
        }
        return sizeBytes;
    }
}
