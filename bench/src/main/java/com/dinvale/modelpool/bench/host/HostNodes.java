package com.dinvale.modelpool.bench.host;

import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.run.Machine;
import com.dinvale.modelpool.bench.run.RunContext;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.launcher.ClusterManifest;
import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.NodeProcesses;
import com.dinvale.modelpool.launcher.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Configures and starts the nodes of one host. */
final class HostNodes {
    private final String hostName;
    private final List<String> localIds;

    HostNodes(String hostName, List<String> localIds) {
        this.hostName = hostName;
        this.localIds = localIds;
    }

    /** A host's name may resolve to another address on the host itself than on the others. */
    String getListenHost() {
        return hostName.startsWith("127.") ? hostName : "0.0.0.0";
    }

    NodeProcesses createProcesses(ClusterManifest manifest) {
        return new NodeProcesses(manifest.nodes().stream()
                .filter(node -> localIds.contains(node.id()))
                .map(this::configureNode)
                .toList());
    }

    private ClusterNode configureNode(ClusterNode node) {
        List<String> command = new ArrayList<>(node.command());
        command.set(command.indexOf("--host") + 1, getListenHost());
        command.addAll(List.of("--advertise-host", hostName));
        if (localIds.size() == 1) {
            // Like a service under systemd. A worker that leads its session treats its CPUs as its own.
            command.addFirst("setsid");
        }
        return new ClusterNode(
                node.id(),
                node.role(),
                node.pid(),
                command,
                node.dataDir(),
                node.namespace(),
                node.grpc(),
                node.http(),
                node.logFile(),
                node.zone());
    }

    void startNodes(RunContext context, NodeProcesses processes, AdminClient admin) {
        context.printProgress("starting " + localIds.size() + " nodes");
        int maxStarting = 2 * Machine.countCores();
        for (int index = 0; index < localIds.size(); index++) {
            if (index >= maxStarting) {
                ClusterNode earlier = processes.getNode(localIds.get(index - maxStarting));
                // Any status means that the JVM is up; readiness may depend on other hosts.
                Polling.waitUntil(Duration.ofMinutes(3), () -> earlier.id() + " to listen", () -> {
                    processes.checkRunning(earlier.id());
                    return admin.probeReadiness(earlier.parseHttpAddress()).join() != 0;
                });
            }
            processes.startNode(localIds.get(index), false);
        }
        context.startTask(() -> {
            context.getClock()
                    .sleepUntil(
                            Math.min(HostClock.START_MICROS, context.getClock().readMicros() + 20 * RunClock.SECOND));
            localIds.stream()
                    .filter(id -> context.getClock().readMicros() < HostClock.START_MICROS)
                    .forEach(processes::checkRunning);
        });
    }
}
