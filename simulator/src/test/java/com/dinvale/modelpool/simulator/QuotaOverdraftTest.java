package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.World.MILLISECOND;
import static com.dinvale.modelpool.simulator.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.quota.TokenCallback;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Admissions without a token: critical requests at gateways that are cut off, and duplicates. */
class QuotaOverdraftTest {
    private static final String MODEL = "model";
    private static final int RATE = 100;
    private static final int BURST = 50;

    private final World world = new World(1, PlantedBug.NONE, null);

    private static final class Decisions implements TokenCallback {
        int grantedCount;
        int overdrawnCount;
        int deniedCount;

        @Override
        public void onTokenGranted() {
            grantedCount++;
        }

        @Override
        public void onQuotaOverdrawn() {
            overdrawnCount++;
        }

        @Override
        public void onTokenDenied(long retryAfterNanos) {
            deniedCount++;
        }
    }

    private void startPool(Priority priority) {
        world.startGateways(5, 300_000);
        Operator operator = new Operator(world);
        operator.applyPool(List.of(
                operator.createModel(MODEL, RATE, BURST).setPriority(priority).build()));
        world.time.advanceBy(4 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 1500})
    void isolatedGatewaysMarkWhatExceedsTheQuotaAsOverdrawn(int isolatedMillis) {
        startPool(Priority.CRITICAL);
        for (GatewayNode first : world.gateways) {
            world.gateways.forEach(second -> world.network.changeBlock(first, second, 1));
        }
        world.time.advanceBy(isolatedMillis * MILLISECOND);
        Decisions decisions = new Decisions();
        for (int millis = 0; millis < 2000; millis++) {
            world.gateways.forEach(gateway -> gateway.getQuotas().acquireToken(MODEL, false, decisions));
            world.time.advanceBy(MILLISECOND);
        }

        // Each gateway may have one request in debt when it notices the isolation.
        assertThat(decisions.grantedCount).isBetween(BURST, 2 * RATE + BURST + world.gateways.size());
        assertThat(decisions.overdrawnCount).isGreaterThan(2 * RATE);
    }

    @ParameterizedTest
    @EnumSource(names = {"CRITICAL", "BULK"})
    void floodOfDuplicatesRefusesNoFirstAttemptWithinTheQuota(Priority priority) {
        startPool(priority);
        Decisions firstAttempts = new Decisions();
        Decisions duplicates = new Decisions();
        for (int millis = 0; millis < 20_000; millis++) {
            world.selectRandom(world.gateways).getQuotas().acquireToken(MODEL, true, duplicates);
            if (millis % 12 == 0) {
                world.selectRandom(world.gateways).getQuotas().acquireToken(MODEL, false, firstAttempts);
            }
            world.time.advanceBy(MILLISECOND);
        }

        assertThat(firstAttempts.deniedCount).isZero();
        assertThat(duplicates.grantedCount).isPositive();
        assertThat(firstAttempts.grantedCount + duplicates.grantedCount).isLessThanOrEqualTo(20 * RATE + BURST);
        assertThat(duplicates.overdrawnCount > 0).isEqualTo(priority == Priority.CRITICAL);
    }

    /** Callers duplicate the calls of a gateway that has been silent for 25 ms, and avoid it until the next one is. */
    @ParameterizedTest
    @CsvSource({"2, 60, 700", "2, 100, 700", "2, 100, 300", "2, 100, 2000", "2, 150, 700", "4, 100, 700", "4, 150, 300"
    })
    void shortPausesOfGatewaysRefuseNoCriticalRequestWithinTheQuota(
            int gatewayCount, int pauseMillis, int periodMillis) {
        world.startGateways(gatewayCount, MILLISECOND);
        Operator operator = new Operator(world);
        operator.applyPool(List.of(operator.createModel(MODEL, 900, 225)
                .setPriority(Priority.CRITICAL)
                .build()));
        world.time.advanceBy(4 * SECOND);
        Decisions decisions = new Decisions();
        List<GatewayNode> selected = world.gateways;
        for (int round = 0; round < 100; round++) {
            GatewayNode paused = world.selectRandom(selected);
            int backlogCount = 0;
            // Every other round ends with a quiet period, in which all gateways are used.
            for (int millis = 0; millis < periodMillis + round % 2 * 3000; millis++) {
                paused.setPaused(millis < pauseMillis);
                if (millis == 25 || millis == periodMillis) {
                    boolean avoided = millis == 25;
                    selected = world.gateways.stream()
                            .filter(node -> !(avoided && node.equals(paused)))
                            .toList();
                }
                for (int index = 0; index < backlogCount; index++) {
                    if (millis == 25) {
                        world.selectRandom(selected).getQuotas().acquireToken(MODEL, true, new Decisions());
                    } else if (millis == pauseMillis) {
                        paused.getQuotas().acquireToken(MODEL, false, decisions);
                    }
                }
                for (int draw = 0; draw < 10; draw++) {
                    GatewayNode gateway = world.selectRandom(selected);
                    boolean arrives = world.drawChance(0.075);
                    if (arrives && gateway.equals(paused) && millis < 25) {
                        backlogCount++;
                    } else if (arrives) {
                        gateway.getQuotas().acquireToken(MODEL, false, decisions);
                    }
                }
                world.time.advanceBy(MILLISECOND);
            }
        }

        assertThat(decisions.grantedCount).isGreaterThan(100_000);
        assertThat(decisions.deniedCount).isZero();
    }

