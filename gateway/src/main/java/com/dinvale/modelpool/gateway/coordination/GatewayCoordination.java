package com.dinvale.modelpool.gateway.coordination;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.ModelChanges;
import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.EpochPromise;
import com.dinvale.modelpool.api.proto.GatewayDirectory;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.GatewaySpec;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.PeerMessage;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.UsageReport;
import com.dinvale.modelpool.api.proto.Welcome;
import com.dinvale.modelpool.api.proto.WorkerAddress;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.core.gateway.GatewayCore;
import com.dinvale.modelpool.core.gateway.SlowGatewayDetector;
import com.dinvale.modelpool.core.lease.GatewayCoordinator;
import com.dinvale.modelpool.core.quota.QuotaManager;
import com.dinvale.modelpool.core.recovery.EpochPromises;
import com.dinvale.modelpool.core.routing.RoutingOptions;
import com.dinvale.modelpool.core.tenant.TenantShares;
import com.dinvale.modelpool.gateway.backend.ByteBufPayloads;
import com.dinvale.modelpool.gateway.backend.RoutingBackend;
import com.dinvale.modelpool.gateway.telemetry.UsageMeter;
import com.dinvale.modelpool.transport.EventClock;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.link.LeaderLink;
import com.dinvale.modelpool.transport.link.Link;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.micrometer.core.instrument.*;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.Reference;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a {@link GatewayCore} to the leader, the other gateways and the workers. Created on, and confined to, the event loop. */
public final class GatewayCoordination implements MeterBinder, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayCoordination.class);

    private final GatewayCore<ByteBuf> core;
    private final RoutingBackend backend;
    private final NodeHello hello;
    private final String zone;
    private final String formerId;
    private final PolicyStore store;
    private final Executor loop;
    private final GatewayMesh mesh;
    private final GatewayCoordinator coordinator;
    private final SlowGatewayDetector slowDetector;
    private final LeaderLink leaderLink;
    private final UsageUplink usage;
    private final GatewayAddresses addresses = new GatewayAddresses();
    private final Map<String, Long> preferredIncarnations = new HashMap<>();
    private Runnable peerReturnListener = () -> {};

    public GatewayCoordination(
            Transport transport,
            NodeSettings settings,
            int linkPort,
            int grpcPort,
            List<Address> controllers,
            RoutingOptions options) {
        addresses.recordPort(settings.id(), grpcPort);
        mesh = new GatewayMesh(
                transport,
                settings.getListenAddress(linkPort),
                this::admitPeer,
                this::createRemovalNotice,
                this::onPeerMessage,
                this::isLinkWorking);
        loop = transport.getLoop();
        zone = settings.zone();
        GatewayDirectories directories = new GatewayDirectories(settings.dataDirectory(), settings.id());
        formerId = directories.takeOverDirectories();
        store = new PolicyStore(directories.getPolicyDirectory());
        directories.recordMount();
        long socketId = SocketIds.computeSocketId(settings.getListenAddress(mesh.getPort()));
        String linkAddress = settings.getAdvertisedAddress(mesh.getPort()).toString();
        hello = NodeHello.newBuilder()
                .setNodeId(settings.id())
                .setIncarnation(new SecureRandom().nextLong(1, Long.MAX_VALUE))
                .setGateway(GatewaySpec.newBuilder()
                        .setPoolSchemaVersion(ModelSchema.VERSION)
                        .setReadsSplitUpdates(true)
                        .setLinkAddress(linkAddress)
                        .setStorageId(store.getStorageId())
                        // Two processes must not stand for one entry, one by its directory and one by its socket.
                        .setSocketId(directories.wasRenamed() ? -socketId : socketId)
                        .setGrpcAddress(settings.getAdvertisedAddress(grpcPort).toString())
                        .setHttpAddress(settings.getAdvertisedAddress(settings.httpPort())
                                .toString()))
                .build();
        EventClock clock = new EventClock(transport.getLoop());
        core = new GatewayCore<>(
                options,
                linkAddress,
                hello.getGateway().getSocketId(),
                hello.getIncarnation(),
                store.takeInitialPolicy(),
                clock,
                clock.wrapClock(BootTimeScheduler.wrapScheduler(transport.getLoop())),
                new SplittableRandom(),
                new CoreHost());
        coordinator = core.getCoordinator();
        slowDetector = core.getSlowDetector();
        backend = new RoutingBackend(transport, core.getRouter(), this::reportDemand);
        usage = new UsageUplink(directories.getUsageDirectory(), hello.getIncarnation(), loop, this::reportUsage);
        coordinator.awaitLeader();
        leaderLink = new LeaderLink(transport, controllers, new LeaderListener());
    }

    public RoutingBackend getBackend() {
        return backend;
    }

    private PolicySnapshot getPolicy() {
        return coordinator.getPolicy();
    }

    /** Whether this gateway is so much slower than the others that clients should prefer those. */
    public boolean isEjected() {
        return slowDetector.isEjected();
    }

    /** Returns a serialized {@link GatewayDirectory}: this gateway's state, and the registered gateways as callers reach them. */
    public ByteString encodeDirectory() {
        Policy policy = getPolicy().getSettings();
        // Protobuf parses concatenated messages as their union.
        return GatewayDirectory.newBuilder()
                .setClusterId(policy.getClusterId())
                .setGatewayId(hello.getNodeId())
                .setReady(backend.isReady())
                .setZone(zone)
                .setDegraded(core.isDegraded())
                .build()
                .toByteString()
                .concat(addresses.encodeAddresses(policy.getGatewaysList()));
    }

    public UsageMeter getUsageMeter() {
        return usage.getMeter();
    }

    private void reportUsage(UsageReport report) {
        leaderLink.send(NodeMessage.newBuilder().setUsageReport(report));
    }

    /** Saves the last usage of a gateway that has stopped serving. Blocks, so it must be called from another thread. */
    public void flushUsage() {
        usage.flushAndClose();
    }

    private void reportDemand(DemandReport report) {
        leaderLink.send(NodeMessage.newBuilder().setDemandReport(report));
    }

    /** Refuses further requests, and hands this gateway's quota shares to the others. */
    public void startDrain() {
        core.startDrain();
    }

    /** Runs {@code callback} once this drained gateway is removed from the policy, or that cannot be expected. */
    public void leavePool(Runnable callback) {
        coordinator.leavePool(callback);
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        QuotaManager quotas = coordinator.getQuotas();
        Gauge.builder("modelpool.gateway.lease.valid", coordinator, source -> source.hasLease() ? 1 : 0)
                .description("1 while the gateway holds an approval lease")
                .register(registry);
        Gauge.builder("modelpool.gateway.slow", slowDetector, source -> source.isEjected() ? 1 : 0)
                .description("1 while the gateway asks clients to prefer the others, because it is much slower")
                .register(registry);
        TimeGauge.builder("modelpool.gateway.loop.lag", slowDetector, TimeUnit.NANOSECONDS, source ->
                        (double) source.getHealth().getLagNanos())
                .description("The mean wait of an event for the event loop, as a median over the last seconds")
                .register(registry);
        Gauge.builder("modelpool.gateway.leader.connected", leaderLink, source -> source.isConnected() ? 1 : 0)
                .description("1 while the gateway has a link to the leading controller")
                .register(registry);
        Gauge.builder(
                        "modelpool.gateway.policy.revision",
                        coordinator,
                        source -> source.getPolicy().getRevision())
                .description("The applied policy revision")
                .register(registry);
        Gauge.builder("modelpool.gateway.quota.share", quotas, QuotaManager::getOwnShare)
                .description("The fraction of every quota that belongs to this gateway")
                .register(registry);
        Gauge.builder("modelpool.gateway.quota.active", quotas, QuotaManager::getActiveQuotaCount)
                .description("Quotas of models and tenants that are in use")
                .register(registry);
        Gauge.builder("modelpool.gateway.tenant.counts", core.getRouter().getTenantShares(), TenantShares::getLoadCount)
                .description("Pairs of tenant and model that have had recent requests")
                .register(registry);
        Gauge.builder("modelpool.gateway.quota.aggregated.models", quotas, QuotaManager::getAggregatedModelCount)
                .description("Models for which this gateway borrows the shares of others")
                .register(registry);
        FunctionCounter.builder("modelpool.gateway.quota.messages", quotas, QuotaManager::getSentEntryCount)
                .description("Loans, token requests and replies sent to other gateways")
                .register(registry);
        FunctionCounter.builder("modelpool.gateway.quota.waits", quotas, QuotaManager::getWaitedRequestCount)
                .description("Requests that waited for a token from an aggregator")
                .register(registry);
        FunctionCounter.builder(
                        "modelpool.gateway.policy.relays", coordinator, GatewayCoordinator::getRelayedPolicyCount)
                .description("Policies received from another gateway")
                .register(registry);
    }

    @Override
    public void close() {
        backend.close();
        core.close();
        leaderLink.close();
        mesh.close();
        store.close();
    }

    private boolean admitPeer(PeerMessage message) {
        return coordinator.admitPeer(message);
    }

    private @Nullable PeerMessage createRemovalNotice(PeerMessage message) {
        return coordinator.createRemovalNotice(message);
    }

    private void onPeerMessage(PeerMessage message) {
        core.onPeerMessage(message);
        addresses.recordPort(message.getGatewayId(), message.getGrpcPort());
        if (!message.getHealth().getPreferred()) {
            preferredIncarnations.remove(message.getGatewayId());
        } else if (!Objects.equals(
                preferredIncarnations.put(message.getGatewayId(), message.getIncarnation()),
                message.getIncarnation())) {
            peerReturnListener.run();
        }
    }

    /** {@code peerReturnListener} runs whenever another gateway starts to accept clients. */
    public void setPeerReturnListener(Runnable peerReturnListener) {
        this.peerReturnListener = peerReturnListener;
    }

    private boolean isLinkWorking(String gatewayId) {
        return coordinator.isLinkWorking(gatewayId);
    }

    private final class CoreHost implements GatewayCore.Host<ByteBuf>, ByteBufPayloads {
        @Override
        public void sendToLeader(NodeMessage.Builder message) {
            if (message.hasLease() && !formerId.isEmpty()) {
                message.getLeaseBuilder().setFormerId(formerId);
            }
            leaderLink.send(message);
        }

        @Override
        public void recordSlotTime(Caller caller, String modelName, long slotNanos) {
            usage.getMeter().recordSlotTime(caller, modelName, slotNanos);
        }

        @Override
        public void sendToPeer(String gatewayId, PeerMessage message) {
            mesh.sendMessage(
                    gatewayId,
                    message.toBuilder()
                            .setGrpcPort(addresses.getPort(hello.getNodeId()))
                            .build());
        }

        @Override
        public void onPolicy(PolicySnapshot policy, List<GatewayMember> peers) {
            mesh.setPeers(peers.stream()
                    .filter(peer -> Address.isValid(peer.getLinkAddress()))
                    .toList());
        }

        @Override
        public void storePolicy(PolicySnapshot policy, boolean resumable, Runnable onStored) {
            store.storePolicy(policy, resumable, () -> loop.execute(onStored));
        }

        @Override
        public void onWorkerDirectory(WorkerDirectory changes) {
            WorkerDirectory.Builder dialable = changes.toBuilder().clearAdded();
            for (WorkerAddress worker : changes.getAddedList()) {
                if (Address.isValid(worker.getLinkAddress())) {
                    dialable.addAdded(worker);
                } else {
                    LOG.warn("{} has the invalid address '{}'", worker.getWorkerId(), worker.getLinkAddress());
                }
            }
            backend.applyDirectory(dialable.build());
        }

        @Override
        public boolean isMissingWorkers() {
            return backend.isMissingWorkers();
        }

        @Override
        public int getAnsweringWorkerCount() {
            return backend.getAnsweringWorkerCount();
        }

        @Override
        public boolean isReady() {
            return backend.isReady();
        }

        @Override
        public void onEjectionChanged(boolean ejected, String cause) {
            if (ejected) {
                LOG.warn("this gateway asks clients to prefer the others, because {}", cause);
            } else {
                LOG.info("this gateway no longer asks clients to prefer the others, because {}", cause);
            }
        }
    }

    private final class LeaderListener implements LeaderLink.Listener {
        private EpochPromise promise = store.getInitialPromise();
        private long sessionCount;

        @Override
        public NodeHello createHello() {
            return hello.toBuilder()
                    .setClusterId(getPolicy().getSettings().getClusterId())
                    .setCaughtUp(coordinator.isCaughtUp())
                    .setResumed(coordinator.isResumed())
                    .setConfirmedByLeader(coordinator.isConfirmedByLeader())
                    .setPromise(promise)
                    .setPolicyVersion(PolicyLineage.getVersion(
                            coordinator.getNewestPolicy().getSettings()))
                    .build();
        }

        @Override
        public long getPolicyRevision() {
            return getPolicy().getRevision();
        }

        @Override
        public Policy getFullPolicy() {
            return coordinator.getNewestPolicy().toPolicy();
        }

        @Override
        public void storePromise(EpochPromise request, Runnable callback) {
            store.storePromise(
                    request,
                    stored -> loop.execute(() -> {
                        promise = stored;
                        // No hello may show the promise while an earlier epoch can still get a confirmation.
                        leaderLink.checkLeader();
                        callback.run();
                    }));
        }

        @Override
        public boolean acceptsLeader(Welcome welcome) {
            return EpochPromises.acceptsLeader(promise, welcome.getClusterId(), welcome.getTerm());
        }

        @Override
        public void onWelcome(Welcome welcome) {
            coordinator.onLeaderConnected();
            usage.onLeaderConnected();
        }

        @Override
        public void onLeaderMessage(ControllerMessage message) {
            core.onLeaderMessage(message);
            if (message.hasUsageAck()) {
                usage.onAck(message.getUsageAck());
            }
        }

        /** Parses and compares the models on another thread, so that requests do not wait for that. */
        @Override
        public void onLeaderPayload(ControllerMessage message, ByteBuf payload) {
            PolicySnapshot base = getPolicy();
            long session = sessionCount;
            int updateBytes = payload.readableBytes();
            ByteBuf models = Link.retainPayload(payload);
            Thread.ofPlatform().name("policy-update").daemon().start(() -> {
                try (InputStream input = new ByteBufInputStream(models, true)) {
                    PolicySnapshot next =
                            base.applySplitUpdate(message.getPolicyUpdate(), CodedInputStream.newInstance(input));
                    ModelChanges changes = next.compareModels(base);
                    int changedCount = changes.listNames().size();
                    loop.execute(() -> {
                        try {
                            if (session == sessionCount && coordinator.applyPolicy(next, updateBytes)) {
                                LOG.info(
                                        "applied revision {}, which changes {} models",
                                        next.getRevision(),
                                        changedCount);
                            }
                        } finally {
                            Reference.reachabilityFence(changes);
                        }
                    });
                } catch (IOException e) {
                    LOG.error("the leader's update of {} bytes is malformed", updateBytes, e);
                }
            });
        }

        @Override
        public void onLeaderLost() {
            sessionCount++;
            core.onLeaderLost();
            usage.onLeaderLost();
        }

        @Override
        public void onPolicyOutdated() {
            coordinator.suspendLease();
        }

        @Override
        public void onControllersUnreachable() {
            coordinator.onLeaderLost();
        }
    }
}
