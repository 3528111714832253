package com.dinvale.modelpool.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.GatewayHealth;
import com.dinvale.modelpool.core.VirtualScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlowGatewayDetectorTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long SECOND = 1000 * MILLISECOND;

    private final VirtualScheduler clock = new VirtualScheduler();
    private final List<VirtualGateway> gateways = new ArrayList<>();

    /** A gateway whose loop is stopped for the first {@code stallNanos} of every {@code cycleNanos}. */
    private final class VirtualGateway implements Scheduler, SlowGatewayDetector.Host {
        final String id = "gateway-" + gateways.size();
        final List<Long> changeNanos = new ArrayList<>();
        final SlowGatewayDetector detector;
        long stallNanos;
        long cycleNanos = 100 * MILLISECOND;
        long pauseEndNanos;
        boolean stallsOnlyUnderLoad;
        boolean ready = true;

        VirtualGateway() {
            detector = new SlowGatewayDetector(this, this);
            scheduleRepeating(100 * MILLISECOND, () -> {
                GatewayHealth health = detector.getHealth();
                gateways.forEach(peer -> peer.schedule(MILLISECOND, () -> peer.detector.onPeerHealth(id, health)));
            });
        }

        @Override
        public long getNanos() {
            return clock.getNanos();
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
            return clock.schedule(delayNanos, () -> {
                long activeStallNanos = stallsOnlyUnderLoad && detector.isEjected() ? 0 : stallNanos;
                long waitNanos = Math.max(pauseEndNanos - getNanos(), activeStallNanos - getNanos() % cycleNanos);
                if (waitNanos > 0) {
                    clock.schedule(waitNanos, task);
                } else {
                    task.run();
                }
            });
        }

        @Override
        public boolean isReady() {
            return ready;
        }

        @Override
        public void onEjectionChanged(boolean ejected, String cause) {
            changeNanos.add(getNanos());
        }
    }

    /** Returns the first gateway. */
    private VirtualGateway startGateways(int gatewayCount) {
        for (int index = 0; index < gatewayCount; index++) {
            gateways.add(new VirtualGateway());
        }
        for (VirtualGateway gateway : gateways) {
            gateway.detector.setPeerIds(gateways.stream()
                    .filter(peer -> !peer.equals(gateway))
                    .map(peer -> peer.id)
                    .collect(Collectors.toSet()));
        }
        clock.advanceBy(5 * SECOND);
        return gateways.getFirst();
    }

    private void starveUntilEjected(VirtualGateway gateway) {
        gateway.stallNanos = 80 * MILLISECOND;
        clock.advanceBy(4 * SECOND);
        assertThat(gateway.detector.isEjected()).isTrue();
    }

    private long countEjected() {
        return gateways.stream().filter(gateway -> gateway.detector.isEjected()).count();
    }

    private void assertNoEjectionYet() {
        assertThat(gateways)
                .allSatisfy(gateway -> assertThat(gateway.changeNanos).isEmpty());
    }

    @ParameterizedTest
    @CsvSource({"3, 80, 100", "4, 50, 100", "4, 24, 30", "4, 900, 1000", "40, 80, 100"})
    void starvedGatewayIsEjectedOnceAndReturnsAfterItsRecovery(int gatewayCount, long stallMillis, long cycleMillis) {
        VirtualGateway starved = startGateways(gatewayCount);
        starved.stallNanos = stallMillis * MILLISECOND;
        starved.cycleNanos = cycleMillis * MILLISECOND;
        clock.advanceBy(Math.max(4000, 8 * cycleMillis) * MILLISECOND);
        assertThat(starved.detector.isEjected()).isTrue();
        clock.advanceBy(60 * SECOND);
        assertThat(starved.changeNanos).hasSize(1);
        assertThat(countEjected()).isOne();
        starved.stallNanos = 0;
        clock.advanceBy(4 * SECOND);
        assertThat(countEjected()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void smallPoolEjectsNoGateway(int gatewayCount) {
        startGateways(gatewayCount).stallNanos = 90 * MILLISECOND;
        clock.advanceBy(60 * SECOND);
        assertNoEjectionYet();
    }

    @ParameterizedTest
    @CsvSource({"4, 4", "4, 2", "40, 40", "40, 11"})
    void equalOverloadOfMoreThanAQuarterEjectsNoGateway(int gatewayCount, int overloadedCount) {
        startGateways(gatewayCount);
        gateways.subList(0, overloadedCount).forEach(gateway -> gateway.stallNanos = 80 * MILLISECOND);
        clock.advanceBy(30 * SECOND);
        assertNoEjectionYet();
    }

    @ParameterizedTest
    @ValueSource(longs = {200, 2000, 30_000})
    void pauseAndItsBacklogEjectNoGateway(long pauseMillis) {
        VirtualGateway paused = startGateways(4);
        paused.pauseEndNanos = clock.getNanos() + pauseMillis * MILLISECOND;
        paused.stallNanos = 80 * MILLISECOND;
        clock.advanceBy(pauseMillis * MILLISECOND + SECOND);
        paused.stallNanos = 0;
        clock.advanceBy(10 * SECOND);
        assertNoEjectionYet();
    }

    @Test
    void lagOfTheWarmUpDoesNotCount() {
        VirtualGateway starting = startGateways(4);
        starting.ready = false;
        starting.stallNanos = 80 * MILLISECOND;
        clock.advanceBy(10 * SECOND);
        starting.ready = true;
        starting.stallNanos = 0;
        clock.advanceBy(10 * SECOND);
        assertNoEjectionYet();
    }

    @Test
    void ejectionsDoubleIfTheLagReturnsWithTheTraffic() {
        VirtualGateway starved = startGateways(4);
        starved.stallsOnlyUnderLoad = true;
        starveUntilEjected(starved);
        clock.advanceBy(20 * SECOND);
        assertThat(starved.detector.getHealth().getLagNanos()).isZero();
        clock.advanceBy(1480 * SECOND);
        assertThat(starved.changeNanos.get(2) - starved.changeNanos.get(1)).isLessThan(SECOND);
        List<Long> ejectionSeconds = new ArrayList<>();
        for (int index = 1; index < starved.changeNanos.size(); index += 2) {
            ejectionSeconds.add((starved.changeNanos.get(index) - starved.changeNanos.get(index - 1)) / SECOND);
        }
        assertThat(ejectionSeconds).containsExactly(30L, 60L, 120L, 240L, 480L, 480L);

        starved.stallNanos = 0;
        clock.advanceBy(1000 * SECOND);
        starveUntilEjected(starved);
        starved.stallNanos = 0;
        clock.advanceBy(31 * SECOND);
        assertThat(starved.detector.isEjected()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"paused", "draining", "overloaded"})
    void ejectionEndsWhenThePeersNeedTheGatewayAndDoesNotRestartAtOnce(String fault) {
        VirtualGateway starved = startGateways(4);
        starveUntilEjected(starved);
        List<VirtualGateway> peers = gateways.subList(1, 4);
        switch (fault) {
            case "paused" -> peers.getFirst().pauseEndNanos = clock.getNanos() + 5 * SECOND;
            case "draining" -> peers.getFirst().ready = false;
            default -> peers.forEach(peer -> peer.stallNanos = 80 * MILLISECOND);
        }
        clock.advanceBy(5 * SECOND);
        assertThat(countEjected()).isZero();
        peers.getFirst().ready = true;
        peers.forEach(peer -> peer.stallNanos = 0);
        clock.advanceBy(25 * SECOND);
        assertThat(starved.changeNanos).hasSize(2);
        clock.advanceBy(6 * SECOND);
        assertThat(starved.detector.isEjected()).isTrue();
    }

    @Test
    void floodThatFollowsThePreferenceEjectsOneGatewayOfFour() {
        startGateways(4);
        for (int stepIndex = 0; stepIndex < 3000; stepIndex++) {
            gateways.forEach(gateway -> gateway.stallNanos = 0);
            gateways.stream()
                    .filter(gateway -> !gateway.detector.isEjected())
                    .findFirst()
                    .orElseThrow()
                    .stallNanos = 80 * MILLISECOND;
            clock.advanceBy(100 * MILLISECOND);
            assertThat(countEjected()).isLessThanOrEqualTo(1);
        }
        assertThat(gateways.getFirst().changeNanos).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 8, 12})
    void randomStallsEjectAtMostAQuarter(int gatewayCount) {
        startGateways(gatewayCount);
        SplittableRandom random = new SplittableRandom(gatewayCount);
        long maxEjectedCount = 0;
        for (int stepIndex = 0; stepIndex < 20_000; stepIndex++) {
            if (random.nextInt(20) == 0) {
                gateways.get(random.nextInt(gatewayCount)).stallNanos =
                        random.nextBoolean() ? 0 : random.nextLong(99 * MILLISECOND);
            }
            clock.advanceBy(100 * MILLISECOND);
            maxEjectedCount = Math.max(maxEjectedCount, countEjected());
        }
        assertThat(maxEjectedCount).isBetween(1L, Math.max(1L, gatewayCount / 4));
    }
}