    /** One gateway of three stalls for a quarter of the time. Callers leave it after 35 ms, until {@code avoidanceMillis} later. */
    @ParameterizedTest
    @CsvSource({"720, 0", "720, 2000", "720, 60000", "3600, 2000"})
    void repeatedStallsOfOneGatewayRefuseNoCriticalRequestWithinTheQuota(int rate, int avoidanceMillis) {
        assertThat(IntStream.range(0, 9).map(seed -> countRefusalsBesideStalls(seed, rate, avoidanceMillis)))
                .as("refusals by seed")
                .containsOnly(0);
    }

    private static int countRefusalsBesideStalls(int seed, int rate, int avoidanceMillis) {
        World world = new World(seed, PlantedBug.NONE, null);
        world.startGateways(3, MILLISECOND);
        Operator operator = new Operator(world);
        operator.applyPool(List.of(operator.createModel(MODEL, rate, rate / 4.0)
                .setPriority(Priority.CRITICAL)
                .build()));
        world.time.advanceBy(4 * SECOND);
        GatewayNode stalling = world.gateways.get(seed % 3);
        List<GatewayNode> others =
                world.gateways.stream().filter(node -> !node.equals(stalling)).toList();
        Decisions decisions = new Decisions();
        int stallStartMillis = -1;
        int stallEndMillis = 0;
        int returnMillis = 0;
        int backlogCount = 0;
        for (int millis = 0; millis < 40_000; millis++) {
            if (millis > Math.max(3000, stallEndMillis) && world.drawChance(1.0 / 480)) {
                stallStartMillis = millis;
                stallEndMillis = millis + world.random.nextInt(20, 300);
            }
            stalling.setPaused(millis < stallEndMillis);
            if (millis < stallEndMillis && millis == stallStartMillis + 35 && millis >= returnMillis) {
                returnMillis = stallEndMillis + avoidanceMillis;
                for (int index = 0; index < backlogCount; index++) {
                    world.selectRandom(others).getQuotas().acquireToken(MODEL, true, new Decisions());
                }
            }
            for (; millis >= stallEndMillis && backlogCount > 0; backlogCount--) {
                stalling.getQuotas().acquireToken(MODEL, false, decisions);
            }
            for (int draw = 0; draw < 10; draw++) {
                GatewayNode gateway = world.selectRandom(millis < returnMillis ? others : world.gateways);
                boolean arrives = world.drawChance(rate / 1.2 / 10_000);
                if (arrives && gateway.equals(stalling) && millis < stallEndMillis) {
                    backlogCount++;
                } else if (arrives) {
                    gateway.getQuotas().acquireToken(MODEL, false, decisions);
                }
            }
            world.time.advanceBy(MILLISECOND);
        }
        return decisions.deniedCount;
    }

    /** The aggregator has the whole share of a second gateway. The third keeps its share for a burst, and stalls. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void stallOfALenderThatHasKeptItsShareRefusesNoCriticalRequestWithinTheQuota(long seed) {
        World stalling = new World(seed, PlantedBug.NONE, null);
        stalling.startGateways(3, MILLISECOND);
        Operator operator = new Operator(stalling);
        operator.applyPool(List.of(operator.createModel(MODEL, 1200, 300)
                .setPriority(Priority.CRITICAL)
                .build()));
        stalling.time.advanceBy(4 * SECOND);
        GatewayNode aggregator = stalling.gateways.getFirst();
        GatewayNode lender = stalling.gateways.getLast();
        Decisions decisions = new Decisions();
        for (int millis = -3000; millis < 1000; millis++) {
            lender.setPaused(millis >= 0 && millis < 190);
            // The lender's callers move to the aggregator when the stall begins.
            boolean usesLender = millis > -2000 && millis < 0 && millis % 3 == 0;
            (usesLender ? lender : aggregator).getQuotas().acquireToken(MODEL, false, decisions);
            // With this burst, the traffic is still within the quota.
            for (int index = 0; millis == -20 && index < 240; index++) {
                aggregator.getQuotas().acquireToken(MODEL, false, decisions);
            }
            stalling.time.advanceBy(MILLISECOND);
        }

        assertThat(decisions.deniedCount).isZero();
    }

    @Test
    void criticalModelWithinItsQuotaIsRarelyOverdrawnWithoutFaults() {
        startPool(Priority.CRITICAL);
        Decisions decisions = new Decisions();
        for (int index = 0; index < 10_000; index++) {
            world.selectRandom(world.gateways).getQuotas().acquireToken(MODEL, false, decisions);
            world.time.advanceBy((long) (world.random.nextExponential() / (0.83 * RATE) * SECOND));
        }

        assertThat(decisions.deniedCount).isZero();
        assertThat(decisions.overdrawnCount).isLessThan(100);
    }

    @Test
    @ExpectedFailure(journal = "partition-multiplies-critical-quota.md", message = "admissions of isolated gateways")
    void isolatedGatewaysTogetherAdmitNoMoreThanACriticalQuota() {
        startPool(Priority.CRITICAL);
        world.gateways.forEach(first -> world.gateways.forEach(second -> world.network.changeBlock(first, second, 1)));
        Decisions decisions = new Decisions();
        world.time.scheduleRepeating(
                MILLISECOND,
                () -> world.selectRandom(world.gateways).getQuotas().acquireToken(MODEL, false, decisions));
        world.time.advanceBy(2 * SECOND);

        assertThat(decisions.grantedCount + decisions.overdrawnCount)
                .as("admissions of isolated gateways")
                .isLessThanOrEqualTo(2 * RATE + 2 * BURST);
    }

    /** Cuts the first gateway off from the others, and returns those. It keeps its lease, and so its share. */
    private List<GatewayNode> isolateFirstGateway() {
        List<GatewayNode> others = world.gateways.subList(1, world.gateways.size());
        for (GatewayNode other : others) {
            world.network.changeBlock(world.gateways.getFirst(), other, 1);
            world.network.changeBlock(other, world.gateways.getFirst(), 1);
        }
        return others;
    }

