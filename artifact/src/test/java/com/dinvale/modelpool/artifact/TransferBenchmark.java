package com.dinvale.modelpool.artifact;

import com.dinvale.modelpool.api.ByteSizes;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.artifact.TransferFleet.Worker;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.Security;
import java.io.UncheckedIOException;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.Collections;
import java.util.concurrent.*;

/** Times one cold artifact on many workers in one process. {@code benchmarks/transfer/run} describes the arguments. */
public final class TransferBenchmark {
    private final Map<String, String> options = new HashMap<>(Map.ofEntries(
            Map.entry("schemes", "chain,swarm"),
            Map.entry("faults", "none"),
            Map.entry("workers", "300"),
            Map.entry("seeds", "0"),
            Map.entry("leaves", "0"),
            Map.entry("size", "8MiB"),
            Map.entry("rate", "4882812"),
            Map.entry("store-rate", "39062500"),
            Map.entry("runs", "3"),
            Map.entry("pacing", "true")));

    private TransferBenchmark(String[] arguments) {
        for (String argument : arguments) {
            String[] pair = argument.split("=", 2);
            if (pair.length < 2 || options.put(pair[0], pair[1]) == null) {
                throw new IllegalArgumentException(
                        "argument '" + argument + "' is not KEY=VALUE with a key in " + options.keySet());
            }
        }
    }

    public static void main(String[] arguments) throws Exception {
        TransferBenchmark benchmark = new TransferBenchmark(arguments);
        for (String fault : benchmark.options.get("faults").split(",", -1)) {
            for (int run = 0; run < benchmark.getNumber("runs"); run++) {
                for (String scheme : benchmark.options.get("schemes").split(",", -1)) {
                    Path directory = Files.createTempDirectory("transfer-benchmark");
                    try (TransferFleet fleet = new TransferFleet(directory, benchmark.getNumber("store-rate"))) {
                        benchmark.measureRun(
                                fleet, TransferScheme.valueOf(scheme.toUpperCase(Locale.ROOT)), fault, run);
                    } finally {
                        try (var files = Files.walk(directory)) {
                            files.sorted(Comparator.reverseOrder())
                                    .forEach(file -> file.toFile().delete());
                        }
                    }
                }
            }
        }
    }

    private long getNumber(String key) {
        return ByteSizes.parseSize(options.get(key));
    }

    private void measureRun(TransferFleet fleet, TransferScheme scheme, String fault, int run) throws Exception {
        Random random = new Random(run);
        long sizeBytes = getNumber("size");
        long rate = getNumber("rate");
        Path input = fleet.writeFile(sizeBytes, run);
        ApprovedArtifact artifact = fleet.client.pushFile(input);
        int seedCount = (int) getNumber("seeds");
        List<Worker> affected = new ArrayList<>();
        for (int index = 0; index < seedCount + getNumber("workers"); index++) {
            boolean faulty = !fault.equals("none") && random.nextInt(10) == 0;
            long linkRate = fault.equals("uneven")
                    ? (long) (rate * (0.25 + 0.75 * random.nextDouble()))
                    : faulty && fault.equals("slow") ? rate / 4 : rate;
            TransferSettings settings = new TransferSettings(
                    fleet.location,
                    0,
                    linkRate,
                    scheme,
                    Long.MAX_VALUE,
                    true,
                    Boolean.parseBoolean(options.get("pacing")),
                    true);
            Worker worker = fleet.addWorker(
                    new NodeSettings(
                            "worker-" + index,
                            fleet.directory.resolve("worker-" + index),
                            System.getenv().getOrDefault("LISTEN_HOST", "127.0.0.1"),
                            System.getenv().getOrDefault("ROUTER_HOST", "127.0.0.1"),
                            0,
                            new Security(null, true)),
                    settings);
            if (faulty && !fault.equals("uneven")) {
                affected.add(worker);
            }
        }
        fleet.workers.subList(0, seedCount).stream()
                .map(seed -> seed.acquire(artifact, Priority.BULK))
                .toList()
                .forEach(lease -> lease.getFile().join());
        fleet.waitForHolders(artifact, seedCount);
        if (getNumber("leaves") > 0) {
            List<Worker> fetchers = new ArrayList<>(fleet.workers.subList(seedCount, fleet.workers.size()));
            Collections.shuffle(fetchers, random);
            fetchers.subList(0, (int) getNumber("leaves")).forEach(Worker::setProtected);
            fleet.workers.subList(0, seedCount).forEach(Worker::setProtected);
            fleet.workers.subList(0, seedCount).forEach(seed -> seed.setSpareCpus(0));
            Thread.sleep(500);
        }
        double storeBytesBefore = fleet.sumCounters("received.bytes", "source", "store");
        Duration cpuBefore = readCpuTime();
        System.out.println("start");

        long startNanos = System.nanoTime();
        Map<Worker, CompletableFuture<Double>> times = new LinkedHashMap<>();
        fleet.runOnLoop(() -> fleet.workers
                .subList(seedCount, fleet.workers.size())
                .forEach(worker -> times.put(
                        worker,
                        worker.acquire(artifact, Priority.BULK)
                                .getFile()
                                .thenApply(file -> (System.nanoTime() - startNanos) / 1e9))));
        if (!affected.isEmpty()) {
            TimeUnit.NANOSECONDS.sleep((long) (0.4e9 * sizeBytes / rate));
            affected.parallelStream().forEach(worker -> injectFault(worker, fault, artifact));
        }
        affected.forEach(times::remove);
        double[] seconds = times.values().stream()
                .mapToDouble(time -> time.orTimeout(300, TimeUnit.SECONDS).join())
                .sorted()
                .toArray();
        Duration cpuTime = readCpuTime().minus(cpuBefore);
        System.out.printf(
                "%-5s %-7s p50 %.2f s  p90 %.2f s  max %.2f s  store copies %.2f  cpu %.1f s  source failures %.0f%n",
                scheme,
                fault,
                seconds[seconds.length / 2],
                seconds[seconds.length * 9 / 10],
                seconds[seconds.length - 1],
                (fleet.sumCounters("received.bytes", "source", "store") - storeBytesBefore) / sizeBytes,
                cpuTime.toMillis() / 1e3,
                fleet.sumCounters("source.failures"));
        for (Worker worker : times.keySet()) {
            if (Files.mismatch(input, worker.getCachedFile(artifact, "")) >= 0) {
                throw new AssertionError(worker.getCachedFile(artifact, "") + " differs from the artifact");
            }
        }
    }

    private static Duration readCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static void injectFault(Worker worker, String fault, ApprovedArtifact artifact) {
        switch (fault) {
            case "die" -> worker.stop();
            case "pause" -> worker.pause();
            case "corrupt" -> Thread.ofPlatform().daemon().start(() -> corruptWhileFetching(worker, artifact));
            case "slow" -> {}
            default ->
                throw new IllegalArgumentException(
                        "fault '" + fault + "' is not none, die, pause, corrupt, slow or uneven");
        }
    }

    /** Damages chunks as they are written, until the worker has noticed or finished. */
    private static void corruptWhileFetching(Worker worker, ApprovedArtifact artifact) {
        try {
            do {
                TransferFleet.corruptFile(
                        worker.findPartialFile().orElse(worker.getCachedFile(artifact, "")),
                        ChunkManifest.selectChunkBytes(artifact.getSizeBytes()));
                Thread.sleep(2);
            } while (worker.findPartialFile().isPresent() && worker.readCounter("corrupt.files") == 0);
        } catch (UncheckedIOException | InterruptedException e) {
            // The worker has renamed or deleted the file.
        }
    }
}
