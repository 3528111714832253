package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.history.HistoryEvent.FaultBegan;
import com.dinvale.modelpool.bench.history.HistoryEvent.FaultEnded;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.scenario.Action;
import com.dinvale.modelpool.bench.scenario.ScenarioEvent;
import com.dinvale.modelpool.bench.scenario.Workload;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.launcher.ClusterManifest;
import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.NodeProcesses;
import com.dinvale.modelpool.launcher.Polling;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Injects faults into this host's nodes, ends them and records both. Thread-safe. */
public final class FaultInjector {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
    private static final long READY_POLL_MILLIS = 100;

    private final RunContext context;
    private final ClusterManifest manifest;
    private final NodeProcesses processes;
    private final AdminClient admin;
    private final StatusSampler sampler;
    private final @Nullable NetworkFaults network;
    /** The newest fault of each node that has one. */
    private final Map<String, ScenarioEvent.Fault> openFaults = new ConcurrentHashMap<>();

    private final Set<ScenarioEvent.Fault> unfinishedRestarts = ConcurrentHashMap.newKeySet();

    /** Without a {@code network}, a partition becomes a pause. */
    public FaultInjector(
            RunContext context,
            ClusterManifest manifest,
            NodeProcesses processes,
            AdminClient admin,
            StatusSampler sampler,
            @Nullable NetworkFaults network) {
        this.context = context;
        this.manifest = manifest;
        this.processes = processes;
        this.admin = admin;
        this.sampler = sampler;
        this.network = network;
    }

    /** Begins each of the scenario's faults at its time, on those of the nodes that {@code victims} returns then that run on this host. */
    public void runFaults(Function<ScenarioEvent.Fault, List<String>> victims) throws InterruptedException {
        List<ScenarioEvent.Fault> faults = context.getWorkload().getScenario().events().stream()
                .filter(ScenarioEvent.Fault.class::isInstance)
                .map(ScenarioEvent.Fault.class::cast)
                .sorted(Comparator.comparingDouble(FaultInjector::computeFirstSecond))
                .toList();
        for (ScenarioEvent.Fault fault : faults) {
            context.getClock().sleepUntil(context.getClock().convertScenarioTime(computeFirstSecond(fault)));
            List<String> allIds = victims.apply(fault);
            List<String> ids = processes.getNodes().stream()
                    .map(ClusterNode::id)
                    .filter(allIds::contains)
                    .sorted(Comparator.comparingInt(allIds::indexOf))
                    .toList();
            if (fault.role() == null
                    && !allIds.isEmpty()
                    && Set.of(Action.KILL, Action.PAUSE, Action.PARTITION).contains(fault.action())) {
                String zone = Objects.requireNonNull(context.getWorkload().findZone(allIds.getFirst()));
                context.getClientZones().setFailed(zone, true);
                context.startTask(() -> restoreClients(fault, zone, allIds));
            }
            if (!ids.isEmpty()) {
                context.startTask(
                        fault.action() == Action.WITHHOLD_CPU
                                ? new CpuShortage(context, processes, fault, ids)::runShortage
                                : () -> runFault(fault, ids, allIds.getFirst()));
            }
        }
    }

    private static double computeFirstSecond(ScenarioEvent.Fault fault) {
        return fault.atS() - (fault.action() == Action.WITHHOLD_CPU ? CpuShortage.BASELINE_SECONDS : 0);
    }

    /** Returns a zone's load to it once its fault has ended, and its gateways and this host's victims are ready. */
    private void restoreClients(ScenarioEvent.Fault fault, String zone, List<String> ids) throws InterruptedException {
        Double durationS = fault.durationS();
        if (durationS == null) {
            return;
        }
        context.getClock().sleepUntil(context.getClock().convertScenarioTime(fault.atS() + durationS));
        for (ClusterNode gateway : manifest.selectNodes(NodeRole.GATEWAY)) {
            while (ids.contains(gateway.id())
                    && (openFaults.containsValue(fault)
                            || admin.probeReadiness(gateway.parseHttpAddress()).join() != 200)) {
                Thread.sleep(READY_POLL_MILLIS);
            }
        }
        context.getClientZones().setFailed(zone, false);
    }

