package com.dinvale.modelpool.artifact.store;

import static com.dinvale.modelpool.api.SecretFiles.syncFile;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.artifact.ManifestBuilder;
import com.dinvale.modelpool.artifact.StoreGrant;
import com.dinvale.modelpool.artifact.StoredArtifact;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One store's artifacts: {@code v1/sha256/HEX}, its {@code HEX.manifest}, and that manifest's SHA-256 in
 * {@code HEX.checksum}. The last two are rebuilt from the content if they are missing or damaged. The manifest's
 * modification time is that of the last push or approval. Other names are ignored. Thread-safe.
 */
final class StoreDirectory implements Closeable {
    static final String LAYOUT = "v1";

    /** The other stores delete their copies while the same grant lasts, or not at all. */
    private static final long DELETION_NANOS = 2 * StoreGrant.LIFETIME.toNanos();

    private static final FileTime ABSENT = FileTime.fromMillis(0);
    private static final Logger LOG = LoggerFactory.getLogger(StoreDirectory.class);

    private final Path artifacts;
    private final Path uploads;
    private final FileChannel lockFile;
    private final Map<String, Verdict> verdictsByDigest = new ConcurrentHashMap<>();
    private final Set<Upload> openUploads = ConcurrentHashMap.newKeySet();
    private final Map<String, Long> deletionNanosByDigest = new HashMap<>();

    /** What a write to an artifact's files changes. */
    private record FileState(long sizeBytes, FileTime contentTime, FileTime manifestTime) {
        boolean hasSameContent(FileState other) {
            return sizeBytes == other.sizeBytes && contentTime.equals(other.contentTime);
        }
    }

    /** The result of hashing the content when its files had {@code state}. */
    private record Verdict(FileState state, boolean intact, long checkNanos) {}

    StoreDirectory(Path directory) throws IOException {
        artifacts = Files.createDirectories(directory.resolve(LAYOUT).resolve("sha256"));
        uploads = Files.createDirectories(artifacts.resolveSibling("uploads"));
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

    Path getManifestFile(String digest) {
        return artifacts.resolve(Digests.getHex(digest) + ".manifest");
    }

    private Path getChecksumFile(String digest) {
        return artifacts.resolve(Digests.getHex(digest) + ".checksum");
    }

    private FileState readState(String digest) throws IOException {
        BasicFileAttributes content = Files.readAttributes(getContentFile(digest), BasicFileAttributes.class);
        FileTime manifestTime;
        try {
            manifestTime = Files.getLastModifiedTime(getManifestFile(digest));
        } catch (NoSuchFileException e) {
            manifestTime = ABSENT;
        }
        return new FileState(content.size(), content.lastModifiedTime(), manifestTime);
    }

    /** Without a manifest, the time of the last use is unknown, and is taken to be now. */
    private static FileTime getUseTime(FileState state) {
        return state.manifestTime().equals(ABSENT) ? FileTime.from(Instant.now()) : state.manifestTime();
    }

    private static long computeIdleSeconds(FileState state) {
        return Math.max(
                0,
                Duration.between(getUseTime(state).toInstant(), Instant.now()).toSeconds());
    }

    /** Returns the stored digests, sorted. */
    List<String> listDigests() throws IOException {
        List<String> digests = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(artifacts, "[0-9a-f]".repeat(64))) {
            files.forEach(file -> digests.add(Digests.PREFIX + file.getFileName()));
        } catch (NoSuchFileException e) {
            // The disk was replaced while the store ran.
        }
        digests.sort(null);
        return digests;
    }

    /** Describes those of {@code digests} that are stored. */
    List<StoredArtifact> listEntries(List<String> digests) throws IOException {
        List<StoredArtifact> entries = new ArrayList<>();
        for (String digest : digests) {
            try {
                FileState state = readState(digest);
                Verdict verdict = verdictsByDigest.get(digest);
                boolean damaged =
                        verdict != null && !verdict.intact() && verdict.state().hasSameContent(state);
                entries.add(new StoredArtifact(digest, state.sizeBytes(), computeIdleSeconds(state), damaged ? 0 : 1));
            } catch (NoSuchFileException e) {
                // The artifact is absent, or has just been deleted.
            }
        }
        return entries;
    }

