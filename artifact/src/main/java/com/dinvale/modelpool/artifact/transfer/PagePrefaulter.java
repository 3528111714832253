package com.dinvale.modelpool.artifact.transfer;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.dinvale.modelpool.api.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves the first touch of page cache memory from the transfer loop to other threads. A virtual machine that returns free
 * memory to its host needs 2 to 7 s per GiB for that touch, and writes to one file cannot run in parallel.
 *
 * <p>The threads fault in anonymous huge pages. The loop frees one just before a write, and the kernel's per-CPU free list
 * hands it to that write. If it does not, the write is merely as slow as without this class. See journal/huge-pages.md.
 */
final class PagePrefaulter {
    static final int HUGE_PAGE_BYTES = 2 << 20;
    private static final int PAGE_COUNT = 16;
    private static final int MAX_THREAD_COUNT = 3;
    private static final long IDLE_TIMEOUT_SECONDS = 1;
    private static final int CPU_MASK_WORDS = 64;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;

    private static final MemorySegment MADVISE = Libc.findFunction("madvise");
    private static final MemorySegment MEMSET = Libc.findFunction("memset");
    private static final MemorySegment SCHED_GETAFFINITY = Libc.findFunction("sched_getaffinity");

    private final Runnable threadInitializer;
    private final BooleanSupplier cpuSpare;
    private final MemorySegment cpuMask = Arena.ofAuto().allocate(JAVA_LONG, CPU_MASK_WORDS);
    private final AtomicInteger threadCount = new AtomicInteger();
    private final BlockingQueue<Long> emptyAddresses = new LinkedBlockingQueue<>();
    private final Queue<Long> residentAddresses = new ConcurrentLinkedQueue<>();
    /** Is not faulted in again before the next call, because that could take the page from the write. */
    private @Nullable Long freedAddress;

    private boolean addressesReserved;

    /** {@code cpuSpare} tells whether the threads may run, because no budget meters their CPU time. */
    PagePrefaulter(Runnable threadInitializer, BooleanSupplier cpuSpare) {
        this.cpuSpare = cpuSpare;
        this.threadInitializer = threadInitializer;
    }

    /** Frees a page that has been touched, if one is ready. Called on the transfer loop; never waits. */
    void supplyPage() {
        // With one CPU nothing runs in parallel, and the extra work cost a critical model on the other CPU 10 ms at
        // p99.
        int maxThreadCount = Math.min(MAX_THREAD_COUNT, countPermittedCpus() - 1);
        if (maxThreadCount <= 0 || !cpuSpare.getAsBoolean()) {
            return;
        }
        if (!addressesReserved) {
            addressesReserved = true;
            reserveAddresses();
        }
        if (freedAddress != null) {
            emptyAddresses.add(freedAddress);
        }
        if (threadCount.get() < maxThreadCount) {
            threadCount.incrementAndGet();
            Thread.ofPlatform().name("artifact-pages").daemon().start(this::faultInPages);
        }
        freedAddress = freeResidentPage();
    }

    /** The calling thread's affinity changes with the worker's exclusive slots. */
    private int countPermittedCpus() {
        Libc.callFunction(SCHED_GETAFFINITY, 0, cpuMask.byteSize(), cpuMask.address(), 0);
        return BitSet.valueOf(cpuMask.toArray(JAVA_LONG)).cardinality();
    }

    /** Returns the memory that waits for a write. */
    long getResidentBytes() {
        return (long) residentAddresses.size() * HUGE_PAGE_BYTES;
    }

    /** The addresses stay reserved until the process exits; they take no memory between fetches. */
    private void reserveAddresses() {
        long byteCount = (long) PAGE_COUNT * HUGE_PAGE_BYTES;
        long start = Libc.callLongFunction(Libc.findFunction("aligned_alloc"), HUGE_PAGE_BYTES, byteCount, 0, 0);
        if (start != 0) {
            Libc.callFunction(MADVISE, start, byteCount, MADV_HUGEPAGE, 0);
            for (long offset = 0; offset < byteCount; offset += HUGE_PAGE_BYTES) {
                emptyAddresses.add(start + offset);
            }
        }
    }

    private @Nullable Long freeResidentPage() {
        Long address = residentAddresses.poll();
        if (address != null) {
            Libc.callFunction(MADVISE, address, HUGE_PAGE_BYTES, MADV_DONTNEED, 0);
        }
        return address;
    }

    private void faultInPages() {
        threadInitializer.run();
        Long address;
        try {
            while ((address = emptyAddresses.poll(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) != null) {
                // A fault in Java code would delay safepoints, and MADV_POPULATE_WRITE would block the JVM's mmap
                // calls.
                Libc.callFunction(MEMSET, address, 0, 1, 0);
                residentAddresses.add(address);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        threadCount.decrementAndGet();
        while (threadCount.get() == 0 && (address = freeResidentPage()) != null) {
            emptyAddresses.add(address);
        }
    }
}
