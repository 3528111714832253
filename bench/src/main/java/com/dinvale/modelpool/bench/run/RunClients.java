package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.bench.Json;
import com.dinvale.modelpool.bench.history.HistoryEvent.ProxyCounted;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.history.RunHeader;
import com.dinvale.modelpool.bench.load.Gateways;
import com.dinvale.modelpool.bench.load.LoadTarget;
import com.dinvale.modelpool.bench.scenario.Protocol;
import com.dinvale.modelpool.bench.scenario.Scenario.Traffic;
import com.dinvale.modelpool.bench.scenario.Workload;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import com.dinvale.modelpool.launcher.ClusterManifest;
import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.LocalProxies;
import com.dinvale.modelpool.launcher.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What one host's client services need to call a cluster: a key each under TLS, and if the run has proxies, one for each zone or else for each service. */
public final class RunClients implements AutoCloseable {
    private static final Duration KEY_TIMEOUT = Duration.ofMinutes(10);
    private static final int MAX_NAMED_MODELS = 1000;
    private static final Pattern PROXY_COUNTER =
            Pattern.compile("(?m)^modelpool_proxy_(\\w+)_total(?:\\{.*})? (\\S+)$");

    private final RunContext context;
    private final ClusterManifest manifest;
    private final LocalProxies proxies;
    private final List<String> clientKeys = new ArrayList<>();
    private @Nullable Gateways gateways;

    /** Starts nothing yet. The proxies log to {@code clusterDirectory}, and run on {@code proxyCpus} unless it is null. */
    public RunClients(RunContext context, ClusterManifest manifest, Path clusterDirectory, @Nullable String proxyCpus) {
        this.context = context;
        this.manifest = manifest;
        RunHeader header = context.getHeader();
        int zoneCount = header.scenario().pool().zones();
        proxies = new LocalProxies(
                manifest,
                clusterDirectory,
                header.protocol() == Protocol.PROXY
                        ? (zoneCount > 0
                                ? zoneCount
                                : header.scenario().traffic().size())
                        : 0,
                proxyCpus);
    }

    /** Creates the keys and starts the proxies. The controllers may still be starting. */
    public void prepareClients(AdminClient admin) {
        if (context.getHeader().tls()) {
            context.getWorkload().getScenario().traffic().forEach(traffic -> clientKeys.add(createKey(admin, traffic)));
        }
        proxies.startProxies();
    }

    private String createKey(AdminClient admin, Traffic traffic) {
        List<String> models = context.getWorkload().selectModels(traffic.model()).stream()
                .map(Workload.Model::name)
                .toList();
        AtomicReference<AdminReply> reply = new AtomicReference<>(new AdminReply(0, "no reply"));
        Polling.waitUntil(KEY_TIMEOUT, () -> "a client key for " + traffic.model() + ": " + reply.get(), () -> {
            try {
                // An attempt with an unknown outcome may have taken its name.
                reply.set(admin.sendRequest(
                        "POST",
                        "/v1/keys",
                        Json.MAPPER.writeValueAsString(Map.of(
                                "name",
                                "bench-" + UUID.randomUUID(),
                                "any_tenant",
                                traffic.tenants() != null,
                                "models",
                                models.size() > MAX_NAMED_MODELS ? List.of("*") : models))));
                return Objects.requireNonNull(reply.get()).status() < 500;
            } catch (OperationFailedException e) {
                return false;
            }
        });
        return Objects.requireNonNull(reply.get()).requireSuccess().path("key").asString();
    }

    public List<ClusterNode> listProxies() {
        return proxies.getNodes();
    }

    /** Waits for the proxies, and starts probing the gateways. Call it once. */
    public LoadTarget connectClients() {
        proxies.waitUntilReady();
        gateways = new Gateways(
                manifest.selectNodes(NodeRole.GATEWAY).stream()
                        .map(node -> new Gateways.Endpoint(node.parseHttpAddress(), node.parseGrpcAddress()))
                        .toList(),
                manifest.findAuthorityFile());
        List<Address> proxyAddresses =
                proxies.getNodes().stream().map(ClusterNode::parseGrpcAddress).toList();
        return new LoadTarget(gateways, clientKeys, proxyAddresses, context.getClientZones());
    }

    /** Reads each proxy's counters at the start and the end of the measured time, and records their increase. */
    public void recordProxyCounters() throws InterruptedException {
        RunClock clock = context.getClock();
        clock.sleepUntil(clock.convertScenarioTime(0));
        List<Map<String, Long>> initialCounts =
                listProxies().stream().map(RunClients::fetchCounters).toList();
        clock.sleepUntil(
                clock.convertScenarioTime(context.getWorkload().getScenario().durationS()));
        for (int index = 0; index < initialCounts.size(); index++) {
            Map<String, Long> counts = fetchCounters(listProxies().get(index));
            initialCounts.get(index).forEach((name, count) -> counts.merge(name, -count, Long::sum));
            context.getHistory().addEvent(new ProxyCounted(counts));
        }
    }

    static Map<String, Long> fetchCounters(ClusterNode proxy) {
        Map<String, Long> counts = new TreeMap<>();
        try (MetricsClient client = new MetricsClient(null)) {
            String metrics = client.fetchMetrics(proxy.parseHttpAddress())
                    .orElseThrow(() -> new OperationFailedException(proxy.id() + " did not answer GET /metrics"));
            PROXY_COUNTER
                    .matcher(metrics)
                    .results()
                    .forEach(series ->
                            counts.merge(series.group(1), (long) Double.parseDouble(series.group(2)), Long::sum));
        }
        return counts;
    }

    @Override
    public void close() {
        if (gateways != null) {
            gateways.close();
        }
        RunPhases.runUninterruptibly(proxies::close);
    }
}
