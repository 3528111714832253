package com.dinvale.modelpool.core.routing.state;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.SECOND;

import com.dinvale.modelpool.core.slots.CpuPressure;
import java.util.List;

/** The {@link CpuPressure} that two thirds of the recent messages from all workers report, so that no worker stands out by it. */
public final class PoolPressure {
    /** The limits hold a pressure below this, except when a shortage begins or critical work alone exceeds the CPUs. */
    private static final double SEVERE = 4 * CpuPressure.NOTICEABLE;

    private final List<RecentMedian> samplesByPriority =
            List.of(new RecentMedian(), new RecentMedian(), new RecentMedian());
    private long severeUntilNanos;

    PoolPressure(long nowNanos) {
        severeUntilNanos = nowNanos;
    }

    public void addSample(int priorityIndex, double pressure, long nowNanos) {
        samplesByPriority.get(priorityIndex).addSample(pressure);
        if (getPressure(priorityIndex) > SEVERE) {
            severeUntilNanos = nowNanos + SECOND;
        }
    }

    double getPressure(int priorityIndex) {
        return samplesByPriority.get(priorityIndex).getLowerTercile();
    }

    /** Whether a late reply is no evidence against its worker, because the whole pool has just lacked CPU time. */
    public boolean isSevere(long nowNanos) {
        return severeUntilNanos - nowNanos > 0;
    }
}
