package com.dinvale.modelpool.cli.deploy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.format.ArchiveEntry;
import com.dinvale.modelpool.api.format.ArchiveReader;
import com.dinvale.modelpool.api.format.ByteSource;
import com.dinvale.modelpool.api.format.FileType;
import com.dinvale.modelpool.artifact.UploadSource;
import com.dinvale.modelpool.launcher.Directories;
import com.dinvale.modelpool.runtime.ArchiveExtractor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The temporary files of one command, under {@code TMPDIR}. They are deleted when the process exits. Thread-safe. */
final class Workspace {
    private static final int MAX_NESTING = 4;

    private @Nullable Path root;

    synchronized Path createDirectory() throws IOException {
        if (root == null) {
            String parent = System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir"));
            Path created = Files.createTempDirectory(Path.of(parent), "modelpool-deploy")
                    .toRealPath();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> Directories.deleteDirectory(created)));
            root = created;
        }
        return Files.createTempDirectory(root, "");
    }

    Path writeFile(String content) throws IOException {
        return Files.writeString(createDirectory().resolve("file"), content);
    }

    Path packFiles(ZipPacker packer) throws IOException {
        Path archive = createDirectory().resolve("model.zip");
        packer.writeArchive(archive);
        return archive;
    }

    /** Returns an archive with every file of {@code artifact}, and a marker that makes its digest depend on the environment. */
    Path repackWithEnvironment(Path artifact, String environmentDigest) throws IOException {
        ZipPacker packer = new ZipPacker();
        if (FileType.detectType(ByteSource.ofFile(artifact)).isArchive()) {
            packer.addPath("", extractArchive(artifact), ZipPacker.Filter.NONE);
        } else {
            // A hidden file is never taken for the model.
            packer.addPath(String.valueOf(artifact.getFileName()).replaceFirst("^\\.", "_"), artifact);
        }
        String markerName = ".environment";
        while (packer.containsName(markerName)) {
            markerName += "_";
        }
        packer.addPath(markerName, writeFile(environmentDigest));
        return packFiles(packer);
    }

    Path extractArchive(Path archive) throws IOException {
        Path directory = createDirectory();
        ArchiveExtractor.extractArchive(archive, directory);
        return directory;
    }

    /**
     * Returns {@code path}, or its contents if it is an archive that a worker cannot use as it is: one that has only another
     * archive, or that has a {@code config.pbtxt}.
     */
    Path unwrapArchive(Path path) throws IOException {
        Path current = path;
        for (int depth = 0; !Files.isDirectory(current); depth++) {
            UploadSource.checkFile(current);
            if (!FileType.detectType(ByteSource.ofFile(current)).isArchive()) {
                return current;
            }
            if (depth == MAX_NESTING) {
                throw new InvalidInputException(
                        path + " has more than " + MAX_NESTING + " archives inside one another");
            }
            List<String> names = new ArrayList<>();
            ArchiveReader.visitEntries(ByteSource.ofFile(current), entry -> {
                if (entry.type() == ArchiveEntry.Type.FILE && !entry.name().matches("(.*/)?\\.[^/]*")) {
                    names.add(entry.name());
                }
            });
            if (names.size() == 1 && names.getFirst().matches("(?i).*\\.(zip|tar|tgz|tar\\.gz)")) {
                current = Path.of(extractArchive(current) + "/" + names.getFirst());
            } else if (names.stream().anyMatch(name -> Path.of(name).endsWith(TritonConfig.FILE_NAME))) {
                return findTop(extractArchive(current));
            } else {
                return current;
            }
        }
        return current;
    }

    /** Descends into a directory that is the only entry of {@code directory}. */
    private static Path findTop(Path directory) throws IOException {
        List<Path> children = listChildren(directory);
        return children.size() == 1
                        && Files.isDirectory(children.getFirst())
                        && !Files.isSymbolicLink(children.getFirst())
                ? findTop(children.getFirst())
                : directory;
    }

    /** Returns the entries of {@code directory} that are not hidden, in alphabetical order. */
    static List<Path> listChildren(Path directory) throws IOException {
        try (Stream<Path> children = Files.list(directory)) {
            return children.filter(child -> !child.toFile().isHidden() && !child.endsWith("__MACOSX"))
                    .sorted()
                    .toList();
        }
    }
}
