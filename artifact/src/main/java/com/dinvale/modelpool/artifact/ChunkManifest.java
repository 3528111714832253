package com.dinvale.modelpool.artifact;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * An artifact's size, digest and the SHA-256 of each chunk. Approval records the SHA-256 of its encoding, so a worker can
 * verify any chunk by itself. Immutable.
 *
 * <p>Encoding, big-endian: magic, format version, chunk size (4 bytes each), size (8), the file's SHA-256, the chunks'.
 */
public final class ChunkManifest {
    public static final long MAX_ARTIFACT_BYTES = 256L << 30;
    static final int MAGIC = 0x4d50434d;
    static final int FORMAT_VERSION = 1;
    static final int HASH_BYTES = 32;
    static final int HEADER_BYTES = 20 + HASH_BYTES;
    private static final int MIN_CHUNK_BYTES = 128 << 10;
    private static final int MAX_CHUNK_BYTES = 1 << 20;
    private static final int TARGET_CHUNK_COUNT = 32;
    public static final int MAX_CHUNK_COUNT = (int) (MAX_ARTIFACT_BYTES / MAX_CHUNK_BYTES);
    public static final int MAX_ENCODED_BYTES = HEADER_BYTES + MAX_CHUNK_COUNT * HASH_BYTES;

    private final byte[] encoded;
    private final int chunkBytes;
    private final ApprovedArtifact artifact;

    /** Takes ownership of {@code encoded}; throws {@link OperationFailedException} if it is malformed. */
    public ChunkManifest(byte[] encoded) {
        ByteBuffer buffer = ByteBuffer.wrap(encoded);
        if (encoded.length < HEADER_BYTES || buffer.getInt() != MAGIC || buffer.getInt() != FORMAT_VERSION) {
            throw new OperationFailedException("the chunk manifest is not of format version " + FORMAT_VERSION);
        }
        chunkBytes = buffer.getInt();
        long sizeBytes = buffer.getLong();
        if (sizeBytes < 0
                || sizeBytes > MAX_ARTIFACT_BYTES
                || chunkBytes != selectChunkBytes(sizeBytes)
                || encoded.length != computeEncodedBytes(sizeBytes)) {
            throw new OperationFailedException("a chunk manifest of " + encoded.length + " bytes does not match size "
                    + sizeBytes + " and chunk size " + chunkBytes);
        }
        this.encoded = encoded;
        artifact = ApprovedArtifact.newBuilder()
                .setDigest(Digests.formatDigest(Arrays.copyOfRange(encoded, buffer.position(), HEADER_BYTES)))
                .setSizeBytes(sizeBytes)
                .setManifestHash(ByteString.copyFrom(Digests.createSha256().digest(encoded)))
                .build();
    }

    /** Decodes a manifest, and throws unless it is the one that {@code approved} names. */
    public static ChunkManifest decodeApproved(byte[] encoded, ApprovedArtifact approved) {
        ChunkManifest manifest = new ChunkManifest(encoded);
        if (!manifest.artifact.equals(approved)) {
            throw new OperationFailedException(
                    "the chunk manifest of " + approved.getDigest() + " does not match the approved manifest hash");
        }
        return manifest;
    }

    /** Decodes a manifest that a store keeps under {@code digest}, and throws if it names another. */
    public static ChunkManifest decodeStored(byte[] encoded, String digest) {
        ChunkManifest manifest = new ChunkManifest(encoded);
        if (!manifest.artifact.getDigest().equals(digest)) {
            throw new OperationFailedException(
                    "the stored chunk manifest of " + digest + " is that of " + manifest.artifact.getDigest());
        }
        return manifest;
    }

    /** A chunk is a small fraction of its artifact, so that each forwarding hop adds little to the transfer time.
     * It is no smaller, because a chunk costs over 1 ms of CPU in a worker whose transfer code is still interpreted. */
    static int selectChunkBytes(long sizeBytes) {
        return Math.clamp(Long.highestOneBit(sizeBytes / TARGET_CHUNK_COUNT), MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    }

    static int computeEncodedBytes(long sizeBytes) {
        return HEADER_BYTES + (int) Math.ceilDiv(sizeBytes, selectChunkBytes(sizeBytes)) * HASH_BYTES;
    }

    public ApprovedArtifact getArtifact() {
        return artifact;
    }

    public byte[] copyEncoded() {
        return encoded.clone();
    }

    public int getChunkCount() {
        return (encoded.length - HEADER_BYTES) / HASH_BYTES;
    }

    public int getChunkBytes() {
        return chunkBytes;
    }

    /** Returns where chunk {@code index} starts; for the chunk count, the size of the artifact. */
    public long getChunkOffset(int index) {
        return Math.min((long) index * chunkBytes, artifact.getSizeBytes());
    }

    public int getChunkLength(int index) {
        return (int) (getChunkOffset(index + 1) - getChunkOffset(index));
    }

    /** Returns whether {@code data} is chunk {@code index}. Its position does not change. */
    public boolean verifyChunk(int index, ByteBuffer data) {
        MessageDigest hash = Digests.createSha256();
        hash.update(data.duplicate());
        int offset = HEADER_BYTES + index * HASH_BYTES;
        return Arrays.equals(hash.digest(), 0, HASH_BYTES, encoded, offset, offset + HASH_BYTES);
    }
}
