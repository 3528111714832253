package com.dinvale.modelpool.artifact.store;

import static com.dinvale.modelpool.api.SecretFiles.syncFile;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.artifact.ManifestBuilder;
import com.dinvale.modelpool.artifact.StoredArtifact;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The store's files: {@code v1/sha256/HEX} and {@code HEX.manifest}. An artifact exists once both do. The manifest's
 * modification time is that of the last push or approval, and an optional {@code HEX.checksum} holds the manifest's
 * SHA-256. {@code v1/clusters} has an empty file for each cluster that uses the store; if the disk was too full for
 * that, it is {@code v1/cluster-ID}. Other names are ignored. Thread-safe.
 */
final class StoreDirectory implements Closeable {
    private static final String LAYOUT = "v1";
    private static final String MANIFEST_SUFFIX = ".manifest";
    private static final String CLUSTER_PREFIX = "cluster-";

    private final Path artifacts;
    private final Path uploads;
    private final Path clusters;
    private final FileChannel lockFile;

    StoreDirectory(Path directory) throws IOException {
        artifacts = Files.createDirectories(directory.resolve(LAYOUT).resolve("sha256"));
        uploads = Files.createDirectories(artifacts.resolveSibling("uploads"));
        clusters = artifacts.resolveSibling("clusters");
        lockFile = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
        if (lockFile.tryLock() == null) {
            lockFile.close();
            throw new IOException("another store uses this directory");
        }
        syncAncestors();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(uploads, Files::isRegularFile)) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    private void syncAncestors() throws IOException {
        for (Path ancestor = artifacts;
                ancestor != null && Files.isReadable(ancestor);
                ancestor = ancestor.getParent()) {
            if (Files.isWritable(ancestor)) {
                syncFile(ancestor);
            }
        }
    }

    Path getContentFile(String digest) {
        return artifacts.resolve(Digests.getHex(digest));
    }

    private Path getManifestFile(String digest) {
        return artifacts.resolve(Digests.getHex(digest) + MANIFEST_SUFFIX);
    }

    private Path getChecksumFile(String digest) {
        return artifacts.resolve(Digests.getHex(digest) + ".checksum");
    }

    void registerCluster(String id) throws IOException {
        if (!ModelSchema.NAME.matcher(id).matches()) {
            throw new InvalidInputException("id is '" + id + "'; expected " + ModelSchema.NAME_RULE);
        }
        Path file = clusters.resolveSibling(CLUSTER_PREFIX + id);
        try {
            // Created only here, so that a store with a full disk still starts.
            file = Files.exists(file) ? file : Files.createDirectories(clusters).resolve(id);
        } catch (IOException _) {
            // A directory needs a block, but an empty file in an existing one does not.
        }
        FileChannel.open(file, CREATE, WRITE).close();
        syncFile(file.resolveSibling("."));
        syncFile(clusters.resolveSibling("."));
    }

    /** Returns the file of each registered cluster, by id. */
    Map<String, String> listClusters() throws IOException {
        Map<String, String> filesById = new HashMap<>();
        collectClusters(clusters, "", filesById);
        collectClusters(clusters.resolveSibling(""), CLUSTER_PREFIX, filesById);
        return filesById;
    }

