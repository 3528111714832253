package com.dinvale.modelpool.artifact;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/** Computes an artifact's digest and its chunk hashes from the same bytes, which binds the one to the other. */
public final class ManifestBuilder {
    private final MessageDigest fileHash = Digests.createSha256();
    private final MessageDigest chunkHash = Digests.createSha256();
    private final long sizeBytes;
    private final int chunkBytes;
    private final ByteBuffer encoded;
    private long offset;

    public ManifestBuilder(long sizeBytes) {
        if (sizeBytes < 0 || sizeBytes > ChunkManifest.MAX_ARTIFACT_BYTES) {
            throw new InvalidInputException(
                    "an artifact has " + sizeBytes + " bytes; the limit is " + ChunkManifest.MAX_ARTIFACT_BYTES);
        }
        this.sizeBytes = sizeBytes;
        chunkBytes = ChunkManifest.selectChunkBytes(sizeBytes);
        encoded = ByteBuffer.allocate(ChunkManifest.computeEncodedBytes(sizeBytes));
        encoded.putInt(ChunkManifest.MAGIC).putInt(ChunkManifest.FORMAT_VERSION);
        encoded.putInt(chunkBytes).putLong(sizeBytes).position(ChunkManifest.HEADER_BYTES);
    }

    /** Reads {@code input} to its end, which must come after {@code sizeBytes}. */
    public static ChunkManifest computeManifest(InputStream input, long sizeBytes) throws IOException {
        ManifestBuilder builder = new ManifestBuilder(sizeBytes);
        byte[] buffer = new byte[256 << 10];
        for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
            builder.addBytes(ByteBuffer.wrap(buffer, 0, count));
        }
        return builder.buildManifest();
    }

    /** Reads and closes {@code content}, and throws {@link OperationFailedException} unless {@code recorded} describes it. */
    public static void verifyContent(InputStream content, ApprovedArtifact recorded) {
        try (content) {
            ApprovedArtifact actual =
                    computeManifest(content, recorded.getSizeBytes()).getArtifact();
            if (!actual.getDigest().equals(recorded.getDigest())) {
                throw new OperationFailedException("the stored content has digest " + actual.getDigest());
            }
            if (!actual.equals(recorded)) {
                throw new OperationFailedException("the stored chunk manifest does not match the content");
            }
        } catch (IOException e) {
            throw new OperationFailedException("cannot read the stored content: " + e.getMessage(), e);
        }
    }

    /** Hashes the remaining bytes of {@code data}, without changing its position. */
    public void addBytes(ByteBuffer data) throws IOException {
        if (data.remaining() > sizeBytes - offset) {
            throw new IOException("the content is longer than the expected " + sizeBytes + " bytes");
        }
        fileHash.update(data.duplicate());
        for (int position = data.position(); position < data.limit(); ) {
            int count = (int) Math.min(data.limit() - position, chunkBytes - offset % chunkBytes);
            chunkHash.update(data.slice(position, count));
            position += count;
            offset += count;
            if (offset % chunkBytes == 0 || offset == sizeBytes) {
                encoded.put(chunkHash.digest());
            }
        }
    }

    public ChunkManifest buildManifest() throws IOException {
        if (offset != sizeBytes) {
            throw new IOException("the content has " + offset + " bytes; expected " + sizeBytes);
        }
        encoded.put(ChunkManifest.HEADER_BYTES - ChunkManifest.HASH_BYTES, fileHash.digest());
        return new ChunkManifest(encoded.array());
    }
}
