package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.routing.ModelStatistics.AttemptEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Measures dispatch in virtual time, on the month-end pool with its shared slots saturated. A quarter of
 * the critical replicas' workers pause at second 6 of 12. {@code benchmarks/dispatch/run} prints the table.
 */
public final class DispatchComparison {
    static final int FAULT_SECOND = 6;
    static final int END_SECOND = 12;

    /** After the fault: (720 live slots - 120 exclusive - 30 for the small models) / 0.1 s. */
    static final double BULK_BOUND = 5700;

    /** The month-end pool; a case changes some of its fields. */
    static final class Workload {
        double scale = 1;
        double roundTripMillis = 0.3;
        int[] gatewayIndexes = {0, 1, 2, 3};
        int burstSize = 1;
        int criticalModelCount = 1;
        int slotsPerReplica = 1;
        double serviceSigma;
        /** The share of messages that an exponential delay with a mean of 3 ms holds up. */
        double noiseShare;

        boolean hedging = true;
    }

    record Run(VirtualPool pool, List<VirtualTraffic> critical, VirtualTraffic bulk, List<VirtualTraffic> small) {
        double getCriticalP99(double fromSecond, double toSecond) {
            return critical.stream()
                    .mapToDouble(traffic -> traffic.getLatencyMillis(0.99, fromSecond, toSecond))
                    .max()
                    .orElseThrow();
        }

        double getAttemptsPerRequest(AttemptEvent event) {
            return (double) pool.countAttempts("critical-0", event)
                    / critical.getFirst().requests.size();
        }

        double getSmallSuccessRatio() {
            return small.stream()
                    .flatMap(traffic -> traffic.selectRequests(1, END_SECOND))
                    .mapToDouble(request -> request.hasResult() ? 1 : 0)
                    .average()
                    .orElseThrow();
        }
    }

    private record Case(String name, Consumer<Workload> change) {}

    private DispatchComparison() {}

    static Run runWorkload(Workload workload, long seed) {
        int gatewayCount = IntStream.of(workload.gatewayIndexes).max().orElseThrow() + 1;
        VirtualPool pool = new VirtualPool(gatewayCount, workload.hedging, seed);
        pool.oneWayNanos = () -> (long) (MILLISECOND
                * (workload.roundTripMillis * (0.4 + 0.1 * pool.random.nextExponential())
                        + (pool.random.nextDouble() < workload.noiseShare ? 3 * pool.random.nextExponential() : 0)));
        int smallCount = (int) (15 * workload.scale + 0.5);
        pool.addModel("bulk", Priority.BULK, 2000);
        IntStream.range(0, workload.criticalModelCount)
                .forEach(index -> pool.addModel("critical-" + index, Priority.CRITICAL, 180));
        IntStream.range(0, smallCount).forEach(index -> pool.addModel("small-" + index, Priority.STANDARD, 1000));

        int workerCount = (int) (400 * workload.scale) / workload.slotsPerReplica;
        int criticalCount = workerCount * 2 / 5;
        for (int index = 0; index < workerCount; index++) {
            VirtualPool.Worker worker = pool.addWorker(2 * workload.slotsPerReplica);
            worker.addReplica("bulk", 0, 0.2, createServiceTimes(pool, 100, workload.serviceSigma));
            if (index < criticalCount) {
                worker.addReplica(
                        "critical-" + index / 4 % workload.criticalModelCount,
                        workload.slotsPerReplica,
                        0,
                        createServiceTimes(pool, 30, workload.serviceSigma));
            }
            if (index % 5 == 0) {
                worker.addReplica(
                        "small-" + index / 5 % smallCount,
                        0,
                        0.25,
                        createServiceTimes(pool, 20, workload.serviceSigma));
            }
            if (index < criticalCount && index % 4 == 0) {
                pool.clock.schedule(FAULT_SECOND * SECOND, () -> worker.setPaused(true));
            }
        }
        pool.clock.advanceBy(100 * MILLISECOND);

        List<VirtualTraffic> critical = new ArrayList<>();
        for (int index = 0; index < workload.criticalModelCount; index++) {
            critical.add(new VirtualTraffic(
                    pool,
                    "critical-" + index,
                    3000 * workload.scale / workload.criticalModelCount,
                    workload.burstSize,
                    workload.gatewayIndexes));
        }
        VirtualTraffic bulk =
                new VirtualTraffic(pool, "bulk", 6000 * workload.scale, workload.burstSize, workload.gatewayIndexes);
        List<VirtualTraffic> small = IntStream.range(0, smallCount)
                .mapToObj(index -> new VirtualTraffic(
                        pool,
                        "small-" + index,
                        1500 * workload.scale / smallCount,
                        workload.burstSize,
                        workload.gatewayIndexes))
                .toList();
        pool.clock.advanceBy((END_SECOND + 2) * SECOND);
        return new Run(pool, critical, bulk, small);
    }

