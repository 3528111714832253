package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.dinvale.modelpool.api.proto.Priority;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerRolloutTest {
    private static final String MODEL = "model";

    private final SimulatedPool pool = new SimulatedPool(1);

    private void startPool(int workerCount, Priority priority, long mebibytes, double slots, int replicas) {
        pool.addWorkers(workerCount, SimulatedPool.createSpec(2, 3072, 3));
        pool.addModels(pool.createModel(MODEL, priority, mebibytes, 20, slots, replicas));
        pool.ratesByModel.put(MODEL, 100.0);
        pool.advanceSeconds(15);
        pool.waitUntilSettled();
    }

    /** Advances until {@code digest} has no replica, checking on the way that the model stays served. */
    private double advanceUntilGone(String digest) {
        return pool.advanceUntil(() -> {
            assertThat(pool.isReserveSatisfied(MODEL)).isTrue();
            assertThat(pool.listReady(MODEL)).isNotEmpty();
            return pool.countReady(MODEL, digest) == 0 && pool.planner.isSettled();
        });
    }

    /** The pause leaves the only exclusive slot on the last outdated replica, and no worker for another successor. */
    @Test
    void successorsWithoutSlotsTakeOverThoseOfTheLastOutdatedReplica() {
        pool.addWorkers(3, SimulatedPool.createSpec(2, 3072, 3));
        pool.addModels(pool.createModel(MODEL, Priority.CRITICAL, 2048, 20, 1, 2));
        pool.advanceSeconds(10);
        pool.startRollout(MODEL, "model.1");
        pool.advanceSeconds(8);

        List.copyOf(pool.workersById.values()).getLast().pause(10_000_000_000L);
        pool.advanceSeconds(70);

        assertThat(pool.describeModel(MODEL).rollout().phase()).isEqualTo("complete");
    }

    @Test
    void threeFailuresAmongManyLoadsHaltNothing() {
        startPool(40, Priority.CRITICAL, 512, 40, 40);
        AtomicInteger loadIndex = new AtomicInteger();
        pool.loadable = _ -> loadIndex.incrementAndGet() % 12 != 0;
        pool.startRollout(MODEL, "model.1");

        assertThat(advanceUntilGone("model.0")).isFinite();
        assertThat(loadIndex).hasValue(43);
    }

    @Test
    void fullPoolKeepsMostElasticReplicasDuringARollout() {
        startPool(10, Priority.STANDARD, 2048, 0, 0);
        pool.ratesByModel.put(MODEL, 1000.0);
        pool.advanceSeconds(10);
        pool.startRollout(MODEL, "model.1");

        assertThat(pool.advanceUntil(() -> {
                    assertThat(pool.listReady(MODEL)).hasSizeGreaterThanOrEqualTo(8);
                    return pool.countReady(MODEL, "model.0") == 0;
                }))
                .isFinite();
    }

    @ParameterizedTest
    @CsvSource({
        "4, CRITICAL, 512, 1, 1",
        "4, CRITICAL, 512, 4, 4",
        "4, CRITICAL, 512, 8, 4",
        "4, CRITICAL, 512, 5, 3",
        "4, CRITICAL, 512, 1, 3",
        "1, CRITICAL, 512, 2, 1",
        "5, CRITICAL, 2048, 4, 4",
        "5, BULK, 2048, 7, 4",
        "4, STANDARD, 256, 0.5, 2",
        "4, STANDARD, 256, 7, 1",
        "4, STANDARD, 256, 0, 0",
        "4, STANDARD, 2048, 0, 0",
        "40, CRITICAL, 512, 16, 16"
    })
    void replacesEveryReplicaWithTheReserveSatisfied(
            int workerCount, Priority priority, long mebibytes, double slots, int replicas) {
        startPool(workerCount, priority, mebibytes, slots, replicas);

        pool.startRollout(MODEL, "model.1");

        assertThat(advanceUntilGone("model.0")).isLessThan(30);
        assertThat(pool.describeModel(MODEL).rollout().phase()).isEqualTo("complete");
        assertThat(pool.sumReservedSlots(MODEL)).isCloseTo(slots, within(1e-5));
        assertThat(pool.rejections).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 1", "true, 8", "false, 0", "false, 1", "false, 8"})
    void haltsOnABadDigestAndKeepsTheOldOne(boolean unloadable, int replicas) {
        startPool(12, replicas == 0 ? Priority.STANDARD : Priority.CRITICAL, 512, replicas, replicas);
        long oldCount = pool.countReady(MODEL, "model.0");
        (unloadable ? pool.unloadableDigests : pool.failingDigests).add("model.1");

        pool.startRollout(MODEL, "model.1");

        assertThat(advanceUntilGone("model.1")).isLessThan(20);
        ModelView.RolloutState rollout = pool.describeModel(MODEL).rollout();
        assertThat(rollout.phase()).isEqualTo("halted");
        assertThat(rollout.reason()).contains("model.1", unloadable ? "invalid header" : "requests failed");
        assertThat(pool.countReady(MODEL, "model.0")).isGreaterThanOrEqualTo(oldCount);

        pool.listHolders(MODEL).getFirst().kill();
        pool.waitUntilSettled();
        assertThat(pool.isReserveSatisfied(MODEL)).isTrue();
        assertThat(pool.countReady(MODEL, "model.1")).isZero();
    }

    @Test
    void rollsBackADigestThatFailsAfterItsCanary() {
        startPool(40, Priority.CRITICAL, 512, 20, 20);
        pool.startRollout(MODEL, "model.1");
        pool.advanceUntil(() -> pool.countReady(MODEL, "model.1") > 5);

        pool.failingDigests.add("model.1");

        assertThat(advanceUntilGone("model.1")).isLessThan(15);
        assertThat(pool.describeModel(MODEL).rollout().phase()).isEqualTo("halted");
    }

    @Test
    void waitsWhenASuccessorFitsNowhere() {
        startPool(3, Priority.CRITICAL, 2048, 3, 3);

        pool.startRollout(MODEL, "model.1");
        pool.waitUntilSettled();
        assertThat(pool.describeModel(MODEL).rollout().blocked()).isTrue();
        assertThat(pool.countReady(MODEL, "model.0")).isEqualTo(3);

        pool.addWorkers(1, SimulatedPool.createSpec(2, 3072, 3));
        assertThat(advanceUntilGone("model.0")).isLessThan(30);
    }

    @Test
    void replacesARevokedDigestAllAtOnce() {
        startPool(10, Priority.CRITICAL, 2048, 8, 8);

        pool.startRollout(MODEL, "model.1");
        pool.revokePrevious(MODEL);

        assertThat(pool.advanceUntil(() -> pool.countReady(MODEL, "model.1") == 8))
                .isLessThan(5);
    }

    @Test
    void newLeaderFinishesARollout() {
        startPool(40, Priority.CRITICAL, 512, 20, 20);
        pool.startRollout(MODEL, "model.1");
        pool.advanceSeconds(6);

        pool.replaceLeader(2);

        assertThat(advanceUntilGone("model.0")).isLessThan(20);
    }
}
