package com.dinvale.modelpool.core.gateway;

import com.dinvale.modelpool.api.Scheduler;
import java.util.Arrays;

/**
 * Measures an event loop's lag: the mean time for which an event that arrives at a random instant waits for the loop. It
 * reports the median of the last windows. A pause of any length is a single window, so it does not move the median.
 */
final class LagMeter {
    private static final long PROBE_NANOS = 10_000_000;
    private static final long WINDOW_NANOS = 500_000_000;
    private static final int WINDOW_COUNT = 9;

    /** Called at the end of each window. */
    interface Listener {
        void onWindow(long medianLagNanos, long lastLagNanos);
    }

    private final Scheduler scheduler;
    private final Listener listener;
    private final Scheduler.Timer probeTimer;
    private final long[] windowLagNanos = new long[WINDOW_COUNT];
    private int windowIndex;
    private long windowStartNanos;
    private long lastProbeNanos;

    /** The integral of the waiting time over the window, in square nanoseconds. */
    private double waitIntegral;

    LagMeter(Scheduler scheduler, Listener listener) {
        this.scheduler = scheduler;
        this.listener = listener;
        lastProbeNanos = scheduler.getNanos();
        windowStartNanos = lastProbeNanos;
        probeTimer = scheduler.scheduleRepeating(PROBE_NANOS, this::onProbe);
    }

    private void onProbe() {
        long nowNanos = scheduler.getNanos();
        double delayNanos = (double) Math.max(0, nowNanos - lastProbeNanos - PROBE_NANOS);
        // The probe stands for its period. Events during its delay wait for half of that delay on average.
        waitIntegral += delayNanos * (PROBE_NANOS + delayNanos / 2);
        lastProbeNanos = nowNanos;
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            long lagNanos = (long) (waitIntegral / (double) (nowNanos - windowStartNanos));
            windowLagNanos[windowIndex] = lagNanos;
            windowIndex = (windowIndex + 1) % WINDOW_COUNT;
            windowStartNanos = nowNanos;
            waitIntegral = 0;
            long[] sortedLagNanos = windowLagNanos.clone();
            Arrays.sort(sortedLagNanos);
            listener.onWindow(sortedLagNanos[WINDOW_COUNT / 2], lagNanos);
        }
    }

    /** Forgets the completed windows. */
    void reset() {
        Arrays.fill(windowLagNanos, 0);
    }

    void close() {
        probeTimer.cancel();
    }
}
