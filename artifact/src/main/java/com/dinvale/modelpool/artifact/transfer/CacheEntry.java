package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.artifact.FileSlices;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One artifact on a worker's disk: {@code HEX.partial} or, if it is large, a file without a name while it is fetched, then {@code HEX} and {@code HEX.manifest}.
 * Nothing is fsynced, because every chunk that is read from the file is verified before its use. Confined to the transfer loop.
 */
final class CacheEntry {
    static final String MANIFEST_SUFFIX = ".manifest";
    static final String PARTIAL_SUFFIX = ".partial";
    private static final ChunkListener NO_LISTENER = (approved, index, data) -> {};
    private static final Logger LOG = LoggerFactory.getLogger(CacheEntry.class);

    /** Follows the content of an entry. */
    interface Subscriber {
        void onManifest(ChunkManifest manifest);

        /** {@code announced} is false if the peer is to get this chunk through other peers. */
        void onChunk(int index, boolean announced);

        void onDiscarded();
    }

    /** Follows a fetch, which writes only verified chunks. */
    interface ChunkListener {
        /** The chunk has been written. The receiver must retain {@code data} to use it after the call. */
        void onChunk(ChunkManifest manifest, int index, ByteBuf data);

        /** The file is complete and no longer open for writing. One without a name gets that next. */
        default void onFileWritten() {}
    }

    private final String digest;
    private final long sizeBytes;
    /** The paths are not kept, because a cache may have 200,000 entries. */
    private final Path directory;

    private final BitSet writtenChunks = new BitSet(0);
    private final List<Subscriber> subscribers = new ArrayList<>();
    private @Nullable ChunkManifest manifest;
    private @Nullable ChunkWriter writer;
    private @Nullable UnnamedFile unnamedFile;
    private ChunkListener chunkListener = NO_LISTENER;
    private boolean complete;
    private boolean damaged;
    private boolean prefetched;

    CacheEntry(Path directory, String digest, long sizeBytes, boolean complete) {
        this.digest = digest;
        this.sizeBytes = sizeBytes;
        this.complete = complete;
        this.directory = directory;
    }

    private Path resolvePath(String suffix) {
        return directory.resolve(Digests.getHex(digest) + suffix);
    }

    String getDigest() {
        return digest;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    Path getFile() {
        return complete ? resolvePath("") : unnamedFile != null ? unnamedFile.getPath() : resolvePath(PARTIAL_SUFFIX);
    }

    Path getDirectory() {
        return directory;
    }

    /** Returns whether only the fetch can write to the file. */
    boolean isUnnamed() {
        return unnamedFile != null;
    }

    boolean isComplete() {
        return complete;
    }

    /** Returns whether the file has been found corrupt while a replica uses it. */
    boolean isDamaged() {
        return damaged;
    }

    /** Returns whether a prefetch has brought the file, and no replica has loaded it since. */
    boolean isPrefetched() {
        return prefetched;
    }

    void setPrefetched(boolean next) {
        prefetched = next;
    }

    boolean hasChunk(int index) {
        return complete || writtenChunks.get(index);
    }

    /** Returns the chunks written so far, which the caller must not modify. */
    BitSet getWrittenChunks() {
        return writtenChunks;
    }

    /** Returns the bytes that the fetch has yet to take from the disk's free space. */
    long getUnwrittenBytes() {
        return complete ? 0 : Math.max(0, sizeBytes - (writer == null ? 0 : writer.getAllocatedBytes()));
    }

    /** Returns null until a fetch has obtained the manifest. */
    @Nullable
    ChunkManifest findManifest() throws IOException {
        if (manifest == null && complete) {
            try {
                manifest = new ChunkManifest(Files.readAllBytes(resolvePath(MANIFEST_SUFFIX)));
            } catch (OperationFailedException e) {
                throw new IOException(e.getMessage(), e);
            }
        }
        return manifest;
    }

    void setChunkListener(ChunkListener listener) {
        chunkListener = listener;
    }

    /** Reads one chunk of a whole or partial entry. */
    ByteBuf readChunk(ChunkManifest approved, int index) throws IOException {
        try (FileChannel source = FileChannel.open(getFile())) {
            return FileSlices.readSlice(
                    ByteBufAllocator.DEFAULT, source, approved.getChunkOffset(index), approved.getChunkLength(index));
        }
    }

    void startWriting(ChunkManifest approved, PagePrefaulter prefaulter) throws IOException {
        closeUnnamedFile();
        unnamedFile = sizeBytes >= MappedFile.MIN_BYTES ? UnnamedFile.tryCreate(getDirectory(), sizeBytes) : null;
        writer = new ChunkWriter(
                unnamedFile != null ? unnamedFile.getPath() : Files.createFile(resolvePath(PARTIAL_SUFFIX)),
                approved,
                prefaulter);
        manifest = approved;
        List.copyOf(subscribers).forEach(subscriber -> subscriber.onManifest(approved));
    }

    /**
     * Writes a verified chunk; may be repeated after a failure. A chunk {@code fromStore} is announced to one peer only, so that
     * the swarm's only origin does not spend its link on duplicates.
     */
    void writeChunk(int index, ByteBuf data, boolean fromStore) throws IOException {
        if (writer == null || manifest == null) {
            throw new IllegalStateException(digest + " is not open for writing");
        }
        writer.writeChunk(index, data.nioBuffer());
        chunkListener.onChunk(manifest, index, data);
        if (!writtenChunks.get(index) && writtenChunks.cardinality() + 1 == manifest.getChunkCount()) {
            Files.write(resolvePath(MANIFEST_SUFFIX), manifest.copyEncoded());
            closeWriter();
            chunkListener.onFileWritten();
            if (unnamedFile != null) {
                unnamedFile.linkTo(resolvePath(""));
                closeUnnamedFile();
            } else {
                Files.move(resolvePath(PARTIAL_SUFFIX), resolvePath(""), StandardCopyOption.ATOMIC_MOVE);
            }
            complete = true;
        }
        writtenChunks.set(index);
        List<Subscriber> current = List.copyOf(subscribers);
        for (int position = 0; position < current.size(); position++) {
            current.get(position).onChunk(index, !fromStore || complete || position == index / 2 % current.size());
        }
    }

    private void closeUnnamedFile() {
        if (unnamedFile != null) {
            unnamedFile.close();
            unnamedFile = null;
        }
    }

    private void closeWriter() throws IOException {
        ChunkWriter closing = writer;
        writer = null;
        if (closing != null) {
            closing.close();
        }
    }

    /** Frees the memory that only a load or a peer needs. */
    void forgetManifest() {
        if (complete && subscribers.isEmpty()) {
            manifest = null;
            chunkListener = NO_LISTENER;
        }
    }

    /** Records the time of use, so that the order of eviction survives a restart. */
    void touchFile() {
        try {
            Files.setLastModifiedTime(resolvePath(""), FileTime.from(Instant.now()));
        } catch (IOException e) {
            LOG.debug("cannot set the modification time of {}", digest, e);
        }
    }

    List<Subscriber> getSubscribers() {
        return subscribers;
    }

    void markDamaged() {
        damaged = true;
        List.copyOf(subscribers).forEach(Subscriber::onDiscarded);
    }

    void deleteFiles() {
        markDamaged();
        closeUnnamedFile();
        try {
            closeWriter();
            for (Path path : List.of(resolvePath(""), resolvePath(PARTIAL_SUFFIX), resolvePath(MANIFEST_SUFFIX))) {
                Files.deleteIfExists(path);
            }
        } catch (IOException e) {
            LOG.warn("cannot delete the cached files of {}: {}", digest, e.toString());
        }
    }
}
