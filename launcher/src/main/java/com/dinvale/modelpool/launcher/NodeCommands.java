package com.dinvale.modelpool.launcher;

import static java.util.stream.Collectors.joining;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.transport.CertificateAuthority;
import com.dinvale.modelpool.transport.TlsCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the command line of each node of a cluster, whose files lie under one directory on its host. */
public final class NodeCommands {
    static final String TOKEN_FILE_NAME = "admin.token";

    static final String DATA_DIRECTORY_OPTION = "--data-dir";
    private static final int WORKER_START_NICE = 15;

    private final Installation installation;
    private final ClusterSpec spec;
    private final Path directory;
    private final List<NodeLocation> locations;
    private final String storeUrls;
    private final boolean raisesPriority = Posix.canRaisePriority();
    private final List<NodeLocation> controllers;

    /** {@code locations} lists every store and controller, and any other nodes. */
    public NodeCommands(Installation installation, ClusterSpec spec, Path directory, List<NodeLocation> locations) {
        this.installation = installation;
        this.spec = spec;
        this.directory = directory;
        this.locations = locations;
        storeUrls = selectRole(NodeRole.STORE)
                .map(store -> (spec.tls() ? "https://" : "http://") + store.getHttpAddress())
                .collect(joining(","));
        controllers = selectRole(NodeRole.CONTROLLER).toList();
    }

    private Stream<NodeLocation> selectRole(NodeRole role) {
        return locations.stream().filter(location -> location.role() == role);
    }

    public Path getTokenFile() {
        return directory.resolve(TOKEN_FILE_NAME);
    }

    /** Returns the directory of {@code ca.crt}; each role's credentials are in a subdirectory named for it. */
    public Path getTlsDirectory() {
        return directory.resolve("tls");
    }

    /** Writes each role's credentials for {@code localNodes}, signed by the authority in {@code authorityDirectory}. */
    public void issueCertificates(Path authorityDirectory, List<NodeLocation> localNodes) {
        CertificateAuthority authority = new CertificateAuthority(authorityDirectory);
        for (NodeRole role : NodeRole.values()) {
            List<String> hosts = new ArrayList<>(List.of("localhost"));
            localNodes.stream()
                    .filter(location -> location.role() == role)
                    .map(NodeLocation::host)
                    .distinct()
                    .forEach(hosts::add);
            authority.issueCertificate(
                    role, hosts, Duration.ofDays(365), getTlsDirectory().resolve(role.getLabel()));
        }
        try {
            // Does nothing if the two are the same file.
            Files.copy(authority.getCertificateFile(), getTlsDirectory().resolve(TlsCredentials.AUTHORITY_FILE));
        } catch (IOException e) {
            throw new OperationFailedException(
                    "cannot copy " + authority.getCertificateFile() + ": " + ErrorMessages.describeError(e), e);
        }
    }

    /** Returns the manifest of a cluster that has not been started. */
    public ClusterManifest createManifest(boolean bootstrapped, @Nullable NamespaceNetwork network) {
        String authorityFile = spec.tls()
                ? getTlsDirectory().resolve(TlsCredentials.AUTHORITY_FILE).toString()
                : null;
        Map<NodeRole, Integer> counts = new EnumMap<>(NodeRole.class);
        List<ClusterNode> nodes = new ArrayList<>();
        for (NodeLocation location : locations) {
            int index = counts.merge(location.role(), 1, Integer::sum) - 1;
            nodes.add(createNode(location, spec.findZone(location.role(), index)));
        }
        return new ClusterManifest(
                ClusterManifest.FORMAT_VERSION,
                getTokenFile().toString(),
                authorityFile,
                storeUrls,
                bootstrapped,
                spec,
                network,
                nodes);
    }

    private ClusterNode createNode(NodeLocation location, @Nullable String zone) {
        String role = location.role().getLabel();
        Path dataDirectory = directory.resolve("nodes").resolve(location.id());
        List<Object> command = new ArrayList<>();
        if (location.namespace() != null) {
            command.addAll(List.of("nsenter", "--net=" + NamespaceNetwork.getNamespaceFile(location.namespace())));
        }
        if (location.role() == NodeRole.WORKER && raisesPriority) {
            // A start takes a second of CPU time from the workers that share the machine. The worker then raises
            // itself.
            command.addAll(List.of("nice", "-n", WORKER_START_NICE));
        }
        String cpuSet =
                spec.cpuSets().getOrDefault(location.id(), spec.cpuSets().get(role));
        if (cpuSet != null) {
            command.addAll(List.of("taskset", "--cpu-list", cpuSet));
        }
        command.addAll(List.of(
                installation.getExecutable(),
                role,
                "--id",
                location.id(),
                DATA_DIRECTORY_OPTION,
                dataDirectory,
                "--host",
                location.host(),
                "--http-port",
                location.httpPort(),
                "--process-group"));
        boolean loopback = location.host().startsWith("127.");
        if (spec.tls()) {
            command.addAll(List.of("--tls-dir", getTlsDirectory().resolve(role)));
        } else if (!loopback) {
            command.add("--plaintext");
        }
        if (!loopback && !spec.tls() && location.role() == NodeRole.GATEWAY) {
            command.add("--allow-anonymous");
        }
        if (zone != null) {
            command.addAll(List.of("--zone", zone));
        }
        command.addAll(createRoleOptions(location));
        command.addAll(spec.nodeOptions().getOrDefault(role, List.of()));
        return new ClusterNode(
                location.id(),
                role,
                0,
                command.stream().map(String::valueOf).toList(),
                dataDirectory.toString(),
                location.namespace(),
                location.role() == NodeRole.GATEWAY ? location.getRoleAddress().toString() : null,
                location.getHttpAddress().toString(),
                directory.resolve("logs").resolve(location.id() + ".log").toString(),
                zone);
    }

    private List<Object> createStoreOptions() {
        List<Object> options =
                new ArrayList<>(List.of("--admin-token-file", getTokenFile(), "--bandwidth", spec.storeBandwidth()));
        if (spec.stores() > 1) {
            options.add("--store-peers");
            options.add(selectRole(NodeRole.STORE)
                    .map(store -> store.id() + "=" + store.getHttpAddress())
                    .collect(joining(",")));
        }
        return options;
    }

    private List<Object> createRoleOptions(NodeLocation location) {
        int linkPort = location.getLinkAddress().port();
        int rolePort = location.getRoleAddress().port();
        String controllerLinks = controllers.stream()
                .map(controller -> controller.getLinkAddress().toString())
                .collect(joining(","));
        return switch (location.role()) {
            case STORE -> createStoreOptions();
            case CONTROLLER ->
                List.of(
                        "--link-port",
                        linkPort,
                        "--raft-port",
                        rolePort,
                        "--peers",
                        controllers.stream()
                                .map(peer -> peer.id() + "=" + peer.getRoleAddress())
                                .collect(joining(",")),
                        "--admin-token-file",
                        getTokenFile(),
                        "--store",
                        storeUrls);
            case GATEWAY -> List.of("--link-port", linkPort, "--grpc-port", rolePort, "--controllers", controllerLinks);
            case WORKER ->
                List.of(
                        "--link-port",
                        linkPort,
                        "--artifact-port",
                        rolePort,
                        "--controllers",
                        controllerLinks,
                        "--store",
                        storeUrls,
                        "--slots",
                        spec.workerSlots(),
                        "--memory",
                        spec.workerMemory(),
                        "--max-models",
                        spec.workerMaxModels(),
                        "--artifact-bandwidth",
                        spec.workerBandwidth());
            case MONITOR -> throw new IllegalArgumentException("role monitor has no node command");
        };
    }
}
