package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;

import com.dinvale.modelpool.core.routing.DispatchComparison.Run;
import com.dinvale.modelpool.core.routing.DispatchComparison.Workload;
import com.dinvale.modelpool.core.routing.ModelStatistics.AttemptEvent;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Runs the workload of {@link DispatchComparison} with 100 workers for each gateway, and counts what crosses the links.
 * {@code benchmarks/dispatch/run mesh} prints the table.
 */
public final class MeshComparison {
    private static final int FAULT_SECOND = DispatchComparison.FAULT_SECOND;
    private static final int END_SECOND = DispatchComparison.END_SECOND;

    /** A case gives the first {@code busyCount} gateways {@code weight} times the traffic of the others. */
    private record Case(int gatewayCount, int busyCount, int weight) {}

    private MeshComparison() {}

    private static Run runCase(int gatewayCount, int busyCount, int weight, long seed, boolean noisy) {
        Workload workload = new Workload();
        workload.scale = gatewayCount / 4.0;
        workload.roundTripMillis = noisy ? 6 : 3;
        workload.noiseShare = noisy ? 0.3 : 0.05;
        workload.burstSize = noisy ? 3 : 1;
        workload.gatewayIndexes = IntStream.range(0, gatewayCount)
                .flatMap(index ->
                        IntStream.range(0, index < busyCount ? weight : 1).map(_ -> index))
                .toArray();
        return DispatchComparison.runWorkload(workload, seed);
    }

    private static double getBulkShareOfBound(Run run) {
        return run.bulk().getGoodput(FAULT_SECOND + 2, END_SECOND)
                / (DispatchComparison.BULK_BOUND * run.pool().gateways.size() / 4);
    }

    /** Returns to how many workers the last gateway sent an attempt. */
    private static long countUsedWorkers(Run run) {
        return run.pool().workers.stream()
                .filter(worker -> worker.links.getLast().dispatchCount > 0)
                .count();
    }

    /** The arguments are the seed, then optionally "noisy" for bursts on a slower network. */
    @SuppressWarnings("SystemOut")
    public static void main(String[] arguments) {
        long seed = arguments.length > 0 ? Long.parseLong(arguments[0]) : 1;
        System.out.println(
                "| Gateways | Traffic | p99 ms before / first second / after | In time | Attempts | Bulk goodput of bound | Bulk p50 / p99 ms | Small | Workers used by one gateway | Messages per gateway and second |");
        System.out.println("|---|---|---|---|---|---|---|---|---|---|");
        List.of(new Case(4, 0, 1), new Case(16, 0, 1), new Case(40, 0, 1), new Case(40, 10, 30), new Case(40, 1, 100))
                .parallelStream()
                .map(current -> formatRow(current, seed, arguments.length > 1 && arguments[1].equals("noisy")))
                .forEachOrdered(System.out::println);
    }

    private static String formatRow(Case current, long seed, boolean noisy) {
        Run run = runCase(current.gatewayCount, current.busyCount, current.weight, seed, noisy);
        long[] bulkNanos = run.bulk().listResultNanos(FAULT_SECOND + 2, END_SECOND);
        Map<String, Long> rates = new TreeMap<>(run.pool().messageCounts);
        rates.replaceAll((_, count) -> count * SECOND / run.pool().clock.getNanos() / current.gatewayCount);
        return "| %d | %s | %.1f / %.1f / %.1f | %.3f%% | %.2f | %.1f%% | %d / %d | %.2f%% | %d | %s |"
                .formatted(
                        current.gatewayCount,
                        current.busyCount == 0 ? "even" : current.busyCount + " with " + current.weight + "x",
                        run.getCriticalP99(2, FAULT_SECOND - 0.5),
                        run.getCriticalP99(FAULT_SECOND - 0.1, FAULT_SECOND + 0.9),
                        run.getCriticalP99(FAULT_SECOND + 1, END_SECOND),
                        100 * run.critical().getFirst().getSuccessRatio(2, END_SECOND),
                        run.getAttemptsPerRequest(AttemptEvent.SENT),
                        100 * getBulkShareOfBound(run),
                        bulkNanos[bulkNanos.length / 2] / MILLISECOND,
                        bulkNanos[bulkNanos.length * 99 / 100] / MILLISECOND,
                        100 * run.getSmallSuccessRatio(),
                        countUsedWorkers(run),
                        rates);
    }
}
