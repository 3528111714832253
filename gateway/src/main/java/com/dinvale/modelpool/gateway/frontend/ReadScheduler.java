package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.transport.ArrivalTimes;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.TaskPipe;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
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
 * <p>A read's duration is bounded too, because 256 KiB can hold thousands of calls (journal/starved-gateway.md).
 */
final class ReadScheduler {
    /** Each kind of connection waits in a queue of its own. */
    enum ReadKind {
        /** The connection also has critical calls, but too few to be exempt. */
        MIXED(4),

        /** An upload needs many reads, and must not wait for every flooding connection each time. */
        UPLOAD(1),

        FLOOD(1);

        /** The relative number of connections that resume per iteration. */
        private final int weight;

        ReadKind(int weight) {
            this.weight = weight;
        }
    }

    private static final long ITERATION_BUDGET_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    /** Stopping and resuming cost a system call each, so a turn has several reads. */
    private static final int READS_PER_TURN = 4;

    private static final int MAX_RESUME_COUNT = 32;
    private static final long TARGET_READ_NANOS = 2 * ITERATION_BUDGET_NANOS;
    private static final int MIN_ADJUSTED_READ_BYTES = 4 << 10;

    /** An iteration lasts this long only if many connections that are not throttled become readable together. */
    private static final long OVERRUN_NANOS = 20 * ITERATION_BUDGET_NANOS;

    private final NodeLoop loop;
    private final TaskPipe toRoutingLoop;
    private final TaskPipe fromRoutingLoop;
    private final LongAdder throttleCount;
    private final Map<ReadKind, SequencedSet<ClientConnection>> queues = new EnumMap<>(ReadKind.class);
    private final Runnable endTask = this::endIteration;
    private boolean endScheduled;
    private boolean timing;
    private long firstReadNanos;
    private int resumeCount = 1;
    private boolean overBudget;

    ReadScheduler(NodeLoop loop, TaskPipe toRoutingLoop, TaskPipe fromRoutingLoop, LongAdder throttleCount) {
        this.throttleCount = throttleCount;
        this.loop = loop;
        this.toRoutingLoop = toRoutingLoop;
        this.fromRoutingLoop = fromRoutingLoop;
    }

    /** Returns the limit of the read that follows one of {@code readNanos}, whose limit was {@code limitBytes}. */
    static int adjustReadBytes(int limitBytes, long readNanos) {
        int nextBytes = readNanos > TARGET_READ_NANOS ? limitBytes / 2 : limitBytes + limitBytes / 2;
        return Math.clamp(nextBytes, MIN_ADJUSTED_READ_BYTES, ArrivalTimes.MAX_READ_BYTES);
    }

    /** Whether calls queue on their way to the routing loop or back. */
    boolean isBackedUp() {
        return toRoutingLoop.isBackedUp() || fromRoutingLoop.isBackedUp();
    }

    /** Whether the current iteration is so long that its remaining reads should only show what each connection sends. */
    boolean isOverrun(long nowNanos) {
        return timing && nowNanos - firstReadNanos > OVERRUN_NANOS;
    }

    /** Accounts for a low-priority read of {@code connection} that ended at {@code nowNanos}. */
    void recordRead(ClientConnection connection, ReadKind kind, long nowNanos) {
        SequencedSet<ClientConnection> throttled = queues.computeIfAbsent(kind, _ -> new LinkedHashSet<>());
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
        if (overBudget || isBackedUp() || (!throttled.isEmpty() && ++connection.turnReadCount >= READS_PER_TURN)) {
            connection.turnReadCount = 0;
            connection.setThrottled(true);
            throttled.add(connection);
            throttleCount.increment();
        }
    }

    /** Forgets {@code connection}, whose turn could be seconds away. */
    void removeConnection(ClientConnection connection) {
        queues.values().forEach(throttled -> throttled.remove(connection));
    }

    private void endIteration() {
        if (isBackedUp()) {
            resumeCount = 1;
            timing = false;
            loop.schedule(ITERATION_BUDGET_NANOS, endTask);
            return;
        }
        resumeCount = overBudget ? Math.max(1, resumeCount / 2) : Math.min(resumeCount + 1, MAX_RESUME_COUNT);
        endScheduled = false;
        for (Map.Entry<ReadKind, SequencedSet<ClientConnection>> queue : queues.entrySet()) {
            resumeConnections(queue.getValue(), resumeCount * queue.getKey().weight);
            endScheduled |= !queue.getValue().isEmpty();
        }
        timing = false;
        overBudget = false;
        if (endScheduled) {
            // A scheduled task, unlike an executed one, runs after the next poll of the sockets.
            loop.schedule(0, endTask);
        }
    }

    private static void resumeConnections(SequencedSet<ClientConnection> throttled, int maxCount) {
        for (int count = 0; count < maxCount && !throttled.isEmpty(); count++) {
            throttled.removeFirst().setThrottled(false);
        }
    }
}
