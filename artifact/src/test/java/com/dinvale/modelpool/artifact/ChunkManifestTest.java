package com.dinvale.modelpool.artifact;

import static org.assertj.core.api.Assertions.*;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.OperationFailedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ChunkManifestTest {
    private static ChunkManifest buildInRandomPieces(byte[] content, Random random) throws IOException {
        ManifestBuilder builder = new ManifestBuilder(content.length);
        for (int offset = 0; offset < content.length; ) {
            int length = Math.min(content.length - offset, random.nextInt(40_000));
            builder.addBytes(ByteBuffer.wrap(content, offset, length));
            offset += length;
        }
        return builder.buildManifest();
    }

    @Property(tries = 100, seed = "1")
    void acceptsExactlyTheChunksOfItsFile(@ForAll @IntRange(min = 1, max = 600_000) int sizeBytes, @ForAll long seed)
            throws IOException {
        Random random = new Random(seed);
        byte[] content = new byte[sizeBytes];
        random.nextBytes(content);
        ChunkManifest manifest = buildInRandomPieces(content, random);
        assertThat(manifest.getArtifact().getDigest())
                .isEqualTo(Digests.formatDigest(Digests.createSha256().digest(content)));

        int changedOffset = random.nextInt(sizeBytes);
        content[changedOffset] ^= 1;
        for (int index = 0; index < manifest.getChunkCount(); index++) {
            ByteBuffer chunk =
                    ByteBuffer.wrap(content, (int) manifest.getChunkOffset(index), manifest.getChunkLength(index));
            assertThat(manifest.verifyChunk(index, chunk)).isEqualTo(index != changedOffset / manifest.getChunkBytes());
        }
    }

    @Property(tries = 500, seed = "1")
    void refusesAnyChangedOrTruncatedEncoding(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        ChunkManifest manifest = buildInRandomPieces(new byte[300_000], random);
        byte[] changed = manifest.copyEncoded();
        changed[random.nextInt(changed.length)] ^= (byte) (1 + random.nextInt(255));
        byte[] truncated = Arrays.copyOf(manifest.copyEncoded(), random.nextInt(changed.length));
        for (byte[] encoded : new byte[][] {changed, truncated}) {
            assertThatThrownBy(() -> ChunkManifest.decodeApproved(encoded, manifest.getArtifact()))
                    .isInstanceOf(OperationFailedException.class);
        }
    }
}
