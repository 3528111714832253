package com.dinvale.modelpool.core.routing.state;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.MILLISECOND;

import java.util.function.LongSupplier;

/**
 * How much critical attempts suffer from this gateway's own lack of CPU time, which no worker can see. It is their median
 * delay in transit as a share of their slack, while the routing loop is hardly ever idle. Beside an idle loop, the delay is
 * the network's, and shedding would not shorten it (journal/gateway-pressure.md).
 */
public final class GatewayPressure {
    /** The median then covers 150 ms, which is longer than a garbage collection. */
    private static final long SAMPLE_PERIOD_NANOS = 10 * MILLISECOND;

    private static final long INTERVAL_NANOS = RecentMedian.SAMPLE_COUNT * SAMPLE_PERIOD_NANOS;

    /** A loop that runs or waits for a CPU for a larger part of the time delays what it forwards. */
    private static final double MAX_BUSY_SHARE = 0.75;

    private static final double HARMLESS_SHARE = 1.0 / 16;

    private final RecentMedian pressures = new RecentMedian();
    private LongSupplier loopMeter = () -> 0;
    private long sampleNanos;
    private long meteredNanos;
    private long loopBusyNanos;
    private boolean loopBusy;

    GatewayPressure(long nowNanos) {
        sampleNanos = nowNanos;
        meteredNanos = nowNanos;
    }

    /** {@code meter} returns the total time for which the routing loop has run or has waited for a CPU. */
    public void setLoopMeter(LongSupplier meter) {
        loopMeter = meter;
    }

    /** A critical attempt has spent {@code delayNanos} longer in transit than the fastest one to its machine. */
    public void recordDelay(long delayNanos, long slackNanos, long nowNanos) {
        if (nowNanos - sampleNanos < SAMPLE_PERIOD_NANOS) {
            return;
        }
        sampleNanos = nowNanos;
        pressures.addSample(Math.max(0, (double) delayNanos / (double) slackNanos - HARMLESS_SHARE));
        if (pressures.getMedian() > 0 && nowNanos - meteredNanos >= INTERVAL_NANOS) {
            long busyNanos = loopMeter.getAsLong();
            loopBusy = (double) (busyNanos - loopBusyNanos) > MAX_BUSY_SHARE * (double) (nowNanos - meteredNanos);
            loopBusyNanos = busyNanos;
            meteredNanos = nowNanos;
        }
    }

    public double getPressure(long nowNanos) {
        return loopBusy && nowNanos - meteredNanos < 2 * INTERVAL_NANOS ? pressures.getMedian() : 0;
    }
}
