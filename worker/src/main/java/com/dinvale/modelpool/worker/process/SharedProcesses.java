package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.runtime.ModelProtocol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A worker's shared processes: at most one for each runtime and priority. One that has no replica stays for the next load,
 * until another load lacks memory. Confined to the worker's loop.
 */
final class SharedProcesses implements LoadReservations.Reclaimable {
    private record Key(ProcessKind kind, Priority priority) {}

    private final ProcessContext context;
    private final SpareProcesses spares;
    private final LongSupplier launchIds;
    private final Map<Key, SharedProcess> processesByKey = new HashMap<>();
    /** Those that have failed too, until they have exited. */
    private final List<SharedProcess> processes = new ArrayList<>();

    /** From the grant of their memory. They belong to no process until their artifact is verified. */
    final Set<SharedReplica> unreadyReplicas = new LinkedHashSet<>();

    SharedProcesses(ProcessContext context, SpareProcesses spares, LongSupplier launchIds) {
        this.context = context;
        this.spares = spares;
        this.launchIds = launchIds;
    }

    boolean hasProcess(ModelPolicy model) {
        SharedProcess process = processesByKey.get(new Key(ProcessKind.of(model), model.getPriority()));
        return process != null && !process.isStopped();
    }

    /** Returns the process for {@code model}, which may still be starting. */
    SharedProcess getProcess(ModelPolicy model) {
        Key key = new Key(ProcessKind.of(model), model.getPriority());
        SharedProcess process = processesByKey.get(key);
        if (process == null || process.isStopped()) {
            SpareProcess spare = spares.takeSpare(model);
            ChildProcess child =
                    spare != null ? spare.getChild() : new ChildProcess(context, key.kind, launchIds.getAsLong());
            process = new SharedProcess(context, child, key.kind, key.priority, processes::remove);
            processesByKey.put(key, process);
            processes.add(process);
            limitRequests();
            if (spare != null) {
                spare.transferConnections(process);
            }
        }
        return process;
    }

    List<SharedProcess> listProcesses() {
        return List.copyOf(processes);
    }

    @Nullable
    SharedProcess findProcess(long launchId) {
        return processes.stream()
                .filter(process -> process.getLaunchId() == launchId)
                .findFirst()
                .orElse(null);
    }

    /** {@code elapsedNanos} is the time since the previous check, without pauses of the worker. */
    void checkHealth(long elapsedNanos) {
        List.copyOf(unreadyReplicas).forEach(replica -> replica.checkLoad(elapsedNanos));
        listProcesses().forEach(process -> process.checkHealth(elapsedNanos));
        limitRequests();
    }

    /**
     * A shared replica's {@code memory} does not cover its requests, so only as many run at once as fit the free memory at
     * their limit (journal/bugs/shared-requests-exceed-memory.md).
     */
    private void limitRequests() {
        List<SharedProcess> limited =
                processes.stream().filter(SharedProcess::needsWorkingMemory).toList();
        if (limited.isEmpty()) {
            return;
        }
        long totalLimit = context.reservations().measureFreeBytes() / ModelProtocol.SHARED_WORKING_BYTES;
        for (SharedProcess process : limited) {
            int totalCount =
                    limited.stream().mapToInt(SharedProcess::countRequests).sum();
            process.setRequestLimit(totalLimit - totalCount + process.countRequests());
        }
    }

    @Override
    public boolean releaseMemory() {
        // A fetching replica has started its process in advance.
        List<SharedProcess> unused = processes.stream()
                .filter(process -> process.isEmpty() && unreadyReplicas.isEmpty())
                .toList();
        unused.forEach(SharedProcess::stopProcess);
        return !unused.isEmpty();
    }
}
