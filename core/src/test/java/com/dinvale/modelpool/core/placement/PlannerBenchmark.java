package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.LedgerPool.INVOICE;
import static com.dinvale.modelpool.core.placement.LedgerPool.RECEIPT;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Times planning rounds in real time while a simulated pool starts, surges, loses a tenth of its workers, rolls out a
 * digest and changes its leader. The leader's clock advances during a round, as its limit on a round's time needs. Arguments: the scale (10 is 4,000 workers), the number of small models, their
 * pinned replicas, and optionally a number of further models without a reserve, of which a hundredth has traffic.
 */
final class PlannerBenchmark {
    private final List<Long> roundNanos = new ArrayList<>();
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private long maxCpuNanos;
    private long maxNanosWithoutGc;

    private PlannerBenchmark() {}

    public static void main(String[] arguments) {
        double scale = Double.parseDouble(arguments[0]);
        LedgerPool ledger = new LedgerPool(1, scale, Integer.parseInt(arguments[1]));
        int pinnedCount = Integer.parseInt(arguments[2]);
        ledger.smallModels.forEach(model -> model.setReserveReplicas(pinnedCount)
                .setReserveSlots(pinnedCount / 4.0)
                .setStandbyReplicas(pinnedCount == 0 ? 0 : 15));
        SimulatedPool pool = ledger.pool;
        PlannerBenchmark benchmark = new PlannerBenchmark();
        pool.roundRunner = round -> benchmark.timeRound(pool, round);
        benchmark.timePhase("start", pool, 0, () -> ledger.start(500, pinnedCount == 0 ? 1.5 : 1.1));
        if (arguments.length > 3) {
            benchmark.timePhase("catalog", pool, 10, () -> addCatalog(pool, Integer.parseInt(arguments[3])));
        }
        benchmark.timePhase("steady", pool, 10, () -> {});
        benchmark.timePhase("surge", pool, 8, () -> pool.ratesByModel.put(INVOICE, 6000 * scale));
        benchmark.timePhase(
                "kill",
                pool,
                8,
                () -> pool.listHolders(RECEIPT)
                        .subList(0, ledger.scaleCount(40))
                        .forEach(SimulatedWorker::kill));
        benchmark.timePhase("rollout", pool, 15, () -> pool.startRollout(RECEIPT, "receipt.1"));
        benchmark.timePhase("leader", pool, 8, () -> pool.replaceLeader(2));
    }

    private static void addCatalog(SimulatedPool pool, int modelCount) {
        IntStream.range(0, modelCount / 100).forEach(index -> pool.ratesByModel.put("catalog-" + index, 10.0));
        pool.excerptNames = pool.ratesByModel.keySet();
        pool.addModels(IntStream.range(0, modelCount)
                .mapToObj(index -> pool.createModel("catalog-" + index, Priority.STANDARD, 20, 5, 0, 0))
                .toArray(ModelPolicy.Builder[]::new));
    }

    private void timeRound(SimulatedPool pool, Runnable round) {
        long startGcNanos = sumGcNanos();
        long startCpuNanos = threads.getCurrentThreadCpuTime();
        long startNanos = System.nanoTime();
        long offsetNanos = Math.max(pool.scheduler.getNanos(), pool.minLeaderNanos.getAsLong()) - startNanos;
        pool.minLeaderNanos = () -> System.nanoTime() + offsetNanos;
        round.run();
        long endNanos = pool.minLeaderNanos.getAsLong();
        pool.minLeaderNanos = () -> endNanos;
        roundNanos.add(System.nanoTime() - startNanos);
        maxNanosWithoutGc = Math.max(maxNanosWithoutGc, roundNanos.getLast() - (sumGcNanos() - startGcNanos));
        maxCpuNanos = Math.max(maxCpuNanos, threads.getCurrentThreadCpuTime() - startCpuNanos);
    }

    /** The simulated workers share the heap, and cause most collections. */
    private static long sumGcNanos() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(collector -> collector.getCollectionTime() * 1_000_000)
                .sum();
    }

    private void timePhase(String name, SimulatedPool pool, double seconds, Runnable change) {
        roundNanos.clear();
        maxCpuNanos = 0;
        maxNanosWithoutGc = 0;
        int loadCount = pool.loadCount;
        change.run();
        pool.advanceSeconds(seconds);
        roundNanos.sort(null);
        System.out.printf(
                Locale.ROOT,
                "%-8s %5d rounds, median %6.2f ms, p99 %6.2f ms, maximum %6.2f ms (without GC %6.2f, CPU %6.2f), %5d loads%n",
                name,
                roundNanos.size(),
                roundNanos.get(roundNanos.size() / 2) / 1e6,
                roundNanos.get(roundNanos.size() * 99 / 100) / 1e6,
                roundNanos.getLast() / 1e6,
                maxNanosWithoutGc / 1e6,
                maxCpuNanos / 1e6,
                pool.loadCount - loadCount);
    }
}
