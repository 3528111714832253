package com.dinvale.modelpool.client.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.dinvale.modelpool.api.Address;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends calls in turn to the gateways that are not avoided, in virtual time that counts milliseconds. */
class SlownessDetectorTest {
    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    enum ModelLatency {
        STEADY(180, random -> 32 + random.nextExponential()),
        QUEUED(2000, random -> 100 + 150 * random.nextExponential()),
        BIMODAL(1000, random -> random.nextInt(10) == 0 ? 400 : 30 + random.nextExponential()),
        HEAVY_TAIL(1000, random -> 50 * Math.exp(1.1 * random.nextGaussian()));

        final int timeoutMillis;
        final ToDoubleFunction<SplittableRandom> millis;

        ModelLatency(int timeoutMillis, ToDoubleFunction<SplittableRandom> millis) {
            this.timeoutMillis = timeoutMillis;
            this.millis = millis;
        }
    }

    private interface Delay {
        double getMillis(int gatewayIndex, double nowMillis);
    }

    private record Reply(double endMillis, double latencyMillis, Address gateway) {}

    private final SlownessDetector detector = new SlownessDetector();
    private final LatencySeries series = new LatencySeries();
    private final SplittableRandom random = new SplittableRandom(1);
    private final PriorityQueue<Reply> replies = new PriorityQueue<>(Comparator.comparingDouble(Reply::endMillis));
    private List<Address> gateways;
    private double nowMillis;
    private int nextIndex;
    private int nextLocalIndex;
    private int nextRemoteIndex;
    /** Whether the caller has a zone, which every third gateway is in. */
    private boolean zoned;

    private static long toNanos(double millis) {
        return (long) (millis * 1e6);
    }

    private void addGateways(int gatewayCount) {
        gateways = IntStream.range(0, gatewayCount)
                .mapToObj(index -> new Address("gateway", index))
                .toList();
        gateways.forEach(gateway -> detector.addGateway(gateway, 0));
    }

    private boolean isAvoided(int index) {
        return detector.isAvoided(gateways.get(index));
    }

    private boolean isLocal(int index) {
        return !zoned || index % 3 == 0;
    }

    /** Returns the first gateway after {@code startIndex} that passes {@code filter} and accepts a call; -1 if none does. */
    private int findNext(int startIndex, IntPredicate filter) {
        return IntStream.rangeClosed(1, gateways.size())
                .map(offset -> (startIndex + offset) % gateways.size())
                .filter(index -> filter.test(index) && detector.acceptsCall(gateways.get(index), toNanos(nowMillis)))
                .findFirst()
                .orElse(-1);
    }

    private int selectGateway() {
        int index = -1;
        if (zoned && detector.takeReferenceCall()) {
            index = nextRemoteIndex = findNext(nextRemoteIndex, other -> !isLocal(other));
        } else if (zoned) {
            index = nextLocalIndex = findNext(nextLocalIndex, this::isLocal);
        }
        if (index < 0) {
            index = nextIndex = findNext(nextIndex, _ -> true);
        }
        return index;
    }

    private double sumLocalShares(double[] shares) {
        return IntStream.range(0, shares.length)
                .filter(this::isLocal)
                .mapToDouble(index -> shares[index])
                .sum();
    }

    /** Returns the share of the calls that each gateway got. */
    private double[] sendCalls(double seconds, double rate, ModelLatency latency, Delay delay) {
        double[] shares = new double[gateways.size()];
        for (int count = 0; count < seconds * rate; count++) {
            nowMillis += 1000 / rate * random.nextExponential();
            while (!replies.isEmpty() && replies.peek().endMillis() <= nowMillis) {
                Reply reply = replies.remove();
                detector.recordCall(
                        reply.gateway(),
                        isLocal(gateways.indexOf(reply.gateway())),
                        series,
                        toNanos(reply.latencyMillis()),
                        toNanos(latency.timeoutMillis),
                        toNanos(reply.endMillis()));
            }
            int index = selectGateway();
            detector.recordSelection(gateways.get(index), toNanos(nowMillis));
            shares[index] += 1 / (seconds * rate);
            double latencyMillis = latency.millis.applyAsDouble(random) + delay.getMillis(index, nowMillis);
            replies.add(new Reply(nowMillis + latencyMillis, latencyMillis, gateways.get(index)));
        }
        return shares;
    }

