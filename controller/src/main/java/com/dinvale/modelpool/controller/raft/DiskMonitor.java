package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a disk, or a single file of the Raft server, that neither completes nor fails a write. Ratis would wait for it,
 * and go on leading. Thread-safe.
 */
final class DiskMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);

    /** Returns the first log index that waits for a stage of the Raft server; empty if none waits. */
    interface Backlog {
        OptionalLong findWaitingIndex();
    }

    private final Path file;
    private final Thread thread =
            Thread.ofPlatform().name("disk-monitor").daemon().unstarted(this::runProbes);
    private volatile OptionalLong writeStartNanos = OptionalLong.empty();
    private volatile List<BacklogTracker> trackers = List.of();
    private volatile boolean closed;

    DiskMonitor(Path dataDirectory) {
        file = dataDirectory.resolve("write.probe");
    }

    void start() {
        thread.start();
    }

    /** Replaces the monitored backlogs. */
    void setBacklogs(List<Backlog> backlogs) {
        trackers = backlogs.stream().map(BacklogTracker::new).toList();
    }

    boolean isStalled() {
        OptionalLong startNanos = writeStartNanos;
        return (startNanos.isPresent()
                        && System.nanoTime() - startNanos.getAsLong()
                                > RAFT.diskStallTimeout().toNanos())
                || trackers.stream().anyMatch(tracker -> tracker.stalled);
    }

    private void runProbes() {
        while (!closed) {
            writeStartNanos = OptionalLong.of(System.nanoTime());
            // This is timed too, because a stalled write may hold the lock of the log.
            trackers.forEach(BacklogTracker::takeSample);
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

    /** Counts samples instead of time, so that a pause of the process is no stall. */
    private static final class BacklogTracker {
        private final Backlog backlog;
        private OptionalLong waitingIndex = OptionalLong.empty();
        private long repeatCount;
        private volatile boolean stalled;

        BacklogTracker(Backlog backlog) {
            this.backlog = backlog;
        }

        void takeSample() {
            OptionalLong index = backlog.findWaitingIndex();
            repeatCount = index.isPresent() && index.equals(waitingIndex) ? repeatCount + 1 : 0;
            waitingIndex = index;
            stalled = repeatCount >= RAFT.diskStallTimeout().dividedBy(RAFT.diskProbePeriod());
        }
    }
}
