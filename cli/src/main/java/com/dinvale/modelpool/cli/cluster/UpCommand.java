package com.dinvale.modelpool.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.cli.options.Converters;
import com.dinvale.modelpool.launcher.ClusterManifest;
import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.Directories;
import com.dinvale.modelpool.launcher.ExamplePool;
import com.dinvale.modelpool.launcher.Installation;
import com.dinvale.modelpool.launcher.LocalCluster;
import com.dinvale.modelpool.launcher.Polling;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Starts or restarts a local cluster. An option that is not given keeps its saved value. */
@Command(name = "up", description = "Start a local cluster with the Dinvale models, or restart the one in DIR.")
public final class UpCommand implements Runnable {

    private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(3);
    private static final String PROCESS_RUNTIME_OPTION = "--allow-process-runtime";

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            description = "Directory for the cluster's data and logs.")
    Path directory = Path.of("");

    @Option(names = "--workers", paramLabel = "N", description = "Number of workers (default: 10).")
    @Nullable
    Integer workers;

    @Option(
            names = "--gateways",
            paramLabel = "N",
            description = "Number of gateways (default: 2, or one for each zone).")
    @Nullable
    Integer gateways;

    @Option(names = "--controllers", paramLabel = "N", description = "Number of controllers: 1, 3 or 5 (default: 3).")
    @Nullable
    Integer controllers;

    @Option(names = "--stores", paramLabel = "N", description = "Number of artifact stores: 1, 3 or 5 (default: 1).")
    @Nullable
    Integer stores;

    @Option(
            names = "--zones",
            paramLabel = "N",
            description = "Spread the nodes of each role over this many zones (default: none).")
    @Nullable
    Integer zones;

    @Option(names = "--worker-slots", paramLabel = "N", description = "Execution slots per worker (default: 2).")
    @Nullable
    Integer workerSlots;

    @Option(
            names = "--worker-memory",
            paramLabel = "SIZE",
            converter = Converters.Size.class,
            description = "Model memory per worker (default: 1GiB).")
    @Nullable
    Long workerMemory;

    @Option(
            names = "--worker-max-models",
            paramLabel = "N",
            description = "Replicas per worker that have a process of their own (default: 3).")
    @Nullable
    Integer workerMaxModels;

    @Option(
            names = "--store-bandwidth",
            paramLabel = "SIZE",
            converter = Converters.Size.class,
            description = "Bytes per second that each store sends (default: 10GB).")
    @Nullable
    Long storeBandwidth;

    @Option(
            names = "--worker-bandwidth",
            paramLabel = "SIZE",
            converter = Converters.Size.class,
            description = "Bytes per second of a worker's artifact traffic, each way (default: 1.25GB).")
    @Nullable
    Long workerBandwidth;

    @Option(names = "--empty", description = "Create the cluster without models.")
    boolean empty;

    @Option(names = "--namespaces", description = "Put every node in a network namespace of its own (root only).")
    boolean namespaces;

    @Option(names = "--tls", description = "Create certificates under DIR/tls, and use TLS everywhere.")
    boolean tls;

    @Option(
            names = PROCESS_RUNTIME_OPTION,
            description =
                    "Let the workers run Python models and programs (default: true, because only the holder of the admin token can add one).")
    @Nullable
    Boolean allowProcessRuntime;

    @Override
    public void run() {
        ClusterManifest previous = ClusterManifest.existsIn(directory) ? ClusterManifest.readFrom(directory) : null;
        if (previous == null && allowProcessRuntime == null) {
            allowProcessRuntime = true;
        }
        ClusterSpec spec = createSpec(
                previous == null
                        ? ClusterSpec.createSmall(
                                10, Math.clamp(requireNonNullElse(zones, 0), 2, ClusterSpec.MAX_ZONES), 3)
                        : previous.spec());
        Path lockFile = Directories.createDirectory(directory).resolve("up.lock");
        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            // Two runs would overwrite each other's manifest, and leave nodes that 'down' cannot find.
            if (channel.tryLock() == null) {
                throw new OperationFailedException("another 'modelpool up' is starting the cluster in " + directory);
            }
            startCluster(spec);
        } catch (IOException e) {
            throw new OperationFailedException("cannot lock " + lockFile + ": " + ErrorMessages.describeError(e), e);
        }
    }

    private void startCluster(ClusterSpec spec) {
        if (!empty) {
            ExamplePool.markPending(directory);
        }
        LocalCluster cluster = LocalCluster.start(Installation.getCurrent(), directory, spec);
        try {
            ExamplePool.resolvePending(cluster, !empty);
            if (!Polling.pollCondition(SETTLE_TIMEOUT, () -> isSettled(cluster))) {
                System.err.println("modelpool: the pool has not settled after " + SETTLE_TIMEOUT.toSeconds()
                        + " s; see 'modelpool events'");
            }
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
        cluster.detach();
        printSummary(cluster);
    }

    private ClusterSpec createSpec(ClusterSpec saved) {
        int storeCount = requireNonNullElse(stores, saved.stores());
        ClusterSpec.checkStoreCount(storeCount);
        boolean useNamespaces = namespaces || saved.namespaces();
        boolean useTls = tls || saved.tls();
        Map<String, List<String>> nodeOptions = new HashMap<>(saved.nodeOptions());
        if (useNamespaces && useTls) {
            // Only this machine reaches the namespaces, so they are as open as loopback.
            nodeOptions.putIfAbsent(NodeRole.GATEWAY.getLabel(), List.of("--allow-anonymous"));
        }
        if (allowProcessRuntime != null) {
            List<String> workerOptions =
                    new ArrayList<>(nodeOptions.getOrDefault(NodeRole.WORKER.getLabel(), List.of()));
            workerOptions.remove(PROCESS_RUNTIME_OPTION);
            if (allowProcessRuntime) {
                workerOptions.add(PROCESS_RUNTIME_OPTION);
            }
            nodeOptions.put(NodeRole.WORKER.getLabel(), workerOptions);
        }
        return new ClusterSpec(
                requireNonNullElse(workers, saved.workers()),
                requireNonNullElse(gateways, saved.gateways()),
                requireNonNullElse(controllers, saved.controllers()),
                storeCount,
                requireNonNullElse(zones, saved.zones()),
                requireNonNullElse(workerSlots, saved.workerSlots()),
                requireNonNullElse(workerMemory, saved.workerMemory()),
                requireNonNullElse(workerMaxModels, saved.workerMaxModels()),
                requireNonNullElse(storeBandwidth, saved.storeBandwidth()),
                requireNonNullElse(workerBandwidth, saved.workerBandwidth()),
                useNamespaces,
                useTls,
                saved.cpuSets(),
                nodeOptions);
    }

    private static boolean isSettled(LocalCluster cluster) {
        JsonNode status = cluster.getAdminClient()
                .sendRequest("GET", "/v1/status?omit_replicas", null)
                .parseJson();
        return status.path("settled").asBoolean(false);
    }

    private static void printSummary(LocalCluster cluster) {
        ClusterManifest manifest = cluster.getManifest();
        String scheme = manifest.spec().tls() ? "https://" : "http://";
        System.out.println("The cluster in " + cluster.getDirectory() + " is serving, with "
                + manifest.spec().workers() + " workers.");
        for (ClusterNode gateway : manifest.selectNodes(NodeRole.GATEWAY)) {
            System.out.println("  " + gateway.id() + "  REST " + scheme + gateway.http() + "  gRPC " + gateway.grpc()
                    + (gateway.zone() == null ? "" : "  " + gateway.zone()));
        }
        System.out.println("  admin API  " + scheme
                + manifest.getControllerAddresses().getFirst() + "  token in " + manifest.adminTokenFile());
        System.out.println(
                "  console    " + scheme + manifest.getControllerAddresses().getFirst() + "/ui/");
        System.out.println("Stop it with: modelpool down --dir " + cluster.getDirectory());
    }
}
