package com.dinvale.modelpool.worker.process;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The clock of the watchdog's timeouts for one model process. It advances while the process runs or is blocked, but not
 * while it waits for a CPU (journal/cancellation.md). Confined to the worker's loop.
 */
final class ProgressClock {
    /** The first tenth of a timeout is real time, so that an operation of normal duration causes no sample. */
    private static final int UNSAMPLED_DIVISOR = 10;

    private final Supplier<CompletableFuture<SchedulerSample>> sampler;
    private @Nullable CompletableFuture<SchedulerSample> pendingSample;
    private @Nullable SchedulerSample earlierSample;
    private @Nullable SchedulerSample latestSample;
    private long tickNanos;

    ProgressClock(Supplier<CompletableFuture<SchedulerSample>> sampler) {
        this.sampler = sampler;
    }

    /** {@code elapsedNanos} is the time since the previous tick, without pauses of the worker. */
    void beginTick(long elapsedNanos) {
        tickNanos = elapsedNanos;
        earlierSample = null;
        if (pendingSample == null) {
            latestSample = null;
        } else if (pendingSample.isDone()) {
            earlierSample = latestSample;
            latestSample = pendingSample.join();
            pendingSample = null;
        }
    }

    /** {@code isOperationThread} selects, by id, the threads that run the operation. */
    Timeout createTimeout(long timeoutNanos, IntPredicate isOperationThread) {
        return new Timeout(timeoutNanos, isOperationThread);
    }

    private long measureProgressNanos(IntPredicate isOperationThread) {
        if (pendingSample == null) {
            pendingSample = sampler.get();
        }
        return earlierSample == null || latestSample == null
                ? 0
                : Math.min(tickNanos, latestSample.computeProgressNanos(earlierSample, isOperationThread));
    }

    /** The timeout of one operation, such as a load. */
    final class Timeout {
        private final long timeoutNanos;
        private final IntPredicate isOperationThread;
        private long countedNanos;
        private long elapsedNanos;

        private Timeout(long timeoutNanos, IntPredicate isOperationThread) {
            this.timeoutNanos = timeoutNanos;
            this.isOperationThread = isOperationThread;
        }

        /** As {@link #countTick()}, but waits for a CPU extend the timeout to at most {@code maxFactor} times. */
        boolean countTick(int maxFactor) {
            elapsedNanos += tickNanos;
            return countTick() || elapsedNanos / maxFactor > timeoutNanos;
        }

        /** Counts the current tick, and returns whether the timeout has expired. */
        boolean countTick() {
            countedNanos += countedNanos < timeoutNanos / UNSAMPLED_DIVISOR
                    ? tickNanos
                    : measureProgressNanos(isOperationThread);
            return countedNanos > timeoutNanos;
        }
    }
}
