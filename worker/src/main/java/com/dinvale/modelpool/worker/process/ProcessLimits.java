package com.dinvale.modelpool.worker.process;

/**
 * The thresholds for containing a model process. journal/cancellation.md and journal/memory-limit.md have the reasons.
 *
 * @param tickNanos the period of the watchdog. Its timeouts count ticks, so a pause of the worker does not run them down.
 * @param stoppedTicks a process that something else has stopped for this long is hung
 * @param cancelTimeoutNanos a cancelled request keeps its slot for this long; most operators end sooner
 * @param newThreadTicks a process that cannot start a thread in this time is hung, even on a starved CPU
 * @param maxDetachedCount requests that ignore their cancellation keep their memory, so their number is bounded
 * @param detachedTicks and so is their age, by 1 to 2 times this, so that replicas are not all replaced at once
 * @param killTimeoutNanos a process gets this long to reap the program that it has started
 * @param requestCopyCount a request exists as a frame, as tensors, as outputs and as a reply
 */
record ProcessLimits(
        long tickNanos,
        int stoppedTicks,
        long cancelTimeoutNanos,
        int newThreadTicks,
        int maxDetachedCount,
        int detachedTicks,
        long killTimeoutNanos,
        int requestCopyCount) {
    static final ProcessLimits DEFAULT = new ProcessLimits(500_000_000, 3, 50_000_000, 20, 8, 600, 5_000_000_000L, 4);
}
