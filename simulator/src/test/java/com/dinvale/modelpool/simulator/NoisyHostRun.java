package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.api.proto.Priority.BULK;
import static com.dinvale.modelpool.api.proto.Priority.CRITICAL;
import static com.dinvale.modelpool.api.proto.Priority.STANDARD;

import com.dinvale.modelpool.api.proto.Priority;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * A surge on 100 workers that each get few requests, on a host that delays them although it has CPU time to spare.
 * The noise begins at second 0, the bulk load rises at second 3, and the run ends at second 20.
 */
final class NoisyHostRun {
    enum Noise {
        NONE,
        SHORT_BURSTS,
        LONG_BURSTS,
        DENSE_BURSTS,
        SLOW_WAKE_UPS,
        /** No CPU is ever idle, because threads of the lowest priority take what the requests leave. */
        BURSTS_AND_BACKGROUND_WORK,
        /** From second 12 on, shedding helps: the host has two thirds of the CPU time that the load needs. */
        BURSTS_AND_SHORTAGE
    }

    private final LoadedPool pool;

    NoisyHostRun(Noise noise, long seed) {
        pool = new LoadedPool(2, 100, 2, false, seed);
        pool.addModel("critical", CRITICAL, 30, 180, 40, 750);
        Traffic bulk = pool.addModel("bulk", BULK, 100, 2000, 18, 125);
        IntStream.range(0, 15).forEach(index -> pool.addModel("small-" + index + "-", STANDARD, 20, 1000, 0.5, 25));
        pool.startPool();
        pool.setCpuCount(5);
        startNoise(noise);
        pool.runFor(3);
        bulk.setRate(1000);
        pool.runFor(19);
    }

    private void startNoise(Noise noise) {
        switch (noise) {
            case NONE -> {}
            case SHORT_BURSTS -> pool.startBursts(0.25, 15);
            case LONG_BURSTS -> pool.startBursts(0.25, 40);
            case DENSE_BURSTS -> pool.startBursts(0.45, 15);
            case SLOW_WAKE_UPS -> pool.delayWakeUps(20);
            case BURSTS_AND_BACKGROUND_WORK -> {
                pool.startBursts(0.25, 15);
                pool.startBackgroundWork(4);
            }
            case BURSTS_AND_SHORTAGE -> {
                pool.startBursts(0.25, 15);
                pool.world.time.schedule(12 * Environment.SECOND, () -> pool.setCpuCount(1.7));
            }
        }
    }

    /** Counts the bulk requests only from second 10, when their replicas should have loaded. */
    double getSuccessRatio(Priority priority) {
        return pool.traffic.stream()
                .filter(source -> source.priority == priority)
                .mapToDouble(source -> source.getSuccessRatio(priority == BULK ? 10 : 0, 20))
                .average()
                .orElseThrow();
    }

    /** Prints a Markdown table of every kind of noise. benchmarks/overload/run starts it. */
    public static void main(String[] arguments) {
        long seed = arguments.length > 0 ? Long.parseLong(arguments[0]) : 1;
        System.out.println("| Noise | Critical in time, % | Standard, % | Bulk, % |\n|---|---|---|---|");
        Arrays.stream(Noise.values())
                .parallel()
                .map(noise -> new NoisyHostRun(noise, seed).formatRow(noise))
                .forEachOrdered(System.out::println);
    }

    private String formatRow(Noise noise) {
        return String.format(
                Locale.ROOT,
                "| %-26s | %6.2f | %6.2f | %5.1f |",
                noise,
                100 * getSuccessRatio(CRITICAL),
                100 * getSuccessRatio(STANDARD),
                100 * getSuccessRatio(BULK));
    }
}