    /** {@code firstVictim} is the same on every host, and seeds the stalls that all victims have together. */
    private void runFault(ScenarioEvent.Fault fault, List<String> ids, String firstVictim) throws InterruptedException {
        if (fault.action() == Action.RESTART) {
            unfinishedRestarts.add(fault);
            restartInBatches(fault, ids);
            unfinishedRestarts.remove(fault);
            return;
        }
        Action action = fault.action() == Action.PARTITION && network == null ? Action.PAUSE : fault.action();
        recordBeginning(fault, action, ids);
        Runnable endFault = beginFault(fault, action, ids);
        printFault(action.getLabel(), ids);
        Double durationS = fault.durationS();
        long endMicros =
                durationS == null ? RunClock.NEVER : context.getClock().convertScenarioTime(fault.atS() + durationS);
        if (action == Action.SLOW) {
            slowNodes(fault, ids, endMicros);
        } else if (action == Action.STALL) {
            stallNodes(fault, ids, firstVictim, endMicros);
        }
        if (durationS == null) {
            return;
        }
        context.getClock().sleepUntil(endMicros);
        printFault("end of " + action.getLabel(), ids);
        boolean restarts = action == Action.KILL || fault.wipeDisk();
        if (restarts) {
            ids.forEach(processes::killNode);
        }
        endFault.run();
        if (restarts) {
            ids.parallelStream().forEach(id -> processes.startNode(id, fault.wipeDisk()));
        }
        waitForRecovery(fault, ids);
    }

    /** Returns the step that ends the fault, apart from a restart. */
    private Runnable beginFault(ScenarioEvent.Fault fault, Action action, List<String> ids) {
        return switch (action) {
            case PARTITION, DROP_PACKETS ->
                Objects.requireNonNull(network)
                        .dropPackets(ids, Objects.requireNonNullElse(fault.packets(), ScenarioEvent.Packets.ALL));
            case PAUSE -> {
                ids.forEach(processes::pauseNode);
                yield () -> ids.forEach(processes::resumeNode);
            }
            case KILL -> {
                ids.forEach(processes::killNode);
                yield () -> {};
            }
            default -> () -> {};
        };
    }

    private void slowNodes(ScenarioEvent.Fault fault, List<String> ids, long endMicros) throws InterruptedException {
        RunClock clock = context.getClock();
        long periodMicros = Math.round(fault.periodMs() * 1000);
        for (long fromMicros = clock.readMicros(); fromMicros < endMicros; fromMicros += periodMicros) {
            clock.sleepUntil(fromMicros);
            pauseUntil(ids, Math.min(endMicros, fromMicros + Math.round(fault.stoppedShare() * (double) periodMicros)));
        }
    }

    private void stallNodes(ScenarioEvent.Fault fault, List<String> ids, String firstVictim, long endMicros) {
        ScenarioEvent.Stalls stalls = Objects.requireNonNull(fault.stalls());
        double meanGapMicros = 1000 * (stalls.minMs() + stalls.maxMs()) / 2 * (1 / fault.stoppedShare() - 1);
        RunClock clock = context.getClock();
        for (List<String> group :
                stalls.together() ? List.of(ids) : ids.stream().map(List::of).toList()) {
            SplittableRandom random = new SplittableRandom(Objects.hash(
                    context.getWorkload().getScenario().seed(),
                    fault.atS(),
                    stalls.together() ? firstVictim : group.getFirst()));
            context.startTask(() -> {
                double micros =
                        (double) clock.convertScenarioTime(fault.atS()) + meanGapMicros * random.nextExponential();
                while (micros < (double) endMicros) {
                    clock.sleepUntil((long) micros);
                    micros += 1000 * (stalls.minMs() + random.nextDouble() * (stalls.maxMs() - stalls.minMs()));
                    pauseUntil(group, Math.min(endMicros, (long) micros));
                    micros += meanGapMicros * random.nextExponential();
                }
            });
        }
    }

