package com.dinvale.modelpool.core.gateway;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.LeaseRequestMessage;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.PeerMessage;
import com.dinvale.modelpool.api.proto.TenantReport;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.core.WorkerClockListener;
import com.dinvale.modelpool.core.lease.GatewayCoordinator;
import com.dinvale.modelpool.core.lease.StoredPolicy;
import com.dinvale.modelpool.core.quota.TokenCallback;
import com.dinvale.modelpool.core.routing.LinkProbe;
import com.dinvale.modelpool.core.routing.LinkProber;
import com.dinvale.modelpool.core.routing.PayloadHost;
import com.dinvale.modelpool.core.routing.Router;
import com.dinvale.modelpool.core.routing.RouterHost;
import com.dinvale.modelpool.core.routing.RoutingOptions;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * A gateway without its sockets: the router, the coordinator with its lease and quotas, and the detector of its own
 * slowness. Confined to the scheduler's thread.
 *
 * @param <P> payloads: input and output tensors
 */
public final class GatewayCore<P> {
    /** The links around the core. A message that cannot be sent is dropped. */
    public interface Host<P> extends PayloadHost<P>, SlowGatewayDetector.Host {
        void sendToLeader(NodeMessage.Builder message);

        void sendToPeer(String gatewayId, PeerMessage message);

        /** The router has applied {@code policy}, whose other gateways are {@code peers}. */
        void onPolicy(PolicySnapshot policy, List<GatewayMember> peers);

        /** The host dials these workers and passes their links to the router. Entries may repeat known workers. */
        void onWorkerDirectory(WorkerDirectory changes);

        /** See {@link GatewayCoordinator.Host#storePolicy}. */
        void storePolicy(PolicySnapshot policy, boolean resumable, Runnable onStored);

        /** Whether this gateway lacks links to so many workers that another gateway may serve better. */
        boolean isMissingWorkers();

        int getAnsweringWorkerCount();

        /** See {@link RouterHost#recordSlotTime}. */
        default void recordSlotTime(Caller caller, String modelName, long slotNanos) {}
    }

    private final String gatewayId;
    private final Host<P> host;
    private final Router<P> router;
    private final SlowGatewayDetector slowDetector;
    private final GatewayCoordinator coordinator;
    private final LinkProber linkProber;
    private final LeaderDirectory leaderDirectory = new LeaderDirectory();
    private final WorkerSilence workerSilence = new WorkerSilence();

    /**
     * {@code incarnation} is random, not 0, and new in every process. {@code leaseScheduler} runs on the thread of {@code
     * scheduler}, with a clock that never stands still.
     */
    public GatewayCore(
            RoutingOptions options,
            String linkAddress,
            long socketId,
            long incarnation,
            StoredPolicy stored,
            Scheduler scheduler,
            Scheduler leaseScheduler,
            RandomGenerator random,
            Host<P> host) {
        this.host = host;
        gatewayId = options.gatewayId();
        router = new Router<>(scheduler, random, new RoutingSide(), options);
        linkProber = new LinkProber(
                scheduler, report -> host.sendToLeader(NodeMessage.newBuilder().setLinkProbeReport(report)));
        slowDetector = new SlowGatewayDetector(scheduler, host);
        coordinator = new GatewayCoordinator(
                gatewayId,
                options.zone(),
                linkAddress,
                socketId,
                incarnation,
                stored,
                leaseScheduler,
                new CoordinationSide());
    }

    public Router<P> getRouter() {
        return router;
    }

    /** Returns the coordinator, for its state and for the events of the leader's link other than messages. */
    public GatewayCoordinator getCoordinator() {
        return coordinator;
    }

    public SlowGatewayDetector getSlowDetector() {
        return slowDetector;
    }

    /**
     * Whether another gateway may serve better, because this one is cut off from its workers or peers, or is recovering.
     * It may hold for every gateway at once, so callers compare gateways by it, and this one still serves what it can.
     */
    public boolean isDegraded() {
        return isImpaired() || workerSilence.isCutOff() || coordinator.isCutOffFromPeers();
    }

    private boolean isImpaired() {
        return coordinator.isImpaired() || (host.isMissingWorkers() && mayPeerReachMoreWorkers());
    }

    /** Workers that no gateway reaches have stopped, which is no reason to try another gateway. */
    private boolean mayPeerReachMoreWorkers() {
        int workerCount = host.getAnsweringWorkerCount();
        return workerCount == 0
                || coordinator.isCutOffFromPeers()
                || coordinator.hasPeer(peer -> peer.getAnsweringWorkerCount() > workerCount);
    }

    /** Workers may have failed with the leader. The next one replaces their replicas only once their links have closed. */
    public void onLeaderLost() {
        coordinator.onLeaderLost();
        router.checkIdleLinks();
    }

