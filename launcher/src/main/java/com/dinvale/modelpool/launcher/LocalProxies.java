package com.dinvale.modelpool.launcher;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Processes of {@code modelpool proxy} that listen on this host's loopback, in front of a cluster's gateways. */
public final class LocalProxies implements AutoCloseable {
    public static final String ROLE = "proxy";
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

    private final PortReservation ports = new PortReservation(Set.of());
    private final NodeProcesses processes;

    /** Starts no process. Proxy {@code n} is in zone {@code n} modulo the cluster's zones. {@code cpuSet} is a CPU list such as {@code 2-5}, or null for any CPU. */
    public LocalProxies(ClusterManifest manifest, Path clusterDirectory, int count, @Nullable String cpuSet) {
        processes = new NodeProcesses(IntStream.range(0, count)
                .mapToObj(index -> createNode(index, manifest, clusterDirectory, cpuSet))
                .toList());
    }

    private ClusterNode createNode(int index, ClusterManifest manifest, Path directory, @Nullable String cpuSet) {
        String id = ROLE + "-" + index;
        int httpPort = ports.reservePorts();
        int grpcPort = httpPort + 1;
        List<String> command = new ArrayList<>(cpuSet == null ? List.of() : List.of("taskset", "--cpu-list", cpuSet));
        command.addAll(List.of(
                Installation.getCurrent().getExecutable().toString(),
                ROLE,
                "--http-port",
                Integer.toString(httpPort),
                "--grpc-port",
                Integer.toString(grpcPort),
                "--gateway-addresses",
                manifest.selectNodes(NodeRole.GATEWAY).stream()
                        .map(gateway -> gateway.parseGrpcAddress().toString())
                        .collect(Collectors.joining(","))));
        if (manifest.spec().zones() > 0) {
            command.addAll(List.of(
                    "--zone", ClusterSpec.formatZone(index % manifest.spec().zones())));
        }
        if (manifest.caFile() != null) {
            command.addAll(List.of("--ca-file", manifest.caFile()));
        }
        return new ClusterNode(
                id,
                ROLE,
                0,
                command,
                directory.resolve("nodes").resolve(id).toString(),
                null,
                "127.0.0.1:" + grpcPort,
                "127.0.0.1:" + httpPort,
                directory.resolve("logs").resolve(id + ".log").toString());
    }

    public void startProxies() {
        getNodes().forEach(node -> processes.startNode(node.id(), false));
    }

    public void waitUntilReady() {
        try (AdminClient prober = new AdminClient(List.of(), "", null)) {
            for (ClusterNode node : getNodes()) {
                Polling.waitUntil(READY_TIMEOUT, () -> node.id() + " to be ready", () -> {
                    processes.checkRunning(node.id());
                    return prober.probeReadiness(node.parseHttpAddress()).join() == 200;
                });
            }
        }
    }

    public List<ClusterNode> getNodes() {
        return processes.getNodes();
    }

    /** Kills the proxies. */
    @Override
    public void close() {
        processes.stopNodes();
        processes.close();
        ports.close();
    }
}
