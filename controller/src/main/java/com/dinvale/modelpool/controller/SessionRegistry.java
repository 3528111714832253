package com.dinvale.modelpool.controller;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.SESSIONS;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.PauseAwareClock;
import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.PolicyVersion;
import com.dinvale.modelpool.api.proto.Redirect;
import com.dinvale.modelpool.api.proto.Welcome;
import com.dinvale.modelpool.controller.service.LeaderContext;
import com.dinvale.modelpool.controller.service.LeaderService;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sessions of one term. It keeps their policy current and passes their events to the services. */
final class SessionRegistry {

    private static final Logger LOG = LoggerFactory.getLogger(SessionRegistry.class);

    private final Map<String, NodeConnection> sessions = new LinkedHashMap<>();
    private final SequencedSet<NodeConnection> outdatedWorkers = new LinkedHashSet<>();
    /** Gateways whose hello waits for the verification of the history. */
    private final Set<NodeConnection> waitingGateways = new LinkedHashSet<>();

    private final LeaderContext context;
    private final String linkAddress;
    private final List<LeaderService> services;
    private final PolicyPublisher publisher;
    private final RollbackDetector rollbackDetector;
    private final PauseAwareClock clock;
    private int gatewayCount;
    private boolean batchScheduled;

    /** {@code linkAddress} is the advertised one of this controller. */
    SessionRegistry(
            LeaderContext context, String linkAddress, List<LeaderService> services, PolicyPublisher publisher) {
        this.context = context;
        this.linkAddress = linkAddress;
        this.services = services;
        this.publisher = publisher;
        clock = new PauseAwareClock(
                context.getScheduler()::getNanos, SESSIONS.tickPeriod().toNanos());
        rollbackDetector = new RollbackDetector(
                context,
                () -> List.copyOf(sessions.values()).forEach(NodeConnection::close),
                () -> notifyServices(LeaderService::onHistoryAssumed));
        rollbackDetector.awaitVerification().thenRun(() -> {
            List<NodeConnection> connections = List.copyOf(waitingGateways);
            waitingGateways.clear();
            connections.stream().filter(NodeConnection::isOpen).forEach(this::admitNode);
        });
    }

    RollbackDetector getRollbackDetector() {
        return rollbackDetector;
    }

    /** Returns a clock that stands still while this process is paused. */
    long getUnpausedNanos() {
        return clock.getNanos();
    }

    void admitNode(NodeConnection connection) {
        String refusal = getRefusal(connection);
        if (!refusal.isEmpty()) {
            connection.redirectNode(Redirect.newBuilder()
                    .setErrorMessage(refusal)
                    .setPolicyOutdated(rollbackDetector.isOutdated(connection.getHelloVersion())));
            return;
        }
        if (connection.getRole() == NodeRole.GATEWAY
                && !rollbackDetector.awaitVerification().isDone()) {
            deferGateway(connection);
            return;
        }
        NodeConnection previous = sessions.get(connection.getHello().getNodeId());
        if (previous != null) {
            previous.close();
            removeSession(previous);
        }
        sessions.put(connection.getHello().getNodeId(), connection);
        gatewayCount += connection.getRole() == NodeRole.GATEWAY ? 1 : 0;
        connection.beginSession(this);
        connection.send(ControllerMessage.newBuilder()
                .setWelcome(Welcome.newBuilder()
                        .setLeaderId(context.getLeaderId())
                        .setLeaderAddress(linkAddress)
                        .setTerm(context.getTerm())
                        .setClusterId(getPolicy().getSettings().getClusterId())
                        .addAllControllerAddresses(connection.listControllerAddresses()))
                .build());
        connection.sendPolicy(publisher);
        notifyServices(service -> service.onSessionOpened(connection));
    }

    /** Unless the history is verified meanwhile, refuses the gateway before it takes this leader for silent. */
    private void deferGateway(NodeConnection connection) {
        waitingGateways.add(connection);
        notifyServices(service -> service.onGatewayDeferred(connection.getHello()));
        context.getScheduler().schedule(SESSIONS.heartbeatInterval().toNanos(), () -> {
            if (waitingGateways.remove(connection)) {
                connection.redirectNode("", rollbackDetector.findWaitCause().orElse(""));
            }
        });
    }

