package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.history.HistoryEvent;
import com.dinvale.modelpool.bench.scenario.Scenario;
import com.dinvale.modelpool.bench.scenario.ScenarioEvent;
import com.dinvale.modelpool.launcher.ClusterManifest;
import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.NamespaceNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Counts the bytes that cross zones: at the router for {@code dispatch}, from gateways to workers, and {@code artifact},
 * between workers; and at the proxies for {@code proxy}. Each key has the total, and with {@code _local} the part within a zone.
 */
final class ZoneSampler {
    private static final String TABLE = "zones";

    private final RunContext context;
    private final RunClients clients;
    private final @Nullable NamespaceNetwork network;

    /** Starts the router's counters, if {@code hasRules}. */
    ZoneSampler(RunContext context, ClusterManifest manifest, RunClients clients, boolean hasRules) {
        this.context = context;
        this.clients = clients;
        network = hasRules && manifest.spec().zones() > 0 ? manifest.network() : null;
        if (network != null) {
            List<ClusterNode> workers = manifest.selectNodes(NodeRole.WORKER);
            List<String> rules = new ArrayList<>();
            addRules(rules, "dispatch", manifest.selectNodes(NodeRole.GATEWAY), workers);
            addRules(rules, "artifact", workers, workers);
            network.setRules(TABLE, rules);
        }
    }

    private static void addRules(List<String> rules, String key, List<ClusterNode> sources, List<ClusterNode> targets) {
        rules.add(formatRule(key, sources, targets));
        sources.stream()
                .collect(Collectors.groupingBy(node -> String.valueOf(node.zone())))
                .forEach((zone, localSources) -> {
                    List<ClusterNode> localTargets = targets.stream()
                            .filter(node -> zone.equals(node.zone()))
                            .toList();
                    if (!localTargets.isEmpty()) {
                        rules.add(formatRule(key + "_local", localSources, localTargets));
                    }
                });
    }

    private static String formatRule(String key, List<ClusterNode> sources, List<ClusterNode> targets) {
        return "ip saddr " + NamespaceNetwork.formatAddressSet(sources.stream()) + " ip daddr "
                + NamespaceNetwork.formatAddressSet(targets.stream()) + " counter comment \"" + key + "\"";
    }

    /** Samples at second 0, just before the first fault, and at the end. */
    void runSampling() throws InterruptedException {
        Scenario scenario = context.getWorkload().getScenario();
        if (scenario.pool().zones() == 0) {
            return;
        }
        double healthyS = scenario.events().stream()
                .filter(ScenarioEvent.Fault.class::isInstance)
                .mapToDouble(fault -> Math.max(0, fault.atS() - 0.5))
                .min()
                .orElse(scenario.durationS());
        for (double second : List.of(0.0, healthyS, scenario.durationS())) {
            context.getClock().sleepUntil(context.getClock().convertScenarioTime(second));
            Map<String, Long> bytes = new TreeMap<>(network == null ? Map.of() : network.readCounters(TABLE));
            for (ClusterNode proxy : clients.listProxies()) {
                Map<String, Long> counts = RunClients.fetchCounters(proxy);
                long total = counts.getOrDefault("request_bytes", 0L);
                bytes.merge("proxy", total, Long::sum);
                bytes.merge("proxy_local", total - counts.getOrDefault("cross_zone_request_bytes", 0L), Long::sum);
            }
            context.getHistory()
                    .addEvent(
                            new HistoryEvent.ZoneBytesCounted(context.getClock().convertScenarioTime(second), bytes));
        }
    }
}
