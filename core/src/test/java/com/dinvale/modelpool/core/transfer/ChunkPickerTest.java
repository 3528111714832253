package com.dinvale.modelpool.core.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChunkPickerTest {
    @Test
    void storeReaderPicksOnlyChunksThatNoPeerHas() {
        ChunkPicker picker = new ChunkPicker(64);
        Random random = new Random(1);
        List<BitSet> peerChunks = List.of(BitSet.valueOf(new long[] {0xFF0FL}), BitSet.valueOf(new long[] {7L << 40}));
        BitSet picked = new BitSet();
        for (ChunkPicker.Range range; (range = picker.pickAbsent(peerChunks, 0, 1, 2, random)) != null; ) {
            picked.set(range.firstIndex(), range.firstIndex() + range.count());
        }
        assertThat(picked.toLongArray()).containsExactly(~(0xFF0FL | 7L << 40));
        assertThat(picker.pickInOrder(8)).isEqualTo(new ChunkPicker.Range(0, 4));
    }

    @Test
    void stripesCoverEveryChunkOnce() {
        Random random = new Random(1);
        int[] pickCounts = new int[61];
        for (int stripeIndex = 0; stripeIndex < 7; stripeIndex++) {
            ChunkPicker picker = new ChunkPicker(pickCounts.length);
            for (ChunkPicker.Range range; (range = picker.pickAbsent(List.of(), stripeIndex, 7, 4, random)) != null; ) {
                for (int offset = 0; offset < range.count(); offset++) {
                    pickCounts[range.firstIndex() + offset]++;
                }
            }
        }
        assertThat(pickCounts).containsOnly(1);
    }

    @Test
    void picksBothChunksOfAPairInSuccession() {
        int chunkCount = 101;
        ChunkPicker picker = new ChunkPicker(chunkCount);
        Random random = new Random(1);
        BitSet picked = new BitSet();
        int expectedIndex = -1;
        for (int count = 0; count < chunkCount; count++) {
            int index = Objects.requireNonNull(picker.pickRare(null, List.of(), random))
                    .firstIndex();
            if (expectedIndex >= 0) {
                assertThat(index).isEqualTo(expectedIndex);
            }
            picked.set(index);
            expectedIndex = (index ^ 1) < chunkCount && !picked.get(index ^ 1) ? index ^ 1 : -1;
        }
        assertThat(picked.cardinality()).isEqualTo(chunkCount);
        assertThat(picker.pickRare(null, List.of(), random)).isNull();
    }
}
