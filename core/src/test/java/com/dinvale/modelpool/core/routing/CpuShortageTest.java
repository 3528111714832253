package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ModelDemand;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Three models on workers whose host withholds CPU time. Every message that a worker receives costs CPU time too,
 * so probes, hedges and refusals add to a shortage, as they do on real workers.
 */
class CpuShortageTest {
    private static final long MESSAGE_NANOS = 400_000;
    private static final long HAND_OVER_NANOS = 400_000;
    private static final double CRITICAL_RATE = 240;
    private static final double STANDARD_RATE = 1200;
    private static final double BULK_RATE = 1200;

    /** The processors that the whole load needs if the models compute. */
    private static final double COMPUTE_DEMAND = CRITICAL_RATE * 0.03 + STANDARD_RATE * 0.005 + BULK_RATE * 0.025;

    /** The same if they only wait: a dispatch, a hand-over and the process's reply for each request. */
    private static final double OVERHEAD_DEMAND =
            (CRITICAL_RATE + STANDARD_RATE + BULK_RATE) * (2 * MESSAGE_NANOS + HAND_OVER_NANOS) / SECOND;

    private static final class Host {
        final VirtualPool pool;
        final SharedProcessors processors;
        final VirtualTraffic critical;
        final VirtualTraffic standard;
        final VirtualTraffic bulk;

        /** The workers have 96 slots in all. The models compute if {@code burn}, and otherwise wait. */
        Host(int workerCount, boolean burn, long seed) {
            pool = new VirtualPool(2, true, seed);
            processors = new SharedProcessors(pool.clock, 1000, 100_000);
            addModel("critical", Priority.CRITICAL, 180, 24);
            addModel("standard", Priority.STANDARD, 1000, 1);
            addModel("bulk", Priority.BULK, 2000, 1);
            for (int index = 0; index < workerCount; index++) {
                VirtualPool.Worker worker = pool.addWorker(96 / workerCount, "host");
                worker.chargeMessages(processors, MESSAGE_NANOS);
                worker.addReplica("critical", 24 / workerCount, 0, () -> 30 * MILLISECOND);
                worker.addReplica("standard", 0, 1.0 / workerCount, () -> 5 * MILLISECOND);
                worker.addReplica("bulk", 0, 1.0 / workerCount, () -> 25 * MILLISECOND);
                for (VirtualPool.ModelProcess process : worker.processes) {
                    process.processors = processors;
                    process.maxCpuNanos = burn ? Long.MAX_VALUE : HAND_OVER_NANOS;
                }
                worker.processes.getFirst().weight = SharedProcessors.CRITICAL_WEIGHT;
            }
            pool.clock.advanceBy(100 * MILLISECOND);
            critical = new VirtualTraffic(pool, "critical", CRITICAL_RATE, 1, 0, 1);
            standard = new VirtualTraffic(pool, "standard", STANDARD_RATE, 1, 0, 1);
            bulk = new VirtualTraffic(pool, "bulk", BULK_RATE, 1, 0, 1);
        }

        private void addModel(String name, Priority priority, long deadlineMillis, double reserveSlots) {
            pool.addModel(name, priority, deadlineMillis);
            pool.setReserveSlots(name, reserveSlots);
        }

        /** Leaves {@code processorCount} from second 2 to second 12, and runs until second 18. */
        void runShortage(double processorCount) {
            pool.clock.advanceBy(2 * SECOND);
            processors.processorCount = processorCount;
            pool.clock.advanceBy(10 * SECOND);
            processors.processorCount = 1000;
            pool.clock.advanceBy(6 * SECOND);
        }

        double countUsedProcessors(double fromSecond, double toSecond) {
            return critical.getGoodput(fromSecond, toSecond) * 0.03
                    + standard.getGoodput(fromSecond, toSecond) * 0.005
                    + bulk.getGoodput(fromSecond, toSecond) * 0.025;
        }

        List<VirtualTraffic> listTraffic() {
            return List.of(critical, standard, bulk);
        }
    }

    private static double getDeadlineRatio(VirtualTraffic traffic, int fromSecond) {
        double missedCount = traffic.selectRequests(fromSecond, 16)
                .filter(request -> request.getStatus().equals("DEADLINE"))
                .count();
        return missedCount
                / (missedCount
                        + traffic.selectRequests(fromSecond, 16)
                                .filter(VirtualPool.Request::hasResult)
                                .count());
    }

    @ParameterizedTest
    @CsvSource({
        "24, true, 0.5", "24, true, 0.25", "24, false, 0.5", "24, false, 0.25",
        "3, true, 0.5", "3, true, 0.25", "3, false, 0.5", "3, false, 0.25"
    })
    void criticalModelIsServedAndTheExcessIsRefused(int workerCount, boolean burn, double share) {
        Host host = new Host(workerCount, burn, 1);
        double processorCount = share * (OVERHEAD_DEMAND + (burn ? COMPUTE_DEMAND : 0));

        host.runShortage(processorCount);

        assertThat(host.critical.getSuccessRatio(burn ? 0 : 5, 16)).isGreaterThanOrEqualTo(0.999);
        assertThat(host.listTraffic())
                .map(traffic -> getDeadlineRatio(traffic, 4))
                .allMatch(ratio -> ratio < 0.01);
        assertThat(host.standard.getSuccessRatio(4, 12)).isGreaterThan(host.bulk.getSuccessRatio(4, 12));
        if (burn) {
            assertThat(host.countUsedProcessors(3, 12)).isGreaterThan(0.85 * processorCount);
        }
        assertThat(host.listTraffic()).allMatch(traffic -> traffic.getSuccessRatio(15, 16) > 0.95);
    }

