package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.bench.history.HistoryEvent;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.scenario.ScenarioEvent;
import com.dinvale.modelpool.launcher.AffinityLimit;
import com.dinvale.modelpool.launcher.CompetingProcesses;
import com.dinvale.modelpool.launcher.NodeProcesses;
import com.dinvale.modelpool.launcher.Posix;
import com.dinvale.modelpool.launcher.ProcessGroups;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Carries out one {@link Action#WITHHOLD_CPU}. It is no fault of a node, so it excuses no promise. */
final class CpuShortage {
    /** The victims' use of CPU time is measured over this long before the event. */
    static final double BASELINE_SECONDS = 3;

    private static final double MICROS_PER_TICK = 10_000;

    private final RunContext context;
    private final NodeProcesses processes;
    private final ScenarioEvent.Fault fault;
    private final ScenarioEvent.CpuLimit limit;
    private final List<String> ids;
    private final RunClock clock;

    CpuShortage(RunContext context, NodeProcesses processes, ScenarioEvent.Fault fault, List<String> ids) {
        this.context = context;
        this.processes = processes;
        this.fault = fault;
        this.ids = ids;
        limit = Objects.requireNonNull(fault.cpuLimit());
        clock = context.getClock();
    }

    /** Measures the victims' use from now until the event's time, and then withholds CPU time until its end. */
    void runShortage() throws InterruptedException {
        double usedCpus = measureUseUntil(clock.convertScenarioTime(fault.atS()));
        BitSet ownCpus = new BitSet();
        listGroups().forEach(pid -> ownCpus.or(Posix.getAffinity(pid)));
        double requestedCpus = limit.cpus() > 0 ? limit.cpus() : limit.shareOfUse() * usedCpus;
        BitSet cpus = selectLast(
                ownCpus,
                limit.competition()
                        ? countContestedCpus(
                                ownCpus, limit.everyCpu() ? ownCpus.cardinality() : usedCpus, requestedCpus)
                        : Math.round(requestedCpus));
        double leftCpus = limit.competition() ? Math.min(requestedCpus, cpus.cardinality()) : cpus.cardinality();
        context.printProgress(String.format(
                Locale.ROOT,
                ">>> %d nodes that used %.2f CPUs are left %.2f on %s",
                ids.size(),
                usedCpus,
                leftCpus,
                cpus));
        long fromMicros = clock.readMicros();
        double durationS = context.getWorkload().getScenario().durationS();
        long untilMicros = clock.convertScenarioTime(
                Math.min(durationS, fault.atS() + Objects.requireNonNullElse(fault.durationS(), durationS)));
        Future<?> confinement = cpus.equals(ownCpus)
                ? CompletableFuture.completedFuture(null)
                : context.startTask(() -> {
                    try (AffinityLimit affinity = new AffinityLimit(this::listGroups, cpus, ownCpus)) {
                        affinity.enforceUntil(() -> clock.readMicros() >= untilMicros);
                    }
                });
        try {
            if (limit.competition()) {
                leftCpus = cpus.cardinality() - competeUntil(cpus, cpus.cardinality() - leftCpus, untilMicros);
            }
            clock.sleepUntil(untilMicros);
            RunPhases.waitForTasks(List.of(confinement));
        } finally {
            context.getHistory()
                    .addEvent(new HistoryEvent.CpuWithheld(
                            fromMicros,
                            untilMicros,
                            Objects.requireNonNull(fault.role()),
                            ids.size(),
                            limit,
                            usedCpus,
                            leftCpus));
        }
        context.printProgress(">>> end of " + fault.action().getLabel());
    }

    private double measureUseUntil(long untilMicros) throws InterruptedException {
        long fromMicros = clock.readMicros();
        ProcessGroups before = new ProcessGroups();
        clock.sleepUntil(untilMicros);
        long elapsedMicros = clock.readMicros() - fromMicros;
        ProcessGroups after = new ProcessGroups();
        long ticks = listGroups().stream()
                .mapToLong(pid -> Math.max(0, after.sumCpuTicks(pid) - before.sumCpuTicks(pid)))
                .sum();
        return (double) ticks * MICROS_PER_TICK / (double) elapsedMicros;
    }

    /**
     * The victims are confined to {@code maxCpus}. On more than they need, a thread gets less than the share that is left.
     * Where they share their CPUs with the generator, and so with every role, half of those stay uncontested.
     */
    private static long countContestedCpus(BitSet ownCpus, double maxCpus, double requestedCpus) {
        boolean shared =
                ownCpus.intersects(Posix.getAffinity(ProcessHandle.current().pid()));
        return Math.max(
                Math.min(ownCpus.cardinality() / (shared ? 2 : 1), (long) maxCpus), (long) Math.ceil(requestedCpus));
    }

    /** Returns the mean number of CPUs that the competitors got. */
    private double competeUntil(BitSet cpus, double takenCpus, long untilMicros) throws InterruptedException {
        try (CompetingProcesses competitors = new CompetingProcesses(cpus, takenCpus)) {
            while (clock.readMicros() < untilMicros) {
                competitors.runPeriod();
            }
            return competitors.measureCpus();
        }
    }

    private List<Long> listGroups() {
        return ids.stream()
                .filter(processes::isRunning)
                .map(id -> processes.getNode(id).pid())
                .toList();
    }

    /** Returns the last {@code count} of {@code cpus}, and at least one. */
    private static BitSet selectLast(BitSet cpus, long count) {
        BitSet selected = new BitSet();
        cpus.stream().skip(Math.max(0, cpus.cardinality() - Math.max(1, count))).forEach(selected::set);
        return selected;
    }
}