    @ParameterizedTest
    @CsvSource({"2, 750, 10", "4, 750, 10", "4, 100, 20", "40, 3000, 10"})
    void slowGatewayLosesItsCallsWithinASecondAndGetsThemBack(int gatewayCount, int rate, int delayMillis) {
        addGateways(gatewayCount);
        Delay firstIsSlow = (index, now) -> index == 0 ? delayMillis : 0;
        sendCalls(5, rate, ModelLatency.STEADY, (index, now) -> 0);
        sendCalls(1, rate, ModelLatency.STEADY, firstIsSlow);
        assertThat(isAvoided(0)).isTrue();
        assertThat(sendCalls(60, rate, ModelLatency.STEADY, firstIsSlow)[0]).isLessThan(0.01);
        sendCalls(4, rate, ModelLatency.STEADY, (index, now) -> 0);
        assertThat(sendCalls(5, rate, ModelLatency.STEADY, (index, now) -> 0)[0])
                .isGreaterThan(0.95 / gatewayCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 300, 3000})
    void oneSlowGatewayInFortyStaysOutOfTheTailOnANoisyNetwork(int rate) {
        addGateways(40);
        Delay network = (index, now) -> 2 + index % 6 + (random.nextInt(100) == 0 ? random.nextInt(40) : 0);
        sendCalls(60_000.0 / rate, rate, ModelLatency.STEADY, network);
        assertThat(detector.getAvoidanceCount()).isZero();
        Delay firstIsSlow = (index, now) -> network.getMillis(index, now) + (index == 0 ? 20 : 0);
        assertThat(sendCalls(300, rate, ModelLatency.STEADY, firstIsSlow)[0]).isLessThan(0.005);
    }

    @ParameterizedTest
    @EnumSource
    void equalGatewaysKeepTheirCalls(ModelLatency latency) {
        addGateways(4);
        double[] shares = sendCalls(600, 1000, latency, (index, now) -> 0);
        assertThat(shares).containsExactly(new double[] {0.25, 0.25, 0.25, 0.25}, within(0.01));
    }

    @ParameterizedTest
    @EnumSource
    void callsStayInTheirZoneAmongEqualGatewaysWhileThePoolSlowsDown(ModelLatency latency) {
        zoned = true;
        addGateways(3);
        Delay surges = (index, now) -> now % 4000 < 2000 ? 0 : latency.timeoutMillis / 4.0;
        assertThat(sumLocalShares(sendCalls(120, 2000, latency, surges))).isGreaterThan(0.95);
    }

    @Test
    void longerQueueInOneZoneKeepsItsCallsWhileTheyAreFarFromTheirTimeout() {
        zoned = true;
        addGateways(3);
        Delay backlog = (index, now) -> index == 0 ? 100 : 60;
        assertThat(sumLocalShares(sendCalls(60, 2000, ModelLatency.QUEUED, backlog)))
                .isGreaterThan(0.95);
    }

    @ParameterizedTest
    @CsvSource({"3, 1000", "3, 100", "6, 1000", "6, 100"})
    void slowZoneLosesItsCallsWithinTwoSecondsAndGetsThemBackWithinFive(int gatewayCount, int rate) {
        zoned = true;
        addGateways(gatewayCount);
        Delay zoneIsSlow = (index, now) -> isLocal(index) ? 40 : 0;
        sendCalls(5, rate, ModelLatency.STEADY, (index, now) -> 0);
        sendCalls(2, rate, ModelLatency.STEADY, zoneIsSlow);
        assertThat(sumLocalShares(sendCalls(60, rate, ModelLatency.STEADY, zoneIsSlow)))
                .isLessThan(0.01);
        sendCalls(5, rate, ModelLatency.STEADY, (index, now) -> 0);
        assertThat(sumLocalShares(sendCalls(5, rate, ModelLatency.STEADY, (index, now) -> 0)))
                .isGreaterThan(0.95);
    }

    @Test
    void slownessOfTheWholePoolCountsAgainstNoGateway() {
        addGateways(4);
        sendCalls(60, 1000, ModelLatency.STEADY, (index, now) -> now % 4000 < 2000 ? 0 : 100);
        sendCalls(60, 1000, ModelLatency.STEADY, (index, now) -> now % 5000 / 10);
        assertThat(detector.getAvoidanceCount()).isZero();
    }

    @Test
    void avoidsAtMostHalfOfTheGateways() {
        addGateways(4);
        for (int round = 0; round < 100; round++) {
            sendCalls(0.1, 1000, ModelLatency.STEADY, (index, now) -> index == 0 ? 0 : 50);
            assertThat(IntStream.range(0, 4).filter(this::isAvoided).count()).isLessThanOrEqualTo(2);
        }
        assertThat(detector.getAvoidanceCount()).isGreaterThanOrEqualTo(2);
    }
}
