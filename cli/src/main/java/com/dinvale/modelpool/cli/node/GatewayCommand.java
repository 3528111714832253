package com.dinvale.modelpool.cli.node;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.core.routing.RoutingOptions;
import com.dinvale.modelpool.gateway.GatewayNode;
import com.dinvale.modelpool.gateway.GatewaySettings;
import com.dinvale.modelpool.gateway.frontend.KeyMode;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.RunningNode;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code modelpool gateway}. */
@Command(name = "gateway", description = "Run a gateway, which admits inference requests and routes them to workers.")
public final class GatewayCommand extends NodeCommand {
    private static final int MAX_IO_THREADS = 64;

    /**
     * One of these turns spans on, which put the gateway into a caller's traces. They are off because they need a
     * collector, and take up to 4% of the CPU time in a flood of refusals: journal/request-tracing.md.
     */
    private static final List<String> SPAN_VARIABLES =
            List.of("OTEL_EXPORTER_OTLP_ENDPOINT", "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", "OTEL_TRACES_EXPORTER");

    @Mixin
    LinkOptions links = new LinkOptions(8002);

    @Option(names = "--grpc-port", paramLabel = "PORT", description = "Port for gRPC (default: ${DEFAULT-VALUE}).")
    int grpcPort = 8001;

    @Option(
            names = "--allow-anonymous",
            description = "Accept requests without a client key. A key that is presented must still be valid.")
    boolean allowAnonymous;

    @Option(names = "--require-key", description = "Require a client key on loopback even before the pool has one.")
    boolean requireKey;

    @Option(
            names = "--max-connection-age",
            paramLabel = "DURATION",
            description = "After this time, or soon after another gateway has started, a client is asked to reconnect,"
                    + " so that load balancers rebalance."
                    + " 0s turns both off (default: 30m).")
    Duration maxConnectionAge = Duration.ofMinutes(30);

    @Option(
            names = "--io-threads",
            paramLabel = "COUNT",
            description = "Threads for large requests of models that are not critical"
                    + " (default: one per CPU, at most 4).")
    int ioThreads = Math.min(4, Runtime.getRuntime().availableProcessors());

    /** With 0, critical traffic has only priority on the shared threads: journal/gateway-isolation.md. */
    // 0 saves threads. It is not the default, because twice as many seconds then have a slow critical tail. Use it if
    // no
    // model is critical or all inputs are small: journal/gateway-isolation.md.
    @Option(
            names = "--critical-io-threads",
            paramLabel = "COUNT",
            description = "The same for critical models (default: as many). With 0 they share the other threads.")
    @Nullable
    Integer criticalIoThreads;

    /** Has no effect, since every pool uses start-or-refuse. */
    @Option(names = "--dispatch", hidden = true)
    String dispatch = "";

    // false saves the probes and under 1% of the executions. It is not the default, because every request on a paused
    // worker then misses its deadline. Use it only to measure hedging: journal/hedging.md.
    @Option(
            names = "--hedging",
            arity = "1",
            paramLabel = "BOOLEAN",
            description = "Whether an overdue attempt is repeated on another worker (default: ${DEFAULT-VALUE}).")
    boolean hedging = true;

    // Names the worker and the times of each late request, and is off because an overload then writes 20 lines a second
    // per model. Turn it on to investigate single requests: journal/request-tracing.md.
    @Option(
            names = "--access-log",
            paramLabel = "RATIO",
            description = "Log each request that is late or gets no result, and this share of the others, from 0 to 1"
                    + " (default: no access log).")
    @Nullable
    Double accessLogRatio;

    @Option(
            names = "--drain-delay",
            paramLabel = "DURATION",
            description = "After SIGTERM, how long the gateway keeps serving while it is unready, so that load"
                    + " balancers notice (default: 3s).")
    Duration drainDelay = Duration.ofSeconds(3);

    @Option(
            names = "--drain-timeout",
            paramLabel = "DURATION",
            description = "After that, the longest wait for admitted requests; the rest get a fallback (default: 30s).")
    Duration drainTimeout = Duration.ofSeconds(30);

    // 0s makes a gateway ready 2 s sooner. It is not the default, because the first second then has a p99 of 489 ms
    // instead of 30. Use it in tests that do not measure latency: journal/gateway-warm-up.md.
    @Option(
            names = "--warm-up-limit",
            paramLabel = "DURATION",
            description = "Longest time spent on compiling the request path before the gateway is ready; the rest"
                    + " follows in the background. 0s skips both (default: 3s).")
    Duration warmUpLimit = Duration.ofSeconds(3);

    public GatewayCommand() {
        super(NodeRole.GATEWAY);
    }

    @Override
    RunningNode startNode(NodeSettings settings) {
        if (accessLogRatio != null && !(accessLogRatio >= 0 && accessLogRatio <= 1)) {
            throw new InvalidInputException("--access-log is " + accessLogRatio + "; expected 0 to 1");
        }
        return GatewayNode.start(
                settings,
                new GatewaySettings(
                        grpcPort,
                        links.port,
                        links.controllers,
                        selectKeyMode(settings),
                        maxConnectionAge,
                        checkThreadCount(
                                "--critical-io-threads", Objects.requireNonNullElse(criticalIoThreads, ioThreads)),
                        checkThreadCount("--io-threads", ioThreads),
                        new RoutingOptions(settings.id(), settings.zone(), hedging),
                        accessLogRatio,
                        SPAN_VARIABLES.stream().anyMatch(System.getenv()::containsKey),
                        drainDelay,
                        drainTimeout,
                        warmUpLimit));
    }

    private KeyMode selectKeyMode(NodeSettings settings) {
        if (allowAnonymous && requireKey) {
            throw new InvalidInputException("--allow-anonymous and --require-key exclude each other");
        }
        return allowAnonymous
                ? KeyMode.OPTIONAL
                : requireKey ? KeyMode.REQUIRED : KeyMode.selectDefault(settings.host());
    }

    private static int checkThreadCount(String option, int threadCount) {
        if (threadCount < 0 || threadCount > MAX_IO_THREADS) {
            throw new InvalidInputException(option + " is " + threadCount + "; expected 0 to " + MAX_IO_THREADS);
        }
        return threadCount;
    }
}
