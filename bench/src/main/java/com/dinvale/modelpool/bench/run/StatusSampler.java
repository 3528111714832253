package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.bench.check.StatusView;
import com.dinvale.modelpool.bench.history.HistoryEvent.ReplicaStatus;
import com.dinvale.modelpool.bench.history.HistoryEvent.StatusSampled;
import com.dinvale.modelpool.bench.history.HistoryEvent.WorkerStatus;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.scenario.Workload;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;

/** Samples {@code /v1/status} into the history. It spends at most a fifth of its time in requests. Thread-safe. */
public final class StatusSampler {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
    private static final long INTERVAL_MICROS = 500_000;
    private static final long FAST_INTERVAL_MICROS = 100_000;
    private static final long FAST_PERIOD_MICROS = 6 * RunClock.SECOND;
    private static final int IDLE_FACTOR = 4;

    private final RunContext context;
    private final AdminClient admin;
    private final Semaphore wakeUps = new Semaphore(0);
    private volatile StatusView latest =
            new StatusView(new StatusSampled(0, 0, 0, "", false, 0, 0, List.of(), List.of()), Map.of());
    private volatile long fastUntilMicros = Long.MIN_VALUE;

    public StatusSampler(RunContext context, AdminClient admin) {
        this.context = context;
        this.admin = admin;
    }

    /** Returns the body of a successful GET; nothing if no controller can answer, which faults cause. */
    public static Optional<JsonNode> fetchJson(AdminClient admin, String path) {
        try {
            AdminReply reply = admin.sendRequest("GET", path, null, Map.of(), REQUEST_TIMEOUT);
            return reply.status() == 200 ? Optional.of(reply.parseJson()) : Optional.empty();
        } catch (OperationFailedException e) {
            return Optional.empty();
        }
    }

    public StatusView getLatest() {
        return latest;
    }

    /** Samples more often for a moment, to time what follows a change or a fault. */
    public void requestFastSampling() {
        fastUntilMicros = context.getClock().readMicros() + FAST_PERIOD_MICROS;
        wakeUps.release();
    }

    public void runSampling() throws InterruptedException {
        while (true) {
            Optional<StatusView> status = fetchStatus();
            status.ifPresent(view -> context.getHistory().addEvent(view.sample()));
            long busyMicros = status.map(view ->
                            view.sample().receivedMicros() - view.sample().requestedMicros())
                    .orElse(0L);
            context.getClock()
                    .sleepUntil(context.getClock().readMicros()
                            + Math.clamp(IDLE_FACTOR * busyMicros, FAST_INTERVAL_MICROS, 2 * RunClock.SECOND));
            if (context.getClock().readMicros() > fastUntilMicros) {
                wakeUps.drainPermits();
                boolean unused = wakeUps.tryAcquire(INTERVAL_MICROS - FAST_INTERVAL_MICROS, TimeUnit.MICROSECONDS);
            }
        }
    }

    /** Takes a sample without recording it. */
    public synchronized Optional<StatusView> fetchStatus() {
        long requestedMicros = context.getClock().readMicros();
        return fetchJson(admin, "/v1/status").map(status -> {
            long receivedMicros = context.getClock().readMicros();
            Map<String, WorkerStatus> previous = latest.workers();
            Map<String, WorkerStatus> workers = new HashMap<>();
            status.path("workers")
                    .valueStream()
                    .map(StatusSampler::parseWorker)
                    .forEach(worker -> workers.put(worker.id(), worker));
            latest = new StatusView(
                    new StatusSampled(
                            requestedMicros,
                            receivedMicros,
                            status.path("revision").asLong(0),
                            status.path("leader").asString(""),
                            status.path("settled").asBoolean(false),
                            status.path("prefetch").path("pending_bytes").asLong(0),
                            status.path("prefetch").path("fetched_bytes").asLong(0),
                            workers.values().stream()
                                    .filter(worker -> !worker.equals(previous.get(worker.id())))
                                    .toList(),
                            previous.keySet().stream()
                                    .filter(id -> !workers.containsKey(id))
                                    .toList()),
                    workers);
            return latest;
        });
    }

    private static WorkerStatus parseWorker(JsonNode worker) {
        return new WorkerStatus(
                worker.path("id").asString(""),
                worker.path("live").asBoolean(false),
                worker.path("revision").asLong(0),
                worker.path("replicas")
                        .valueStream()
                        .map(replica -> new ReplicaStatus(
                                replica.path("model").asString(""),
                                replica.path("digest").asString(""),
                                replica.path("state").asString(""),
                                replica.path("class").asString("")))
                        .toList());
    }

    /** Returns how many pinned replicas the latest sample lacks. */
    public int countMissingPinned() {
        Workload workload = context.getWorkload();
        int[] counts = latest.countReadyReplicas(workload, id -> true);
        return workload.getModels().stream()
                .mapToInt(model -> Math.max(0, model.group().minReplicas() - counts[model.index()]))
                .sum();
    }

    public String formatProgress() {
        List<WorkerStatus> live =
                latest.workers().values().stream().filter(WorkerStatus::live).toList();
        long readyCount = live.stream()
                .flatMap(worker -> worker.replicas().stream())
                .filter(ReplicaStatus::hasReadyState)
                .count();
        long otherCount =
                live.stream().mapToLong(worker -> worker.replicas().size()).sum() - readyCount;
        long pendingBytes = latest.sample().prefetchPendingBytes();
        return live.size() + " workers, " + readyCount + (otherCount > 0 ? "+" + otherCount : "") + " replicas"
                + (pendingBytes > 0 ? ", " + Math.ceilDiv(pendingBytes, 1 << 20) + " MiB to prefetch" : "");
    }
}
