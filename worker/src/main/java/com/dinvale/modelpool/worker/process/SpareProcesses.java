package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.runtime.ProcessTree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one started and warmed process for each kind of model that the worker has loaded or prefetched, so that a load
 * neither waits for a start nor takes its CPU time. A spare is started mostly in idle CPU time, and only in memory that no replica
 * may need, and is killed if a load lacks memory (journal/spare-process.md). Confined to the worker's loop.
 */
final class SpareProcesses implements LoadReservations.Reclaimable {
    /**
     * About half of the CPU time of a start. Each worker of a machine waits for a random share of this much idle time for
     * each of them, so their starts together take about two thirds of the idle time, however many they are.
     */
    private static final long IDLE_NANOS_PER_WORKER = 150_000_000;

    /** After a spare is taken, its wait begins this much later for each other worker, whose new replicas are cold too. */
    private static final long DELAY_NANOS_PER_WORKER = 50_000_000;

    /** The rest is left to replicas and other programs. */
    private static final double MAX_PROCESS_ID_SHARE = 0.95;

    private static final Logger LOG = LoggerFactory.getLogger(SpareProcesses.class);

    private final ProcessContext context;
    private final IdleTimeWait idleWait;
    private final LongSupplier launchIds;
    private final BooleanSupplier loading;
    private final Set<ProcessKind> expectedKinds = new LinkedHashSet<>();
    private final Map<ProcessKind, SpareProcess> sparesByKind = new HashMap<>();
    private Runnable readyListener = () -> {};
    private int machineWorkerCount = 1;

    /** The wait has ended during a load. */
    private boolean startDue;

    private long earliestWaitNanos;

    /** {@code loading} tells whether a replica of the worker is not ready yet. */
    SpareProcesses(ProcessContext context, IdleTimeWait idleWait, LongSupplier launchIds, BooleanSupplier loading) {
        this.context = context;
        this.idleWait = idleWait;
        this.launchIds = launchIds;
        this.loading = loading;
        earliestWaitNanos = context.loop().getNanos();
    }

    void setReadyListener(Runnable listener) {
        readyListener = listener;
    }

    void setMachineWorkerCount(int count) {
        machineWorkerCount = Math.max(1, count);
    }

    /** Returns whether a load of any kind that the worker knows would find a spare. */
    boolean isReady() {
        return !expectedKinds.isEmpty()
                && expectedKinds.stream()
                        .map(sparesByKind::get)
                        .allMatch(spare -> spare != null
                                && spare.isReady()
                                && !spare.getChild().isKilled());
    }

    void expectModel(ModelPolicy model) {
        expectedKinds.add(ProcessKind.of(model));
    }

    /** A spare has the priority of a load, from which a critical model's process must be able to rise. */
    @Nullable
    SpareProcess takeSpare(ModelPolicy model) {
        ProcessKind kind = ProcessKind.of(model);
        if (kind.shared()) {
            // The later loads join that process.
            expectedKinds.remove(kind);
        }
        SpareProcess spare = sparesByKind.get(kind);
        if (spare == null
                || (model.getPriority() == Priority.CRITICAL
                        && !context.isolation().canPromoteThreads())) {
            return null;
        }
        if (spare.getChild().isSpawned()) {
            // Its failure would count against the model.
            String status = spare.getChild().readStatus();
            if (status.isEmpty() || ProcessTree.isStopped(status)) {
                spare.getChild().killProcess();
            }
        }
        earliestWaitNanos = context.loop().getNanos() + (machineWorkerCount - 1) * DELAY_NANOS_PER_WORKER;
        return spare.getChild().isKilled() ? null : sparesByKind.remove(kind);
    }

    @Nullable
    SpareProcess findSpare(long launchId) {
        return sparesByKind.values().stream()
                .filter(spare -> spare.getChild().getLaunchId() == launchId)
                .findFirst()
                .orElse(null);
    }

    List<ChildProcess> listChildren() {
        return sparesByKind.values().stream().map(SpareProcess::getChild).toList();
    }

    /** Called on each tick of the watchdog. */
    void replaceSpares() {
        if (idleWait.isWaiting() || sparesByKind.keySet().containsAll(expectedKinds) || loading.getAsBoolean()) {
            return;
        }
        if (startDue) {
            startSpare();
        } else if (context.loop().getNanos() - earliestWaitNanos >= 0) {
            idleWait.startWait(ThreadLocalRandom.current().nextLong(machineWorkerCount * IDLE_NANOS_PER_WORKER), () -> {
                startDue = true;
                replaceSpares();
            });
        }
    }

    private void startSpare() {
        startDue = false;
        ProcessKind kind = expectedKinds.stream()
                .filter(expected -> !sparesByKind.containsKey(expected))
                .findFirst()
                .orElseThrow();
        if (isShortOfProcessIds() || context.reservations().measureUnreservedBytes() < ReplicaMemory.PROCESS_BYTES) {
            return;
        }
        ChildProcess child = new ChildProcess(context, kind, launchIds.getAsLong());
        SpareProcess spare = new SpareProcess(child, context.command().getSlotCount(), readyListener);
        sparesByKind.put(kind, spare);
        child.startSpare(context.affinityUpdater(), (_, _, message) -> {
            LOG.info("the spare process for the runtime {} has ended: {}", kind.runtime(), message);
            sparesByKind.remove(kind);
            if (!spare.isReady()) {
                // Only the next load asks for another, so a process that cannot start is not retried without end.
                expectedKinds.remove(kind);
            }
            context.reservations().grantWaitingLoads();
            readyListener.run();
        });
    }

    /** The fourth field of {@code loadavg} ends with the number of the machine's threads, each of which has an id. */
    private static boolean isShortOfProcessIds() {
        try {
            long threadCount = Long.parseLong(
                    Files.readAllLines(Path.of("/proc/loadavg")).getFirst().split("[ /]", -1)[4]);
            return threadCount
                    > MAX_PROCESS_ID_SHARE
                            * Long.parseLong(Files.readAllLines(Path.of("/proc/sys/kernel/pid_max"))
                                    .getFirst());
        } catch (IOException e) {
            return false;
        }
    }

    @Override
    public boolean releaseMemory() {
        listChildren().forEach(ChildProcess::killProcess);
        return !sparesByKind.isEmpty();
    }

    void close() {
        idleWait.cancelWait();
        releaseMemory();
    }
}
