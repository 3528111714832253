package com.dinvale.modelpool.transport;

import java.util.function.IntSupplier;

/**
 * Spaces the polls of a busy loop, so that its calls share wake-ups, system calls and warm caches. After a sleep, the first
 * call costs several times as much as each further one (journal/poll-coalescing.md). Confined to the loop.
 */
public final class PollCoalescer {
    static final long MAX_INTERVAL_NANOS = 2_000_000;

    private static final long SAMPLE_PERIOD_NANOS = 100_000_000;
    private static final long STEP_NANOS = MAX_INTERVAL_NANOS / 16;

    /** A loop that uses less of a CPU handles each event at once. */
    private static final double TARGET_UTILIZATION = 0.5;

    /** At a lower rate, the longest interval collects fewer than eight calls, which saves too little CPU time. */
    private static final double MIN_CALLS_PER_SECOND = 8e9 / MAX_INTERVAL_NANOS;

    /** The interval is at most the calls' mean latency divided by this, which bounds the loss of a closed-loop client. */
    private static final int LATENCY_DIVISOR = 8;

    /** The interval collects at most this many calls on average. A larger batch saves little more. */
    private static final int MAX_BATCH_CALL_COUNT = 16;

    private final NodeLoop loop;
    private final IntSupplier openCallCount;
    private final Runnable sampleTask = this::sampleLoad;
    private boolean sampling;
    private long sampledNanos;
    private long sampledCpuNanos;
    private int startedCallCount;
    private long intervalNanos;

    /** {@code openCallCount} counts those calls of {@link #recordCall} that have not ended. */
    public PollCoalescer(NodeLoop loop, IntSupplier openCallCount) {
        this.loop = loop;
        this.openCallCount = openCallCount;
        // Loading the management classes would delay the first call.
        sampledCpuNanos = loop.readCpuNanos();
    }

    /** Must be called at the start of each call. */
    public void recordCall() {
        startedCallCount++;
        if (!sampling) {
            sampling = true;
            sampledNanos = loop.getNanos();
            sampledCpuNanos = loop.readCpuNanos();
            loop.schedule(SAMPLE_PERIOD_NANOS, sampleTask);
        }
    }

    private void sampleLoad() {
        long nowNanos = loop.getNanos();
        long cpuNanos = loop.readCpuNanos();
        long elapsedNanos = nowNanos - sampledNanos;
        // Little's law.
        long meanLatencyNanos = startedCallCount == 0 ? 0 : openCallCount.getAsInt() * elapsedNanos / startedCallCount;
        intervalNanos = computeIntervalNanos(
                intervalNanos,
                (double) (cpuNanos - sampledCpuNanos) / (double) elapsedNanos,
                startedCallCount * 1e9 / (double) elapsedNanos,
                meanLatencyNanos);
        loop.setMinPollInterval(intervalNanos);
        sampling = startedCallCount > 0;
        startedCallCount = 0;
        sampledNanos = nowNanos;
        sampledCpuNanos = cpuNanos;
        if (sampling) {
            loop.schedule(SAMPLE_PERIOD_NANOS, sampleTask);
        }
    }

    static long computeIntervalNanos(
            long previousNanos, double utilization, double callsPerSecond, long meanLatencyNanos) {
        long batchNanos = (long) (MAX_BATCH_CALL_COUNT * 1e9 / callsPerSecond);
        boolean busy = utilization > TARGET_UTILIZATION && callsPerSecond >= MIN_CALLS_PER_SECOND;
        return Math.clamp(
                previousNanos + (busy ? STEP_NANOS : -STEP_NANOS),
                0,
                Math.min(MAX_INTERVAL_NANOS, Math.min(batchNanos, meanLatencyNanos / LATENCY_DIVISOR)));
    }
}
