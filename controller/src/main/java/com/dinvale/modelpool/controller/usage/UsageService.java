package com.dinvale.modelpool.controller.usage;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.api.proto.UsageAck;
import com.dinvale.modelpool.api.proto.UsageReport;
import com.dinvale.modelpool.controller.admin.AdminException;
import com.dinvale.modelpool.controller.admin.AdminRequest;
import com.dinvale.modelpool.controller.admin.AdminRoutes;
import com.dinvale.modelpool.controller.admin.MemberRoutes;
import com.dinvale.modelpool.controller.raft.Futures;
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
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sums the gateways' usage reports during one term, on the thread of the {@link UsageStore}, and answers {@code /v1/usage}. */
public final class UsageService implements LeaderService, MemberRoutes.Handover {
    private static final Logger LOG = LoggerFactory.getLogger(UsageService.class);
    private static final long LOAD_TIMEOUT_SECONDS = 5;
    private static final long CHECKPOINT_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Keeps a reply within the limit of a message between controllers. */
    private static final int MAX_REPLY_ROWS = 150_000;

    /**
     * @param rowCount before the limit
     * @param missingGateways those whose latest counts the rows may lack
     * @param gapCount as {@link UsageLedger#countGaps}
     */
    record UsageView(
            String window,
            String since,
            List<String> missingGateways,
            long gapCount,
            int rowCount,
            List<Map<String, Object>> rows) {}

    private final LeaderContext context;
    private final UsageStore store;
    private final Executor loop;
    private final List<String> memberIds;
    private final UsageReplication replication;
    private final CompletableFuture<UsageLedger> ledger;
    private final Scheduler.Timer timer;

    /** When each gateway's last report that left it no other has been applied. */
    private final Map<String, Long> currentNanosByGateway = new HashMap<>();

    /** The sessions with a report that has no answer yet. Their further reports are dropped, which bounds the thread's queue. */
    private final Set<NodeSession> waitingSessions = new HashSet<>();

    private final Set<Long> connectedIncarnations = new HashSet<>();

    public UsageService(LeaderContext context, RaftGroupSpec group, UsageStore store, Executor loop) {
        this.context = context;
        this.store = store;
        this.loop = loop;
        memberIds = listMemberIds(group);
        replication = new UsageReplication(
                store,
                context.getPolicy().getSettings().getClusterId(),
                context.getTerm(),
                memberIds,
                () -> CompletableFuture.supplyAsync(context::readLinearizable, loop)
                        .thenCompose(read -> read));
        ledger = replication.getLedger();
        timer = context.getScheduler().scheduleRepeating(CHECKPOINT_PERIOD_NANOS, this::storeLoadedTotals);
    }

    private static List<String> listMemberIds(RaftGroupSpec group) {
        return group.getMembersList().stream().map(ControllerMember::getId).toList();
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
        connectedIncarnations.add(session.getHello().getIncarnation());
        long incarnation = report.getIncarnation() == 0 ? session.getHello().getIncarnation() : report.getIncarnation();
        ledger.thenComposeAsync(sums -> applyReport(sums, incarnation, report), store.getExecutor())
                .whenCompleteAsync(
                        (ack, failure) -> {
                            boolean open = waitingSessions.remove(session);
                            if (failure != null) {
                                LOG.error(
                                        "cannot apply a usage report of {}",
                                        session.getHello().getNodeId(),
                                        failure);
                            } else if (open) {
                                session.send(ControllerMessage.newBuilder()
                                        .setUsageAck(ack)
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

    private CompletableFuture<UsageAck> applyReport(UsageLedger sums, long incarnation, UsageReport report) {
        long sequence = sums.applyReport(incarnation, report, System.currentTimeMillis());
        Supplier<UsageAck> ackFactory = () -> UsageAck.newBuilder()
                .setIncarnation(incarnation)
                .setSequence(sequence)
                .setDurableSequence(replication.getDurableSequence(incarnation))
                .build();
        // After a failed write, the gateway keeps its reports, and asks again.
        return report.getCheckpointRequested()
                ? replication.storeTotals().handleAsync((_, _) -> ackFactory.get(), store.getExecutor())
                : CompletableFuture.completedFuture(ackFactory.get());
    }

    @Override
    public void onSessionClosed(NodeSession session) {
        waitingSessions.remove(session);
        if (session.getHello().hasGateway()) {
            currentNanosByGateway.remove(session.getHello().getNodeId());
            connectedIncarnations.remove(session.getHello().getIncarnation());
        }
    }

    private void storeLoadedTotals() {
        if (ledger.isDone()) {
            ledger.thenComposeAsync(_ -> replication.storeTotals(), store.getExecutor())
                    .exceptionally(failure -> {
                        LOG.warn(
                                "the usage totals are not durable: {}",
                                Futures.unwrapFailure(failure).getMessage());
                        return null;
                    });
        }
    }

    /** Totals that wait for an absent member stay where they are, so that the member can be replaced. */
    @Override
    public CompletableFuture<?> prepareHandover(RaftGroupSpec successor) {
        CompletableFuture<?> loaded =
                replication.getAbsentIds().isEmpty() ? awaitLedger() : CompletableFuture.completedFuture(null);
        return loaded.thenComposeAsync(
                _ -> {
                    replication.setSuccessorIds(listMemberIds(successor));
                    return ledger.isDone() ? storeTotals() : CompletableFuture.completedFuture(null);
                },
                store.getExecutor());
    }

    @Override
    public void cancelHandover() {
        store.getExecutor().execute(() -> replication.setSuccessorIds(memberIds));
    }

    /** Must run on the store's thread. */
    private CompletableFuture<Void> storeTotals() {
        return replication.storeTotals().exceptionally(failure -> {
            throw new AdminException(503, Futures.unwrapFailure(failure).getMessage() + "; repeat the request");
        });
    }

    private CompletableFuture<UsageLedger> awaitLedger() {
        return ledger.copy().orTimeout(LOAD_TIMEOUT_SECONDS, TimeUnit.SECONDS).exceptionally(failure -> {
            throw new AdminException(
                    503,
                    failure instanceof TimeoutException
                            ? "the usage totals are not loaded yet, and the newest may be on the controllers "
                                    + replication.getAbsentIds() + ", which do not answer; start or replace them"
                            : "cannot load the usage totals: " + Futures.unwrapFailure(failure));
        });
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
        return awaitLedger()
                .thenComposeAsync(
                        sums -> runQuery(sums, query, window, limit),
                        CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, loop));
    }

    /** The totals are returned only once they are durable, so that no later reply has smaller ones. */
    private CompletableFuture<UsageView> runQuery(
            UsageLedger sums, UsageQuery query, UsageLedger.Window window, long limit) {
        List<String> missingIds = listMissingGateways();
        Set<Long> incarnations = Set.copyOf(connectedIncarnations);
        return ledger.thenComposeAsync(
                _ -> {
                    UsageLedger.Result result = sums.runQuery(query, window, System.currentTimeMillis());
                    UsageView view = new UsageView(
                            window.name().toLowerCase(Locale.ROOT),
                            Instant.ofEpochMilli(result.sinceMillis()).toString(),
                            missingIds,
                            sums.countGaps(incarnations),
                            result.rows().size(),
                            result.rows().stream()
                                    .limit(limit)
                                    .map(row -> formatRow(query, row))
                                    .toList());
                    return window == UsageLedger.Window.TOTAL
                            ? storeTotals().thenApply(_ -> view)
                            : CompletableFuture.completedFuture(view);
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
        replication.close();
    }
}
