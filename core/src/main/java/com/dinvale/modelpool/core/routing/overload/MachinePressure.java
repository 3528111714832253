package com.dinvale.modelpool.core.routing.overload;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.MILLISECOND;

import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.core.routing.state.RecentMedian;
import com.dinvale.modelpool.core.routing.state.RoutingContext;
import com.dinvale.modelpool.core.slots.CpuPressure;
import java.util.Arrays;

/** The median {@link CpuPressure} of each priority, and the median idle share, in the recent messages from one machine. */
final class MachinePressure {
    /** A median covers at most this time, unless it has only two samples. */
    static final long WINDOW_NANOS = 500 * MILLISECOND;

    private final RoutingContext gateway;
    private final RecentMedian[] medians = new RecentMedian[CpuPressure.PRIORITY_COUNT];
    private final long[] sampleNanos = new long[CpuPressure.PRIORITY_COUNT];
    private final RecentMedian idleShares = new RecentMedian();
    private long idleSampleNanos;

    MachinePressure(RoutingContext gateway) {
        this.gateway = gateway;
        idleSampleNanos = gateway.scheduler.getNanos();
        Arrays.setAll(medians, _ -> new RecentMedian());
        Arrays.fill(sampleNanos, gateway.scheduler.getNanos());
    }

    /** Returns how many samples a message stands for that has come {@code intervalNanos} after the previous one. */
    static int countSamples(long intervalNanos) {
        return Math.clamp(intervalNanos / (WINDOW_NANOS / RecentMedian.SAMPLE_COUNT), 1, RecentMedian.SAMPLE_COUNT / 2);
    }

    void recordMessage(WorkerMessage message, long nowNanos) {
        for (int count = countSamples(nowNanos - idleSampleNanos); count > 0; count--) {
            idleShares.addSample(message.getIdleShare());
        }
        idleSampleNanos = nowNanos;
        if (message.hasCriticalPressure()) {
            addSample(0, message.getCriticalPressure(), nowNanos);
        }
        if (message.hasStandardPressure()) {
            addSample(1, message.getStandardPressure(), nowNanos);
        }
        if (message.hasBulkPressure()) {
            addSample(2, message.getBulkPressure(), nowNanos);
        }
    }

    private void addSample(int priorityIndex, double pressure, long nowNanos) {
        for (int count = countSamples(nowNanos - sampleNanos[priorityIndex]); count > 0; count--) {
            medians[priorityIndex].addSample(pressure);
        }
        sampleNanos[priorityIndex] = nowNanos;
        gateway.cpuPressure.addSample(priorityIndex, pressure, nowNanos);
    }

    /** Returns the part of the CPU time that is idle beyond {@link CpuPressure#SPARE_IDLE_SHARE}. */
    double getSpareShare() {
        return Math.max(0, idleShares.getMedian() - CpuPressure.SPARE_IDLE_SHARE);
    }

    /** Returns the highest median among the priority at {@code priorityIndex} and those above it. */
    double getPressure(int priorityIndex, long nowNanos) {
        double pressure = 0;
        for (int index = 0; index <= priorityIndex; index++) {
            pressure =
                    Math.max(pressure, nowNanos - sampleNanos[index] < WINDOW_NANOS ? medians[index].getMedian() : 0);
        }
        return pressure;
    }
}
