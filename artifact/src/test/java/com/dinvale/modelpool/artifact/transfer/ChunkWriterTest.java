package com.dinvale.modelpool.artifact.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.artifact.ManifestBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkWriterTest {
    @ParameterizedTest
    @ValueSource(ints = {(32 << 20) - 1, 32 << 20, (32 << 20) + 1, 33 << 20, (34 << 20) - 1})
    void paddingNeverOverwritesAChunkOrExtendsTheFile(int sizeBytes, @TempDir Path directory) throws IOException {
        Random random = new Random(sizeBytes);
        byte[] content = new byte[sizeBytes];
        random.nextBytes(content);
        ChunkManifest manifest = ManifestBuilder.computeManifest(new ByteArrayInputStream(content), sizeBytes);
        List<Integer> indexes = new ArrayList<>(
                IntStream.range(0, manifest.getChunkCount()).boxed().toList());
        Collections.shuffle(indexes, random);
        indexes.add(indexes.getFirst());

        Path file = directory.resolve("artifact");
        try (ChunkWriter writer = new ChunkWriter(file, manifest, new PagePrefaulter(() -> {}, () -> true))) {
            for (int index : indexes) {
                writer.writeChunk(
                        index,
                        ByteBuffer.wrap(content, (int) manifest.getChunkOffset(index), manifest.getChunkLength(index)));
            }
            assertThat(writer.getAllocatedBytes())
                    .isEqualTo((long) manifest.getChunkCount() * manifest.getChunkBytes());
        }
        assertThat(Arrays.mismatch(Files.readAllBytes(file), content)).isEqualTo(-1);
    }
}
