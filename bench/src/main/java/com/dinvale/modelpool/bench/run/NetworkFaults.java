package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.bench.scenario.ScenarioEvent;
import com.dinvale.modelpool.launcher.LocalCluster;
import com.dinvale.modelpool.launcher.NamespaceNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/** Drops packets at the router of a cluster with namespaces. Thread-safe. */
public final class NetworkFaults {
    private static final int SHARE_DENOMINATOR = 10_000;

    private final LocalCluster cluster;
    private final AtomicInteger tableCount = new AtomicInteger();

    NetworkFaults(LocalCluster cluster) {
        this.cluster = cluster;
    }

    /** Returns the step that ends the fault. */
    Runnable dropPackets(List<String> ids, ScenarioEvent.Packets packets) {
        if (packets.equals(ScenarioEvent.Packets.ALL)) {
            // This needs no nftables.
            cluster.setPartitioned(ids, true);
            return () -> cluster.setPartitioned(ids, false);
        }
        List<String> rules = new ArrayList<>();
        if (packets.inbound()) {
            rules.add(formatRule(ids, packets, "daddr", "saddr"));
        }
        if (packets.outbound()) {
            rules.add(formatRule(ids, packets, "saddr", "daddr"));
        }
        NamespaceNetwork network = Objects.requireNonNull(cluster.getManifest().network());
        String table = "fault" + tableCount.incrementAndGet();
        network.setRules(table, rules);
        return () -> network.setRules(table, List.of());
    }

    private String formatRule(List<String> ids, ScenarioEvent.Packets packets, String victimField, String peerField) {
        String victims = NamespaceNetwork.formatAddressSet(ids.stream().map(cluster.getProcesses()::getNode));
        StringBuilder rule = new StringBuilder("ip " + victimField + " " + victims);
        if (packets.together()) {
            rule.append(" ip " + peerField + " != " + victims);
        }
        if (packets.peerRole() != null) {
            rule.append(" ip " + peerField + " "
                    + NamespaceNetwork.formatAddressSet(
                            cluster.getManifest().selectNodes(packets.peerRole()).stream()));
        }
        if (packets.minBytes() > 0) {
            rule.append(" meta length >= " + packets.minBytes());
        }
        if (packets.share() < 1) {
            rule.append(" numgen random mod " + SHARE_DENOMINATOR + " < "
                    + Math.round(packets.share() * SHARE_DENOMINATOR));
        }
        return rule + " drop";
    }
}
