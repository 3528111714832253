package com.dinvale.modelpool.bench.scenario;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.scenario.Scenario.Expectation;
import com.dinvale.modelpool.bench.scenario.Scenario.GoodputGoal;
import com.dinvale.modelpool.bench.scenario.Scenario.ModelGroup;
import com.dinvale.modelpool.bench.scenario.Scenario.Pool;
import com.dinvale.modelpool.bench.scenario.Scenario.RateStep;
import com.dinvale.modelpool.bench.scenario.Scenario.Traffic;
import com.dinvale.modelpool.bench.scenario.ScenarioEvent.Change;
import com.dinvale.modelpool.bench.scenario.ScenarioEvent.Fault;
import com.dinvale.modelpool.bench.scenario.ScenarioEvent.RandomFaults;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Turns a scenario into the one that is run: scaled, with random faults drawn and victims counted.
 *
 * @param extensionS seconds added to the run, by which the goodput windows are also shifted
 * @param gateways the number of gateways; 0 to derive it from the scenario
 */
public record Scaling(double scale, long seed, int extensionS, int gateways) {
    /** Keeps a product such as 160 x 0.025 from being rounded up to 5. */
    private static final double ROUNDING_TOLERANCE = 1e-9;

    public Scaling {
        if (!(scale > 0 && scale <= 1000)) {
            throw new InvalidInputException("--scale is " + scale + "; it must be above 0 and at most 1000");
        }
        if (extensionS < 0 || extensionS > 86_400) {
            throw new InvalidInputException("--extend is " + extensionS + "; it must be from 0 to 86400");
        }
    }

    public Scenario applyTo(Scenario source) {
        Pool pool = source.pool();
        Pool scaledPool = new Pool(
                Math.max(1, (int) Math.round(pool.workers() * scale)),
                gateways > 0 ? gateways : scale > 1 ? scaleUp(pool.gateways()) : pool.gateways(),
                pool.workerSlots(),
                pool.workerMemoryMib(),
                pool.workerMaxModels(),
                pool.zones(),
                pool.maxCrossZoneRatio());
        Map<String, Expectation> expect = new LinkedHashMap<>();
        source.expect()
                .forEach((name, goal) -> expect.put(
                        name,
                        new Expectation(
                                goal.p99Ms(),
                                goal.worstSecondP99Ms(),
                                goal.minSuccessRatio(),
                                goal.maxDeadlineRatio(),
                                goal.coldP99Ms(),
                                goal.minFairTenantSuccessRatio(),
                                goal.eachModel(),
                                goal.minGoodputRps().stream()
                                        .map(window -> new GoodputGoal(
                                                window.fromS() + extensionS,
                                                window.toS() + extensionS,
                                                window.rps() * scale))
                                        .toList(),
                                goal.windows())));
        return new Scenario(
                source.name(),
                seed,
                source.durationS() + extensionS,
                source.protocol(),
                source.tls(),
                scaledPool,
                source.models().stream().map(this::scaleGroup).toList(),
                source.traffic().stream().map(this::scaleTraffic).toList(),
                scaleEvents(source.events(), scaledPool),
                expect);
    }

    private int scaleUp(int count) {
        return (int) Math.ceil(count * scale - ROUNDING_TOLERANCE);
    }

    private ModelGroup scaleGroup(ModelGroup group) {
        boolean byCount = group.scaleCount() && group.count() > 0;
        Integer standby = group.standbyReplicas();
        return new ModelGroup(
                group.name(),
                byCount ? scaleUp(group.count()) : group.count(),
                group.scaleCount(),
                group.priority(),
                group.sizeMib(),
                group.computeMs(),
                group.loadMs(),
                group.deadlineMs(),
                scaleRate(group.quotaRps()),
                byCount ? group.reserveSlots() : scaleRate(group.reserveSlots()),
                byCount ? group.minReplicas() : scaleUp(group.minReplicas()),
                byCount || standby == null ? standby : Integer.valueOf(scaleUp(standby)),
                group.prefetch(),
                group.sizeP99Mib(),
                group.loadMsPerMib(),
                group.isolation());
    }

    private double scaleRate(double rate) {
        return Math.rint(rate * scale * 1e6) / 1e6;
    }

    private Traffic scaleTraffic(Traffic traffic) {
        return new Traffic(
                traffic.model(),
                traffic.rate().stream()
                        .map(step -> new RateStep(step.fromS(), step.rps() * scale))
                        .toList(),
                traffic.payloadBytes(),
                traffic.payloadP99Bytes(),
                traffic.burstSize(),
                traffic.zipf(),
                traffic.reshuffleS(),
                traffic.gatewayWeights(),
                traffic.retry(),
                traffic.sessions(),
                traffic.tenants());
    }

