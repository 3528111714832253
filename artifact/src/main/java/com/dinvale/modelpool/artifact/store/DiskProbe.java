package com.dinvale.modelpool.artifact.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Tells whether the store's disk completes a write, so that a client can leave a stalled one during an upload. Thread-safe. */
final class DiskProbe {
    private final Path file;
    private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(true);

    DiskProbe(Path dataDirectory) {
        file = dataDirectory.resolve("write.probe");
    }

    /** Blocks for at most {@code timeout}. A write that fails counts as complete, because an upload reports such a failure itself. */
    boolean probeDisk(Duration timeout) {
        return startWrite()
                .thenApply(_ -> true)
                .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    /** Concurrent probes share one write, so a stalled disk blocks only one thread. */
    private synchronized CompletableFuture<?> startWrite() {
        if (lastWrite.isDone()) {
            lastWrite = CompletableFuture.runAsync(
                    this::writeFile, Thread.ofPlatform().name("disk-probe").daemon()::start);
        }
        return lastWrite;
    }

    private void writeFile() {
        try {
            Files.write(file, new byte[1], CREATE, DSYNC);
        } catch (IOException _) {
            // The disk has answered.
        }
    }
}