    private void pauseUntil(List<String> ids, long untilMicros) throws InterruptedException {
        ids.forEach(processes::pauseNode);
        try {
            context.getClock().sleepUntil(untilMicros);
        } finally {
            ids.forEach(processes::resumeNode);
        }
    }

    private void restartInBatches(ScenarioEvent.Fault fault, List<String> ids) throws InterruptedException {
        int batchSize = Math.ceilDiv(ids.size(), fault.batches());
        for (int from = 0; from < ids.size(); from += batchSize) {
            List<String> batch = ids.subList(from, Math.min(ids.size(), from + batchSize));
            recordBeginning(fault, Action.RESTART, batch);
            printFault("restart", batch);
            batch.forEach(processes::terminateNode);
            batch.forEach(id -> processes.startNode(id, fault.wipeDisk()));
            waitForRecovery(fault, batch);
            long readyMicros = context.getClock().readMicros();
            // As an operator would, wait for the warm set before the next batch.
            Polling.waitUntil(
                    READY_TIMEOUT,
                    () -> "the pinned replicas after restarting " + batch,
                    () -> sampler.getLatest().sample().requestedMicros() > readyMicros
                            && (batch.stream().noneMatch(id -> Workload.parseRole(id) == NodeRole.WORKER)
                                    || sampler.countMissingPinned() == 0));
        }
    }

    private void recordBeginning(ScenarioEvent.Fault fault, Action action, List<String> ids) {
        long atMicros = context.getClock().readMicros();
        for (String id : ids) {
            openFaults.put(id, fault);
            context.getHistory().addEvent(new FaultBegan(atMicros, action, Workload.parseRole(id), id));
        }
        sampler.requestFastSampling();
    }

    /** Ends each node's fault when it is ready again, unless a later fault has taken over. */
    private void waitForRecovery(ScenarioEvent.Fault fault, List<String> ids) throws InterruptedException {
        Set<String> pending = new TreeSet<>(ids);
        long timeoutMicros = context.getClock().readMicros() + READY_TIMEOUT.toSeconds() * RunClock.SECOND;
        while (!pending.isEmpty()) {
            pending.removeIf(id -> !fault.equals(openFaults.get(id)));
            Map<String, CompletableFuture<Integer>> probes = new TreeMap<>();
            pending.forEach(id ->
                    probes.put(id, admin.probeReadiness(processes.getNode(id).parseHttpAddress())));
            probes.forEach((id, probe) -> {
                if (probe.join() == 200 && openFaults.remove(id, fault)) {
                    context.getHistory()
                            .addEvent(new FaultEnded(context.getClock().readMicros(), id));
                    pending.remove(id);
                } else if (fault.equals(openFaults.get(id))) {
                    processes.checkRunning(id);
                }
            });
            if (!pending.isEmpty() && context.getClock().readMicros() > timeoutMicros) {
                context.recordError(pending + " did not become ready within " + READY_TIMEOUT.toSeconds()
                        + " s of the fault's end");
                return;
            }
            Thread.sleep(READY_POLL_MILLIS);
        }
    }

    private void printFault(String verb, List<String> ids) {
        context.printProgress(">>> " + verb + " "
                + (ids.size() > 4 ? ids.size() + " nodes: " + ids.subList(0, 3) + " ..." : ids.toString()));
    }

    /** Records an error for each node that has exited without a fault, and for each restart that has not finished. */
    public void checkNodes() {
        unfinishedRestarts.forEach(fault ->
                context.recordError("the restart at " + fault.atS() + " s had not finished when the run ended"));
        processes.getNodes().stream()
                .map(ClusterNode::id)
                .filter(id -> !openFaults.containsKey(id) && !processes.isRunning(id))
                .forEach(id -> context.recordError(id + " exited without a fault; " + processes.readLogTail(id)));
    }
}
