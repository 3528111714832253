package com.dinvale.modelpool.core.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the workers to which most gateways have no link, whatever their link to the leader does. */
final class Reachability {
    /** A gateway repeats its list every 250 ms. */
    private static final long REPORT_EXPIRY_NANOS = 700_000_000;

    /** Gateways have dialled a worker this long after it connected to the leader. */
    private static final long DIAL_NANOS = 3_000_000_000L;

    private final ClusterState cluster;
    private final Map<WorkerState, Map<String, Long>> reportNanosByWorker = new HashMap<>();

    Reachability(ClusterState cluster) {
        this.cluster = cluster;
    }

    void recordReport(String gatewayId, List<String> workerIds) {
        for (String workerId : workerIds) {
            WorkerState worker = cluster.workersById.get(workerId);
            if (worker != null && worker.connected) {
                reportNanosByWorker
                        .computeIfAbsent(worker, unused -> new HashMap<>())
                        .put(gatewayId, cluster.getNanos());
            }
        }
    }

    /** Sets {@link WorkerState#unreachable}. If that applied to most workers, the fault is at the gateways. */
    void updateWorkers() {
        if (reportNanosByWorker.isEmpty()) {
            return;
        }
        long nowNanos = cluster.getNanos();
        int gatewayCount = cluster.policy.getPolicy().getGatewaysCount();
        reportNanosByWorker.forEach((worker, reportNanosByGateway) -> {
            reportNanosByGateway.values().removeIf(nanos -> nowNanos - nanos >= REPORT_EXPIRY_NANOS);
            worker.unreachable = worker.connected
                    && reportNanosByGateway.size() > gatewayCount / 2
                    && nowNanos - worker.connectedNanos >= DIAL_NANOS;
        });
        reportNanosByWorker.values().removeIf(Map::isEmpty);
        int heardCount = 0;
        int unreachableCount = 0;
        for (WorkerState worker : cluster.workers) {
            if (worker.connected && nowNanos - worker.lastMessageNanos < WorkerState.LOST_NANOS) {
                heardCount++;
                unreachableCount += worker.unreachable ? 1 : 0;
            }
        }
        if (2 * unreachableCount > heardCount) {
            reportNanosByWorker.keySet().forEach(worker -> worker.unreachable = false);
        }
    }
}
