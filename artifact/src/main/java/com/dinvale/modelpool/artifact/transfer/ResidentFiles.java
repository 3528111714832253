package com.dinvale.modelpool.artifact.transfer;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps cached files that no replica uses in the page cache, so that their loads neither wait for the disk nor touch new
 * memory, which costs a virtual machine 4 s per GiB (journal/artifact-image.md). It reads each file once and leaves it
 * mapped; the kernel still takes the pages back when it is short of memory. Called on the transfer loop.
 */
final class ResidentFiles implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ResidentFiles.class);

    private final ExecutorService thread;
    private volatile List<CacheEntry> candidates = List.of();
    private volatile boolean paused;

    /** Confined to the thread. */
    private final Map<CacheEntry, Progress> progressByEntry = new HashMap<>();

    private static final class Progress {
        final MappedFile mapping;
        long offset;

        Progress(MappedFile mapping) {
            this.mapping = mapping;
        }
    }

    ResidentFiles(Runnable threadInitializer) {
        thread = Executors.newSingleThreadExecutor(
                task -> Thread.ofPlatform().name("artifact-read").daemon().unstarted(() -> {
                    threadInitializer.run();
                    task.run();
                }));
    }

    /** {@code entries} are complete, and no replica has loaded them. While {@code loading}, nothing is read. */
    void updateEntries(List<CacheEntry> entries, boolean loading) {
        List<CacheEntry> next = entries.stream()
                .filter(entry -> entry.getSizeBytes() >= MappedFile.MIN_BYTES)
                .sorted(Comparator.comparingLong(entry -> -entry.getSizeBytes()))
                .toList();
        boolean changed = !next.equals(candidates) || (loading != paused && !next.isEmpty());
        if (changed && !thread.isShutdown()) {
            paused = loading;
            candidates = next;
            thread.execute(() -> readEntries(next));
        }
    }

    @SuppressWarnings("ReferenceEquality") // Each update has a list of its own.
    private void readEntries(List<CacheEntry> entries) {
        Set<CacheEntry> selected = selectEntries(entries);
        Map.copyOf(progressByEntry).forEach((entry, progress) -> {
            if (!selected.contains(entry)) {
                progressByEntry.remove(entry);
                progress.mapping.close();
            }
        });
        for (CacheEntry entry : selected) {
            try {
                Progress progress = progressByEntry.get(entry);
                if (progress == null) {
                    progress = new Progress(new MappedFile(entry.getFile()));
                    progressByEntry.put(entry, progress);
                }
                while (progress.offset < progress.mapping.getSizeBytes() && candidates == entries && !paused) {
                    readBlock(progress);
                }
            } catch (IOException | InternalError e) {
                LOG.debug("cannot read the cached copy of {}", entry.getDigest(), e);
            }
        }
    }

    /** The largest files come first, because their loads take longest. Together they get half of the memory. */
    private static Set<CacheEntry> selectEntries(List<CacheEntry> entries) {
        long freeBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() / 2;
        Set<CacheEntry> selected = new LinkedHashSet<>();
        for (CacheEntry entry : entries) {
            if (entry.getSizeBytes() <= freeBytes) {
                freeBytes -= entry.getSizeBytes();
                selected.add(entry);
            }
        }
        return selected;
    }

    /** Pauses for as long as the block took, which leaves half of the CPU or the disk to other work. */
    private static void readBlock(Progress progress) {
        long startNanos = System.nanoTime();
        progress.mapping.mapBlock(progress.offset).load();
        progress.offset += BlockReader.BLOCK_BYTES;
        LockSupport.parkNanos(System.nanoTime() - startNanos);
    }

    @Override
    public void close() {
        updateEntries(List.of(), true);
        thread.shutdown();
    }
}
