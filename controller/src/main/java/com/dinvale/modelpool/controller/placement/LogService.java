package com.dinvale.modelpool.controller.placement;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.LogLine;
import com.dinvale.modelpool.api.proto.LogReply;
import com.dinvale.modelpool.api.proto.LogRequest;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.controller.admin.AdminException;
import com.dinvale.modelpool.controller.admin.AdminRequest;
import com.dinvale.modelpool.controller.admin.AdminRoutes;
import com.dinvale.modelpool.controller.service.LeaderContext;
import com.dinvale.modelpool.controller.service.LeaderService;
import com.dinvale.modelpool.controller.service.NodeSession;
import com.dinvale.modelpool.core.placement.state.EventLog;
import com.dinvale.modelpool.core.placement.state.PlacementEvent;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code GET /v1/models/NAME/logs}. Output stays on the workers until it is asked for, so a model that prints for every
 * request costs the leader nothing. The model's failure events are merged in, because a process cannot report its own death.
 */
public final class LogService implements LeaderService {
    private static final int DEFAULT_LIMIT = 200;
    private static final int MAX_LIMIT = 10_000;
    private static final int MAX_WORKER_COUNT = 64;
    private static final int MAX_QUERY_COUNT = 8;
    private static final long TIMEOUT_NANOS = 2_000_000_000;

    private final LeaderContext context;
    private final Supplier<EventLog> events;
    private final Function<String, List<String>> holderLister;
    private final Map<String, NodeSession> workerSessions = new TreeMap<>();
    private final Map<Long, Query> queriesById = new HashMap<>();
    private long nextId;

    /** {@code pid} is 0 for a failure event. */
    record Line(String time, String worker, String digest, long pid, String text) {}

    /**
     * The reply.
     *
     * @param truncated whether earlier lines, or with a cursor some after it, are missing
     * @param skippedWorkerCount the workers with replicas or failures that were not asked
     */
    record Page(
            List<Line> lines,
            String cursor,
            boolean truncated,
            List<String> unreachableWorkers,
            int skippedWorkerCount) {}

    private static final class Query {
        final CompletableFuture<Page> result = new CompletableFuture<>();
        final Map<String, Long> cursor = new TreeMap<>();
        final Set<String> pendingWorkers = new TreeSet<>();
        final List<Map.Entry<Instant, Line>> lines = new ArrayList<>();
        Predicate<String> isVisible = _ -> true;
        int limit;
        int skippedWorkerCount;
        boolean truncated;
        Scheduler.@Nullable Timer timer;

        void addLine(Instant time, String worker, String digest, long pid, String text) {
            if (!isVisible.test(digest)) {
                return;
            }
            lines.add(Map.entry(
                    time, new Line(time.truncatedTo(ChronoUnit.MILLIS).toString(), worker, digest, pid, text)));
        }
    }

    /** {@code holderLister} returns the workers that have a replica of a model. */
    LogService(LeaderContext context, Supplier<EventLog> events, Function<String, List<String>> holderLister) {
        this.context = context;
        this.events = events;
        this.holderLister = holderLister;
    }

    @Override
    public void registerRoutes(AdminRoutes routes) {
        routes.addRoute("GET", "/v1/models/{name}/logs", this::startQuery);
    }

    private CompletableFuture<Page> startQuery(AdminRequest request) {
        String name = request.getParameter("name");
        String worker = request.findParameter("worker");
        if (context.getPolicy().findModel(name) == null) {
            throw new AdminException(404, "the pool has no model named '" + name + "'");
        }
        if (queriesById.size() >= MAX_QUERY_COUNT) {
            throw new AdminException(503, MAX_QUERY_COUNT + " other requests for logs are under way; try again");
        }
        Query query = new Query();
        if (request.author().isScoped()) {
            // A deleted model of this name may have belonged to another team.
            query.isVisible = digest -> context.getPolicy().findApproval(name, digest) != null;
        }
        query.limit = (int) Math.min(request.getLong("limit", DEFAULT_LIMIT), MAX_LIMIT);
        Map<String, Long> after = parseCursor(Objects.requireNonNullElse(request.findParameter("after"), ""));
        Set<String> workers = addFailures(query, name, worker, after);
        if (worker != null) {
            workers.add(worker);
        } else {
            workers.addAll(holderLister.apply(name));
            query.skippedWorkerCount = Math.max(0, workers.size() - MAX_WORKER_COUNT);
            // Any other may have had a replica, or have failed under an earlier leader.
            workerSessions.keySet().stream().limit(MAX_WORKER_COUNT).forEach(workers::add);
        }
        long id = nextId++;
        for (String workerId : workers.stream().limit(MAX_WORKER_COUNT).toList()) {
            query.pendingWorkers.add(workerId);
            if (after.containsKey(workerId)) {
                query.cursor.put(workerId, after.get(workerId));
            }
            NodeSession session = workerSessions.get(workerId);
            if (session != null) {
                session.send(ControllerMessage.newBuilder()
                        .setLogRequest(LogRequest.newBuilder()
                                .setId(id)
                                .setModel(name)
                                .setLimit(query.limit)
                                .setAfterMicros(after.getOrDefault(workerId, 0L)))
                        .build());
            }
        }
        queriesById.put(id, query);
        query.timer = context.getScheduler().schedule(TIMEOUT_NANOS, () -> finishQuery(id));
        finishIfAnswered(id, query);
        return query.result;
    }

