package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ReplicaTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends policy excerpts to workers whose revision stays behind this gateway's, as when they cannot reach a controller. */
final class PolicyRelay<P> {
    /** Long enough for the leader's own push to arrive and be reported first. */
    static final long DELAY_NANOS = 500 * RoutingContext.MILLISECOND;

    private static final long SWEEP_INTERVAL_NANOS = DELAY_NANOS / 5;
    private static final long RESEND_INTERVAL_NANOS = 3 * DELAY_NANOS;

    private final RoutingContext<P> context;
    private final Scheduler.Timer timer;
    private final Map<WorkerConnection<P>, Long> dueNanosByWorker = new LinkedHashMap<>();

    PolicyRelay(RoutingContext<P> context) {
        this.context = context;
        timer = context.scheduler.scheduleRepeating(SWEEP_INTERVAL_NANOS, this::sendDueExcerpts);
    }

    void checkWorker(WorkerConnection<P> worker) {
        ReplicaTable table = worker.getTable();
        if (table != null && !worker.isForeign() && table.getPolicyRevision() < context.policy.getRevision()) {
            dueNanosByWorker.computeIfAbsent(worker, _ -> context.scheduler.getNanos() + drawDelayNanos());
        } else {
            removeWorker(worker);
        }
    }

    /** Many gateways take turns, so that the first one's excerpt spares the others theirs. */
    private long drawDelayNanos() {
        double spread = context.getSurplusGatewayShare();
        return DELAY_NANOS + (spread == 0 ? 0 : (long) (RESEND_INTERVAL_NANOS * spread * context.random.nextDouble()));
    }

    void removeWorker(WorkerConnection<P> worker) {
        dueNanosByWorker.remove(worker);
    }

    void close() {
        timer.cancel();
    }

    private void sendDueExcerpts() {
        long nowNanos = context.scheduler.getNanos();
        for (Map.Entry<WorkerConnection<P>, Long> entry : dueNanosByWorker.entrySet()) {
            ReplicaTable table = entry.getKey().getTable();
            if (table != null && entry.getValue() - nowNanos <= 0) {
                List<String> modelNames = table.getReplicasList().stream()
                        .map(ReplicaStatus::getModel)
                        .distinct()
                        .toList();
                entry.getKey()
                        .sendMessage(GatewayMessage.newBuilder()
                                .setPolicyExcerpt(context.policy.createExcerpt(modelNames))
                                .build());
                entry.setValue(nowNanos + RESEND_INTERVAL_NANOS);
            }
        }
    }
}