    @Test
    void criticalModelIsServedWhileTheEventLoopsLoseMostOfTheirCpuTime() {
        Host host = new Host(24, false, 1);

        host.runShortage(0.25 * OVERHEAD_DEMAND);

        assertThat(host.critical.getSuccessRatio(0, 16))
                .as("critical requests in time")
                .isGreaterThanOrEqualTo(0.999);
    }

    @Test
    @ExpectedFailure(journal = "withheld-cpu-time.md", message = "admitted bulk requests without a result")
    void bulkRequestsAreRefusedFromTheStartOfAShortage() {
        Host host = new Host(24, true, 1);

        host.runShortage(0.25 * (OVERHEAD_DEMAND + COMPUTE_DEMAND));

        assertThat(getDeadlineRatio(host.bulk, 0))
                .as("admitted bulk requests without a result")
                .isLessThan(0.01);
    }

    @Test
    void reportedDemandExcludesTheWaitForACpu() {
        Host host = new Host(24, true, 3);
        host.processors.processorCount = 0.5 * COMPUTE_DEMAND;
        host.pool.clock.advanceBy(4 * SECOND);

        ModelDemand demand = host.pool.gateways.getFirst().reports.getLast().getModelsList().stream()
                .filter(model -> model.getModel().equals("bulk"))
                .findFirst()
                .orElseThrow();

        assertThat(demand.getServiceNanos()).isBetween(24 * MILLISECOND, 27 * MILLISECOND);
        assertThat(demand.getCpuLimited()).isTrue();
        assertThat(host.pool.workers)
                .allMatch(worker -> worker.endpoint.getCpuPressure().takeShortage());
    }

    @Test
    void modelThatBlocksForHalfOfItsDeadlineIsNotLimited() {
        Host host = new Host(24, false, 4);
        host.bulk.rate = 10;
        host.pool.workers.forEach(worker -> worker.processes.getLast().slowdown = 40);
        host.pool.clock.advanceBy(8 * SECOND);

        assertThat(host.listTraffic()).allMatch(traffic -> traffic.getSuccessRatio(0, 6) == 1);
        assertThat(host.pool.gateways.getFirst().reports)
                .flatMap(report -> report.getModelsList())
                .noneMatch(ModelDemand::getCpuLimited);
        assertThat(host.pool.workers)
                .noneMatch(worker -> worker.endpoint.getCpuPressure().takeShortage());
    }

    @Test
    void largeWorkersThatWereSlowAreUsedWhileTheOthersAreFull() {
        VirtualPool pool = new VirtualPool(1, true, 6);
        pool.addModel("bulk", Priority.BULK, 2000);
        List<VirtualPool.ModelProcess> processes = IntStream.range(0, 14)
                .mapToObj(_ -> pool.addWorker(8).addReplica("bulk", 0, 0, () -> 100 * MILLISECOND))
                .toList();
        VirtualTraffic traffic = new VirtualTraffic(pool, "bulk", 1500, 4, 0);
        pool.clock.advanceBy(3 * SECOND);

        for (VirtualPool.ModelProcess process : processes.subList(0, 6)) {
            process.slowdown = 3;
            process.cpuShare = 1 / 3.0;
            pool.clock.advanceBy(SECOND / 2);
            process.slowdown = 1;
            process.cpuShare = 1;
        }
        pool.clock.advanceBy(2 * SECOND);

        assertThat(traffic.getGoodput(6.5, 8)).isGreaterThan(0.95 * 14 * 8 / 0.1);
    }

    @Test
    void stallsOfAThirdOfTheWorkersShedNothing() {
        Host host = new Host(24, false, 5);
        for (int index = 0; index < 8; index++) {
            scheduleStall(host.pool, host.pool.workers.get(index));
        }
        host.pool.clock.advanceBy(12 * SECOND);

        assertThat(host.listTraffic()).allMatch(traffic -> traffic.getSuccessRatio(0, 10) >= 0.999);
    }

    private static void scheduleStall(VirtualPool pool, VirtualPool.Worker worker) {
        long stallNanos = pool.random.nextLong(20 * MILLISECOND, 300 * MILLISECOND);
        pool.clock.schedule(3 * stallNanos, () -> worker.setPaused(true));
        pool.clock.schedule(4 * stallNanos, () -> {
            worker.setPaused(false);
            scheduleStall(pool, worker);
        });
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void goodputDoesNotFallWhenTheLoadRises(boolean burn) {
        double bestGoodput = 0;
        for (double load : new double[] {0.5, 1, 2, 5}) {
            Host host = new Host(24, burn, 2);
            host.processors.processorCount = 0.5 * (OVERHEAD_DEMAND + (burn ? COMPUTE_DEMAND : 0));
            host.standard.rate = 0.25 * STANDARD_RATE;
            host.bulk.rate = load * 0.5 * BULK_RATE;
            host.pool.clock.advanceBy(8 * SECOND);

            double goodput = host.bulk.getGoodput(3, 8);
            assertThat(goodput).as("at load %s", load).isGreaterThan(0.9 * bestGoodput);
            assertThat(host.critical.getSuccessRatio(0, 7)).isGreaterThanOrEqualTo(0.999);
            bestGoodput = Math.max(bestGoodput, goodput);
        }
    }
}