    /**
     * Resets the artifact's idle time, and describes it; {@link #syncIdleTime} makes that durable. Throws
     * {@link OperationFailedException} if the content is damaged.
     */
    ApprovedArtifact retainArtifact(String digest) throws IOException {
        // An approval keeps the manifest's hash, so no later push could repair the approval of a damaged manifest.
        ApprovedArtifact artifact = findTrustedArtifact(digest);
        if (artifact == null) {
            artifact = checkArtifact(digest);
        }
        synchronized (this) {
            FileState previous = readState(digest);
            Files.setLastModifiedTime(getManifestFile(digest), FileTime.from(Instant.now()));
            Verdict verdict = verdictsByDigest.get(digest);
            if (verdict != null && verdict.state().equals(previous)) {
                verdictsByDigest.put(digest, new Verdict(readState(digest), verdict.intact(), verdict.checkNanos()));
            }
        }
        return artifact;
    }

    /** Returns what the manifest says, or null unless it matches its checksum and nothing suggests damaged content. */
    private @Nullable ApprovedArtifact findTrustedArtifact(String digest) throws IOException {
        FileState state = readState(digest);
        Verdict verdict = verdictsByDigest.get(digest);
        if (verdict != null && !(verdict.intact() && verdict.state().hasSameContent(state))) {
            return null;
        }
        try {
            ApprovedArtifact artifact = ChunkManifest.decodeStored(Files.readAllBytes(getManifestFile(digest)), digest)
                    .getArtifact();
            return artifact.getSizeBytes() == state.sizeBytes()
                            && hasContent(
                                    getChecksumFile(digest),
                                    artifact.getManifestHash().toByteArray())
                    ? artifact
                    : null;
        } catch (IOException | OperationFailedException e) {
            return null;
        }
    }

    private static boolean hasContent(Path file, byte[] expected) {
        try {
            return Files.size(file) == expected.length && Arrays.equals(Files.readAllBytes(file), expected);
        } catch (IOException e) {
            return false;
        }
    }

    void syncIdleTime(String digest) throws IOException {
        syncFile(getManifestFile(digest));
    }

    /** Returns how long ago the content was last hashed, or null if this process has not done that. */
    @Nullable
    Duration findCheckAge(String digest) {
        Verdict verdict = verdictsByDigest.get(digest);
        return verdict == null ? null : Duration.ofNanos(System.nanoTime() - verdict.checkNanos());
    }

    /** Returns whether something other than this store has written the artifact's files since they were last hashed. */
    boolean isModified(String digest) throws IOException {
        Verdict verdict = verdictsByDigest.get(digest);
        return verdict != null && !verdict.state().equals(readState(digest));
    }

    /**
     * Hashes the content, and rebuilds the manifest and its checksum where they differ from it. Throws
     * {@link OperationFailedException} if the content is damaged. That copy stays until an intact one replaces it.
     */
    ApprovedArtifact checkArtifact(String digest) throws IOException {
        FileState state = readState(digest);
        ChunkManifest manifest = null;
        String damage;
        try (InputStream content = Files.newInputStream(getContentFile(digest))) {
            manifest = ManifestBuilder.computeManifest(content, state.sizeBytes());
            damage = "its content has digest " + manifest.getArtifact().getDigest();
        } catch (NoSuchFileException e) {
            throw e;
        } catch (IOException | InvalidInputException e) {
            damage = "its content cannot be read: " + e.getMessage();
        }
        synchronized (this) {
            FileState current = readState(digest);
            if (current.hasSameContent(state)) {
                if (manifest == null || !manifest.getArtifact().getDigest().equals(digest)) {
                    LOG.error("the copy of {} is damaged: {}", digest, damage);
                    verdictsByDigest.put(digest, new Verdict(current, false, System.nanoTime()));
                    throw new OperationFailedException(damage);
                }
                rebuildManifest(manifest, getUseTime(current));
                verdictsByDigest.put(digest, new Verdict(readState(digest), true, System.nanoTime()));
                return manifest.getArtifact();
            }
        }
        // A push has replaced the content meanwhile.
        return checkArtifact(digest);
    }

    private void rebuildManifest(ChunkManifest manifest, FileTime useTime) throws IOException {
        String digest = manifest.getArtifact().getDigest();
        if (!hasContent(getManifestFile(digest), manifest.copyEncoded())) {
            LOG.warn("rebuilding the damaged chunk manifest of {}", digest);
            replaceFile(getManifestFile(digest), manifest.copyEncoded(), useTime);
        }
        byte[] checksum = manifest.getArtifact().getManifestHash().toByteArray();
        try {
            if (!hasContent(getChecksumFile(digest), checksum)) {
                replaceFile(getChecksumFile(digest), checksum, useTime);
            }
        } catch (IOException e) {
            // A full disk must not prevent an approval. The next lookup hashes the content again.
            LOG.warn("cannot write the checksum of {}: {}", digest, e.toString());
        }
    }

