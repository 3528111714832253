package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;

/** Kills one of three zones in pools of several sizes, and prints the virtual time until the critical reserve is restored. */
final class ZoneLossBenchmark {
    private static final int OTHER_MODEL_COUNT = 20;

    private ZoneLossBenchmark() {}

    public static void main(String[] arguments) {
        for (int workerCount : List.of(60, 399, 3999)) {
            List.of(30, 60, 95).forEach(percent -> killZone(workerCount, percent));
        }
    }

    /** The other reserves take {@code percent} of the replicas that the workers can hold beside the critical ones. */
    private static void killZone(int workerCount, int percent) {
        SimulatedPool pool = new SimulatedPool(1);
        for (String zone : List.of("a", "b", "c")) {
            pool.addWorkers(
                    workerCount / 3,
                    SimulatedPool.createSpec(2, 3072, 3).toBuilder()
                            .setZone(zone)
                            .build());
        }
        pool.advanceSeconds(1);
        int criticalCount = workerCount * 2 / 5;
        int replicaCount = (3 * workerCount - criticalCount) * percent / 100 / OTHER_MODEL_COUNT;
        List<ModelPolicy.Builder> models = new ArrayList<>(
                List.of(pool.createModel("critical", Priority.CRITICAL, 512, 30, criticalCount, criticalCount)));
        for (int index = 0; index < OTHER_MODEL_COUNT; index++) {
            Priority priority = index % 2 == 0 ? Priority.BULK : Priority.STANDARD;
            models.add(pool.createModel("m" + index, priority, 512, 20, replicaCount * 0.5, replicaCount));
        }
        pool.addModels(models.toArray(ModelPolicy.Builder[]::new));
        pool.advanceSeconds(40);
        LongSummaryStatistics roundNanos = new LongSummaryStatistics();
        pool.roundRunner = round -> {
            long startNanos = System.nanoTime();
            round.run();
            roundNanos.accept(System.nanoTime() - startNanos);
        };
        List.copyOf(pool.workersById.values()).subList(0, workerCount / 3).forEach(SimulatedWorker::kill);
        double seconds = pool.advanceUntil(() -> pool.isReserveSatisfied("critical"));
        pool.advanceSeconds(5);
        System.out.printf(
                Locale.ROOT,
                "%4d workers, %d%% full: restored after %5.2f s, %3d replicas preempted, longest round %3d ms%n",
                workerCount,
                percent,
                seconds,
                pool.listEvents().stream()
                        .filter(event -> event.cause().equals("preempted"))
                        .count(),
                roundNanos.getMax() / 1_000_000);
    }
}
