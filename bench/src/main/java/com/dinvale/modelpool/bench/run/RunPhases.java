package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.history.RunHeader;
import com.dinvale.modelpool.bench.scenario.Workload;
import com.dinvale.modelpool.launcher.ClusterManifest;
import com.dinvale.modelpool.launcher.ClusterSpec;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The steps that a run on one machine and a run on many have in common. */
public final class RunPhases {
    private static final long PINNED_TIMEOUT_MICROS = 1200 * RunClock.SECOND;
    private static final long PINNED_STALL_MICROS = 120 * RunClock.SECOND;

    private RunPhases() {}

    public static ClusterSpec createSpec(RunHeader header, boolean namespaces, Map<String, String> cpuSets) {
        Workload workload = header.createWorkload();
        var pool = header.scenario().pool();
        return new ClusterSpec(
                pool.workers(),
                pool.gateways(),
                workload.listNodeIds(NodeRole.CONTROLLER).size(),
                1,
                pool.zones(),
                pool.workerSlots(),
                workload.computeWorkerMemoryBytes(),
                pool.workerMaxModels(),
                Math.max(
                        1,
                        Math.round(ClusterSpec.DEFAULT_STORE_BANDWIDTH
                                * Math.min(1, header.scale())
                                * header.sizeScale())),
                Math.max(1, Math.round(ClusterSpec.DEFAULT_WORKER_BANDWIDTH * header.sizeScale())),
                namespaces,
                header.tls(),
                cpuSets,
                Map.of());
    }

    /** Waits for the pinned replicas for as long as they make progress. {@code checkProgress} may throw to end the wait. */
    public static void waitForPinned(RunContext context, StatusSampler sampler, Runnable checkProgress)
            throws InterruptedException {
        RunClock clock = context.getClock();
        long firstMicros = clock.readMicros();
        long progressMicros = firstMicros;
        int fewestMissing = Integer.MAX_VALUE;
        for (int poll = 1; sampler.countMissingPinned() > 0; poll++) {
            int missing = sampler.countMissingPinned();
            if (missing < fewestMissing) {
                fewestMissing = missing;
                progressMicros = clock.readMicros();
            }
            if (clock.readMicros() - progressMicros > PINNED_STALL_MICROS
                    || clock.readMicros() - firstMicros > PINNED_TIMEOUT_MICROS) {
                throw new OperationFailedException(
                        missing + " pinned replicas did not become ready; see the nodes' logs");
            }
            if (poll % 10 == 0) {
                context.printProgress("waiting for " + missing + " pinned replicas | " + sampler.formatProgress());
                checkProgress.run();
            }
            Thread.sleep(200);
        }
    }

    /** Prints a line each second until {@code done}, which it also tests between the lines. */
    public static void printProgressUntil(RunContext context, Supplier<String> progress, BooleanSupplier done)
            throws InterruptedException {
        RunClock clock = context.getClock();
        while (!done.getAsBoolean()) {
            long now = clock.readMicros();
            long phase = clock.getStartMicros() == RunClock.NEVER ? 0 : clock.getStartMicros();
            clock.sleepUntil(now + RunClock.SECOND - Math.floorMod(now - phase, RunClock.SECOND));
            context.printProgress(progress.get());
        }
    }

    public static void waitForTasks(List<Future<?>> tasks) throws InterruptedException {
        for (Future<?> task : tasks) {
            try {
                task.get();
            } catch (ExecutionException e) {
                throw new OperationFailedException("the run failed: " + e.getCause(), e);
            }
        }
    }

    /** Starts sampling the store, and returns the step that records its totals once the tasks have stopped. */
    public static RunContext.Task startStoreSampling(RunContext context, ClusterManifest manifest) {
        StoreSampler sampler = new StoreSampler(context, manifest);
        context.startTask(sampler::runSampling);
        return sampler::recordTotals;
    }

    /** Runs {@code task}; on SIGINT or SIGTERM it is interrupted, and the process exits only after it has cleaned up. */
    public static void runInterruptibly(RunContext.Task task) {
        Thread runner = Thread.currentThread();
        CompletableFuture<Boolean> finished = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (!finished.isDone()) {
                runner.interrupt();
                finished.join();
            }
        }));
        try {
            task.runTask();
        } catch (InterruptedException e) {
            throw new OperationFailedException("the run was interrupted", e);
        } finally {
            finished.complete(true);
        }
    }

    /** Runs {@code cleanUp} on another thread, so that an interrupt cannot cut it short. */
    public static void runUninterruptibly(Runnable cleanUp) {
        CompletableFuture.runAsync(cleanUp, task -> Thread.ofPlatform().start(task))
                .join();
    }
}
