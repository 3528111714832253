package com.dinvale.modelpool.bench.host;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.check.StatusView;
import com.dinvale.modelpool.bench.run.RunContext;
import com.dinvale.modelpool.bench.run.StatusSampler;
import com.dinvale.modelpool.bench.run.VictimSelector;
import com.dinvale.modelpool.bench.scenario.Action;
import com.dinvale.modelpool.bench.scenario.Scenario;
import com.dinvale.modelpool.bench.scenario.ScenarioEvent;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.launcher.NodeLocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One host's view of the fault schedule. Every host draws the same victims from the seed and from the placement of the
 * pinned replicas during the warm-up, which does not change while nothing fails.
 */
final class HostFaults {
    /** The leader is read this long before a fault, so that no host sees the effect of another's signal. */
    private static final double LEADER_LOOKAHEAD_S = 1.5;

    private final RunContext context;
    private final StatusSampler sampler;
    private final List<ScenarioEvent.Fault> faults;
    private final Map<ScenarioEvent.Fault, StatusView> leaderSamples = new ConcurrentHashMap<>();
    private final StatusView placement;
    private final VictimSelector selector;

    HostFaults(RunContext context, AdminClient admin, StatusView placement) {
        this.context = context;
        faults = listFaults(context.getWorkload().getScenario());
        sampler = new StatusSampler(context, admin);
        this.placement = placement;
        selector = new VictimSelector(context.getWorkload());
    }

    static List<ScenarioEvent.Fault> listFaults(Scenario scenario) {
        return scenario.events().stream()
                .filter(ScenarioEvent.Fault.class::isInstance)
                .map(ScenarioEvent.Fault.class::cast)
                .toList();
    }

    /** Reads the leader before each fault that prefers it. Only hosts with a controller need to. */
    void trackLeader() throws InterruptedException {
        for (ScenarioEvent.Fault fault : faults) {
            if (fault.leader()) {
                context.getClock().sleepUntil(context.getClock().convertScenarioTime(fault.atS() - LEADER_LOOKAHEAD_S));
                sampler.fetchStatus().ifPresent(status -> leaderSamples.put(fault, status));
            }
        }
    }

    /** Returns the victims on all hosts. Must be called for every fault, in order. */
    List<String> selectVictims(ScenarioEvent.Fault fault) {
        return selector.selectVictims(
                fault, fault.role() == NodeRole.CONTROLLER ? leaderSamples.getOrDefault(fault, placement) : placement);
    }

    /** Lists each partition with its victims' hosts, and with every node on those. */
    List<ExternalFaults.Entry> planPartitions(HostList hosts) {
        VictimSelector planner = new VictimSelector(context.getWorkload());
        List<ExternalFaults.Entry> entries = new ArrayList<>();
        for (ScenarioEvent.Fault fault : faults) {
            List<String> victims = planner.selectVictims(fault, placement);
            Double durationS = fault.durationS();
            if (fault.action() == Action.PARTITION && !victims.isEmpty()) {
                List<String> victimHosts = hosts.getLocations().stream()
                        .filter(location -> victims.contains(location.id()))
                        .map(NodeLocation::host)
                        .distinct()
                        .toList();
                entries.add(new ExternalFaults.Entry(
                        fault.action().getLabel(),
                        fault.atS(),
                        durationS == null ? null : fault.atS() + durationS,
                        victimHosts,
                        victimHosts.stream()
                                .flatMap(host -> hosts.listNodeIds(host).stream())
                                .toList()));
            }
        }
        return entries;
    }
}
