package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.api.proto.Priority.BULK;
import static com.dinvale.modelpool.api.proto.Priority.CRITICAL;
import static com.dinvale.modelpool.api.proto.Priority.STANDARD;

import java.util.Locale;
import java.util.stream.DoubleStream;

/** Raises the load of one pool to a multiple of what its CPUs can serve. benchmarks/overload/run plots the results. */
final class LoadSweep {
    /** {@code resultShare} is the part of the CPU time that results use once the loads for the higher rate have ended. */
    record Point(double load, double resultShare, double criticalRatio, double standardRatio) {}

    private LoadSweep() {}

    /** The critical and the standard model need 40% of the CPU time, and the bulk model's rate steps up to the rest of {@code load}. */
    static Point measureLoad(boolean burn, double load, long seed) {
        LoadedPool pool = new LoadedPool(2, 24, 4, burn, seed);
        Traffic critical = pool.addModel("critical", CRITICAL, 30, 180, 12, burn ? 120 : 240);
        Traffic standard = pool.addModel("standard", STANDARD, 5, 1000, 1, 300);
        double cpuCount = pool.countNeededCpus() / 0.4;
        Traffic bulk = pool.addModel("bulk", BULK, 25, 2000, 1, 10);
        pool.startPool();
        pool.setCpuCount(cpuCount);
        bulk.setRate((load - 0.4) * cpuCount / pool.countCpus(bulk, 1));
        pool.runFor(20);
        return new Point(
                load,
                pool.countUsedCpus(14, 20) / cpuCount,
                critical.getSuccessRatio(0, 19),
                standard.getSuccessRatio(0, 19));
    }

    public static void main(String[] arguments) {
        long seed = arguments.length > 0 ? Long.parseLong(arguments[0]) : 1;
        System.out.println("compute,load,result_share,critical_ratio,standard_ratio");
        for (boolean burn : new boolean[] {true, false}) {
            DoubleStream.of(0.5, 0.75, 1, 1.25, 1.5, 2, 3, 4, 5)
                    .parallel()
                    .mapToObj(load -> measureLoad(burn, load, seed))
                    .forEachOrdered(point -> System.out.printf(
                            Locale.ROOT,
                            "%s,%.2f,%.3f,%.4f,%.4f%n",
                            burn ? "burn" : "wait",
                            point.load,
                            point.resultShare,
                            point.criticalRatio,
                            point.standardRatio));
        }
    }
}
