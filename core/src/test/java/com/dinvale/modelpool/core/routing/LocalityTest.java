package com.dinvale.modelpool.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a pool in three zones with the same pool without zones. */
class LocalityTest {
    private static final int ZONE_COUNT = 3;
    private static final int WORKER_COUNT = 90;
    private static final long SERVICE_MILLIS = 30;

    /** The crossing share is of all dispatches, refused ones included. */
    private record Figures(double crossingShare, double goodput, double p99Ms) {}

    @ParameterizedTest
    @CsvSource({
        "CRITICAL, 3, 0.56",
        "CRITICAL, 6, 0.56",
        "CRITICAL, 18, 0.56",
        "STANDARD, 3, 0.6",
        "STANDARD, 6, 0.6",
        "BULK, 3, 0.9",
        "BULK, 6, 0.9",
        "BULK, 18, 0.8"
    })
    void evenLoadStaysInItsZone(Priority priority, int gatewayCount, double load) {
        Figures plain = runTraffic(false, priority, gatewayCount, gatewayCount, load);
        Figures zoned = runTraffic(true, priority, gatewayCount, gatewayCount, load);
        assertThat(zoned.crossingShare).isLessThan(0.1);
        assertNoWorse(priority, zoned, plain);
    }

    @ParameterizedTest
    @CsvSource({"CRITICAL, 0.56", "STANDARD, 0.7", "BULK, 0.9"})
    void loadOfOneZoneSpillsOver(Priority priority, double load) {
        Figures plain = runTraffic(false, priority, 3, 1, load);
        Figures zoned = runTraffic(true, priority, 3, 1, load);
        assertThat(zoned.crossingShare).isLessThan(plain.crossingShare);
        assertNoWorse(priority, zoned, plain);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void overloadOfAllZonesMostlyStaysInEach(int gatewayCount) {
        Figures zoned = runTraffic(true, Priority.BULK, gatewayCount, gatewayCount, 1.2);
        assertThat(zoned.crossingShare).isLessThan(0.25);
        assertNoWorse(Priority.BULK, zoned, runTraffic(false, Priority.BULK, gatewayCount, gatewayCount, 1.2));
    }

    private static void assertNoWorse(Priority priority, Figures zoned, Figures plain) {
        assertThat(zoned.goodput).isGreaterThan(0.99 * plain.goodput);
        assertThat(zoned.p99Ms).isLessThan(plain.p99Ms + (priority == Priority.BULK ? 1.1 * SERVICE_MILLIS : 0.5));
    }

    private static Figures runTraffic(boolean zoned, Priority priority, int gatewayCount, int busyCount, double load) {
        VirtualPool pool = new VirtualPool(gatewayCount, true, 1);
        pool.changePolicy(policy -> {
            for (int index = 0; zoned && index < gatewayCount; index++) {
                policy.getGatewaysBuilder(index).setZone("zone-" + index % ZONE_COUNT);
            }
            return policy;
        });
        pool.addModel("model", priority, priority == Priority.CRITICAL ? 180 : 2000);
        for (int index = 0; index < WORKER_COUNT; index++) {
            VirtualPool.Worker worker = pool.addWorker(2);
            worker.table.setZone("zone-" + index % ZONE_COUNT);
            worker.addReplica(
                    "model", priority == Priority.CRITICAL ? 2 : 0, 0, () -> SERVICE_MILLIS * VirtualPool.MILLISECOND);
        }
        VirtualTraffic traffic = new VirtualTraffic(
                pool,
                "model",
                load * WORKER_COUNT * 2 * 1000 / SERVICE_MILLIS,
                1,
                IntStream.range(0, busyCount).toArray());
        pool.clock.advanceBy(4 * VirtualPool.SECOND);
        double total = 0;
        double crossed = 0;
        for (int worker = 0; worker < WORKER_COUNT; worker++) {
            for (int gateway = 0; gateway < gatewayCount; gateway++) {
                int count = pool.workers.get(worker).links.get(gateway).dispatchCount;
                total += count;
                crossed += worker % ZONE_COUNT == gateway % ZONE_COUNT ? 0 : count;
            }
        }
        long[] latencies = traffic.listResultNanos(1, 3);
        return new Figures(
                crossed / total,
                traffic.getGoodput(1, 3),
                (double) latencies[latencies.length * 99 / 100] / VirtualPool.MILLISECOND);
    }
}
