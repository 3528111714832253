package com.dinvale.modelpool.cli.node;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.cli.options.Converters;
import com.dinvale.modelpool.launcher.ClusterManifest;
import com.dinvale.modelpool.proxy.ProxyNode;
import com.dinvale.modelpool.proxy.ProxySettings;
import com.dinvale.modelpool.transport.Security;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code modelpool proxy}. */
@Command(name = "proxy", description = "Run a proxy beside the clients, which hides dead, paused and slow gateways.")
public final class ProxyCommand implements Callable<Integer> {
    private static final int MAX_BULK_THREADS = 64;
    private static final long MIN_BUFFER_BYTES = 1 << 20;
    /** Leaves space for the sockets' buffers in the JVM's limit on direct memory (conf/proxy.options). */
    private static final long MAX_BUFFER_BYTES = 8L << 30;

    @Option(names = "--dir", paramLabel = "DIR", description = "Directory of a local cluster, as given to 'up'.")
    @Nullable
    Path directory;

    @Option(
            names = "--gateway-addresses",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "gRPC addresses of some or all gateways.")
    @Nullable
    List<Address> gateways;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            description = "The cluster's certificate authority; selects TLS to the gateways.")
    @Nullable
    Path authorityFile;

    // false confines the proxy to the given addresses. It is not the default, because added gateways then get none of
    // its traffic. Use it if the gateways' advertised addresses are unreachable from here: journal/proxy.md.
    @Option(
            names = "--discovery",
            arity = "1",
            paramLabel = "BOOLEAN",
            description = "Whether the gateways that the given ones name are used too (default: ${DEFAULT-VALUE}).")
    boolean discovery = true;

    @Option(
            names = "--zone",
            description =
                    "Prefer the gateways of this zone while they are healthy. It has no effect without discovery.")
    String zone = "";

    @Option(names = "--host", description = "Address to listen on (default: ${DEFAULT-VALUE}).")
    String host = "127.0.0.1";

    @Option(
            names = "--http-port",
            paramLabel = "PORT",
            description = "Port for REST, health and metrics (default: ${DEFAULT-VALUE}).")
    int httpPort = 8000;

    @Option(names = "--grpc-port", paramLabel = "PORT", description = "Port for gRPC (default: ${DEFAULT-VALUE}).")
    int grpcPort = 8001;

    @Option(
            names = "--tls-dir",
            paramLabel = "DIR",
            description = "Directory with ca.crt, tls.crt and tls.key; both listeners then use TLS.")
    @Nullable
    Path tlsDirectory;

    @Option(names = "--plaintext", description = "Allow listeners without TLS off loopback.")
    boolean plaintext;

    @Option(names = "--allow-anonymous", description = "Off loopback, relay requests without a client key.")
    boolean allowAnonymous;

    @Option(
            names = "--bulk-threads",
            paramLabel = "COUNT",
            description = "Threads that encrypt and send large requests of models that are not critical, 0 to 64"
                    + " (default: half of the CPUs, at most 2).")
    int bulkThreadCount = Math.min(2, Runtime.getRuntime().availableProcessors() / 2);

    @Option(
            names = "--buffer-limit",
            paramLabel = "SIZE",
            converter = Converters.Size.class,
            description = "Memory for the bodies of calls in progress, 1MiB to 8GiB (default: 256MiB).")
    long bufferLimitBytes = 256 << 20;

    @Option(
            names = "--drain-timeout",
            paramLabel = "DURATION",
            description = "After SIGTERM, the longest wait for calls in progress (default: 30s).")
    Duration drainTimeout = Duration.ofSeconds(30);

    @Option(
            names = "--warm-up-limit",
            paramLabel = "DURATION",
            description = "Longest time spent on compiling the request path before the ports open (default: 3s).")
    Duration warmUpLimit = Duration.ofSeconds(3);

    @Option(names = "--process-group", description = "Lead a new process group.")
    boolean processGroup;

    @Override
    public Integer call() throws InterruptedException {
        if (bufferLimitBytes < MIN_BUFFER_BYTES || bufferLimitBytes > MAX_BUFFER_BYTES) {
            throw new InvalidInputException("--buffer-limit " + bufferLimitBytes + " is not between 1MiB and 8GiB");
        }
        if (bulkThreadCount < 0 || bulkThreadCount > MAX_BULK_THREADS) {
            throw new InvalidInputException(
                    "--bulk-threads " + bulkThreadCount + " is not between 0 and " + MAX_BULK_THREADS);
        }
        ClusterManifest local = directory == null ? null : ClusterManifest.readFrom(directory);
        List<Address> addresses = gateways != null ? gateways : local != null ? local.getGatewayAddresses() : List.of();
        if (addresses.isEmpty()) {
            throw new InvalidInputException("give --dir for a local cluster, or --gateway-addresses");
        }
        Address grpcAddress = new Address(host, grpcPort);
        if (addresses.contains(grpcAddress)) {
            throw new InvalidInputException("--gateway-addresses has the proxy's own address " + grpcAddress);
        }
        ProxySettings settings = new ProxySettings(
                new Address(host, httpPort),
                grpcAddress,
                Security.createWithoutLinks(tlsDirectory, plaintext),
                allowAnonymous,
                addresses,
                zone,
                authorityFile != null || local == null ? authorityFile : local.findAuthorityFile(),
                discovery,
                bulkThreadCount,
                bufferLimitBytes,
                drainTimeout,
                warmUpLimit);
        return NodeCommand.runUntilSignal("proxy", processGroup, () -> ProxyNode.start(settings));
    }
}
