package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.ByteSizes;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a model process is hung or exceeds its memory. It counts ticks instead of reading a clock, so that a
 * pause of the whole worker does not look like a hang.
 */
final class ProcessWatchdog {
    static final long TICK_NANOS = 500_000_000;

    /** What the JVM of a model process may add to its size before the load: heap, compiled code and thread stacks. */
    static final long RUNTIME_HEADROOM_BYTES = 64 << 20;

    private static final int STOPPED_TICKS = 3;
    private static final long MIN_REQUEST_TIMEOUT_NANOS = 2_000_000_000;
    private static final int SERVICE_TIME_FACTOR = 10;

    /** A request exists as a frame, as tensors and as outputs. */
    private static final int REQUEST_COPY_COUNT = 4;

    /** A reason to stop the process. */
    record Finding(ReplicaFailure.Kind kind, String message) {}

    private final long memoryBytes;
    private long baseResidentBytes = -1;
    private long longestServiceNanos;
    private int stoppedTicks;
    private @Nullable CpuSample lastCpuSample;

    ProcessWatchdog(long memoryBytes) {
        this.memoryBytes = memoryBytes;
    }

    /** Sets the size of the process without a model, which does not count against the model's memory. */
    void setBaseResidentBytes(long bytes) {
        baseResidentBytes = bytes;
    }

    void recordServiceTime(long nanos) {
        // The decay forgets an outlier, such as a pause of the worker, within some tens of requests.
        longestServiceNanos = Math.max(nanos, longestServiceNanos - longestServiceNanos / 8);
    }

    /** Called once per tick. {@code inputBytes} is the size of the running requests. */
    @Nullable
    Finding checkSample(ProcessSample sample, long inputBytes) {
        stoppedTicks = sample.stopped() ? stoppedTicks + 1 : 0;
        if (stoppedTicks >= STOPPED_TICKS) {
            return new Finding(ReplicaFailure.Kind.HUNG, "the model process is stopped by a signal");
        }
        return checkMemory(sample, inputBytes);
    }

    @Nullable
    Finding checkMemory(ProcessSample sample, long inputBytes) {
        long usedBytes = sample.residentBytes() - baseResidentBytes - REQUEST_COPY_COUNT * inputBytes;
        return baseResidentBytes < 0 || usedBytes <= memoryBytes + RUNTIME_HEADROOM_BYTES
                ? null
                : new Finding(
                        ReplicaFailure.Kind.MEMORY_EXCEEDED,
                        "the model uses " + (usedBytes >> 20) + "MiB, but its memory is "
                                + ByteSizes.formatSize(memoryBytes));
    }

    /**
     * Returns how much of the last tick counts toward the timeout of a request. A process that only lacks a CPU is not
     * hung, and replacing it would add to the shortage, so a runnable one is charged only the CPU time that it got.
     *
     * @param sample null if no request has been running since the previous tick
     */
    long chargeTick(@Nullable CpuSample sample) {
        CpuSample previous = lastCpuSample;
        lastCpuSample = sample;
        if (sample == null || !sample.runnable()) {
            return TICK_NANOS;
        }
        return previous == null ? 0 : Math.clamp(sample.cpuNanos() - previous.cpuNanos(), 0, TICK_NANOS);
    }

    /** A request is hung once nobody waits for it and it has taken far longer than the model's others. */
    @Nullable
    Finding checkRequest(long chargedNanos, long deadlineNanos) {
        long timeoutNanos =
                Math.max(MIN_REQUEST_TIMEOUT_NANOS, Math.max(deadlineNanos, SERVICE_TIME_FACTOR * longestServiceNanos));
        return chargedNanos < timeoutNanos
                ? null
                : new Finding(
                        ReplicaFailure.Kind.HUNG,
                        "the model process has not answered a request within " + timeoutNanos / 1_000_000 + " ms");
    }
}
