package com.dinvale.modelpool.cli.node;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.core.routing.RoutingOptions;
import com.dinvale.modelpool.gateway.GatewayNode;
import com.dinvale.modelpool.gateway.GatewaySettings;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.RunningNode;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code modelpool gateway}. */
@Command(name = "gateway", description = "Run a gateway, which admits inference requests and routes them to workers.")
public final class GatewayCommand extends NodeCommand {
    @Mixin
    LinkOptions links = new LinkOptions(8002);

    @Option(names = "--grpc-port", paramLabel = "PORT", description = "Port for gRPC (default: ${DEFAULT-VALUE}).")
    int grpcPort = 8001;

    @Option(names = "--allow-anonymous", description = "Off loopback, accept inference without a client key.")
    boolean allowAnonymous;

    /** Has no effect, since every pool uses start-or-refuse. */
    @Option(names = "--dispatch", hidden = true)
    String dispatch = "";

    @Option(
            names = "--hedging",
            arity = "1",
            paramLabel = "BOOLEAN",
            description = "Whether an overdue attempt is repeated on another worker (default: ${DEFAULT-VALUE}).")
    boolean hedging = true;

    @Option(
            names = "--drain-timeout",
            paramLabel = "DURATION",
            description = "After SIGTERM, the longest wait for admitted requests (default: 30s).")
    Duration drainTimeout = Duration.ofSeconds(30);

    @Option(
            names = "--warm-up-limit",
            paramLabel = "DURATION",
            description = "Longest time spent on compiling the request path before the gateway is ready; the rest"
                    + " follows in the background. 0s skips both (default: 3s).")
    Duration warmupLimit = Duration.ofSeconds(3);

    public GatewayCommand() {
        super(NodeRole.GATEWAY);
    }

    @Override
    RunningNode startNode(NodeSettings settings) {
        return GatewayNode.start(
                settings,
                new GatewaySettings(
                        grpcPort,
                        links.port,
                        links.controllers,
                        allowAnonymous,
                        new RoutingOptions(settings.id(), hedging),
                        drainTimeout,
                        warmupLimit));
    }
}
