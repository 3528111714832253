package com.dinvale.modelpool.artifact.store;

import static com.dinvale.modelpool.api.SecretFiles.syncFile;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.dinvale.modelpool.api.pool.ModelSchema;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The clusters that use a store: an empty file for each in {@code v1/clusters}, or {@code v1/cluster-ID} if the disk was
 * too full for that. Other names are ignored. Thread-safe.
 */
final class ClusterRegistry {
    private static final String CLUSTER_PREFIX = "cluster-";

    private final Path layout;
    private final Path clusters;
    private final Path copyMarker;

    ClusterRegistry(Path dataDirectory) {
        layout = dataDirectory.resolve(StoreDirectory.LAYOUT);
        clusters = layout.resolve("clusters");
        copyMarker = layout.resolve("clusters.copied");
    }

    /** {@code id} must match {@link ModelSchema#NAME}. */
    void registerCluster(String id) throws IOException {
        Path file = layout.resolve(CLUSTER_PREFIX + id);
        try {
            // Created only here, so that a store with a full disk still starts.
            file = Files.exists(file) ? file : Files.createDirectories(clusters).resolve(id);
        } catch (IOException _) {
            // A directory needs a block, but an empty file in an existing one does not.
        }
        FileChannel.open(file, CREATE, WRITE).close();
        syncFile(file.resolveSibling("."));
        syncFile(layout);
    }

    /** Returns whether this disk has taken over the registrations of all other stores. */
    boolean isCopied() {
        return Files.exists(copyMarker);
    }

    /** Needs no sync, because its loss only repeats the copy. */
    void markCopied() throws IOException {
        Files.createDirectories(layout);
        FileChannel.open(copyMarker, CREATE, WRITE).close();
    }

    /** Returns the file of each registered cluster, by id. */
    Map<String, String> listFiles() throws IOException {
        Map<String, String> filesById = new HashMap<>();
        collectFiles(clusters, "", filesById);
        collectFiles(layout, CLUSTER_PREFIX, filesById);
        return filesById;
    }

    private static void collectFiles(Path directory, String prefix, Map<String, String> filesById) throws IOException {
        if (Files.notExists(directory)) {
            return;
        }
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, prefix + "*")) {
            for (Path file : files) {
                String id = file.getFileName().toString().substring(prefix.length());
                if (ModelSchema.NAME.matcher(id).matches()) {
                    filesById.put(id, file.toAbsolutePath().toString());
                }
            }
        }
    }
}
