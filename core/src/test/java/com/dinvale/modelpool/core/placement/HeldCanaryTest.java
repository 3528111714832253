package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A canary that stays at a percentage of the requests, through production routers, in virtual time. */
class HeldCanaryTest {
    private static final String MODEL = "model";

    private final SimulatedPool pool = new SimulatedPool(1);
    private SimulatedClient client;

    @BeforeEach
    void startPool() {
        pool.addGateways(2);
        pool.addWorkers(20, SimulatedPool.createSpec(2, 3072, 3));
        pool.addModels(
                pool.createModel(MODEL, Priority.CRITICAL, 512, 30, 12, 12).setDeadlineNanos(180_000_000));
        pool.waitUntilSettled();
        client = new SimulatedClient(pool, Map.of(MODEL, 200.0));
        pool.advanceSeconds(5);
        pool.updateModel(
                MODEL,
                model -> model.addApproved(ApprovedArtifact.newBuilder().setDigest("model.1"))
                        .setCanaryDigest("model.1")
                        .setCanaryPercent(25));
    }

    private void advanceWithReserve(int seconds) {
        for (int step = 0; step < 20 * seconds; step++) {
            pool.advanceSeconds(0.05);
            assertThat(pool.isReserveSatisfied(MODEL)).isTrue();
        }
    }

    private ModelView.Canary getCanary() {
        return Objects.requireNonNull(pool.describeModel(MODEL).canary());
    }

    @Test
    void staysBesideTheReserveAcrossLeadersAndReportsByDigest() {
        advanceWithReserve(10);
        int loadCount = pool.loadCount;
        pool.replaceLeader(0.5);
        advanceWithReserve(30);

        ModelView view = pool.describeModel(MODEL);
        assertThat(view.rollout().phase()).isEqualTo("complete");
        assertThat(getCanary().phase()).isEqualTo("held");
        assertThat(pool.listPinned(MODEL))
                .allMatch(replica -> replica.getDigest().equals("model.0"));
        assertThat(pool.loadCount).isLessThanOrEqualTo(loadCount + 1);
        ModelView.DigestState canary = view.digests().get(1);
        assertThat((double) canary.results()
                        / (canary.results() + view.digests().get(0).results()))
                .isBetween(0.22, 0.28);
        assertThat(canary.p50Millis()).isBetween(30.0, 35.0);
        assertThat(client.computeSuccessRatio()).isEqualTo(1);
    }

    @Test
    void promotionReplacesEveryReplica() {
        advanceWithReserve(10);
        pool.updateModel(
                MODEL,
                model -> model.setActiveDigest("model.1")
                        .setPreviousDigest("model.0")
                        .clearCanaryDigest());
        advanceWithReserve(20);

        assertThat(pool.describeModel(MODEL).rollout().phase()).isEqualTo("complete");
        assertThat(pool.countReady(MODEL, "model.0")).isZero();
        assertThat(client.computeSuccessRatio()).isEqualTo(1);
    }

    @Test
    void abortUnloadsOnlyTheCanary() {
        advanceWithReserve(10);
        long canaryCount = pool.countReady(MODEL, "model.1");
        pool.updateModel(MODEL, model -> model.clearCanaryDigest());
        advanceWithReserve(5);

        assertThat(pool.countReady(MODEL, "model.1")).isZero();
        assertThat(pool.evictionCount).isPositive().isEqualTo(canaryCount);
        assertThat(client.computeSuccessRatio()).isEqualTo(1);
    }

    @Test
    void canaryThatCannotLoadHalts() {
        pool.unloadableDigests.add("model.1");
        advanceWithReserve(20);

        assertThat(getCanary().phase()).isEqualTo("halted");
        assertThat(getCanary().reason()).contains("invalid header");
        assertThat(pool.planner.isSettled()).isTrue();
        assertThat(client.computeSuccessRatio()).isEqualTo(1);
    }

    @Test
    void keepsOneReplicaWithoutAnyShare() {
        pool.updateModel(MODEL, model -> model.setCanaryPercent(0));
        advanceWithReserve(30);

        assertThat(pool.listReady(MODEL))
                .filteredOn(replica -> replica.getDigest().equals("model.1"))
                .extracting(ReplicaStatus::getReplicaClass)
                .containsExactly(ReplicaClass.ELASTIC);
    }
}