    private Decisions sendRequests(List<GatewayNode> gateways, int rate, int seconds) {
        Decisions decisions = new Decisions();
        for (int index = 0; index < rate * seconds; index++) {
            world.selectRandom(gateways).getQuotas().acquireToken(MODEL, false, decisions);
            world.time.advanceBy(SECOND / rate);
        }
        return decisions;
    }

    @ParameterizedTest
    @ValueSource(ints = {2 * RATE, 10 * RATE})
    void gatewaysThatReachEachOtherShareOneCriticalQuota(int offeredRate) {
        startPool(Priority.CRITICAL);
        List<GatewayNode> connected = isolateFirstGateway();

        Decisions decisions = sendRequests(connected, offeredRate, 60);

        assertThat(decisions.grantedCount + decisions.overdrawnCount).isBetween(60 * RATE, 63 * RATE + BURST);
        sendRequests(connected, RATE / 2, 3);
        assertThat(sendRequests(connected.subList(0, 1), RATE, 10).deniedCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300, 600, 900, 3000})
    void gatewaysThatReachEachOtherAdmitAWholeCriticalQuotaThroughPauses(int pauseMillis) {
        startPool(Priority.CRITICAL);
        List<GatewayNode> connected = isolateFirstGateway();
        for (int round = 0; round < 10; round++) {
            connected.getFirst().setPaused(true);
            world.time.schedule(
                    pauseMillis * MILLISECOND, () -> connected.getFirst().setPaused(false));
            Decisions decisions = new Decisions();
            for (int index = 0; index < 5 * RATE; index++) {
                world.selectRandom(connected.stream()
                                .filter(GatewayNode::isRunning)
                                .toList())
                        .getQuotas()
                        .acquireToken(MODEL, false, decisions);
                world.time.advanceBy(SECOND / RATE);
            }

            assertThat(decisions.deniedCount).isZero();
        }
    }

    /** Every gateway stalls for a fifth of the time, and then reads the requests that have arrived meanwhile. */
    @ParameterizedTest
    @ValueSource(ints = {100, 300})
    void frequentStallsOfManyGatewaysRefuseNoCriticalRequestWithinTheQuota(int maxStallMillis) {
        world.startGateways(40, MILLISECOND);
        Operator operator = new Operator(world);
        operator.applyPool(List.of(operator.createModel(MODEL, 36_000, 9000)
                .setPriority(Priority.CRITICAL)
                .build()));
        world.time.advanceBy(4 * SECOND);
        Decisions decisions = new Decisions();
        int[] backlogCounts = new int[world.gateways.size()];
        for (int millis = 0; millis < 10_000; millis++) {
            world.random.ints(30, 0, backlogCounts.length).forEach(index -> backlogCounts[index]++);
            for (int index = 0; index < backlogCounts.length; index++) {
                GatewayNode gateway = world.gateways.get(index);
                for (; gateway.isRunning() && backlogCounts[index] > 0; backlogCounts[index]--) {
                    gateway.getQuotas().acquireToken(MODEL, false, decisions);
                }
                if (gateway.isRunning() && world.drawChance(0.5 / maxStallMillis)) {
                    gateway.setPaused(true);
                    world.time.schedule(
                            world.random.nextLong(maxStallMillis * MILLISECOND), () -> gateway.setPaused(false));
                }
            }
            world.time.advanceBy(MILLISECOND);
        }

        assertThat(decisions.deniedCount).as("refusals within the quota").isZero();
    }
}
