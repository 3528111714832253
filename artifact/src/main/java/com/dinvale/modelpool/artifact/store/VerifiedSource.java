package com.dinvale.modelpool.artifact.store;

import com.dinvale.modelpool.api.format.ByteSource;
import com.dinvale.modelpool.artifact.ChunkManifest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** An artifact's file, which returns only the bytes of chunks that match its manifest. Confined to one thread. */
final class VerifiedSource implements ByteSource {
    private final ByteSource file;
    private final ChunkManifest manifest;
    private byte[] chunk = new byte[0];
    private int chunkIndex = -1;
    private boolean failed;

    VerifiedSource(Path file, ChunkManifest manifest) {
        this.file = ByteSource.ofFile(file);
        this.manifest = manifest;
    }

    /** Returns whether a read has failed. A reader may have taken that for a malformed file, and have continued. */
    boolean hasFailed() {
        return failed;
    }

    @Override
    public long getSize() {
        return manifest.getArtifact().getSizeBytes();
    }

    private void loadChunk(int index) throws IOException {
        if (index == chunkIndex) {
            return;
        }
        try {
            byte[] bytes = file.readRange(manifest.getChunkOffset(index), manifest.getChunkLength(index));
            if (!manifest.verifyChunk(index, ByteBuffer.wrap(bytes))) {
                throw new IOException("chunk " + index + " of "
                        + manifest.getArtifact().getDigest() + " does not match its manifest");
            }
            chunk = bytes;
            chunkIndex = index;
        } catch (IOException e) {
            failed = true;
            throw e;
        }
    }

    @Override
    public InputStream openRange(long offset, long length) {
        return new InputStream() {
            private long position = offset;

            @Override
            public int read() throws IOException {
                byte[] value = new byte[1];
                return read(value, 0, 1) < 0 ? -1 : value[0] & 0xff;
            }

            @Override
            public int read(byte[] target, int targetOffset, int maxCount) throws IOException {
                if (maxCount == 0 || position >= getSize()) {
                    return maxCount == 0 ? 0 : -1;
                }
                loadChunk((int) (position / manifest.getChunkBytes()));
                int start = (int) (position % manifest.getChunkBytes());
                int count = Math.min(maxCount, chunk.length - start);
                System.arraycopy(chunk, start, target, targetOffset, count);
                position += count;
                return count;
            }

            @Override
            public long skip(long count) {
                long skipped = Math.max(0, Math.min(count, getSize() - position));
                position += skipped;
                return skipped;
            }
        };
    }
}