    /** Adds the failures after the cursor, and returns the workers of all failures, the latest first. */
    private Set<String> addFailures(Query query, String name, @Nullable String worker, Map<String, Long> after) {
        EventLog log = events.get();
        String key = "@" + context.getTerm();
        query.cursor.put(key, log.getLastSequence());
        Instant origin = Instant.now().minusNanos(context.getScheduler().getNanos());
        Set<String> workers = new LinkedHashSet<>();
        for (long sequence = log.getLastSequence(); sequence >= log.getFirstSequence(); sequence--) {
            PlacementEvent event = log.getEvent(sequence);
            if (event.kind() == PlacementEvent.Kind.FAILURE
                    && event.model().equals(name)
                    && (worker == null || worker.equals(event.worker()))) {
                workers.add(event.worker());
                if (sequence > after.getOrDefault(key, 0L) && query.lines.size() <= query.limit) {
                    String text = "[modelpool] " + event.cause() + ": " + event.message();
                    query.addLine(origin.plusNanos(event.nanos()), event.worker(), event.digest(), 0, text);
                }
            }
        }
        return workers;
    }

    /** A cursor has the time of each worker's last line, and the sequence of the last event in a term. */
    private static Map<String, Long> parseCursor(String text) {
        Map<String, Long> cursor = new HashMap<>();
        for (String part : text.isEmpty() ? new String[0] : text.split(",", -1)) {
            if (!part.matches(".+:\\d{1,18}")) {
                throw new InvalidInputException("query parameter 'after' is not the cursor of an earlier reply");
            }
            int colon = part.lastIndexOf(':');
            cursor.put(part.substring(0, colon), Long.parseLong(part.substring(colon + 1)));
        }
        return cursor;
    }

    @Override
    public void onMessage(NodeSession session, NodeMessage message) {
        if (!message.hasLogReply()) {
            return;
        }
        LogReply reply = message.getLogReply();
        String worker = session.getHello().getNodeId();
        Query query = queriesById.get(reply.getId());
        if (query != null && query.pendingWorkers.remove(worker)) {
            query.truncated |= reply.getTruncated();
            for (LogLine line : reply.getLinesList()) {
                Instant time = Instant.EPOCH.plus(line.getUnixMicros(), ChronoUnit.MICROS);
                query.addLine(time, worker, line.getDigest(), line.getPid(), line.getText());
                query.cursor.put(worker, line.getUnixMicros());
            }
            finishIfAnswered(reply.getId(), query);
        }
    }

    private void finishIfAnswered(long id, Query query) {
        if (query.pendingWorkers.stream().noneMatch(workerSessions::containsKey)) {
            finishQuery(id);
        }
    }

    private void finishQuery(long id) {
        Query query = queriesById.remove(id);
        if (query == null) {
            return;
        }
        Objects.requireNonNull(query.timer).cancel();
        query.result.complete(new Page(
                query.lines.stream()
                        .sorted(Comparator.comparing(Map.Entry::getKey))
                        .skip(Math.max(0, query.lines.size() - query.limit))
                        .map(Map.Entry::getValue)
                        .toList(),
                query.cursor.entrySet().stream()
                        .map(entry -> entry.getKey() + ":" + entry.getValue())
                        .collect(Collectors.joining(",")),
                query.truncated || query.lines.size() > query.limit,
                List.copyOf(query.pendingWorkers),
                query.skippedWorkerCount));
    }

    @Override
    public void onSessionOpened(NodeSession session) {
        if (session.getHello().hasWorker()) {
            workerSessions.put(session.getHello().getNodeId(), session);
        }
    }

    @Override
    public void onSessionClosed(NodeSession session) {
        workerSessions.remove(session.getHello().getNodeId(), session);
    }

    @Override
    public void close() {
        List.copyOf(queriesById.keySet()).forEach(this::finishQuery);
    }
}
