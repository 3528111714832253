package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.WorkerAddress;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.core.routing.*;
import com.dinvale.modelpool.core.routing.Router;
import com.dinvale.modelpool.core.routing.WorkerChannel;
import com.dinvale.modelpool.core.routing.WorkerConnection;
import com.dinvale.modelpool.core.slots.DispatchEndpoint;
import java.util.*;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The modelled links from one gateway process to the workers in its directory. */
final class WorkerLinks {
    private static final long DIAL_INTERVAL_NANOS = 250 * World.MILLISECOND;
    private static final long HANDSHAKE_NANOS = 10 * World.MILLISECOND;

    private final World world;
    private final GatewayNode gateway;
    private final NodeProcess process;
    private final Router<String> router;
    private final Set<String> workerIds = new HashSet<>();
    private final Map<String, WorkerLink> links = new HashMap<>();

    WorkerLinks(GatewayNode gateway, NodeProcess process, Router<String> router) {
        this.process = process;
        this.router = router;
        this.gateway = gateway;
        world = gateway.world;
        process.scheduleRepeating(DIAL_INTERVAL_NANOS, this::dialWorkers);
    }

    void applyDirectory(WorkerDirectory changes) {
        changes.getRemovedWorkerIdsList().forEach(workerIds::remove);
        for (WorkerAddress worker : changes.getAddedList()) {
            WorkerLink link = links.get(worker.getWorkerId());
            if (workerIds.add(worker.getWorkerId()) && link != null) {
                link.connection.startLivenessCheck();
            }
        }
    }

    int getKnownWorkerCount() {
        return workerIds.size();
    }

    int getAnsweringCount() {
        return links.size();
    }

    boolean isMissingWorkers() {
        return 2 * router.countConnectedWorkers() < workerIds.size();
    }

    private void dialWorkers() {
        for (WorkerNode worker : world.workers) {
            WorkerLink link = links.get(worker.id);
            if (!world.network.canConnect(process.node, worker)) {
                continue;
            }
            if (link != null && link.workerProcess.isKilled()) {
                link.close();
                link.connection.onClosed();
            } else if (link == null && workerIds.contains(worker.id) && worker.getProcess() != null) {
                links.put(worker.id, new WorkerLink(worker));
            }
        }
    }

    private final class WorkerLink implements WorkerChannel<String> {
        private final NodeProcess workerProcess;
        private final Network.Stream upstream;
        private final WorkerConnection<String> connection;

        /** The worker's end of the link, once it has accepted it. */
        private final List<DispatchEndpoint<String>.Session> sessions = new ArrayList<>(1);

        WorkerLink(WorkerNode worker) {
            workerProcess = Objects.requireNonNull(worker.getProcess());
            upstream = world.network.new Stream(process, workerProcess);
            Network.Stream downstream = world.network.new Stream(workerProcess, process);
            workerProcess.runAfterBackgroundWork(HANDSHAKE_NANOS, () -> {});
            upstream.sendMessage(() -> sessions.add(Objects.requireNonNull(worker.getCore())
                    .getEndpoint()
                    .openSession((message, payload) ->
                            downstream.sendMessage(() -> receiveMessage(message, payload == null ? "" : payload)))));
            connection = router.connectWorker(worker.id, this);
        }

        private void receiveMessage(WorkerMessage message, String payload) {
            connection.onMessage(message, payload);
        }

        @Override
        public void send(GatewayMessage message) {
            upstream.sendMessage(() -> sessions.getFirst().onMessage(message, null));
        }

        @Override
        public void send(GatewayMessage message, String payload) {
            gateway.onDispatch.accept(message.getDispatch().getModel(), (WorkerNode) workerProcess.node);
            upstream.sendMessage(() -> sessions.getFirst().onMessage(message, payload));
        }

        @Override
        public void close() {
            if (links.remove(workerProcess.node.id, this)) {
                upstream.sendMessage(() -> sessions.getFirst().close());
            }
        }
    }
}