    private static void collectClusters(Path directory, String prefix, Map<String, String> filesById)
            throws IOException {
        if (Files.notExists(directory)) {
            return;
        }
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, prefix + "*")) {
            for (Path file : files) {
                String id = file.getFileName().toString().substring(prefix.length());
                if (ModelSchema.NAME.matcher(id).matches()) {
                    filesById.put(id, "the store's file " + file.toAbsolutePath());
                }
            }
        }
    }

    byte[] readManifest(String digest) throws IOException {
        return Files.readAllBytes(getManifestFile(digest));
    }

    /** Resets the artifact's idle time, and describes it. {@link #syncIdleTime} makes that durable. */
    synchronized ApprovedArtifact retainArtifact(String digest) throws IOException {
        long sizeBytes = Files.size(getContentFile(digest));
        ApprovedArtifact artifact =
                ChunkManifest.decodeStored(readManifest(digest), digest).getArtifact();
        if (sizeBytes != artifact.getSizeBytes()) {
            throw new OperationFailedException("it has " + sizeBytes + " bytes; expected " + artifact.getSizeBytes());
        }
        // An approval keeps the manifest's hash, so no later push could repair the approval of a damaged manifest.
        if (Files.exists(getChecksumFile(digest))
                && !Arrays.equals(
                        Files.readAllBytes(getChecksumFile(digest)),
                        artifact.getManifestHash().toByteArray())) {
            throw new OperationFailedException("its chunk manifest does not match its checksum");
        }
        Files.setLastModifiedTime(getManifestFile(digest), FileTime.from(Instant.now()));
        return artifact;
    }

    void syncIdleTime(String digest) throws IOException {
        syncFile(getManifestFile(digest));
    }

    synchronized boolean deleteArtifact(String digest, long minimumIdleSeconds) throws IOException {
        if (!Files.exists(getManifestFile(digest)) || readIdleSeconds(digest) < minimumIdleSeconds) {
            return false;
        }
        Files.deleteIfExists(getContentFile(digest));
        Files.deleteIfExists(getChecksumFile(digest));
        Files.delete(getManifestFile(digest));
        return true;
    }

    private long readIdleSeconds(String digest) throws IOException {
        Instant modified = Files.getLastModifiedTime(getManifestFile(digest)).toInstant();
        return Math.max(0, Duration.between(modified, Instant.now()).toSeconds());
    }

    List<StoredArtifact> listArtifacts() throws IOException {
        if (Files.notExists(artifacts)) {
            return List.of();
        }
        List<StoredArtifact> entries = new ArrayList<>();
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(artifacts, "[0-9a-f]".repeat(64) + MANIFEST_SUFFIX)) {
            for (Path file : files) {
                String digest = Digests.PREFIX + file.getFileName().toString().replace(MANIFEST_SUFFIX, "");
                try {
                    entries.add(
                            new StoredArtifact(digest, Files.size(getContentFile(digest)), readIdleSeconds(digest)));
                } catch (NoSuchFileException e) {
                    // The artifact is being added or deleted.
                }
            }
        }
        entries.sort(Comparator.comparing(StoredArtifact::digest));
        return entries;
    }

    /** The disk may have been replaced while the store ran. */
    private synchronized void restoreDirectories() throws IOException {
        if (Files.notExists(artifacts) || Files.notExists(uploads)) {
            Files.createDirectories(artifacts);
            Files.createDirectories(uploads);
            syncAncestors();
        }
    }

    Upload startUpload(String digest, long sizeBytes) throws IOException {
        restoreDirectories();
        long usableBytes = uploads.toFile().getUsableSpace();
        if (sizeBytes > usableBytes) {
            throw new IOException("the artifact has " + sizeBytes + " bytes; the disk has " + usableBytes + " free");
        }
        return new Upload(digest, new ManifestBuilder(sizeBytes));
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }

    /** An upload in progress. Closing it without a commit leaves the store unchanged. */
    final class Upload implements Closeable {
        private final String digest;
        private final ManifestBuilder builder;
        private final Path contentFile = Files.createTempFile(uploads, "", "");
        private final Path manifestFile = Path.of(contentFile + MANIFEST_SUFFIX);
        private final Path checksumFile = Path.of(contentFile + ".checksum");
        private final FileChannel content = FileChannel.open(contentFile, WRITE);

        private Upload(String digest, ManifestBuilder builder) throws IOException {
            this.digest = digest;
            this.builder = builder;
        }

        void appendBytes(ByteBuffer data) throws IOException {
            builder.addBytes(data);
            while (data.hasRemaining()) {
                content.write(data);
            }
        }

        /** Makes the artifact durable, and returns its manifest. */
        byte[] commitArtifact() throws IOException {
            ChunkManifest manifest = builder.buildManifest();
            if (!manifest.getArtifact().getDigest().equals(digest)) {
                throw new InvalidInputException("the uploaded content has digest "
                        + manifest.getArtifact().getDigest() + "; expected " + digest);
            }
            byte[] encoded = manifest.copyEncoded();
            content.force(true);
            syncFile(Files.write(manifestFile, encoded));
            syncFile(Files.write(
                    checksumFile, manifest.getArtifact().getManifestHash().toByteArray()));
            synchronized (StoreDirectory.this) {
                // The manifest goes first and is deleted last, so a crash leaves at most small files behind.
                Files.move(manifestFile, getManifestFile(digest), ATOMIC_MOVE);
                Files.move(checksumFile, getChecksumFile(digest), ATOMIC_MOVE);
                Files.move(contentFile, getContentFile(digest), ATOMIC_MOVE);
            }
            syncFile(artifacts);
            return encoded;
        }

        @Override
        public void close() throws IOException {
            content.close();
            Files.deleteIfExists(contentFile);
            Files.deleteIfExists(manifestFile);
            Files.deleteIfExists(checksumFile);
        }
    }
}
