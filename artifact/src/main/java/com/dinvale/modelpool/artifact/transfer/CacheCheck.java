package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.artifact.FileSlices;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Verifies a cached file against its approval, a chunk per loop iteration so that transfers go on meanwhile. */
final class CacheCheck {
    private static final int CONCURRENT_CHUNKS = 4;

    private final Scheduler scheduler;
    private final ChunkVerifier verifier;
    private final CacheEntry entry;
    private final Consumer<@Nullable String> callback;
    private int nextIndex;
    private int verifiedCount;
    private boolean ended;

    /** {@code callback} gets null if the file is intact, or else what is wrong with it. */
    CacheCheck(Scheduler scheduler, ChunkVerifier verifier, CacheEntry entry, Consumer<@Nullable String> callback) {
        this.scheduler = scheduler;
        this.verifier = verifier;
        this.entry = entry;
        this.callback = callback;
    }

    /** Reads one chunk of a whole or partial entry. */
    static ByteBuf readChunk(CacheEntry entry, ChunkManifest manifest, int index) throws IOException {
        try (FileChannel file = FileChannel.open(entry.getFile())) {
            return FileSlices.readSlice(
                    ByteBufAllocator.DEFAULT, file, manifest.getChunkOffset(index), manifest.getChunkLength(index));
        }
    }

    void startCheck(ApprovedArtifact approved) {
        try {
            ChunkManifest manifest = entry.findManifest();
            if (manifest == null || !manifest.getArtifact().equals(approved)) {
                endCheck("its chunk manifest is not the approved one");
            } else if (Files.size(entry.getFile()) != approved.getSizeBytes()) {
                endCheck("its size is not " + approved.getSizeBytes() + " bytes");
            } else {
                for (int count = 0; count < CONCURRENT_CHUNKS; count++) {
                    scheduler.schedule(0, () -> checkNextChunk(manifest));
                }
            }
        } catch (IOException e) {
            endCheck(e.toString());
        }
    }

    private void checkNextChunk(ChunkManifest manifest) {
        if (ended || nextIndex == manifest.getChunkCount()) {
            return;
        }
        int index = nextIndex++;
        ByteBuf data;
        try {
            data = readChunk(entry, manifest, index);
        } catch (IOException e) {
            endCheck(e.toString());
            return;
        }
        try {
            verifier.verifyChunk(manifest, index, data, valid -> {
                if (!valid) {
                    endCheck("chunk " + index + " does not match its approved hash");
                } else if (++verifiedCount == manifest.getChunkCount()) {
                    endCheck(null);
                } else {
                    scheduler.schedule(0, () -> checkNextChunk(manifest));
                }
            });
        } finally {
            data.release();
        }
    }

    private void endCheck(@Nullable String damage) {
        if (!ended) {
            ended = true;
            callback.accept(damage);
        }
    }

    void cancel() {
        ended = true;
    }
}
