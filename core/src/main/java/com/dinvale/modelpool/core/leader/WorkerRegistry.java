package com.dinvale.modelpool.core.leader;

import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.WorkerAddress;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The workers that gateways dial. It is replicated, because a worker that reaches no controller gets the policy only
 * from gateways, which must therefore find it also after a change of leader.
 */
final class WorkerRegistry {
    private final Map<String, WorkerAddress> addressesById = new LinkedHashMap<>();
    /** Workers of earlier terms that have not connected in this one. */
    private final Set<String> absentIds;

    private final Set<String> changedIds = new LinkedHashSet<>();

    WorkerRegistry(List<WorkerAddress> knownWorkers) {
        knownWorkers.forEach(worker -> addressesById.put(worker.getWorkerId(), worker));
        absentIds = new LinkedHashSet<>(addressesById.keySet());
    }

    void addWorker(NodeHello hello) {
        absentIds.remove(hello.getNodeId());
        changedIds.add(hello.getNodeId());
        addressesById.put(
                hello.getNodeId(),
                WorkerAddress.newBuilder()
                        .setWorkerId(hello.getNodeId())
                        .setLinkAddress(hello.getWorker().getLinkAddress())
                        .setIncarnation(hello.getIncarnation())
                        .build());
    }

    void removeWorker(String workerId) {
        addressesById.remove(workerId);
        changedIds.add(workerId);
    }

    void removeAbsentWorkers() {
        absentIds.forEach(this::removeWorker);
    }

    WorkerDirectory createDirectory() {
        return WorkerDirectory.newBuilder()
                .addAllAdded(addressesById.values())
                .setComplete(true)
                .build();
    }

    boolean isEmpty() {
        return addressesById.isEmpty();
    }

    List<String> selectIds(Predicate<String> filter) {
        return addressesById.keySet().stream().filter(filter).toList();
    }

    /** Returns the changes since the previous call, or null if there are none. */
    @Nullable
    WorkerDirectory takeChanges() {
        if (changedIds.isEmpty()) {
            return null;
        }
        WorkerDirectory.Builder changes = WorkerDirectory.newBuilder();
        for (String workerId : changedIds) {
            WorkerAddress address = addressesById.get(workerId);
            if (address == null) {
                changes.addRemovedWorkerIds(workerId);
            } else {
                changes.addAdded(address);
            }
        }
        changedIds.clear();
        return changes.build();
    }
}
