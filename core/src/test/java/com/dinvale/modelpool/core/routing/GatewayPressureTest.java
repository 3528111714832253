package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The workers have CPU time to spare, but from second 1 the messages to and from the gateway are delayed. */
class GatewayPressureTest {
    private static final double CRITICAL_RATE = 500;
    private static final double STANDARD_RATE = 1500;
    private static final long MAX_DELAY_NANOS = 30 * MILLISECOND;

    private final VirtualPool pool = new VirtualPool(1, true, 1);
    private VirtualTraffic critical;
    private VirtualTraffic standard;
    private long delayNanos = 150_000;
    private long dispatchCount;
    private boolean gatewayStarved = true;

    @BeforeEach
    void startTraffic() {
        pool.addModel("critical", Priority.CRITICAL, 50);
        pool.setReserveSlots("critical", 32);
        pool.addModel("standard", Priority.STANDARD, 500);
        for (int index = 0; index < 4; index++) {
            VirtualPool.Worker worker = pool.addWorker(40, "host-" + index);
            worker.addReplica("critical", 8, 0, () -> MILLISECOND);
            worker.addReplica("standard", 0, 0, () -> 5 * MILLISECOND);
        }
        pool.oneWayNanos = () -> delayNanos;
        pool.clock.advanceBy(100 * MILLISECOND);
        critical = new VirtualTraffic(pool, "critical", CRITICAL_RATE, 1, 0);
        standard = new VirtualTraffic(pool, "standard", STANDARD_RATE, 1, 0);
        pool.clock.advanceBy(SECOND);
    }

    /** The delay grows with each dispatch beyond 1,200 per second, and shrinks below that rate. */
    private void updateBacklog() {
        long count = pool.messageCounts.get("DISPATCH");
        long excessCount = gatewayStarved && dispatchCount > 0 ? count - dispatchCount - 12 : -12;
        delayNanos = Math.clamp(delayNanos + excessCount * 50_000, 150_000, MAX_DELAY_NANOS);
        dispatchCount = count;
    }

    @Test
    void gatewayWithoutIdleTimeShedsOtherRequestsForTheCriticalOnes() {
        pool.gateways.getFirst().router.setLoopMeter(pool.clock::getNanos);
        pool.clock.scheduleRepeating(10 * MILLISECOND, this::updateBacklog);
        pool.clock.advanceBy(7 * SECOND);
        gatewayStarved = false;
        pool.clock.advanceBy(5 * SECOND);

        assertThat(critical.getSuccessRatio(1, 8)).isGreaterThan(0.999);
        assertThat(standard.getGoodput(3, 8)).as("of the 700/s that fit").isGreaterThan(600);
        assertThat(standard.getSuccessRatio(10, 12)).isEqualTo(1);
    }

    @Test
    void delayBesideAnIdleLoopShedsNothing() {
        delayNanos = 12 * MILLISECOND;
        pool.clock.advanceBy(5 * SECOND);

        assertThat(standard.getSuccessRatio(1, 5)).isEqualTo(1);
    }
}
