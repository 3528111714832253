package com.dinvale.modelpool.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What the processes of a program keep resident together, and their limit. Pages of files on a disk do not count, because
 * the kernel can take them back. Any thread may add and remove inputs; one thread measures.
 */
final class ProgramMemory {
    /** The search for files in memory takes about this part of one CPU, unless its longest period needs more. */
    private static final int FILE_SEARCH_COST_DIVISOR = 200;

    private static final long MAX_FILE_SEARCH_PERIOD_NANOS = 100_000_000;

    private final @Nullable Path homeDirectoryInMemory;
    private final AtomicLong inputBytes = new AtomicLong();

    /** The largest {@link #inputBytes} since the previous measurement. */
    private final AtomicLong recentInputBytes = new AtomicLong();

    private long allowanceBytes;

    /** What was in use at the last measurement without an allowance. */
    private long baselineBytes;

    private long usedBytes;
    private long fileBytes;
    private long nextFileSearchNanos = System.nanoTime();
    private long fileSearchCpuNanos = -1;
    private boolean fileBytesOutdated;

    ProgramMemory(Path homeDirectory) {
        homeDirectoryInMemory = isInMemory(homeDirectory) ? homeDirectory : null;
    }

    private static boolean isInMemory(Path directory) {
        try {
            return Files.getFileStore(directory).type().equals("tmpfs");
        } catch (IOException e) {
            // In a chroot, its mount may not be listed.
            return false;
        }
    }

    void addInputs(long byteCount) {
        recentInputBytes.accumulateAndGet(inputBytes.addAndGet(byteCount), Math::max);
    }

    void removeInputs(long byteCount) {
        inputBytes.addAndGet(-byteCount);
    }

    long getUsedBytes() {
        return usedBytes;
    }

    /** Returns whether a measurement is due although the program has not run since the previous one. */
    boolean isMeasurementDue() {
        return fileBytesOutdated && System.nanoTime() - nextFileSearchNanos >= 0;
    }

    /** Returns how much more the processes may use, which is negative beyond the limit. {@code treeCpuNanos} is from {@link BackgroundCpuBudget#readCpuNanos}. */
    long measureAvailableBytes(List<Integer> pids, List<String> statuses, long treeCpuNanos) {
        updateFileBytes(pids, treeCpuNanos);
        usedBytes = sumBytes(statuses, "RssAnon", "RssShmem");
        // Read afterwards, so that no sample has the copies of an input without its allowance.
        long currentAllowanceBytes = ModelProtocol.REQUEST_COPY_COUNT * takeRecentInputBytes();
        if (usedBytes > ProcessMemory.getBudgetBytes() && pids.size() > 1) {
            // That sum counts the pages that forked processes share more than once. This one is slow to read.
            usedBytes = sumBytes(
                    pids.stream()
                            .map(pid -> ProcessTree.readFile(pid, "smaps_rollup"))
                            .toList(),
                    "Pss_Anon",
                    "Pss_Shmem");
            currentAllowanceBytes =
                    Math.max(currentAllowanceBytes, ModelProtocol.REQUEST_COPY_COUNT * takeRecentInputBytes());
        }
        // An allocator may not return the copies of ended inputs, so their allowance lasts as far as the growth does.
        allowanceBytes = Math.max(currentAllowanceBytes, Math.min(allowanceBytes, usedBytes - baselineBytes));
        if (allowanceBytes < ProcessMemory.MIN_CHECKED_BYTES) {
            baselineBytes = usedBytes;
        }
        return ProcessMemory.getBudgetBytes() + allowanceBytes - usedBytes;
    }

    private long takeRecentInputBytes() {
        return Math.max(recentInputBytes.getAndSet(inputBytes.get()), inputBytes.get());
    }

    /** Files grow only with CPU time. Large ones that were found are checked in every measurement, as they may be gone. */
    private void updateFileBytes(List<Integer> pids, long treeCpuNanos) {
        long startNanos = System.nanoTime();
        fileBytesOutdated |= treeCpuNanos != fileSearchCpuNanos;
        if (fileBytes >= ProcessMemory.MIN_CHECKED_BYTES || isMeasurementDue()) {
            fileBytesOutdated = false;
            fileSearchCpuNanos = treeCpuNanos;
            fileBytes = MemoryFiles.sumAllocatedBytes(pids, homeDirectoryInMemory);
            nextFileSearchNanos = startNanos
                    + Math.min(
                            FILE_SEARCH_COST_DIVISOR * (System.nanoTime() - startNanos), MAX_FILE_SEARCH_PERIOD_NANOS);
        }
    }

    /** Shared mappings may be those of the files in memory, so only the larger of the two counts. */
    private long sumBytes(List<String> texts, String anonymousField, String sharedField) {
        long anonymousBytes = 0;
        long sharedBytes = 0;
        for (String text : texts) {
            anonymousBytes += ProcessTree.parseBytes(text, anonymousField);
            sharedBytes += ProcessTree.parseBytes(text, sharedField);
        }
        return anonymousBytes + Math.max(sharedBytes, fileBytes);
    }
}
