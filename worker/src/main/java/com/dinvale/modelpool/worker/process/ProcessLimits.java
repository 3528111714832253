package com.dinvale.modelpool.worker.process;

/**
 * The thresholds for containing a model process. journal/cancellation.md and journal/memory-limit.md have the reasons.
 *
 * @param tickNanos the period of the watchdog, whose timeouts run on a pause-aware clock
 * @param stoppedTimeoutNanos a process that something else has stopped for this long is hung
 * @param cancelTimeoutNanos a cancelled request keeps its slot for this long; most operators end sooner
 * @param overdueTimeoutNanos a request that can neither end nor be detached in this time on its {@link ProgressClock} is hung
 * @param maxDetachedCount requests that ignore their cancellation keep their memory, so their number is bounded
 * @param detachedTimeoutNanos and so is their age, by 1 to 2 times this, so that replicas are not all replaced at once
 * @param killTimeoutNanos a process gets this long to reap the program that it has started
 * @param loadTimeoutFactor waits for a CPU extend the timeout of a load to at most this multiple
 * @param stalledTimeoutNanos a load fails once the cache has neither run its fetches nor verified a block for this long
 */
record ProcessLimits(
        long tickNanos,
        long stoppedTimeoutNanos,
        long cancelTimeoutNanos,
        long overdueTimeoutNanos,
        int maxDetachedCount,
        long detachedTimeoutNanos,
        long killTimeoutNanos,
        int loadTimeoutFactor,
        long stalledTimeoutNanos) {
    static final ProcessLimits DEFAULT = new ProcessLimits(
            /* tickNanos= */ 500_000_000,
            /* stoppedTimeoutNanos= */ 1_250_000_000,
            /* cancelTimeoutNanos= */ 50_000_000,
            /* overdueTimeoutNanos= */ 10_000_000_000L,
            /* maxDetachedCount= */ 8,
            /* detachedTimeoutNanos= */ 300_000_000_000L,
            /* killTimeoutNanos= */ 5_000_000_000L,
            /* loadTimeoutFactor= */ 4,
            /* stalledTimeoutNanos= */ 15_000_000_000L);
}
