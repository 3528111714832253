package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects a disk that neither completes nor fails a write. Ratis would wait for it, and go on leading. Thread-safe. */
final class DiskMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);

    private final Path file;
    private final Thread thread =
            Thread.ofPlatform().name("disk-monitor").daemon().unstarted(this::runProbes);
    private volatile OptionalLong writeStartNanos = OptionalLong.empty();
    private volatile boolean closed;

    DiskMonitor(Path dataDirectory) {
        file = dataDirectory.resolve("write.probe");
    }

    void start() {
        thread.start();
    }

    boolean isStalled() {
        OptionalLong startNanos = writeStartNanos;
        return startNanos.isPresent()
                && System.nanoTime() - startNanos.getAsLong()
                        > RAFT.diskStallTimeout().toNanos();
    }

    private void runProbes() {
        while (!closed) {
            writeStartNanos = OptionalLong.of(System.nanoTime());
            try {
                Files.write(file, new byte[1], StandardOpenOption.CREATE, StandardOpenOption.DSYNC);
            } catch (IOException e) {
                // The log has preallocated space, and reports its own failures.
                LOG.debug("cannot write {}", file, e);
            }
            writeStartNanos = OptionalLong.empty();
            LockSupport.parkNanos(RAFT.diskProbePeriod().toNanos());
        }
    }

    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(thread);
    }
}
