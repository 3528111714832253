package com.dinvale.modelpool.controller.placement;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.api.proto.WorkerAddress;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.controller.LeaderService;
import com.dinvale.modelpool.controller.NodeSession;
import com.dinvale.modelpool.controller.StateWriter;
import com.dinvale.modelpool.core.policy.Author;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells the gateways which workers to dial. The directory is replicated, because a worker that reaches no controller
 * gets the policy only from gateways, which must therefore find it also after a change of leader.
 */
public final class WorkerDirectoryService implements LeaderService {
    /** Bounds the directory where every restart brings a new worker id. */
    static final long LOST_WORKER_RETENTION_NANOS = 3_600_000_000_000L;

    /** Workers that start together share one message and one log entry. */
    private static final long FLUSH_PERIOD_NANOS = 100_000_000;

    private final StateWriter writer;
    private final Map<String, WorkerAddress> addressesById = new LinkedHashMap<>();
    /** Workers of earlier terms that have not connected in this one. */
    private final Set<String> absentIds;

    private final Set<NodeSession> gatewaySessions = new LinkedHashSet<>();
    private final Set<String> announcedIds = new LinkedHashSet<>();
    private final Scheduler.Timer flushTimer;
    private final Scheduler.Timer expiryTimer;

    public WorkerDirectoryService(StateWriter writer, Scheduler scheduler) {
        this.writer = writer;
        writer.getState().message().getWorkersList().forEach(worker -> addressesById.put(worker.getWorkerId(), worker));
        absentIds = new HashSet<>(addressesById.keySet());
        flushTimer = scheduler.scheduleRepeating(FLUSH_PERIOD_NANOS, this::flushChanges);
        expiryTimer = scheduler.schedule(LOST_WORKER_RETENTION_NANOS, () -> absentIds.forEach(this::removeWorker));
    }

    @Override
    public void onSessionOpened(NodeSession session) {
        NodeHello hello = session.getHello();
        if (hello.hasWorker()) {
            absentIds.remove(hello.getNodeId());
            announcedIds.add(hello.getNodeId());
            addressesById.put(
                    hello.getNodeId(),
                    WorkerAddress.newBuilder()
                            .setWorkerId(hello.getNodeId())
                            .setLinkAddress(hello.getWorker().getLinkAddress())
                            .setIncarnation(hello.getIncarnation())
                            .build());
        } else if (hello.hasGateway()) {
            gatewaySessions.add(session);
            session.send(ControllerMessage.newBuilder()
                    .setWorkerDirectory(WorkerDirectory.newBuilder().addAllAdded(addressesById.values()))
                    .build());
        }
    }

    @Override
    public void onSessionClosed(NodeSession session) {
        gatewaySessions.remove(session);
    }

    void removeWorker(String workerId) {
        addressesById.remove(workerId);
        announcedIds.add(workerId);
    }

    private void flushChanges() {
        if (announcedIds.isEmpty()) {
            return;
        }
        WorkerDirectory.Builder changes = WorkerDirectory.newBuilder();
        for (String workerId : announcedIds) {
            WorkerAddress address = addressesById.get(workerId);
            if (address == null) {
                changes.addRemovedWorkerIds(workerId);
            } else {
                changes.addAdded(address);
            }
        }
        announcedIds.clear();
        ControllerMessage message =
                ControllerMessage.newBuilder().setWorkerDirectory(changes).build();
        List.copyOf(gatewaySessions).forEach(session -> session.send(message));
        writer.commitChange(
                Author.SYSTEM,
                state -> changes.getRemovedWorkerIdsCount() == 0
                                && new HashSet<>(state.message().getWorkersList()).containsAll(changes.getAddedList())
                        ? null
                        : StateCommand.newBuilder().setWorkerChanges(changes));
    }

    @Override
    public void close() {
        flushTimer.cancel();
        expiryTimer.cancel();
    }
}
