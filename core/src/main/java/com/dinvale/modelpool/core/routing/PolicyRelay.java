package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.ReplicaTable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Sends the policy to workers whose revision stays behind this gateway's, as when they cannot reach a controller. */
final class PolicyRelay<P> {
    /** Long enough for the leader's own push to arrive and be reported first. */
    static final long DELAY_NANOS = 500 * RoutingContext.MILLISECOND;

    private static final long SWEEP_INTERVAL_NANOS = DELAY_NANOS / 5;
    private static final long RESEND_INTERVAL_NANOS = 3 * DELAY_NANOS;
    private static final int MAX_BYTES_PER_SWEEP = 4 << 20;
    private static final int MAX_BASE_COUNT = 4;

    private final RoutingContext<P> context;
    private final Scheduler.Timer timer;
    private final Map<WorkerConnection<P>, Long> dueNanosByWorker = new LinkedHashMap<>();
    /** Earlier snapshots, from which a difference can be sent. */
    private final Deque<PolicySnapshot> bases = new ArrayDeque<>();

    private final Map<Long, GatewayMessage> messagesByBase = new HashMap<>();

    PolicyRelay(RoutingContext<P> context) {
        this.context = context;
        timer = context.scheduler.scheduleRepeating(SWEEP_INTERVAL_NANOS, this::sendDueUpdates);
    }

    void onPolicyReplaced(PolicySnapshot previous) {
        messagesByBase.clear();
        bases.addFirst(previous);
        if (bases.size() > MAX_BASE_COUNT) {
            bases.removeLast();
        }
    }

    void checkWorker(WorkerConnection<P> worker) {
        ReplicaTable table = worker.getTable();
        if (table != null && !worker.isForeign() && table.getPolicyRevision() < context.policy.getRevision()) {
            dueNanosByWorker.putIfAbsent(worker, context.scheduler.getNanos() + DELAY_NANOS);
        } else {
            removeWorker(worker);
        }
    }

    void removeWorker(WorkerConnection<P> worker) {
        dueNanosByWorker.remove(worker);
    }

    void close() {
        timer.cancel();
    }

    private void sendDueUpdates() {
        long nowNanos = context.scheduler.getNanos();
        long sentBytes = 0;
        for (Map.Entry<WorkerConnection<P>, Long> entry : dueNanosByWorker.entrySet()) {
            ReplicaTable table = entry.getKey().getTable();
            if (table != null && entry.getValue() - nowNanos <= 0 && sentBytes < MAX_BYTES_PER_SWEEP) {
                GatewayMessage message = getMessage(table.getPolicyRevision());
                entry.getKey().sendMessage(message);
                entry.setValue(nowNanos + RESEND_INTERVAL_NANOS);
                sentBytes += message.getSerializedSize();
            }
        }
    }

    private GatewayMessage getMessage(long workerRevision) {
        PolicySnapshot base = bases.stream()
                .filter(snapshot -> snapshot.getRevision() == workerRevision)
                .findFirst()
                .orElse(PolicySnapshot.NONE);
        return messagesByBase.computeIfAbsent(
                base.getRevision(),
                unused -> GatewayMessage.newBuilder()
                        .setPolicyUpdate(context.policy.createUpdate(base))
                        .build());
    }
}
