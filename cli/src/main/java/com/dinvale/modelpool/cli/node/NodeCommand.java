package com.dinvale.modelpool.cli.node;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.cli.logging.Logging;
import com.dinvale.modelpool.transport.NameResolver;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.RunningNode;
import com.dinvale.modelpool.transport.Security;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options and life cycle that the four node commands share. A node runs until SIGTERM or SIGINT. */
abstract class NodeCommand implements Callable<Integer> {
    @Option(names = "--id", required = true, description = "Name of this node, unique in the cluster.")
    String id = "";

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "Directory for this node's files (default: ./modelpool-data/ID).")
    @Nullable
    Path dataDirectory;

    @Option(names = "--host", description = "Address to listen on (default: ${DEFAULT-VALUE}).")
    String host = "127.0.0.1";

    @Option(
            names = "--advertise-host",
            paramLabel = "HOST",
            description = "Name or address by which other nodes reach this one (default: --host).")
    @Nullable
    String advertisedHost;

    @Option(
            names = "--http-port",
            paramLabel = "PORT",
            description = "HTTP port (default: gateway 8000, controller 8100, worker 8200, store 8300).")
    @Nullable
    Integer httpPort;

    @Option(
            names = "--tls-dir",
            paramLabel = "DIR",
            description = "Directory with ca.crt, tls.crt and tls.key; every listener and link then uses TLS.")
    @Nullable
    Path tlsDirectory;

    @Option(
            names = "--zone",
            description =
                    "Failure zone. Pinned replicas are spread over zones, and traffic stays in its zone while that has capacity.")
    String zone = "";

    @Option(names = "--plaintext", description = "Allow listeners without TLS off loopback.")
    boolean plaintext;

    @Option(names = "--process-group", description = "Lead a new process group, which also holds this node's children.")
    boolean processGroup;

    private final NodeRole role;

    NodeCommand(NodeRole role) {
        this.role = role;
    }

    /** Returns once the node listens on all of its ports. */
    abstract RunningNode startNode(NodeSettings settings);

    @Override
    public final Integer call() throws InterruptedException {
        NodeSettings settings = createSettings();
        return runUntilSignal(id, processGroup, () -> startNode(settings));
    }

    static int runUntilSignal(String id, boolean processGroup, Supplier<RunningNode> starter)
            throws InterruptedException {
        NameResolver.disableCaching();
        if (processGroup) {
            ProcessGroup.leadProcessGroup();
        }
        Logging.configureNode(id);
        RunningNode node;
        try {
            node = starter.get();
        } catch (RuntimeException e) {
            Logging.flushLines();
            throw e;
        }
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> {
                            node.drainAndStop();
                            Logging.flushLines();
                            Runtime.getRuntime().halt(0);
                        },
                        "drain"));
        new CountDownLatch(1).await();
        return 0;
    }

    private NodeSettings createSettings() {
        if (!id.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,127}")) {
            throw new InvalidInputException("--id '" + id
                    + "' must be 1 to 128 letters, digits, '.', '_' or '-', starting with a letter or digit");
        }
        if (advertisedHost == null && (host.equals("0.0.0.0") || host.equals("::"))) {
            throw new InvalidInputException("--host " + host + " is a wildcard, so --advertise-host is required");
        }
        if (advertisedHost != null && !Address.isValid(advertisedHost + ":0")) {
            throw new InvalidInputException(
                    "--advertise-host '" + advertisedHost + "' is not a host name or an IP address");
        }
        int defaultHttpPort = switch (role) {
            case CONTROLLER -> 8100;
            case WORKER -> 8200;
            case STORE -> 8300;
            default -> 8000;
        };
        return new NodeSettings(
                id,
                (dataDirectory != null ? dataDirectory : Path.of("modelpool-data", id)).toAbsolutePath(),
                host,
                advertisedHost != null ? advertisedHost : host,
                httpPort != null ? httpPort : defaultHttpPort,
                new Security(tlsDirectory, plaintext),
                zone);
    }
}
