package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import com.dinvale.modelpool.core.placement.SimulatedWorker.Behavior;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DemandBackoffTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int GATEWAY_COUNT = 24;

    private final SimulatedPool pool = new SimulatedPool(1);
    private final Queue<Long> postedNanos = new ArrayDeque<>();
    private long messageCostNanos;
    private long busyUntilNanos;
    private long maxQueueDelayNanos;
    private int messageCount;

    /** Puts a queue before the leader, in which each message takes {@link #messageCostNanos}. */
    private void startPool() {
        pool.addGateways(GATEWAY_COUNT);
        pool.addWorkers(20, SimulatedPool.createSpec(2, 3072, 3));
        pool.addModels(
                pool.createModel("model", Priority.STANDARD, 256, 10, 1, 1).setDeadlineNanos(1000 * MILLISECOND));
        pool.waitUntilSettled();
        SimulatedClient client = new SimulatedClient(pool, Map.of("model", 2000.0));
        pool.advanceSeconds(10);
        assertThat(client.computeSuccessRatio()).isGreaterThan(0.5);
        pool.queueDelayNanos = () -> postedNanos.isEmpty() ? 0 : pool.scheduler.getNanos() - postedNanos.element();
        pool.messageRunner = delivery -> {
            long delayNanos = Math.max(0, busyUntilNanos - pool.scheduler.getNanos());
            busyUntilNanos = pool.scheduler.getNanos() + delayNanos + messageCostNanos;
            maxQueueDelayNanos = Math.max(maxQueueDelayNanos, delayNanos);
            messageCount++;
            postedNanos.add(pool.scheduler.getNanos());
            pool.scheduler.schedule(delayNanos, () -> {
                postedNanos.remove();
                delivery.run();
            });
        };
    }

    private int countMessagesInOneSecond() {
        messageCount = 0;
        pool.advanceSeconds(1);
        return messageCount;
    }

    @Test
    void leaderWithHalfTheCapacityThatTheReportsNeedKeepsAShortQueue() {
        startPool();
        int normalCount = countMessagesInOneSecond();
        assertThat(normalCount).isGreaterThan(20 * GATEWAY_COUNT);

        messageCostNanos = 2000 * MILLISECOND / normalCount;
        pool.advanceSeconds(20);

        assertThat(maxQueueDelayNanos).isBetween(100 * MILLISECOND, 600 * MILLISECOND);
        assertThat(pool.planner.createInspector().findModel("model").traffic().offeredRate())
                .isBetween(1700.0, 2300.0);

        messageCostNanos = 0;
        pool.advanceSeconds(7);
        assertThat(countMessagesInOneSecond()).isGreaterThan(normalCount * 9 / 10);
    }

    @Test
    void idleCanaryStageOutlastsTheDelayOfTheReports() {
        RolloutFixture fixture = new RolloutFixture(1);
        fixture.startModel(4, 3, 2, 0);
        fixture.pool.addModels(fixture.pool
                .createModel("busy", Priority.STANDARD, 256, 10, 1, 1)
                .setDeadlineNanos(1000 * MILLISECOND));
        SimulatedClient client = new SimulatedClient(fixture.pool, Map.of("busy", 20.0));
        fixture.pool.queueDelayNanos = () -> 1400 * MILLISECOND;
        fixture.pool.advanceSeconds(20);
        assertThat(client.computeSuccessRatio()).isGreaterThan(0.5);

        fixture.startRollout("b");
        fixture.pool.advanceUntil(() -> fixture.getRecord().getActive().getStage() == Stage.CANARY);

        // The stage's own 3 s, and the longest period of the reports.
        assertThat(fixture.pool.advanceUntil(
                        () -> fixture.getRecord().getActive().getStage() != Stage.CANARY))
                .isBetween(3 + 1.6, 15.0);
    }

    /** Until their deadline, the blocked requests show only as running attempts in the reports. */
    @ParameterizedTest
    @CsvSource({"BLOCKING, halted", "GOOD, complete"})
    void rolloutAwaitsItsRunningRequestsBetweenDelayedReports(Behavior behavior, String expectedPhase) {
        RolloutFixture fixture = new RolloutFixture(1);
        fixture.pool.addGateways(1);
        fixture.pool.addWorkers(4, SimulatedPool.createSpec(16, 3072, 3));
        fixture.pool.addModels(fixture.pool
                .createModel(RolloutFixture.MODEL, Priority.STANDARD, 512, 30, 0, 2)
                .setDeadlineNanos(30_000_000_000L));
        fixture.rate = 20;
        fixture.waitForPhase("complete");
        fixture.pool.queueDelayNanos = () -> 200 * MILLISECOND;
        fixture.pool.advanceSeconds(5);
        AtomicInteger count = new AtomicInteger();
        fixture.pool.behaviors = version ->
                version.getDigest().equals("b") && count.incrementAndGet() % 8 >= 4 ? behavior : Behavior.GOOD;

        fixture.startRollout("b");
        fixture.pool.advanceSeconds(90);

        assertThat(fixture.getRollout().phase()).isEqualTo(expectedPhase);
    }
}
