package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.Libc;
import com.dinvale.modelpool.api.OperationFailedException;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/**
 * A first-fit allocator for large tensors, in one range of addresses. A freed tensor's pages stay resident for the next
 * one, whatever its size, until {@link #releaseFreePages}. glibc either faults them in again for every request, or keeps
 * them where they cannot be released: journal/memory-limit.md. Only {@link #contains} is thread-safe.
 */
final class TensorHeap {
    /** glibc reuses smaller blocks well. */
    static final long MIN_TENSOR_BYTES = 64 << 10;

    private static final long UNIT_BYTES = Math.max(16 << 10, PageTable.PAGE_BYTES);

    /** Fragmentation needs addresses, but no memory. */
    private static final int ADDRESS_SPACE_FACTOR = 4;

    /** Covers the allowance for inputs. */
    private static final long SPARE_ADDRESS_BYTES = 16L << 30;

    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_PRIVATE_ANONYMOUS_NORESERVE = 0x4022;
    private static final int MADV_DONTNEED = 4;
    private static final MemorySegment MADVISE = Libc.findFunction("madvise");

    private final long address;
    private final int unitCount;
    private final BitSet allocatedUnits = new BitSet();

    /** The last unit of each tensor. */
    private final BitSet lastUnits = new BitSet();

    /** The allocated units, and the free ones whose pages have not been released. */
    private final BitSet heldUnits = new BitSet();

    private long heldBytes;

    TensorHeap(long memoryBytes) {
        unitCount = (int) Math.min(
                (ADDRESS_SPACE_FACTOR * memoryBytes + SPARE_ADDRESS_BYTES) / UNIT_BYTES, Integer.MAX_VALUE / 2);
        address = Libc.callWithArguments(
                Libc.findFunction("mmap"),
                0,
                unitCount * UNIT_BYTES,
                PROT_READ_WRITE,
                MAP_PRIVATE_ANONYMOUS_NORESERVE,
                -1);
        if (address == -1) {
            throw new OperationFailedException("cannot reserve " + unitCount * UNIT_BYTES
                    + " bytes of address space for tensors; check ulimit -v, ulimit -d and vm.overcommit_memory");
        }
    }

    boolean contains(long blockAddress) {
        return Long.compareUnsigned(blockAddress - address, unitCount * UNIT_BYTES) < 0;
    }

    /** Returns how much is resident once every allocated tensor has been written. */
    long getHeldBytes() {
        return heldBytes;
    }

    /** Returns by how much {@link #allocateBlock} would raise {@link #getHeldBytes}. */
    long countNewBytes(long byteCount) {
        int length = countUnits(byteCount);
        return countNewBytes(findFreeRange(length), length);
    }

    private long countNewBytes(int start, int length) {
        return heldUnits.nextClearBit(start) >= start + length
                ? 0
                : (length - heldUnits.get(start, start + length).cardinality()) * UNIT_BYTES;
    }

    /** Returns the size of the block for a tensor of {@code byteCount} bytes. */
    static long getBlockBytes(long byteCount) {
        return Math.ceilDiv(byteCount, UNIT_BYTES) * UNIT_BYTES;
    }

    private int countUnits(long byteCount) {
        return (int) Math.min(Math.ceilDiv(byteCount, UNIT_BYTES), unitCount + 1L);
    }

    private int findFreeRange(int length) {
        int start = allocatedUnits.nextClearBit(0);
        for (int end = allocatedUnits.nextSetBit(start);
                end >= 0 && end - start < length;
                end = allocatedUnits.nextSetBit(start)) {
            start = allocatedUnits.nextClearBit(end);
        }
        return start;
    }

    /** Returns the address of a page-aligned block, or 0 if the range has no space. */
    long allocateBlock(long byteCount) {
        int length = countUnits(byteCount);
        int start = findFreeRange(length);
        if (length > unitCount - start) {
            return 0;
        }
        heldBytes += countNewBytes(start, length);
        allocatedUnits.set(start, start + length);
        heldUnits.set(start, start + length);
        lastUnits.set(start + length - 1);
        return address + start * UNIT_BYTES;
    }

    /** Returns the size of the block. */
    long freeBlock(long blockAddress) {
        int start = (int) ((blockAddress - address) / UNIT_BYTES);
        int last = lastUnits.nextSetBit(start);
        lastUnits.clear(last);
        allocatedUnits.clear(start, last + 1);
        return (last + 1L - start) * UNIT_BYTES;
    }

    void releaseFreePages() {
        heldUnits.andNot(allocatedUnits);
        for (int start = heldUnits.nextSetBit(0); start >= 0; ) {
            int end = heldUnits.nextClearBit(start);
            long byteCount = (end - start) * UNIT_BYTES;
            Libc.callFunction(MADVISE, address + start * UNIT_BYTES, byteCount, MADV_DONTNEED, 0);
            heldBytes -= byteCount;
            start = heldUnits.nextSetBit(end);
        }
        heldUnits.clear();
        heldUnits.or(allocatedUnits);
    }
}
