package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.api.proto.Priority.BULK;
import static com.dinvale.modelpool.api.proto.Priority.CRITICAL;
import static com.dinvale.modelpool.api.proto.Priority.STANDARD;

import com.dinvale.modelpool.api.proto.Priority;
import java.util.List;
import java.util.stream.IntStream;

/** One pool that is left a share of the CPU time that its load needs, from second 2 to second 14 of 20. */
final class ShortageRun {
    /** Each has critical, standard and bulk models. The critical ones need under a fifth of the CPU time. */
    enum Shape {
        /** 24 workers of four slots. */
        MEDIUM(24, 4),
        FEW_LARGE_WORKERS(3, 32),
        MANY_SMALL_WORKERS(48, 2),
        /** The bulk model takes 1 ms. */
        FAST_MODEL(48, 2),
        /** The bulk model takes 2 s. */
        SLOW_MODEL(24, 4),
        /** The bulk load is divided among 100 models. */
        MANY_MODELS(24, 4);

        final int workerCount;
        final int slotCount;

        Shape(int workerCount, int slotCount) {
            this.workerCount = workerCount;
            this.slotCount = slotCount;
        }
    }

    final LoadedPool pool;
    double leftCpus;

    ShortageRun(Shape shape, boolean burn, long seed) {
        pool = new LoadedPool(2, shape.workerCount, shape.slotCount, burn, seed);
        pool.addModel("critical", CRITICAL, 30, 180, 18, shape == Shape.FAST_MODEL ? 100 : 240);
        pool.addModel("reserved", STANDARD, 5, 1000, 1, 50);
        pool.addModel("standard", STANDARD, 5, 1000, 1, shape == Shape.SLOW_MODEL ? 1500 : 700);
        switch (shape) {
            case FAST_MODEL -> pool.addModel("bulk", BULK, 1, 200, 0.5, burn ? 8000 : 3000);
            case SLOW_MODEL -> pool.addModel("bulk", BULK, 2000, 10_000, 1, 15);
            case MANY_MODELS ->
                IntStream.range(0, 100).forEach(index -> pool.addModel("bulk-" + index + "-", BULK, 25, 2000, 0, 12));
            default -> pool.addModel("bulk", BULK, 25, 2000, 1, 1200);
        }
    }

    /** With {@code competition}, the pool keeps as many CPUs as it needs, and other processes take a share of each. */
    void runShortage(double share, boolean competition) {
        pool.startPool();
        double neededCpus = pool.countNeededCpus();
        leftCpus = share * neededCpus;
        pool.runFor(2);
        pool.setCpuCount(competition ? neededCpus : leftCpus);
        if (competition) {
            pool.startCompetition(share);
        }
        pool.runFor(12);
        pool.setCpuCount(96);
        pool.runFor(10);
    }

    List<Traffic> listTraffic(Priority priority) {
        return pool.traffic.stream()
                .filter(source -> source.priority == priority)
                .toList();
    }

    double getSuccessRatio(String modelPrefix, double fromSecond, double toSecond) {
        return pool.traffic.stream()
                .filter(source -> source.model.startsWith(modelPrefix))
                .mapToDouble(source -> source.getSuccessRatio(fromSecond, toSecond))
                .average()
                .orElseThrow();
    }

    double getFallbackRatio(Priority priority) {
        return listTraffic(priority).stream()
                .mapToDouble(source -> source.getFallbackRatio(0, 20))
                .average()
                .orElseThrow();
    }

    /** Returns the share of the CPU time that was left which results have used. */
    double getResultShare() {
        return pool.countUsedCpus(2, 14) / leftCpus;
    }

    /** Returns the lowest success ratio of a priority, from 3 s after the CPUs' return. */
    double getRecoveryRatio() {
        return List.of("critical", "standard", "bulk").stream()
                .mapToDouble(prefix -> getSuccessRatio(prefix, 17, 18))
                .min()
                .orElseThrow();
    }
}
