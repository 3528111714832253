package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.TaskPipe;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Keeps loop iterations short under a flood. Connections whose reads bring refusals or large bodies share a time budget
 * per iteration; beyond it they stop reading and resume in turn. Other connections are read in every iteration.
 *
 * <p>None resumes while the routing loop is behind. A backlog is cheaper in the sockets than as calls, which each garbage
 * collection would copy.
 *
 * <p>Uploads wait in a queue of their own: one needs many reads, and must not wait for every flooding connection each time.
 */
final class ReadScheduler {
    private static final long ITERATION_BUDGET_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    /** Stopping and resuming cost a system call each, so a turn has several reads. */
    private static final int READS_PER_TURN = 4;

    private static final int MAX_RESUME_COUNT = 32;

    private final NodeLoop loop;
    private final TaskPipe toRoutingLoop;
    private final LongAdder throttleCount;
    private final SequencedSet<ClientConnection> throttledFloods = new LinkedHashSet<>();
    private final SequencedSet<ClientConnection> throttledUploads = new LinkedHashSet<>();
    private final Runnable endTask = this::endIteration;
    private boolean endScheduled;
    private boolean timing;
    private long firstReadNanos;
    private int resumeCount = 1;
    private boolean overBudget;

    ReadScheduler(NodeLoop loop, TaskPipe toRoutingLoop, LongAdder throttleCount) {
        this.throttleCount = throttleCount;
        this.loop = loop;
        this.toRoutingLoop = toRoutingLoop;
    }

    /** Accounts for a low-priority read of {@code connection} that ended at {@code nowNanos}. */
    void recordRead(ClientConnection connection, boolean upload, long nowNanos) {
        SequencedSet<ClientConnection> throttled = upload ? throttledUploads : throttledFloods;
        if (!timing) {
            timing = true;
            firstReadNanos = nowNanos;
        }
        if (!endScheduled) {
            endScheduled = true;
            loop.execute(endTask);
        }
        overBudget = nowNanos - firstReadNanos > ITERATION_BUDGET_NANOS;
        // While any connection waits, each one that has had its turn goes behind it.
        if (overBudget
                || toRoutingLoop.isBackedUp()
                || (!throttled.isEmpty() && ++connection.turnReadCount >= READS_PER_TURN)) {
            connection.turnReadCount = 0;
            connection.setThrottled(true);
            throttled.add(connection);
            throttleCount.increment();
        }
    }

    /** Forgets a closed {@code connection}, whose turn could be seconds away. */
    void removeConnection(ClientConnection connection) {
        throttledFloods.remove(connection);
        throttledUploads.remove(connection);
    }

    private void endIteration() {
        if (toRoutingLoop.isBackedUp()) {
            resumeCount = 1;
            timing = false;
            loop.schedule(ITERATION_BUDGET_NANOS, endTask);
            return;
        }
        resumeCount = overBudget ? Math.max(1, resumeCount / 2) : Math.min(resumeCount + 1, MAX_RESUME_COUNT);
        resumeConnections(throttledFloods);
        resumeConnections(throttledUploads);
        timing = false;
        overBudget = false;
        endScheduled = !throttledFloods.isEmpty() || !throttledUploads.isEmpty();
        if (endScheduled) {
            // A scheduled task, unlike an executed one, runs after the next poll of the sockets.
            loop.schedule(0, endTask);
        }
    }

    private void resumeConnections(SequencedSet<ClientConnection> throttled) {
        for (int count = 0; count < resumeCount && !throttled.isEmpty(); count++) {
            throttled.removeFirst().setThrottled(false);
        }
    }
}