    /** Returns why the node cannot have a session; empty if it can. */
    private String getRefusal(NodeConnection connection) {
        NodeHello hello = connection.getHello();
        PolicySnapshot policy = publisher.getPolicy();
        if (hello.hasWorker()
                ? !hello.getWorker().getDistinguishesVersions()
                : hello.getGateway().getPoolSchemaVersion() < ModelSchema.MIN_VERSION) {
            return "the node runs a release before 0.4.0, which these controllers do not support; restart it with the"
                    + " controllers' release. For an upgrade without an outage, upgrade every node to 0.4.0 first";
        }
        if (!hello.getClusterId().isEmpty()
                && !hello.getClusterId().equals(policy.getSettings().getClusterId())) {
            return "the node belongs to cluster " + hello.getClusterId() + ", and the controllers to cluster "
                    + policy.getSettings().getClusterId()
                    + "; restore the controllers from a backup, or restart the node to join them";
        }
        PolicyVersion version = connection.getHelloVersion();
        if (!version.getClusterId().isEmpty()
                && !version.getClusterId().equals(policy.getSettings().getClusterId())) {
            // A restarted gateway replaces the policy of another cluster on its disk.
            version = PolicyVersion.getDefaultInstance();
        }
        rollbackDetector.recordHello(hello, version);
        if (!rollbackDetector.getCause().isEmpty()) {
            return rollbackDetector.getCause();
        }
        // A newer leader has been elected, or the log has lost entries, or a restore has chosen too low an epoch.
        // A restarted worker has only the version of its policy, so it can start afresh.
        if (!PolicyLineage.includesVersion(policy.getSettings(), version)
                && !(hello.hasWorker() && hello.getClusterId().isEmpty() && rollbackDetector.isOverruled(version))) {
            return "the node has revision " + version.getRevision() + ", which the history of " + context.getLeaderId()
                    + " up to revision " + policy.getRevision()
                    + " lacks. If the node comes from a copy of this cluster, restart it with an empty --data-dir;"
                    + " otherwise, if this persists, run: modelpool snapshot restore --force --epoch "
                    + ((version.getRevision() >> ReplicatedState.EPOCH_SHIFT) + 1);
        }
        NodeConnection previous = sessions.get(hello.getNodeId());
        if (previous != null
                && previous.getHello().getIncarnation() != hello.getIncarnation()
                && context.getScheduler().getNanos() - previous.getLastMessageNanos()
                        < SESSIONS.duplicateIdWindow().toNanos()) {
            return "another live process has the id " + hello.getNodeId();
        }
        return "";
    }

    void deliverMessage(NodeConnection session, NodeMessage message) {
        if (message.hasLease()
                && !PolicyLineage.includesVersion(
                        getPolicy().getSettings(), message.getLease().getPolicyVersion())) {
            // A peer has relayed a policy that this leader lacks. It confirms nothing, and the next hello shows it.
            session.close();
        } else if (isCurrent(session)) {
            notifyServices(service -> service.onMessage(session, message));
        }
    }

    void removeSession(NodeConnection session) {
        if (sessions.remove(session.getHello().getNodeId(), session)) {
            outdatedWorkers.remove(session);
            gatewayCount -= session.getRole() == NodeRole.GATEWAY ? 1 : 0;
            notifyServices(service -> service.onSessionClosed(session));
        }
    }

    private boolean isCurrent(NodeConnection session) {
        return session.equals(sessions.get(session.getHello().getNodeId()));
    }

    /** Gateways go first, because the acknowledgement waits for them. */
    void publishPolicy(PolicySnapshot policy) {
        publisher.setPolicy(policy);
        for (NodeConnection session : sessions.values()) {
            if (session.getRole() == NodeRole.GATEWAY) {
                session.sendPolicy(publisher);
            } else {
                outdatedWorkers.add(session);
            }
        }
        if (!batchScheduled) {
            sendBatch();
        }
        notifyServices(service -> service.onPolicy(policy));
    }

    private void sendBatch() {
        for (int count = Math.max(SESSIONS.minBatchSize(), sessions.size() / SESSIONS.batchCount());
                count > 0 && !outdatedWorkers.isEmpty();
                count--) {
            outdatedWorkers.removeFirst().sendPolicy(publisher);
        }
        batchScheduled = !outdatedWorkers.isEmpty();
        if (batchScheduled) {
            context.getScheduler().schedule(SESSIONS.batchInterval().toNanos(), this::sendBatch);
        }
    }

    void onTick() {
        rollbackDetector.checkGateways();
        publisher.expireLargeUpdates(context.getScheduler().getNanos());
        long unpausedNanos = getUnpausedNanos();
        for (NodeConnection session : sessions.values()) {
            // A worker gets a missed excerpt with its first report.
            if (session.getRole() == NodeRole.GATEWAY) {
                session.sendPolicy(publisher);
            }
            session.checkSilence(unpausedNanos);
        }
    }

    PolicySnapshot getPolicy() {
        return publisher.getPolicy();
    }

    int getSessionCount(NodeRole role) {
        return role == NodeRole.GATEWAY ? gatewayCount : sessions.size() - gatewayCount;
    }

    /** Ends every session, without telling the services. */
    void redirectAll(String leaderAddress) {
        sessions.values().forEach(session -> session.redirectNode(leaderAddress, ""));
        sessions.clear();
        waitingGateways.forEach(connection -> connection.redirectNode(leaderAddress, ""));
        waitingGateways.clear();
        outdatedWorkers.clear();
        publisher.releaseFrames();
    }

    /** One service's failure must not keep an event from the others. */
    void notifyServices(Consumer<LeaderService> event) {
        for (LeaderService service : services) {
            try {
                event.accept(service);
            } catch (RuntimeException e) {
                LOG.error("{} failed", service.getClass().getSimpleName(), e);
            }
        }
    }
}
