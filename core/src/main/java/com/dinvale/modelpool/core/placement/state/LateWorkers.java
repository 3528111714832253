package com.dinvale.modelpool.core.placement.state;

import com.dinvale.modelpool.api.proto.LinkedWorker;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The workers that have not reported to this leader, although a gateway has a link to them. Their replicas serve, so they
 * count toward reserves and demand, and are not replaced. One to which most gateways have no link is unreachable instead.
 */
public final class LateWorkers {
    /** The replicas of one model. {@code slotCount} has all slots of their workers. */
    public record Totals(int pinnedCount, double reservedSlots, int slotCount) {
        private static final Totals NONE = new Totals(0, 0, 0);
    }

    private record Entry(String gatewayId, LinkedWorker worker) {}

    private final Map<String, Entry> entriesByWorker = new HashMap<>();
    private final Map<String, Totals> totalsByModel = new HashMap<>();

    /** For each worker that has not reported, the gateways that have no link to it. */
    private final Map<String, Set<String>> unlinkedGatewaysByWorker = new HashMap<>();

    public boolean isEmpty() {
        return entriesByWorker.isEmpty();
    }

    public int getWorkerCount() {
        return entriesByWorker.size();
    }

    public Totals getTotals(ModelState model) {
        return model.isHeldCanary() ? Totals.NONE : totalsByModel.getOrDefault(model.getName(), Totals.NONE);
    }

    void addWorker(String gatewayId, LinkedWorker worker) {
        if (entriesByWorker.putIfAbsent(worker.getWorkerId(), new Entry(gatewayId, worker)) == null) {
            updateTotals(worker, 1);
        }
    }

    /** Returns whether the worker was late. */
    boolean removeWorker(String workerId) {
        unlinkedGatewaysByWorker.remove(workerId);
        return removeEntry(workerId);
    }

    private boolean removeEntry(String workerId) {
        Entry entry = entriesByWorker.remove(workerId);
        if (entry != null) {
            updateTotals(entry.worker(), -1);
        }
        return entry != null;
    }

    /** Another gateway than the one that has listed the worker may be starting, so it does not decide alone. */
    void removeLink(String gatewayId, String workerId) {
        unlinkedGatewaysByWorker.computeIfAbsent(workerId, _ -> new HashSet<>()).add(gatewayId);
        Entry entry = entriesByWorker.get(workerId);
        if (entry != null && entry.gatewayId().equals(gatewayId)) {
            removeEntry(workerId);
        }
    }

    /** Returns how many workers are unreachable, and takes them for late no longer. */
    int removeUnreachableWorkers(int gatewayCount) {
        List<String> ids = unlinkedGatewaysByWorker.entrySet().stream()
                .filter(entry -> 2 * entry.getValue().size() > gatewayCount)
                .map(Map.Entry::getKey)
                .toList();
        ids.forEach(this::removeEntry);
        return ids.size();
    }

    /** Forgets the replicas of a model, because their version may have left service. */
    void removeModel(String name) {
        if (totalsByModel.remove(name) != null) {
            entriesByWorker.replaceAll((_, entry) -> {
                List<LinkedWorker.Replica> others = entry.worker().getReplicasList().stream()
                        .filter(replica -> !replica.getModel().equals(name))
                        .toList();
                return new Entry(
                        entry.gatewayId(),
                        entry.worker().toBuilder()
                                .clearReplicas()
                                .addAllReplicas(others)
                                .build());
            });
        }
    }

    void removeAll() {
        entriesByWorker.clear();
        unlinkedGatewaysByWorker.clear();
        totalsByModel.clear();
    }

    private void updateTotals(LinkedWorker worker, int sign) {
        for (LinkedWorker.Replica replica : worker.getReplicasList()) {
            Totals before = totalsByModel.getOrDefault(replica.getModel(), Totals.NONE);
            Totals after = new Totals(
                    before.pinnedCount() + (replica.getPinned() ? sign : 0),
                    before.reservedSlots() + sign * replica.getReservedSlots(),
                    before.slotCount() + sign * worker.getSlotCount());
            totalsByModel.compute(replica.getModel(), (_, _) -> after.slotCount() == 0 ? null : after);
        }
    }
}
