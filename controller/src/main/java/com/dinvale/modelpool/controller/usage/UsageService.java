package com.dinvale.modelpool.controller.usage;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.UsageAck;
import com.dinvale.modelpool.api.proto.UsageReport;
import com.dinvale.modelpool.controller.admin.AdminRequest;
import com.dinvale.modelpool.controller.admin.AdminRoutes;
import com.dinvale.modelpool.controller.service.LeaderContext;
import com.dinvale.modelpool.controller.service.LeaderService;
import com.dinvale.modelpool.controller.service.NodeSession;
import com.dinvale.modelpool.core.usage.UsageLedger;
import com.dinvale.modelpool.core.usage.UsageQuery;
import com.dinvale.modelpool.core.usage.UsageReporter;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Sums the gateways' usage reports during one term, on the thread of the {@link UsageStore}, and answers {@code /v1/usage}. */
public final class UsageService implements LeaderService {
    private static final long CHECKPOINT_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Keeps a reply within the limit of a message between controllers. */
    private static final int MAX_REPLY_ROWS = 150_000;

    /**
     * @param rowCount before the limit
     * @param missingGateways those whose latest counts the rows may lack
     */
    record UsageView(
            String window, String since, List<String> missingGateways, int rowCount, List<Map<String, Object>> rows) {}

    private final LeaderContext context;
    private final UsageStore store;
    private final Executor loop;
    private final CompletableFuture<UsageLedger> ledger;
    private final Scheduler.Timer timer;

    /** When each gateway's last report that left it no other has been applied. */
    private final Map<String, Long> currentNanosByGateway = new HashMap<>();

    /** The sessions with a report that has no answer yet. Their further reports are dropped, which bounds the thread's queue. */
    private final Set<NodeSession> waitingSessions = new HashSet<>();

    /** Confined to the store's thread. */
    private long publishedRequestCount;

    public UsageService(LeaderContext context, UsageStore store, Executor loop) {
        this.context = context;
        this.store = store;
        this.loop = loop;
        String clusterId = context.getPolicy().getSettings().getClusterId();
        ledger = store.fetchNewest(clusterId)
                .thenApplyAsync(
                        checkpoint -> new UsageLedger(clusterId, checkpoint, System.currentTimeMillis()),
                        store.getExecutor());
        timer = context.getScheduler().scheduleRepeating(CHECKPOINT_PERIOD_NANOS, this::publishCheckpoint);
    }

    @Override
    public void registerRoutes(AdminRoutes routes) {
        routes.addRoute("GET", "/v1/usage", this::getUsage);
    }

    @Override
    public void onMessage(NodeSession session, NodeMessage message) {
        if (!message.hasUsageReport() || !session.getHello().hasGateway() || !waitingSessions.add(session)) {
            return;
        }
        UsageReport report = message.getUsageReport();
        long incarnation = session.getHello().getIncarnation();
        ledger.thenApplyAsync(
                        sums -> sums.applyReport(incarnation, report, System.currentTimeMillis()), store.getExecutor())
                .thenAcceptAsync(
                        sequence -> {
                            if (waitingSessions.remove(session)) {
                                session.send(ControllerMessage.newBuilder()
                                        .setUsageAck(UsageAck.newBuilder().setSequence(sequence))
                                        .build());
                                if (report.getCurrent()) {
                                    currentNanosByGateway.put(
                                            session.getHello().getNodeId(),
                                            context.getScheduler().getNanos());
                                }
                            }
                        },
                        loop);
    }

    @Override
    public void onSessionClosed(NodeSession session) {
        waitingSessions.remove(session);
        if (session.getHello().hasGateway()) {
            currentNanosByGateway.remove(session.getHello().getNodeId());
        }
    }

    private void publishCheckpoint() {
        ledger.thenAcceptAsync(
                sums -> {
                    if (sums.getRequestCount() != publishedRequestCount) {
                        publishedRequestCount = sums.getRequestCount();
                        store.publishCheckpoint(sums.createCheckpoint());
                    }
                },
                store.getExecutor());
    }

    private CompletableFuture<UsageView> getUsage(AdminRequest request) {
        Map<String, String> filters = new HashMap<>(request.parameters());
        filters.keySet().retainAll(UsageQuery.DIMENSIONS);
        UsageQuery query = new UsageQuery(
                List.of(request.parameters().getOrDefault("by", "tenant").split(",", -1)), filters);
        UsageLedger.Window window = parseWindow(request.parameters().getOrDefault("window", "hour"));
        long limit = Math.min(request.getLong("limit", MAX_REPLY_ROWS), MAX_REPLY_ROWS);
        // After one interval, the gateways have reported every reply that preceded the call.
        long delayNanos = window == UsageLedger.Window.MINUTE ? 0 : UsageReporter.INTERVAL_NANOS * 3 / 2;
        return CompletableFuture.supplyAsync(
                        this::listMissingGateways,
                        CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, loop))
                .thenCombineAsync(
                        ledger,
                        (missingIds, sums) -> {
                            UsageLedger.Result result = sums.runQuery(query, window, System.currentTimeMillis());
                            return new UsageView(
                                    window.name().toLowerCase(Locale.ROOT),
                                    Instant.ofEpochMilli(result.sinceMillis()).toString(),
                                    missingIds,
                                    result.rows().size(),
                                    result.rows().stream()
                                            .limit(limit)
                                            .map(row -> formatRow(query, row))
                                            .toList());
                        },
                        store.getExecutor());
    }

    private static UsageLedger.Window parseWindow(String name) {
        return switch (name) {
            case "minute" -> UsageLedger.Window.MINUTE;
            case "hour" -> UsageLedger.Window.HOUR;
            case "total" -> UsageLedger.Window.TOTAL;
            default -> throw new InvalidInputException("window is '" + name + "'; expected minute, hour or total");
        };
    }

    private List<String> listMissingGateways() {
        long oldestNanos = context.getScheduler().getNanos() - 2 * UsageReporter.MAX_SILENCE_NANOS;
        return context.getPolicy().getSettings().getGatewaysList().stream()
                .map(GatewayMember::getId)
                .filter(id -> currentNanosByGateway.getOrDefault(id, oldestNanos) - oldestNanos <= 0)
                .toList();
    }

    private static Map<String, Object> formatRow(UsageQuery query, UsageQuery.Row row) {
        Map<String, Object> fields = new LinkedHashMap<>();
        for (int index = 0; index < row.names().size(); index++) {
            fields.put(query.dimensions().get(index), row.names().get(index));
        }
        fields.put("requests", row.counts().requestCount());
        fields.put("results", row.counts().resultCount());
        fields.put("refusals", row.counts().refusalCount());
        fields.put("slot_seconds", (double) row.counts().slotMicros() / 1e6);
        return fields;
    }

    @Override
    public void close() {
        timer.cancel();
        waitingSessions.clear();
        publishCheckpoint();
    }
}