    /** Log-normal with the mean {@code meanMillis}. */
    static LongSupplier createServiceTimes(VirtualPool pool, double meanMillis, double sigma) {
        return () ->
                (long) (meanMillis * MILLISECOND * Math.exp(sigma * pool.random.nextGaussian() - sigma * sigma / 2));
    }

    /** The arguments are the seed, then optionally a pattern for the cases. */
    @SuppressWarnings("SystemOut")
    public static void main(String[] arguments) {
        long seed = arguments.length > 0 ? Long.parseLong(arguments[0]) : 1;
        List<Case> cases = List.of(
                new Case("even", workload -> {}),
                new Case(
                        "gateways 7:1:1:1",
                        workload -> workload.gatewayIndexes = new int[] {0, 0, 0, 0, 0, 0, 0, 1, 2, 3}),
                new Case(
                        "16 gateways",
                        workload ->
                                workload.gatewayIndexes = IntStream.range(0, 16).toArray()),
                new Case("bursts of 10", workload -> workload.burstSize = 10),
                new Case("4 critical models", workload -> workload.criticalModelCount = 4),
                new Case("4 slots per replica", workload -> workload.slotsPerReplica = 4),
                new Case("service sigma 0.3", workload -> workload.serviceSigma = 0.3),
                new Case("5% delayed messages", workload -> workload.noiseShare = 0.05),
                new Case("scale 0.1", workload -> workload.scale = 0.1),
                new Case("no hedging", workload -> workload.hedging = false));
        System.out.println(
                "| Case | Round trip ms | p99 ms before / first second / after | In time | Attempts | Hedges | Bulk goodput of bound | Bulk p99 ms | Small |");
        System.out.println("|---|---|---|---|---|---|---|---|---|");
        List<java.util.function.Supplier<String>> rows = new ArrayList<>();
        for (Case current : cases) {
            for (double roundTripMillis : new double[] {0.3, 3}) {
                if (arguments.length < 2 || current.name.matches(arguments[1])) {
                    rows.add(() -> formatRow(current, roundTripMillis, seed));
                }
            }
        }
        rows.parallelStream().map(java.util.function.Supplier::get).forEachOrdered(System.out::println);
    }

    private static String formatRow(Case current, double roundTripMillis, long seed) {
        Workload workload = new Workload();
        workload.roundTripMillis = roundTripMillis;
        current.change.accept(workload);
        Run run = runWorkload(workload, seed);
        long[] bulkNanos = run.bulk.listResultNanos(FAULT_SECOND + 2, END_SECOND);
        return "| %s | %.1f | %.1f / %.1f / %.1f | %.3f%% | %.2f | %.3f | %.1f%% | %d | %.2f%% |"
                .formatted(
                        current.name,
                        roundTripMillis,
                        run.getCriticalP99(2, FAULT_SECOND - 0.5),
                        run.getCriticalP99(FAULT_SECOND - 0.1, FAULT_SECOND + 0.9),
                        run.getCriticalP99(FAULT_SECOND + 1, END_SECOND),
                        100 * run.critical.getFirst().getSuccessRatio(2, END_SECOND),
                        run.getAttemptsPerRequest(AttemptEvent.SENT),
                        run.getAttemptsPerRequest(AttemptEvent.HEDGED),
                        100 * run.bulk.getGoodput(FAULT_SECOND + 2, END_SECOND) / (BULK_BOUND * workload.scale),
                        bulkNanos[bulkNanos.length * 99 / 100] / MILLISECOND,
                        100 * run.getSmallSuccessRatio());
    }
}
