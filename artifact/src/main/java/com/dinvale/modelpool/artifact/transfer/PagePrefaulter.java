package com.dinvale.modelpool.artifact.transfer;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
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

    private final Runnable threadInitializer;
    private final MemorySegment cpuMask = Arena.ofAuto().allocate(JAVA_LONG, CPU_MASK_WORDS);
    private final AtomicInteger threadCount = new AtomicInteger();
    private final BlockingQueue<Long> emptyAddresses = new LinkedBlockingQueue<>();
    private final Queue<Long> residentAddresses = new ConcurrentLinkedQueue<>();
    /** Is not faulted in again before the next call, because that could take the page from the write. */
    private @Nullable Long freedAddress;

    private boolean addressesReserved;

    PagePrefaulter(Runnable threadInitializer) {
        this.threadInitializer = threadInitializer;
    }

    /** Frees a page that has been touched, if one is ready. Called on the transfer loop; never waits. */
    void supplyPage() {
        // With one CPU nothing runs in parallel, and the extra work cost a critical model on the other CPU 10 ms at
        // p99.
        int maxThreadCount = Math.min(MAX_THREAD_COUNT, countPermittedCpus() - 1);
        if (maxThreadCount <= 0) {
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
        Libc.callFunction(Libc.SCHED_GETAFFINITY, 0, cpuMask.byteSize(), cpuMask.address());
        return BitSet.valueOf(cpuMask.toArray(JAVA_LONG)).cardinality();
    }

    /** Returns the memory that waits for a write. */
    long getResidentBytes() {
        return (long) residentAddresses.size() * HUGE_PAGE_BYTES;
    }

    /** The addresses stay reserved until the process exits; they take no memory between fetches. */
    private void reserveAddresses() {
        long byteCount = (long) PAGE_COUNT * HUGE_PAGE_BYTES;
        long start = Libc.callFunction(Libc.ALIGNED_ALLOC, HUGE_PAGE_BYTES, byteCount, 0);
        if (start != 0) {
            Libc.callFunction(Libc.MADVISE, start, byteCount, MADV_HUGEPAGE);
            for (long offset = 0; offset < byteCount; offset += HUGE_PAGE_BYTES) {
                emptyAddresses.add(start + offset);
            }
        }
    }

    private @Nullable Long freeResidentPage() {
        Long address = residentAddresses.poll();
        if (address != null) {
            Libc.callFunction(Libc.MADVISE, address, HUGE_PAGE_BYTES, MADV_DONTNEED);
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
                Libc.callFunction(Libc.MEMSET, address, 0, 1);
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

    /** Is initialized only in a worker that fetches a large artifact, because linking takes tens of milliseconds. */
    @SuppressWarnings("restricted")
    private static final class Libc {
        static final MemorySegment ALIGNED_ALLOC = findFunction("aligned_alloc");
        static final MemorySegment MADVISE = findFunction("madvise");
        static final MemorySegment MEMSET = findFunction("memset");
        static final MemorySegment SCHED_GETAFFINITY = findFunction("sched_getaffinity");
        private static final MethodHandle CALL =
                Linker.nativeLinker().downcallHandle(FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

        private static MemorySegment findFunction(String name) {
            return Linker.nativeLinker().defaultLookup().findOrThrow(name);
        }

        static long callFunction(MemorySegment function, long first, long second, long third) {
            try {
                return (long) CALL.invokeExact(function, first, second, third);
            } catch (Throwable e) {
                throw new AssertionError("a native call cannot throw", e);
            }
        }
    }
}
