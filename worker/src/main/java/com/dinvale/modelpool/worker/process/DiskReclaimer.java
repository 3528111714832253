package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.proto.Priority;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Frees the disk for the next load of a critical replica, by failing the replicas of lower priorities that have the most
 * files. Confined to the worker's loop; it reads the disk on another thread.
 */
final class DiskReclaimer {
    /** Lets the cache evict its unused files first, and precedes the leader's next attempt. */
    private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** For the sockets and small files of a process. */
    private static final long PROCESS_BYTES = 1 << 20;

    private record Candidate(ModelProcess process, long fileBytes) {}

    private final ProcessContext context;
    private final Supplier<Collection<ModelProcess>> processes;
    private boolean running;

    DiskReclaimer(ProcessContext context, Supplier<Collection<ModelProcess>> processes) {
        this.context = context;
        this.processes = processes;
    }

    /** Follows a failed load that needed {@code neededBytes} on the disk. Does nothing if the disk has them. */
    void reclaimSpace(long neededBytes) {
        if (running) {
            return;
        }
        running = true;
        context.loop().schedule(DELAY_NANOS, () -> {
            List<ModelProcess> candidates = processes.get().stream()
                    .filter(process -> process.getPriority() != Priority.CRITICAL)
                    .toList();
            CompletableFuture.supplyAsync(
                            () -> selectVictims(candidates, neededBytes + PROCESS_BYTES),
                            task -> Thread.ofPlatform()
                                    .name("disk-usage")
                                    .daemon()
                                    .start(task))
                    .whenCompleteAsync(
                            (victims, failure) -> {
                                running = false;
                                if (failure == null) {
                                    victims.forEach(victim -> victim.process().rejectForDiskSpace(victim.fileBytes()));
                                }
                            },
                            context.loop());
        });
    }

    /** Returns none if all of {@code candidates} together would not free enough. */
    private List<Candidate> selectVictims(List<ModelProcess> candidates, long neededBytes) {
        long missingBytes =
                neededBytes - context.command().getWorkingDirectory().toFile().getUsableSpace();
        if (missingBytes <= 0) {
            return List.of();
        }
        List<Candidate> largestFirst = candidates.stream()
                .map(process -> new Candidate(process, measureFiles(process.getDirectory())))
                .sorted(Comparator.comparingLong(Candidate::fileBytes).reversed())
                .toList();
        List<Candidate> victims = new ArrayList<>();
        for (Candidate candidate : largestFirst) {
            victims.add(candidate);
            missingBytes -= candidate.fileBytes();
            if (missingBytes <= 0) {
                return victims;
            }
        }
        return List.of();
    }

    /** The replica may change its files meanwhile, so those that cannot be read count as empty. */
    private static long measureFiles(Path directory) {
        AtomicLong totalBytes = new AtomicLong();
        try {
            Files.walkFileTree(directory, new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                    totalBytes.addAndGet(attributes.size());
                    return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException failure) {
                    return FileVisitResult.CONTINUE;
                }
            });
            return totalBytes.get();
        } catch (IOException e) {
            return totalBytes.get();
        }
    }
}
