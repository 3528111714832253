package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import java.util.List;

/**
 * How much a worker's requests suffer from waiting for a CPU. A request's pressure is that wait as a share of its slack,
 * which is its model's deadline less its own cost. Time in which a model blocks is cost, so it causes no pressure.
 * Pressure that persists beside idle CPUs is a baseline, which less load would not remove, so it is subtracted.
 * Gateways limit their attempts by the rest, which every message reports (journal/overload-ranks.md).
 */
public final class CpuPressure {
    public static final int PRIORITY_COUNT = SlotOrder.PRIORITY_COUNT;

    /** Above this, requests have begun to suffer, and the work of the lowest rank yields. */
    public static final double NOTICEABLE = 0.03;

    /** How long a sample holds, unless its request took longer; and the time between updates of the baselines. */
    static final long INTERVAL_NANOS = 250_000_000;

    /** With less idle time than this, the CPUs are saturated. */
    private static final double MIN_IDLE_SHARE = 0.05;

    /** A shorter delay is not worth a system call. */
    private static final long MIN_LOOP_DELAY_NANOS = 2_000_000;

    private final Scheduler scheduler;
    private final List<PriorityPressure> priorities =
            List.of(new PriorityPressure(), new PriorityPressure(), new PriorityPressure());
    private CpuMeter meter = CpuMeter.NONE;

    /** 0 unless the baselines are being measured. */
    private int cpuCount;

    private long loopBusyNanos;
    private long loopDelayNanos;
    private long loopDelayExpiryNanos;
    private int sampleCount;
    private int delayedCount;

    CpuPressure(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Returns 0 for the highest priority. */
    public static int getPriorityIndex(Priority priority) {
        return SlotOrder.getPriorityRank(priority);
    }

    public void setMeter(CpuMeter next) {
        meter = next;
    }

    /** A dispatch has taken {@code delayNanos} longer than the fastest one to reach the event loop. */
    void recordLoopDelay(long delayNanos, long nowNanos) {
        long busyNanos = delayNanos > MIN_LOOP_DELAY_NANOS ? meter.readLoopBusyNanos() : loopBusyNanos;
        // A delay in which the loop was idle is the network's.
        loopDelayNanos = Math.min(delayNanos, loopDelayNanos + Math.max(0, busyNanos - loopBusyNanos));
        loopBusyNanos = busyNanos;
        loopDelayExpiryNanos = nowNanos + INTERVAL_NANOS;
    }

    void recordRequest(Priority priority, long deadlineNanos, ExecutionTime time, long queueNanos, long nowNanos) {
        double pressure = priorities
                .get(getPriorityIndex(priority))
                .recordRequest(deadlineNanos, time, queueNanos, priority != Priority.BULK, nowNanos);
        sampleCount++;
        // With long deadlines, the CPUs are saturated long before any request suffers.
        delayedCount +=
                pressure > NOTICEABLE || 2 * time.cpuWaitNanos() > time.cpuNanos() + time.blockedNanos() ? 1 : 0;
    }

    /** Adds the pressure of each priority for which something recent shows it. */
    void reportPressures(WorkerMessage.Builder message, long nowNanos) {
        long delayNanos = loopDelayExpiryNanos - nowNanos > 0 ? loopDelayNanos : 0;
        for (int index = 0; index < PRIORITY_COUNT; index++) {
            PriorityPressure priority = priorities.get(index);
            double pressure = priority.measurePressure(delayNanos, nowNanos);
            if (pressure < 0) {
                continue;
            }
            if (cpuCount == 0 && pressure > NOTICEABLE) {
                startInterval();
            }
            if (cpuCount > 0) {
                priority.addIntervalSample(pressure);
            }
            switch (index) {
                case 0 -> message.setCriticalPressure(priority.subtractBaseline(pressure));
                case 1 -> message.setStandardPressure(priority.subtractBaseline(pressure));
                default -> message.setBulkPressure(priority.subtractBaseline(pressure));
            }
        }
        message.setCpuCount(cpuCount);
    }

    private void startInterval() {
        cpuCount = meter.countCpus();
        scheduler.schedule(INTERVAL_NANOS, this::endInterval);
    }

    private void endInterval() {
        boolean pressured = false;
        for (PriorityPressure priority : priorities) {
            pressured |= priority.endInterval();
        }
        if (pressured) {
            // The first idle share covers the time before its interval too, but has no effect without a previous mean.
            boolean idle = meter.measureIdleShare() > MIN_IDLE_SHARE;
            priorities.forEach(priority -> priority.updateBaseline(idle));
            startInterval();
        } else {
            priorities.forEach(PriorityPressure::clearBaseline);
            cpuCount = 0;
        }
    }

    /** Returns whether most requests since the previous call have waited for a CPU, so that more work would gain nothing. */
    public boolean takeShortage() {
        boolean shortage = 2 * delayedCount > sampleCount;
        sampleCount = 0;
        delayedCount = 0;
        return shortage;
    }
}