    private void replaceFile(Path target, byte[] content, FileTime modified) throws IOException {
        Path temporary = Files.createTempFile(uploads, "", "");
        try {
            syncFile(Files.setLastModifiedTime(Files.write(temporary, content), modified));
            Files.move(temporary, target, ATOMIC_MOVE);
            syncFile(artifacts);
        } finally {
            Files.deleteIfExists(temporary);
        }
    }

    /** Also keeps a refill from bringing the artifact back from a store that has yet to delete it. */
    synchronized boolean deleteArtifact(String digest, long minimumIdleSeconds) throws IOException {
        List<StoredArtifact> entries = listEntries(List.of(digest));
        if (!entries.isEmpty() && entries.getFirst().idleSeconds() < minimumIdleSeconds) {
            return false;
        }
        deletionNanosByDigest.put(digest, System.nanoTime());
        verdictsByDigest.remove(digest);
        if (entries.isEmpty()) {
            return false;
        }
        Files.delete(getContentFile(digest));
        Files.deleteIfExists(getChecksumFile(digest));
        Files.deleteIfExists(getManifestFile(digest));
        syncFile(artifacts);
        return true;
    }

    /** Must be called only while no refill is planned or running, because one may rest on a listing of any age. */
    synchronized void forgetFinishedDeletions() {
        deletionNanosByDigest.values().removeIf(nanos -> System.nanoTime() - nanos > DELETION_NANOS);
    }

    /** Returns false while the artifact is being pushed, or if it has just been deleted. */
    synchronized boolean acceptsRefill(String digest) {
        return !deletionNanosByDigest.containsKey(digest)
                && openUploads.stream().noneMatch(upload -> upload.digest.equals(digest));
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
        Upload upload = new Upload(digest, new ManifestBuilder(sizeBytes));
        openUploads.add(upload);
        return upload;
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
        private final Path manifestFile = Path.of(contentFile + ".manifest");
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

        /** Makes the artifact durable with an idle time of 0, and returns its manifest. */
        ChunkManifest commitPush() throws IOException {
            ChunkManifest manifest = syncFiles(FileTime.from(Instant.now()));
            moveFiles();
            syncFile(artifacts);
            return manifest;
        }

        /**
         * Makes another store's copy durable, unless the artifact has been deleted meanwhile. It keeps that store's
         * {@code useTime}, unless this one knows a later one.
         */
        void commitRefill(FileTime useTime) throws IOException {
            syncFiles(useTime);
            synchronized (StoreDirectory.this) {
                if (deletionNanosByDigest.containsKey(digest)) {
                    return;
                }
                FileTime ownTime =
                        FileTime.fromMillis(getManifestFile(digest).toFile().lastModified());
                if (ownTime.compareTo(useTime) > 0) {
                    syncFile(Files.setLastModifiedTime(manifestFile, ownTime));
                }
                moveFiles();
            }
            syncFile(artifacts);
        }

        /** Throws {@link InvalidInputException} if the content has another digest. */
        private ChunkManifest syncFiles(FileTime useTime) throws IOException {
            ChunkManifest manifest = builder.buildManifest();
            if (!manifest.getArtifact().getDigest().equals(digest)) {
                throw new InvalidInputException("the uploaded content has digest "
                        + manifest.getArtifact().getDigest() + "; expected " + digest);
            }
            content.force(true);
            syncFile(Files.setLastModifiedTime(Files.write(manifestFile, manifest.copyEncoded()), useTime));
            syncFile(Files.write(
                    checksumFile, manifest.getArtifact().getManifestHash().toByteArray()));
            return manifest;
        }

        private void moveFiles() throws IOException {
            synchronized (StoreDirectory.this) {
                // The content comes last and is deleted first, so a crash leaves at most small files behind.
                Files.move(manifestFile, getManifestFile(digest), ATOMIC_MOVE);
                Files.move(checksumFile, getChecksumFile(digest), ATOMIC_MOVE);
                Files.move(contentFile, getContentFile(digest), ATOMIC_MOVE);
                verdictsByDigest.put(digest, new Verdict(readState(digest), true, System.nanoTime()));
            }
        }

        @Override
        public void close() throws IOException {
            openUploads.remove(this);
            content.close();
            Files.deleteIfExists(contentFile);
            Files.deleteIfExists(manifestFile);
            Files.deleteIfExists(checksumFile);
        }
    }
}