    private List<ScenarioEvent> scaleEvents(List<ScenarioEvent> source, Pool pool) {
        List<ScenarioEvent> events = new ArrayList<>();
        Map<Double, List<Fault>> workerFaultsByTime = new TreeMap<>();
        SplittableRandom random = new SplittableRandom(seed);
        for (ScenarioEvent event : source) {
            switch (event) {
                case Change change ->
                    events.add(new Change(change.atS(), change.action(), change.model(), scaleRate(change.quotaRps())));
                case ScenarioEvent.Churn churn ->
                    events.add(new ScenarioEvent.Churn(
                            churn.atS(),
                            churn.untilS(),
                            churn.model(),
                            churn.writers(),
                            scaleRate(churn.changesPerS()),
                            churn.acknowledgedP99Ms()));
                case Fault fault when fault.zone() != null -> events.add(copyWithCount(fault, Integer.MAX_VALUE));
                case RandomFaults series -> drawFaults(series, pool, random, events);
                case Fault fault
                when fault.role() == NodeRole.WORKER && fault.action() != Action.WITHHOLD_CPU ->
                    workerFaultsByTime
                            .computeIfAbsent(fault.atS(), time -> new ArrayList<>())
                            .add(fault);
                case Fault fault -> {
                    int nodeCount = Workload.countNodes(pool, Objects.requireNonNull(fault.role()));
                    events.add(copyWithCount(
                            fault,
                            Math.clamp(
                                    Math.round(fault.count() * (fault.role() == NodeRole.WORKER ? scale : 1)
                                            + fault.fraction() * nodeCount),
                                    1,
                                    nodeCount)));
                }
            }
        }
        workerFaultsByTime.values().forEach(faults -> apportionVictims(faults, pool.workers(), events));
        events.sort(Comparator.comparingDouble(ScenarioEvent::atS));
        return events;
    }

    /** Rounds the total of simultaneous faults once, to at least 1, and divides it by largest remainder. */
    private void apportionVictims(List<Fault> faults, int workerCount, List<ScenarioEvent> events) {
        double[] shares = faults.stream()
                .mapToDouble(fault -> fault.count() * scale + fault.fraction() * workerCount)
                .toArray();
        int[] counts = new int[shares.length];
        double total = Arrays.stream(shares).sum();
        for (int remaining = total == 0 ? 0 : Math.clamp(Math.round(total), 1, workerCount);
                remaining > 0;
                remaining--) {
            counts[
                    IntStream.range(0, shares.length)
                            .boxed()
                            .max(Comparator.comparingDouble(index -> shares[index] - counts[index]))
                            .orElseThrow()]++;
        }
        for (int index = 0; index < counts.length; index++) {
            if (counts[index] > 0) {
                events.add(copyWithCount(faults.get(index), counts[index]));
            }
        }
    }

    private Fault copyWithCount(Fault fault, int count) {
        Double durationS = fault.durationS();
        ScenarioEvent.CpuLimit limit = fault.cpuLimit();
        return new Fault(
                fault.atS(),
                fault.action(),
                fault.role(),
                count,
                0,
                fault.holding(),
                fault.leader(),
                durationS,
                fault.wipeDisk(),
                Math.min(count, fault.batches()),
                fault.stoppedShare(),
                fault.periodMs(),
                fault.stalls(),
                limit == null
                        ? null
                        : new ScenarioEvent.CpuLimit(
                                limit.competition(),
                                limit.everyCpu(),
                                limit.cpus() * scale,
                                limit.shareOfUse(),
                                limit.minResultShare()),
                fault.zone(),
                fault.packets());
    }

    private static void drawFaults(
            RandomFaults series, Pool pool, SplittableRandom random, List<ScenarioEvent> events) {
        List<Action> actions = List.of(Action.KILL, Action.PAUSE, Action.PARTITION);
        double atS = series.atS();
        while (true) {
            double durationS = 1 + random.nextDouble() * (series.maxDurationS() - 1);
            if (atS + durationS > series.untilS()) {
                return;
            }
            NodeRole role = series.roles().get(random.nextInt(series.roles().size()));
            Action action = actions.get(random.nextInt(actions.size()));
            int count = role == NodeRole.WORKER
                    ? 1 + random.nextInt(Math.max(1, (int) (series.workerFraction() * pool.workers())))
                    : 1;
            // The store holds the only copy of the artifacts, so its disk is never wiped.
            boolean wipeDisk = action == Action.KILL && role != NodeRole.STORE && random.nextBoolean();
            events.add(new Fault(
                    atS,
                    action,
                    role,
                    count,
                    0,
                    null,
                    role == NodeRole.CONTROLLER && random.nextBoolean(),
                    durationS,
                    wipeDisk,
                    1,
                    0,
                    0,
                    null,
                    null,
                    null,
                    null));
            atS += durationS + series.meanGapS() * (0.5 + random.nextDouble());
        }
    }
}
