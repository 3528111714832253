package com.dinvale.modelpool.api;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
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

    private int getOffset(int index) {
        return index + countStored() - getCount();
    }

    private long[] getChunk(int offset) {
        return offset / CHUNK_LENGTH < fullChunks.length ? fullChunks[offset / CHUNK_LENGTH] : lastChunk;
    }

    private long getId(int index) {
        return getChunk(getOffset(index))[getOffset(index) % CHUNK_LENGTH];
    }

    OptionalLong findAny(Set<Long> ids) {
        // The ids are hashes, so one bit for each rules out nearly every other.
        long mask = ids.stream().mapToLong(id -> 1L << id).reduce(0, (first, second) -> first | second);
        for (int offset = getOffset(0); mask != 0 && offset < countStored(); ) {
            long[] chunk = getChunk(offset);
            for (int index = offset % CHUNK_LENGTH; index < chunk.length; index++, offset++) {
                if ((mask >>> chunk[index] & 1) != 0 && ids.contains(chunk[index])) {
                    return OptionalLong.of(chunk[index]);
                }
            }
        }
        return OptionalLong.empty();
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
        for (int index = 0; index < count; ) {
            int offset = getOffset(index);
            int baseOffset = base.getOffset(base.getCount() - count + index);
            int start = offset % CHUNK_LENGTH;
            int baseStart = baseOffset % CHUNK_LENGTH;
            int length = Math.min(count - index, CHUNK_LENGTH - Math.max(start, baseStart));
            if (!Arrays.equals(
                    getChunk(offset),
                    start,
                    start + length,
                    base.getChunk(baseOffset),
                    baseStart,
                    baseStart + length)) {
                return false;
            }
            index += length;
        }
        return true;
    }
}
