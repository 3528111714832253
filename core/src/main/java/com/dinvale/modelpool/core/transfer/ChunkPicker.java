package com.dinvale.modelpool.core.transfer;

import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses which chunks of one artifact to request next. A chunk that it has handed out is not chosen again. */
public final class ChunkPicker {
    private static final int RAREST_CANDIDATES = 4;

    private final int chunkCount;
    private final BitSet unassigned = new BitSet();
    /** The other halves of the aligned pairs of which {@link #pickRare} has picked one chunk. */
    private final BitSet siblings = new BitSet();

    /** Consecutive chunks. */
    public record Range(int firstIndex, int count) {}

    public ChunkPicker(int chunkCount) {
        this.chunkCount = chunkCount;
        unassigned.set(0, chunkCount);
    }

    /** Picks in file order. A source that is itself fetching in that order can serve these soonest. */
    public @Nullable Range pickInOrder(int maxCount) {
        return unassigned.isEmpty() ? null : assignRun(unassigned, unassigned.nextSetBit(0), maxCount);
    }

    /**
     * Picks random chunks that no peer has, for a swarm's reader of the store. It reads part {@code stripeIndex} of
     * {@code stripeCount}, so that the readers together bring in one copy.
     */
    public @Nullable Range pickAbsent(
            List<BitSet> peerChunks, int stripeIndex, int stripeCount, int maxCount, RandomGenerator random) {
        BitSet candidates = (BitSet) unassigned.clone();
        candidates.clear(0, getStripeStart(stripeIndex, stripeCount));
        candidates.clear(getStripeStart(stripeIndex + 1, stripeCount), chunkCount);
        peerChunks.forEach(candidates::andNot);
        return candidates.isEmpty() ? null : assignRun(candidates, drawIndex(candidates, random), maxCount);
    }

    private int getStripeStart(int stripeIndex, int stripeCount) {
        return (int) ((long) chunkCount * stripeIndex / stripeCount);
    }

    /**
     * Picks, from a few random chunks, the one that the fewest peers have, so that peers have something to trade. The
     * other chunk of its aligned pair comes next: both share a huge page, which is written to disk twice if they arrive
     * far apart.
     *
     * @param offered what the source has; null for everything
     */
    public @Nullable Range pickRare(@Nullable BitSet offered, List<BitSet> peerChunks, RandomGenerator random) {
        BitSet candidates = (BitSet) unassigned.clone();
        if (offered != null) {
            candidates.and(offered);
        }
        if (candidates.isEmpty()) {
            return null;
        }
        siblings.and(unassigned);
        for (int index = siblings.nextSetBit(0); index >= 0; index = siblings.nextSetBit(index + 1)) {
            if (candidates.get(index)) {
                return assignRun(candidates, index, 1);
            }
        }
        int best = -1;
        int bestHolderCount = Integer.MAX_VALUE;
        for (int attempt = 0; attempt < RAREST_CANDIDATES; attempt++) {
            int index = drawIndex(candidates, random);
            int holderCount = 0;
            for (BitSet chunks : peerChunks) {
                holderCount += chunks.get(index) ? 1 : 0;
            }
            if (holderCount < bestHolderCount) {
                best = index;
                bestHolderCount = holderCount;
            }
        }
        siblings.set(best ^ 1);
        return assignRun(candidates, best, 1);
    }

    /** Draws the first candidate from a random pair on. */
    private int drawIndex(BitSet candidates, RandomGenerator random) {
        int index = candidates.nextSetBit(random.nextInt(chunkCount) & ~1);
        return index >= 0 ? index : candidates.nextSetBit(0);
    }

    private Range assignRun(BitSet candidates, int first, int maxCount) {
        int count = Math.min(maxCount, candidates.nextClearBit(first) - first);
        unassigned.clear(first, first + count);
        return new Range(first, count);
    }

    /** Takes back chunks that their source did not deliver. */
    public void returnChunks(BitSet chunks) {
        unassigned.or(chunks);
    }
}
