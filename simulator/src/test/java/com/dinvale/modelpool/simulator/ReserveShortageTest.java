package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.api.proto.Priority.BULK;
import static com.dinvale.modelpool.api.proto.Priority.STANDARD;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reserves on workers that lack CPU time. */
class ReserveShortageTest {
    /** A standard flood leaves no CPU time for bulk requests beyond their reserves. */
    private static LoadedPool createPool() {
        LoadedPool pool = new LoadedPool(3, 12, 4, true, 1);
        pool.addModel("flood", STANDARD, 25, 1000, 1, 1200);
        return pool;
    }

    private static void runShortage(LoadedPool pool) {
        pool.startPool();
        pool.setCpuCount(16);
        pool.runFor(23);
    }

    @ParameterizedTest
    @CsvSource({"0.5, 1", "0.5, 3", "4, 1", "4, 3"})
    void requestsWithinAReserveAreServedThroughAnyNumberOfGateways(double reserveSlots, int gatewayCount) {
        LoadedPool pool = createPool();
        Traffic reserved = pool.addModel("reserved", BULK, 10, 1000, reserveSlots, 75 * reserveSlots);
        reserved.gateways = pool.world.gateways.subList(0, gatewayCount);

        runShortage(pool);

        assertThat(reserved.getSuccessRatio(3, 20)).isGreaterThan(0.99);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void gatewaysTogetherClaimNoMoreThanTheReserve(int gatewayCount) {
        LoadedPool pool = createPool();
        Traffic reserved = pool.addModel("reserved", BULK, 10, 1000, 2, 600);
        reserved.gateways = pool.world.gateways.subList(0, gatewayCount);

        runShortage(pool);

        assertThat(reserved.getGoodput(5, 20)).isBetween(160.0, 240.0);
    }
}
