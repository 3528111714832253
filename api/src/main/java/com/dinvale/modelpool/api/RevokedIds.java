package com.dinvale.modelpool.api;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The list {@code Policy.revoked_digest_ids}: the newest {@link #MAX_COUNT} ids. Immutable; an append copies one chunk. */
public final class RevokedIds {
    public static final int MAX_REVOCATIONS = 50_000;

    /** A revocation has two ids. */
    static final int MAX_COUNT = 2 * MAX_REVOCATIONS;

    static final RevokedIds NONE = new RevokedIds(new long[0][], new long[0]);

    private static final int CHUNK_LENGTH = 128;

    /** The first one may begin with ids that are no longer among the newest. */
    private final long[][] fullChunks;

    private final long[] lastChunk;

    private RevokedIds(long[][] fullChunks, long[] lastChunk) {
        this.fullChunks = fullChunks;
        this.lastChunk = lastChunk;
    }

    private int countStored() {
        return fullChunks.length * CHUNK_LENGTH + lastChunk.length;
    }

    int getCount() {
        return Math.min(countStored(), MAX_COUNT);
    }

    private long getId(int index) {
        int offset = index + countStored() - getCount();
        return (offset / CHUNK_LENGTH < fullChunks.length ? fullChunks[offset / CHUNK_LENGTH] : lastChunk)
                [offset % CHUNK_LENGTH];
    }

    /** Returns the ids from {@code firstIndex} on, oldest first. */
    LongStream streamIds(int firstIndex) {
        return IntStream.range(firstIndex, getCount()).mapToLong(this::getId);
    }

    RevokedIds appendIds(List<Long> addedIds) {
        if (addedIds.isEmpty()) {
            return this;
        }
        long[] ids = LongStream.concat(
                        Arrays.stream(lastChunk), addedIds.stream().mapToLong(Long::longValue))
                .toArray();
        int addedChunkCount = ids.length / CHUNK_LENGTH;
        long[][] chunks = fullChunks;
        if (addedChunkCount > 0) {
            chunks = Arrays.copyOf(fullChunks, fullChunks.length + addedChunkCount);
            for (int index = 0; index < addedChunkCount; index++) {
                chunks[fullChunks.length + index] =
                        Arrays.copyOfRange(ids, index * CHUNK_LENGTH, (index + 1) * CHUNK_LENGTH);
            }
            chunks = Arrays.copyOfRange(
                    chunks, Math.max(0, chunks.length - Math.ceilDiv(MAX_COUNT, CHUNK_LENGTH)), chunks.length);
        }
        return new RevokedIds(chunks, Arrays.copyOfRange(ids, addedChunkCount * CHUNK_LENGTH, ids.length));
    }

    /** Returns the shortest list with which {@link #appendIds} turns {@code base} into these ids, or else all of them. */
    List<Long> listAddedIds(RevokedIds base) {
        int retainedCount = Math.min(getCount(), base.getCount());
        while (retainedCount > 0 && !equals(base) && !beginsWithEndOf(base, retainedCount)) {
            retainedCount--;
        }
        return streamIds(retainedCount).boxed().toList();
    }

    private boolean beginsWithEndOf(RevokedIds base, int count) {
        for (int index = 0; index < count; index++) {
            if (getId(index) != base.getId(base.getCount() - count + index)) {
                return false;
            }
        }
        return true;
    }
}
