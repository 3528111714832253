package com.dinvale.modelpool.worker;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.runtime.Linux;
import com.dinvale.modelpool.worker.process.CpuIsolation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Measures what a model process costs: start-up CPU time, memory, threads and time per request.
 *
 * <p>Arguments: an empty directory, the directory of the ahead-of-time cache, and any JVM options for the processes.
 */
public final class ModelProcessBenchmark {
    private static final int PROCESS_COUNT = 30;
    private static final int LOAD_COUNT = 7;
    private static final long COMPILATION_NANOS = 500_000_000;

    private ModelProcessBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        List<String> options = List.of(arguments).subList(2, arguments.length);
        try (WorkerFixture worker =
                new WorkerFixture(Path.of(arguments[0]), 2, CpuIsolation.Mode.NICE, options, Path.of(arguments[1]))) {
            measureLoads(worker, false);
            measureLoads(worker, true);
        }
        try (WorkerFixture worker =
                new WorkerFixture(Path.of(arguments[0]), 2, CpuIsolation.Mode.NICE, options, Path.of(arguments[1]))) {
            long startNanos = System.nanoTime();
            for (int index = 0; index < PROCESS_COUNT; index++) {
                worker.loadModel(worker.createModel("model-" + index, "{\"compute_ms\": 0, \"compute\": \"wait\"}"));
            }
            System.out.printf("start: %.0f ms wall, ", (System.nanoTime() - startNanos) / 1e6 / PROCESS_COUNT);
            printFootprint(worker);
            long[] first = IntStream.range(0, PROCESS_COUNT)
                    .mapToLong(index -> measureRequests(worker, "model-" + index, 2048, 1)[0])
                    .sorted()
                    .toArray();
            printTimes("first request", first);
            IntStream.range(0, PROCESS_COUNT).forEach(index -> measureRequests(worker, "model-" + index, 2048, 1000));
            System.out.print("after 1000 requests each: ");
            printFootprint(worker);
            printTimes("compute 0 ms, 2 KiB", measureRequests(worker, "model-0", 2048, 1000));
            printTimes("compute 0 ms, 4 MiB", measureRequests(worker, "model-0", 4 << 20, 30));
            worker.loadModel(worker.createModel("wait", "{\"compute_ms\": 30, \"compute\": \"wait\"}")
                    .setPriority(Priority.CRITICAL));
            printTimes("wait 30 ms, 2 KiB", measureRequests(worker, "wait", 2048, 60));
        }
    }

    /** Prints the medians of the process's CPU time before its load, in it, and in its first requests. */
    private static void measureLoads(WorkerFixture worker, boolean spare) throws IOException {
        long[][] nanos = new long[4][LOAD_COUNT];
        for (int index = 0; index < LOAD_COUNT; index++) {
            ModelPolicy.Builder model =
                    worker.createModel(spare + "-" + index, "{\"compute_ms\": 3, \"compute\": \"wait\"}");
            if (spare) {
                worker.startSpare(model);
                LockSupport.parkNanos(COMPILATION_NANOS);
            }
            nanos[0][index] = sumCpuNanos(worker.listProcesses());
            long startNanos = System.nanoTime();
            worker.loadModel(model);
            nanos[3][index] = System.nanoTime() - startNanos;
            List<ProcessHandle> processes = worker.listProcesses();
            nanos[1][index] = sumCpuNanos(processes) - nanos[0][index];
            measureRequests(worker, model.getName(), 2048, 100);
            nanos[2][index] = sumCpuNanos(processes) - nanos[1][index] - nanos[0][index];
            worker.evictModel(model.getName());
            processes.forEach(process -> process.onExit().join());
        }
        Arrays.stream(nanos).forEach(Arrays::sort);
        System.out.printf(
                "%s: CPU ms before the load %.0f, in it %.0f, in the first 100 requests %.0f; ready after %.0f ms%n",
                spare ? "spare" : "new process",
                nanos[0][LOAD_COUNT / 2] / 1e6,
                nanos[1][LOAD_COUNT / 2] / 1e6,
                nanos[2][LOAD_COUNT / 2] / 1e6,
                nanos[3][LOAD_COUNT / 2] / 1e6);
    }

    private static long sumCpuNanos(List<ProcessHandle> processes) {
        return Linux.sumProcessCpuNanos(
                processes.stream().map(process -> (int) process.pid()).toList());
    }

    private static long[] measureRequests(WorkerFixture worker, String model, int inputBytes, int requestCount) {
        Tensor input = Tensor.createBytes("input", new byte[inputBytes]);
        return IntStream.range(0, requestCount)
                .mapToLong(index -> worker.sendRequest(model, input)
                        .join()
                        .message()
                        .getCompleted()
                        .getServiceNanos())
                .sorted()
                .toArray();
    }

    private static void printTimes(String label, long[] sortedNanos) {
        System.out.printf(
                "%s: p50 %.3f ms, maximum %.3f ms%n",
                label, sortedNanos[sortedNanos.length / 2] / 1e6, sortedNanos[sortedNanos.length - 1] / 1e6);
    }

    private static void printFootprint(WorkerFixture worker) throws IOException {
        long[] totals = new long[3];
        for (ProcessHandle process : worker.listProcesses()) {
            Path directory = Path.of("/proc/" + process.pid());
            totals[0] += process.info().totalCpuDuration().orElseThrow().toMillis();
            totals[1] += readField(directory.resolve("smaps_rollup"), "Pss:");
            totals[2] += readField(directory.resolve("status"), "Threads:");
        }
        double[] means = Arrays.stream(totals)
                .mapToDouble(total -> (double) total / PROCESS_COUNT)
                .toArray();
        System.out.printf("%.0f ms CPU, %.1f MiB PSS, %.1f threads%n", means[0], means[1] / 1024, means[2]);
    }

    private static long readField(Path file, String name) throws IOException {
        return Files.readAllLines(file).stream()
                .filter(line -> line.startsWith(name))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }
}
