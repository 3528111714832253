package com.dinvale.modelpool.core.lease;

import com.dinvale.modelpool.api.proto.WorkerAddress;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** A gateway's copy of the worker directory, which it passes on to gateways that have no leader. */
final class WorkerAddressBook {
    private final Map<String, WorkerAddress> workers = new LinkedHashMap<>();
    private long hash;

    /** Returns a hash of the entries that does not depend on their order. */
    long getHash() {
        return hash;
    }

    WorkerDirectory createSnapshot() {
        return WorkerDirectory.newBuilder().addAllAdded(workers.values()).build();
    }

    void applyChanges(WorkerDirectory changes) {
        changes.getRemovedWorkerIdsList().forEach(this::removeWorker);
        for (WorkerAddress worker : changes.getAddedList()) {
            removeWorker(worker.getWorkerId());
            workers.put(worker.getWorkerId(), worker);
            hash += computeHash(worker);
        }
    }

    /** Returns the changes that a peer's {@code snapshot} implies. Unless it is {@code authoritative}, it only adds. */
    WorkerDirectory findChanges(WorkerDirectory snapshot, boolean authoritative) {
        WorkerDirectory.Builder changes = WorkerDirectory.newBuilder();
        Set<String> missingIds = new LinkedHashSet<>(workers.keySet());
        for (WorkerAddress worker : snapshot.getAddedList()) {
            boolean known = missingIds.remove(worker.getWorkerId());
            if (!known || (authoritative && !worker.equals(workers.get(worker.getWorkerId())))) {
                changes.addAdded(worker);
            }
        }
        return authoritative ? changes.addAllRemovedWorkerIds(missingIds).build() : changes.build();
    }

    private void removeWorker(String workerId) {
        WorkerAddress worker = workers.remove(workerId);
        if (worker != null) {
            hash -= computeHash(worker);
        }
    }

    private static long computeHash(WorkerAddress worker) {
        long value = (((long) worker.getWorkerId().hashCode() << 32)
                        + worker.getLinkAddress().hashCode())
                * 0x9E3779B97F4A7C15L;
        return value ^ (value >>> 29);
    }
}
