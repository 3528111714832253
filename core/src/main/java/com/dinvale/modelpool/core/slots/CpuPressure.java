package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * How much a worker's requests suffer from waiting for a CPU. A request's pressure is that wait as a share of its slack,
 * which is its model's deadline less its own cost. Time in which a model blocks is cost, so it causes no pressure.
 * Pressure that persists beside idle CPUs is a baseline, which less load would not remove, so it is subtracted.
 * Gateways limit their attempts by the rest (journal/overload-ranks.md). Every message reports it, and also the idle
 * share of the CPUs, because no baseline follows waits that come in bursts (journal/shedding-beside-idle-cpus.md).
 */
public final class CpuPressure {
    public static final int PRIORITY_COUNT = SlotOrder.PRIORITY_COUNT;

    /** Above this, requests have begun to suffer, and the work of the lowest rank yields. */
    public static final double NOTICEABLE = 0.03;

    /** How long a sample holds, unless its request took longer; and the time between updates of the baselines. */
    static final long INTERVAL_NANOS = 250_000_000;

    /** With less idle time than this, the CPUs are saturated. */
    private static final double MIN_IDLE_SHARE = 0.05;

    /** With more idle time than this in the reported window, the machine can take more work, however long its requests wait. */
    public static final double SPARE_IDLE_SHARE = 0.1;

    /** The reported idle share is the mean of this many intervals, because a stall can fill a single one. */
    private static final int IDLE_WINDOW_INTERVAL_COUNT = 2;

    /** The measurements last for this many intervals after a pressure, so that the idle share is known at the next burst. */
    private static final int TRAILING_INTERVAL_COUNT = 12;

    /** A shorter delay is not worth a system call. */
    private static final long MIN_LOOP_DELAY_NANOS = 2_000_000;

    private final Scheduler scheduler;
    private final List<PriorityPressure> priorities =
            List.of(new PriorityPressure(), new PriorityPressure(), new PriorityPressure());
    private CpuMeter meter = CpuMeter.NONE;

    /** 0 unless the idle share and the baselines are being measured. */
    private int cpuCount;

    private int remainingIntervalCount;

    /** Of the latest intervals, oldest first. */
    private final Queue<Double> idleShares = new ArrayDeque<>();

    private float meanIdleShare;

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
                // This share covers the time before the pressure, so it is discarded.
                meter.measureIdleShare();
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
        if (!idleShares.isEmpty()) {
            message.setIdleShare(meanIdleShare);
        }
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
        remainingIntervalCount = pressured ? TRAILING_INTERVAL_COUNT : Math.max(0, remainingIntervalCount - 1);
        if (!pressured) {
            priorities.forEach(PriorityPressure::clearBaseline);
        }
        if (remainingIntervalCount > 0) {
            recordIdleShare(Math.max(0, meter.measureIdleShare()));
            startInterval();
        } else {
            idleShares.clear();
            meanIdleShare = 0;
            cpuCount = 0;
        }
    }

    private void recordIdleShare(double share) {
        priorities.forEach(priority -> priority.updateBaseline(share > MIN_IDLE_SHARE));
        idleShares.add(share);
        if (idleShares.size() > IDLE_WINDOW_INTERVAL_COUNT) {
            idleShares.remove();
        }
        double sum = 0;
        for (double each : idleShares) {
            sum += each;
        }
        meanIdleShare = (float) (sum / idleShares.size());
    }

    /**
     * Returns whether most requests since the previous call have waited for a CPU and little CPU time is idle, so that
     * more work would gain nothing.
     */
    public boolean takeShortage() {
        boolean shortage = 2 * delayedCount > sampleCount && meanIdleShare <= SPARE_IDLE_SHARE;
        sampleCount = 0;
        delayedCount = 0;
        return shortage;
    }
}
