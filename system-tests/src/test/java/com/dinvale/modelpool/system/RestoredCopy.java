package com.dinvale.modelpool.system;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.NodeProcesses;
import com.dinvale.modelpool.launcher.PortReservation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A second cluster, of one controller and one gateway, that is restored from a backup and can reach the original. */
final class RestoredCopy implements AutoCloseable {
    static final String CONTROLLER_ID = "copy-controller";

    private final PortReservation ports;
    private final Path directory;
    private final ClusterNode controller;
    private final ClusterNode gateway;
    private final NodeProcesses processes;
    private final AdminClient client;

    RestoredCopy(TestCluster original, Path directory) {
        this.directory = directory;
        ports = new PortReservation(original.getNodes(NodeRole.CONTROLLER).stream()
                .map(node -> node.parseHttpAddress().port())
                .collect(Collectors.toSet()));
        controller = copyNode(
                original.getProcesses().getNode("controller-0"),
                CONTROLLER_ID,
                http -> Map.of("--peers", CONTROLLER_ID + "=" + formatAddress(http, 2)));
        gateway = copyNode(
                original.getProcesses().getNode("gateway-0"),
                "copy-gateway",
                _ -> Map.of("--controllers", formatAddress(controller.parseHttpAddress(), 1)));
        processes = new NodeProcesses(List.of(controller, gateway));
        client = new AdminClient(
                List.of(controller.parseHttpAddress()),
                original.getCluster().getManifest().readAdminToken(),
                null);
    }

    /** Returns a node on the host of {@code node}, with its own ports and directory. */
    private ClusterNode copyNode(ClusterNode node, String id, Function<Address, Map<String, String>> extraOptions) {
        Address http = new Address(node.parseHttpAddress().host(), ports.reservePorts());
        String dataDirectory = directory.resolve(id).toString();
        Map<String, Object> options = new HashMap<>(extraOptions.apply(http));
        options.putAll(Map.of(
                "--id",
                id,
                "--data-dir",
                dataDirectory,
                "--http-port",
                http.port(),
                "--link-port",
                http.port() + 1,
                "--raft-port",
                http.port() + 2,
                "--grpc-port",
                http.port() + 2));
        List<String> command = new ArrayList<>(node.command());
        options.keySet().retainAll(command);
        options.forEach((option, value) -> command.set(command.indexOf(option) + 1, value.toString()));
        return new ClusterNode(
                id,
                node.role(),
                0,
                command,
                dataDirectory,
                node.namespace(),
                null,
                http.toString(),
                dataDirectory + ".log");
    }

    private static String formatAddress(Address http, int portOffset) {
        return new Address(http.host(), http.port() + portOffset).toString();
    }

    String getRaftAddress() {
        return formatAddress(controller.parseHttpAddress(), 2);
    }

    /** Returns once the gateway has reached the restored controller, whose epoch is higher than the backup's. */
    void restoreBackup(String backup) {
        processes.startNode(controller.id(), true);
        ControllerFixture.retryRequest(
                () -> client.sendRequest("POST", "/v1/snapshot/force?accept_lost_revocations", backup));
        processes.startNode(gateway.id(), true);
        TestCluster.waitUntil(
                "the copy's gateway to connect",
                () -> processes.readLogTail(gateway.id()).contains("connected to leader " + CONTROLLER_ID));
    }

    @Override
    public void close() {
        client.close();
        processes.stopNodes();
        processes.close();
        ports.close();
    }
}
