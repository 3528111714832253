package com.dinvale.modelpool.core.slots;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.core.VirtualScheduler;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CpuPressureTest implements CpuMeter {
    private static final long MILLISECOND = 1_000_000;

    private final VirtualScheduler clock = new VirtualScheduler();
    private final CpuPressure pressure = new CpuPressure(clock);
    private double idleShare;
    private long loopBusyNanos;
    private int measurementCount;

    @BeforeEach
    void setMeter() {
        pressure.setMeter(this);
    }

    @Override
    public int countCpus() {
        return 6;
    }

    @Override
    public double measureIdleShare() {
        measurementCount++;
        return idleShare;
    }

    @Override
    public long readLoopBusyNanos() {
        return loopBusyNanos;
    }

    private WorkerMessage createMessage() {
        WorkerMessage.Builder message = WorkerMessage.newBuilder();
        pressure.reportPressures(message, clock.getNanos());
        return message.build();
    }

    /** Every 10 ms, a critical request with 150 ms of slack waits {@code waitMillis}. Returns the last reply. */
    private WorkerMessage runRequests(int count, long waitMillis) {
        for (int index = 0; index < count; index++) {
            clock.advanceBy(10 * MILLISECOND);
            ExecutionTime time = new ExecutionTime(0, 30 * MILLISECOND, waitMillis * MILLISECOND);
            pressure.recordRequest(Priority.CRITICAL, 180 * MILLISECOND, time, 0, clock.getNanos());
            createMessage();
        }
        return createMessage();
    }

    @Test
    void workerWithoutWaitsReportsZeroAndReadsNoCounters() {
        WorkerMessage message = runRequests(200, 0);

        assertThat(message.hasCriticalPressure()).isTrue();
        assertThat(message.getCriticalPressure()).isZero();
        assertThat(message.hasBulkPressure()).isFalse();
        assertThat(measurementCount).isZero();
    }

    @Test
    void waitOnSaturatedCpusIsReportedUntilItsSampleExpires() {
        WorkerMessage message = runRequests(200, 30);

        assertThat(message.getCriticalPressure()).isCloseTo(0.2f, within(0.001f));
        assertThat(message.getCpuCount()).isEqualTo(6);
        clock.advanceBy(300 * MILLISECOND);
        assertThat(createMessage().hasCriticalPressure()).isFalse();
    }

    @Test
    void waitBesideIdleCpusIsABaselineThatEndsWithTheIdleTime() {
        idleShare = 0.2;
        assertThat((double) runRequests(60, 30).getCriticalPressure()).isLessThan(CpuPressure.NOTICEABLE);

        idleShare = 0;
        assertThat(runRequests(1, 90).getCriticalPressure()).isGreaterThan(0.4f);
        assertThat(runRequests(1000, 30).getCriticalPressure()).isGreaterThan(0.18f);
    }

    @Test
    void idleShareIsReportedUntilThreeSecondsAfterAPressure() {
        idleShare = 0.3;
        assertThat(runRequests(100, 30).getIdleShare()).isCloseTo(0.3f, within(0.001f));
        assertThat(pressure.takeShortage()).isFalse();

        idleShare = 0;
        assertThat(runRequests(110, 30).getIdleShare()).isZero();
        assertThat(pressure.takeShortage()).isTrue();

        assertThat(runRequests(250, 0).hasIdleShare()).isTrue();
        assertThat(runRequests(100, 0).hasIdleShare()).isFalse();
    }

    @Test
    void delayOfADispatchCountsOnlyIfTheEventLoopWasBusy() {
        runRequests(1, 0);
        TransitMeter transit = new TransitMeter();
        long offsetNanos = 123_456 * MILLISECOND;
        transit.measureDelayNanos(offsetNanos, 0, 5 * MILLISECOND);

        long delayNanos = transit.measureDelayNanos(offsetNanos, 0, 35 * MILLISECOND);

        pressure.recordLoopDelay(delayNanos, clock.getNanos());
        assertThat(createMessage().getCriticalPressure()).isZero();

        loopBusyNanos = 100 * MILLISECOND;
        pressure.recordLoopDelay(delayNanos, clock.getNanos());
        assertThat(createMessage().getCriticalPressure()).isBetween(0.3f, 0.4f);
    }
}
