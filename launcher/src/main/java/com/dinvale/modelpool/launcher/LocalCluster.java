package com.dinvale.modelpool.launcher;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.artifact.ArtifactStore;
import com.dinvale.modelpool.artifact.StoreLocation;
import com.dinvale.modelpool.artifact.client.ArtifactStores;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A cluster of node processes on this machine, with its files under one directory. Thread-safe. */
public final class LocalCluster implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration USAGE_TIMEOUT = Duration.ofSeconds(2);
    /** Smaller clusters start sooner without the training run. */
    private static final int MIN_WORKERS_FOR_TRAINING = 64;
    /** Starting more JVMs at once than this only makes each slower, and the first ones time out. */
    private static final int MAX_STARTING_NODES =
            Math.max(4, 2 * Runtime.getRuntime().availableProcessors());

    private final Path directory;
    private final ClusterLayout layout;
    private final NodeProcesses processes;
    private final AdminClient adminClient;
    private ClusterManifest manifest;

    private LocalCluster(Path directory, ClusterLayout layout, ClusterManifest manifest) {
        this.directory = directory;
        this.layout = layout;
        this.manifest = manifest;
        adminClient = manifest.createAdminClient();
        processes = new NodeProcesses(manifest.nodes());
    }

    /**
     * Starts a cluster without models, or restarts the one in {@code clusterDirectory}, and returns when every node is
     * ready. If that fails, no node is left running.
     */
    public static LocalCluster start(Installation installation, Path clusterDirectory, ClusterSpec spec) {
        Path directory =
                Directories.createDirectory(clusterDirectory.toAbsolutePath().normalize());
        ClusterManifest previous = ClusterManifest.existsIn(directory) ? ClusterManifest.readFrom(directory) : null;
        ClusterLayout layout = new ClusterLayout(spec, previous);
        NodeCommands commands = new NodeCommands(installation, spec, directory, layout.getLocations());
        if (spec.tls()) {
            renewCertificates(commands, layout, previous);
        }
        if (previous != null) {
            saveUsage(previous);
            stopCluster(previous);
        }
        if (spec.workers() >= MIN_WORKERS_FOR_TRAINING) {
            installation.ensureTrained(
                    Directories.createDirectory(directory.resolve("logs")).resolve("train.log"));
        }
        if (!Files.exists(commands.getTokenFile())) {
            SecretFiles.writeSecret(commands.getTokenFile(), SecretFiles.generateToken() + "\n");
        }

        LocalCluster cluster = new LocalCluster(
                directory,
                layout,
                commands.createManifest(previous != null && previous.bootstrapped(), layout.getNetwork()));
        try {
            cluster.startNodes();
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
        return cluster;
    }

    /** After a rotation to another authority, the previous certificates stay if they name every host. */
    private static void renewCertificates(
            NodeCommands commands, ClusterLayout layout, @Nullable ClusterManifest previous) {
        try {
            commands.issueCertificates(commands.getTlsDirectory(), layout.getLocations());
        } catch (InvalidInputException e) {
            if (previous == null
                    || !previous.spec().tls()
                    || !previous.nodes().stream()
                            .map(node -> node.parseHttpAddress().host())
                            .toList()
                            .containsAll(layout.getLocations().stream()
                                    .map(NodeLocation::host)
                                    .toList())) {
                throw e;
            }
        }
    }

    /**
     * Makes the usage of every earlier reply durable, which reading the totals does. If no leader answers within
     * {@link #USAGE_TIMEOUT}, the gateways' disks have those counts.
     */
    public static void saveUsage(ClusterManifest manifest) {
        CompletableFuture.runAsync(
                        () -> {
                            try (AdminClient client = manifest.createAdminClient()) {
                                client.sendRequest("GET", "/v1/usage?window=total&limit=1", null);
                            }
                        },
                        Thread::startVirtualThread)
                .orTimeout(USAGE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .exceptionally(_ -> null)
                .join();
    }

    /** Kills the cluster's nodes and removes its namespaces. Keeps its data. */
    public static void stopCluster(ClusterManifest manifest) {
        NodeProcesses.killAll(manifest.nodes());
        if (manifest.network() != null) {
            manifest.network().deleteNamespaces();
        }
    }

    private void startNodes() {
        boolean restarted = getManifest().bootstrapped();
        // Written first, so that `down` finds the nodes even if this process is killed.
        saveManifest(false);
        if (layout.getNetwork() != null) {
            layout.getNetwork().createNamespaces(layout.getLocations());
        }
        List<String> coreIds = selectIds(NodeRole.STORE, NodeRole.CONTROLLER);
        List<String> gatewayIds = selectIds(NodeRole.GATEWAY);
        List<String> workerIds = selectIds(NodeRole.WORKER);
        coreIds.forEach(id -> processes.startNode(id, false));
        gatewayIds.forEach(id -> processes.startNode(id, false));
        if (!getManifest().bootstrapped()) {
            bootstrapControllers(adminClient, () -> coreIds.forEach(processes::checkRunning));
            saveManifest(true);
        }
        selectIds(NodeRole.STORE).forEach(this::waitUntilReady);
        waitForMembers();
        if (restarted) {
            removeForeignGateways(gatewayIds);
        }
        for (int index = 0; index < workerIds.size() + MAX_STARTING_NODES; index++) {
            if (index >= MAX_STARTING_NODES) {
                waitUntilReady(workerIds.get(index - MAX_STARTING_NODES));
            }
            if (index < workerIds.size()) {
                processes.startNode(workerIds.get(index), false);
            }
        }
        gatewayIds.forEach(this::waitUntilReady);
        saveManifest(true);
        Polling.waitUntil(START_TIMEOUT, () -> "the leader to report " + workerIds.size() + " live workers", () -> {
            AdminReply status = adminClient.sendRequest("GET", "/v1/status?omit_replicas", null);
            return status.status() == 200
                    && status.parseJson()
                                    .path("workers")
                                    .valueStream()
                                    .filter(worker -> worker.path("live").asBoolean(false))
                                    .count()
                            >= workerIds.size();
        });
    }

    /** A controller that has left the group never becomes ready, so a ready one says which to wait for. */
    private void waitForMembers() {
        List<String> ids = selectIds(NodeRole.CONTROLLER);
        Polling.waitUntil(
                START_TIMEOUT,
                () -> "a controller to be ready; " + processes.readLogTail(ids.getFirst()),
                () -> ids.stream().anyMatch(this::isReady));
        adminClient
                .getJson("/v1/members")
                .path("members")
                .valueStream()
                .map(member -> member.path("id").asString())
                .filter(ids::contains)
                .forEach(this::waitUntilReady);
    }

    /**
     * Forces the removal of the gateways that only a restored backup lists, and that have therefore no address. Workers would
     * wait for their links, and changes for their confirmation.
     */
    private void removeForeignGateways(List<String> localIds) {
        AtomicReference<String> lastReply = new AtomicReference<>("");
        Polling.waitUntil(
                START_TIMEOUT, () -> "the leader to list no gateway of another cluster: " + lastReply.get(), () -> {
                    AdminReply reply = adminClient.sendRequest("GET", "/v1/gateways", null);
                    lastReply.set(reply.body());
                    if (reply.status() != 200) {
                        return false;
                    }
                    List<JsonNode> gateways = reply.parseJson()
                            .path("gateways")
                            .valueStream()
                            .filter(gateway ->
                                    gateway.path("link_address").asString().isEmpty()
                                            && !localIds.contains(
                                                    gateway.path("id").asString()))
                            .toList();
                    if (gateways.stream()
                            .anyMatch(
                                    gateway -> !gateway.path("declared_stopped").asBoolean(false))) {
                        String ids = gateways.stream()
                                .map(gateway -> gateway.path("id").asString())
                                .collect(Collectors.joining(","));
                        adminClient.sendRequest("DELETE", "/v1/gateways/" + ids + "?force", null);
                    }
                    return gateways.isEmpty();
                });
    }

    /** Bootstraps controllers that may still be starting. {@code checkProgress} may throw to end the wait. */
    public static void bootstrapControllers(AdminClient adminClient, Runnable checkProgress) {
        AtomicReference<String> lastReply = new AtomicReference<>("");
        Polling.waitUntil(START_TIMEOUT, () -> "the controllers to bootstrap: " + lastReply.get(), () -> {
            checkProgress.run();
            try {
                AdminReply reply = adminClient.sendRequest("POST", "/v1/bootstrap", "{}");
                lastReply.set(reply.body());
                return reply.status() == 200 || reply.status() == 409;
            } catch (OperationFailedException e) {
                lastReply.set(e.toString());
                return false;
            }
        });
    }

    private List<String> selectIds(NodeRole... roles) {
        return layout.getLocations().stream()
                .filter(location -> List.of(roles).contains(location.role()))
                .map(NodeLocation::id)
                .toList();
    }

    private synchronized void saveManifest(boolean bootstrapped) {
        manifest = manifest.withState(manifest.bootstrapped() || bootstrapped, processes.getNodes());
        manifest.writeTo(directory);
    }

    public Path getDirectory() {
        return directory;
    }

    /** Returns the manifest with the current process ids. */
    public synchronized ClusterManifest getManifest() {
        return manifest.withState(manifest.bootstrapped(), processes.getNodes());
    }

    public AdminClient getAdminClient() {
        return adminClient;
    }

    /** Returns the processes, through which nodes are killed, paused and started again. */
    public NodeProcesses getProcesses() {
        return processes;
    }

    /** Waits for the node's readiness endpoint; fails at once, with the end of its log, if the node exits. */
    public void waitUntilReady(String id) {
        Polling.waitUntil(START_TIMEOUT, () -> id + " to be ready; " + processes.readLogTail(id), () -> isReady(id));
    }

    private boolean isReady(String id) {
        processes.checkRunning(id);
        return adminClient
                        .probeReadiness(processes.getNode(id).parseHttpAddress())
                        .join()
                == 200;
    }

    /** Starts or stops dropping every packet to and from the nodes. The cluster must use namespaces. */
    public void setPartitioned(Collection<String> ids, boolean partitioned) {
        NamespaceNetwork network = layout.getNetwork();
        if (network == null) {
            throw new OperationFailedException("a partition needs a cluster with namespaces");
        }
        network.setPartitioned(ids.stream().map(processes::getNode).toList(), partitioned);
    }

    /** Uploads {@code files} to the store, and returns their digests in the same order. */
    public List<String> pushFiles(List<Path> files) {
        return pushFiles(getManifest(), files);
    }

    /** Uploads {@code files} to the store of {@code manifest}, and returns their digests in the same order. */
    public static List<String> pushFiles(ClusterManifest manifest, List<Path> files) {
        try (ArtifactStore store = ArtifactStores.openAsClient(
                StoreLocation.parseLocation(manifest.store()),
                manifest.findAuthorityFile(),
                manifest.readAdminToken())) {
            return store.pushFiles(files).stream()
                    .map(ApprovedArtifact::getDigest)
                    .toList();
        }
    }

    /** Lets go of the cluster and leaves it running. */
    public void detach() {
        saveManifest(false);
        processes.close();
        adminClient.close();
        layout.close();
    }

    /** Stops the cluster, and keeps its data. */
    @Override
    public void close() {
        processes.stopNodes();
        stopCluster(getManifest());
        processes.close();
        adminClient.close();
        layout.close();
    }
}