    public void onLeaderMessage(ControllerMessage message) {
        coordinator.onLeaderMessage(message);
        if (message.hasProbedWorkers()) {
            linkProber.setWorkers(message.getProbedWorkers());
        } else if (message.hasDemandBackoff()) {
            router.backOffDemandReports();
        } else if (message.hasBlockedModels()) {
            router.applyBlockedModels(message.getBlockedModels());
        } else if (message.hasModelRoutings()) {
            router.applyRoutings(message.getModelRoutings());
        } else if (message.hasWorkerDirectory()) {
            leaderDirectory.applyChanges(message.getWorkerDirectory());
        } else if (message.hasAppliedRevision()) {
            router.confirmRevision(
                    message.getAppliedRevision().getRevision(),
                    leaderDirectory.createAppliedFilter(message.getAppliedRevision()));
        }
    }

    public void onPeerMessage(PeerMessage message) {
        coordinator.onPeerMessage(message);
        if (message.getTenantReportsCount() > 0 && coordinator.admitPeer(message)) {
            router.getTenantShares().applyReports(message.getTenantReportsList());
        }
        slowDetector.onPeerHealth(message.getGatewayId(), message.getHealth());
    }

    /** Refuses further requests, and hands this gateway's quota shares to the others. */
    public void startDrain() {
        router.startDrain();
        coordinator.startDrain();
    }

    /** Stops the periodic timers. */
    public void close() {
        router.close();
        coordinator.close();
        slowDetector.close();
        linkProber.stopProbes();
    }

    private final class RoutingSide implements RouterHost<P> {
        @Override
        public boolean hasLease() {
            return coordinator.hasLease();
        }

        @Override
        public boolean isImpaired() {
            return GatewayCore.this.isImpaired();
        }

        @Override
        public boolean isIsolated() {
            return (workerSilence.hasSuspicion() || host.getAnsweringWorkerCount() == 0) && coordinator.isIsolated();
        }

        @Override
        public boolean isDegraded() {
            // Without a share, every token must come from a peer in time.
            return GatewayCore.this.isDegraded() || coordinator.getQuotas().getOwnShare() == 0;
        }

        @Override
        public void onWorkerMessage() {
            workerSilence.recordMessage();
        }

        @Override
        public WorkerClockListener createClockListener(String workerId, long startNanos, Runnable onRoutable) {
            return coordinator.createClockListener(workerId, startNanos, onRoutable);
        }

        @Override
        public void onLinkOpened(LinkProbe probe) {
            linkProber.addLink(probe);
        }

        @Override
        public void onWorkerSuspected(String workerId) {
            workerSilence.recordSuspicion(workerId);
        }

        @Override
        public void acquireToken(ModelPolicy model, boolean duplicate, TokenCallback callback) {
            coordinator.getQuotas().acquireToken(model.getName(), duplicate, callback);
        }

        @Override
        public void recordSlotTime(Caller caller, String modelName, long slotNanos) {
            host.recordSlotTime(caller, modelName, slotNanos);
        }

        @Override
        public void sendTenantReports(List<TenantReport> reports) {
            coordinator.sendToPeers(
                    PeerMessage.newBuilder().addAllTenantReports(reports).build());
        }

        @Override
        public void reportDemand(DemandReport report) {
            host.sendToLeader(NodeMessage.newBuilder().setDemandReport(report));
        }

        @Override
        public int getPayloadBytes(P payload) {
            return host.getPayloadBytes(payload);
        }

        @Override
        public long computeChecksum(P payload) {
            return host.computeChecksum(payload);
        }

        @Override
        public P retainPayload(P payload) {
            return host.retainPayload(payload);
        }

        @Override
        public void releasePayload(P payload) {
            host.releasePayload(payload);
        }
    }

    private final class CoordinationSide implements GatewayCoordinator.Host {
        @Override
        public void sendToLeader(LeaseRequestMessage message) {
            host.sendToLeader(NodeMessage.newBuilder().setLease(message));
        }

        @Override
        public void sendToPeer(String peerId, PeerMessage message) {
            host.sendToPeer(
                    peerId,
                    message.toBuilder()
                            .setHealth(slowDetector.getHealth())
                            .setAnsweringWorkerCount(host.getAnsweringWorkerCount())
                            .build());
        }

        @Override
        public boolean needsAllPeers() {
            return slowDetector.needsAllReports();
        }

        @Override
        public void onPolicy(PolicySnapshot policy) {
            router.applyPolicy(policy);
            List<GatewayMember> peers = policy.getSettings().getGatewaysList().stream()
                    .filter(member -> !member.getId().equals(gatewayId))
                    .toList();
            slowDetector.setPeerIds(peers.stream().map(GatewayMember::getId).collect(Collectors.toSet()));
            host.onPolicy(policy, peers);
        }

        @Override
        public void onWorkerDirectory(WorkerDirectory changes) {
            changes.getRemovedWorkerIdsList().forEach(linkProber::removeWorker);
            host.onWorkerDirectory(changes);
        }

        @Override
        public void storePolicy(PolicySnapshot policy, boolean resumable, Runnable onStored) {
            host.storePolicy(policy, resumable, onStored);
        }
    }
}
