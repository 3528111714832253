package com.dinvale.modelpool.cli.simulate;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.simulator.*;
import com.dinvale.modelpool.simulator.TenantExperiment;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.*;

/** Runs the deterministic simulator. */
@Command(
        name = "simulate",
        description = "Run the pool's state machines under simulated faults, and check the promises.")
public final class SimulateCommand implements Callable<Integer> {
    private static final int MAX_PRINTED_VIOLATIONS = 20;

    @Option(names = "--seeds", paramLabel = "N", description = "Number of seeds to run (default: ${DEFAULT-VALUE}).")
    private long seedCount = 1000;

    @Option(names = "--first-seed", paramLabel = "SEED", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long firstSeed = 1;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Seeds that run at once (default: the CPU count, at most 8).")
    private int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());

    @Option(names = "--replay", description = "Run only the first seed, and print its faults, changes and assignments.")
    private boolean replay;

    @Option(
            names = "--plant",
            paramLabel = "BUG",
            description = "Add a defect that the checks must find: ${COMPLETION-CANDIDATES}.")
    private PlantedBug bug = PlantedBug.NONE;

    @Option(
            names = "--quota-accuracy",
            description = "Compare the quotas, without faults, with one central bucket instead.")
    private boolean quotaAccuracy;

    @Option(
            names = "--round-trip",
            paramLabel = "DURATION",
            defaultValue = "0.3ms",
            description = "Round trip between gateways for --quota-accuracy (default: ${DEFAULT-VALUE}).")
    private Duration roundTrip = Duration.ZERO;

    @Option(names = "--tenant-fairness", description = "Measure what one tenant's flood costs the others instead.")
    private boolean tenantFairness;

    private final Totals totals = new Totals();

    @Override
    public Integer call() {
        if (seedCount < 1 || threadCount < 1 || threadCount > 256) {
            throw new InvalidInputException("--seeds is " + seedCount + " and --threads is " + threadCount
                    + "; expected at least 1 seed, and 1 to 256 threads");
        }
        if (tenantFairness) {
            printTenantFairness();
            return 0;
        }
        if (quotaAccuracy) {
            printQuotaAccuracy();
            return 0;
        }
        long startNanos = System.nanoTime();
        if (replay) {
            totals.addResult(Simulation.runSeed(firstSeed, bug, System.out::println));
        } else {
            runSeeds();
        }
        System.out.printf(
                Locale.ROOT,
                "%d seeds, %d with a violation, in %.1f s: %.1f simulated hours, %d events, %d faults, %d requests, %d results, %d acknowledged changes%n",
                totals.seedCount,
                totals.violationCount,
                (System.nanoTime() - startNanos) / 1e9,
                totals.simulatedSeconds / 3600,
                totals.eventCount,
                totals.faultCount,
                totals.requestCount,
                totals.resultCount,
                totals.acknowledgementCount);
        return totals.violationCount == 0 ? 0 : 1;
    }

    private void runSeeds() {
        AtomicLong nextIndex = new AtomicLong();
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            List<CompletableFuture<Void>> runners = new ArrayList<>();
            for (int thread = 0; thread < threadCount; thread++) {
                runners.add(CompletableFuture.runAsync(
                        () -> {
                            for (long index = nextIndex.getAndIncrement();
                                    index < seedCount;
                                    index = nextIndex.getAndIncrement()) {
                                totals.addResult(Simulation.runSeed(firstSeed + index, bug, null));
                            }
                        },
                        executor));
            }
            runners.forEach(CompletableFuture::join);
        }
    }

    private void printTenantFairness() {
        System.out.printf(
                "%-32s %7s %16s %8s %14s %9s%n",
                "LIMIT AND FLOOD", "LOSS%", "WITHOUT_TENANTS%", "P99_MS", "ALONE_P99_MS", "GOODPUT%");
        for (TenantExperiment experiment : TenantExperiment.STANDARD_SET) {
            TenantExperiment.Result result = experiment.runExperiment(firstSeed);
            System.out.printf(
                    Locale.ROOT,
                    "%-32s %7.3f %16.1f %8.1f %14.1f %9.1f%n",
                    experiment.getName(),
                    100 * result.lossRatio(),
                    100 * result.anonymousLossRatio(),
                    result.p99Millis(),
                    result.aloneP99Millis(),
                    100 * result.goodputRatio());
        }
    }

    private void printQuotaAccuracy() {
        if (roundTrip.toNanos() < 10_000 || roundTrip.toMillis() > 100) {
            throw new InvalidInputException(
                    "--round-trip is " + roundTrip.toNanos() / 1e6 + " ms; expected 0.01 to 100 ms");
        }
        System.out.printf(
                "%-30s %9s %9s %9s %12s %8s %10s %10s %10s%n",
                "TRAFFIC",
                "OFFERED",
                "CENTRAL%",
                "EXCESS_PP",
                "REFUSAL_P99",
                "WAITED%",
                "MESSAGES/S",
                "STATIC_PP",
                "DEMAND_PP");
        for (QuotaExperiment experiment : QuotaExperiment.STANDARD_SET) {
            QuotaExperiment.Result result = experiment.runExperiment(firstSeed, roundTrip.toNanos());
            System.out.printf(
                    Locale.ROOT,
                    "%-30s %9d %9.3f %+9.3f %9.2f ms %8.2f %10d %+10.3f %+10.3f%n",
                    experiment.name(),
                    result.getOfferedCount(),
                    result.getCentralRefusalPercent(),
                    result.getExcessRefusalPoints(),
                    result.getRefusalP99Nanos() / 1e6,
                    result.getWaitedPercent(),
                    result.getMessageCount() / experiment.durationSeconds(),
                    result.getStaticExcessPoints(),
                    result.getDemandExcessPoints());
        }
    }

    private static final class Totals {
        private long seedCount;
        private long violationCount;
        private double simulatedSeconds;
        private long eventCount;
        private long faultCount;
        private long requestCount;
        private long resultCount;
        private long acknowledgementCount;

        synchronized void addResult(Simulation.Result result) {
            seedCount++;
            simulatedSeconds += result.simulatedNanos() / 1e9;
            eventCount += result.eventCount();
            faultCount += result.faultCount();
            requestCount += result.requestCount();
            resultCount += result.resultCount();
            acknowledgementCount += result.acknowledgementCount();
            if (result.violation() != null && ++violationCount <= MAX_PRINTED_VIOLATIONS) {
                System.out.printf(
                        Locale.ROOT,
                        "seed %d at %.4f s: %s%n",
                        result.seed(),
                        result.simulatedNanos() / 1e9,
                        result.violation());
            }
        }
    }
}
