package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.PeerMessage;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.QuotaEntry;
import com.dinvale.modelpool.api.proto.QuotaPressure;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.core.gateway.GatewayCore;
import com.dinvale.modelpool.core.lease.GatewayCoordinator;
import com.dinvale.modelpool.core.lease.StoredPolicy;
import com.dinvale.modelpool.core.quota.QuotaManager;
import com.dinvale.modelpool.core.quota.TokenCallback;
import com.dinvale.modelpool.core.routing.Router;
import com.dinvale.modelpool.core.routing.RoutingOptions;
import java.util.*;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A gateway: the production {@link GatewayCore} over modelled links. */
final class GatewayNode extends Node {
    private static final long DISK_WRITE_NANOS = 2 * World.MILLISECOND;

    final World world;

    /** No write of the policy ends. */
    boolean diskStalled;

    /** May be replaced before the gateway starts. */
    String zone = "";

    /** Receives the model and the worker of each dispatch. */
    BiConsumer<String, WorkerNode> onDispatch = (_, _) -> {};

    private @Nullable Incarnation incarnation;
    private StoredPolicy disk = StoredPolicy.createEmpty(1);
    private StoredPolicy previousDisk = StoredPolicy.createEmpty(2);
    private long lastStorageId = 2;
    private long socketId = 1;

    long peerMessageCount;

    GatewayNode(World world, String id) {
        super(world, id);
        this.world = world;
    }

    @Nullable
    GatewayCoordinator getCoordinator() {
        return incarnation == null ? null : incarnation.coordinator;
    }

    /** The gateway must be running. */
    QuotaManager getQuotas() {
        return Objects.requireNonNull(incarnation).coordinator.getQuotas();
    }

    boolean isDegraded() {
        return Objects.requireNonNull(incarnation).core.isDegraded();
    }

    boolean hasLease() {
        return incarnation != null && incarnation.coordinator.hasLease();
    }

    long getRevision() {
        return incarnation == null ? 0 : incarnation.getPolicyRevision();
    }

    int getKnownWorkerCount() {
        return incarnation == null ? 0 : incarnation.workers.getKnownWorkerCount();
    }

    /** Asks for one token, if the gateway can serve, and tells {@code onDecision} whether it was granted. */
    void requestToken(String model, Consumer<Boolean> onDecision) {
        Incarnation current = incarnation;
        if (current != null) {
            current.process.deliverMessage(() -> current.requestToken(model, onDecision));
        }
    }

    /** Sends a request through the router; in a run without workers, it only asks for a token. */
    void sendRequest(String model) {
        Incarnation current = incarnation;
        if (current != null && !world.workers.isEmpty()) {
            current.process.deliverMessage(() -> current.core
                    .getRouter()
                    .startCall(new ClientCall(
                            world,
                            current.process,
                            current.ledger,
                            model,
                            current.coordinator.getPolicy().findModel(model))));
        } else {
            requestToken(model, _ -> {});
        }
    }

    /** The gateway must be running. */
    Router<String> getRouter() {
        return Objects.requireNonNull(incarnation).core.getRouter();
    }

    /** Checks that the router's counters agree with the replies that its callers have got. */
    void checkCounters() {
        if (incarnation != null) {
            incarnation.ledger.checkRouter(id, incarnation.core.getRouter());
        }
    }

    void startDrain() {
        Incarnation current = incarnation;
        if (current != null) {
            current.process.deliverMessage(current.core::startDrain);
        }
    }

    /** Drains the gateway, and ends its process once it has left the pool, as SIGTERM does. */
    void terminateProcess() {
        startDrain();
        Incarnation current = incarnation;
        if (current != null) {
            current.process.deliverMessage(
                    () -> current.coordinator.leavePool(() -> current.process.schedule(0, this::killProcess)));
        }
    }

    /** The gateway must be stopped. A copy of a directory has another storage id, and is not resumable. */
    void replaceDisk(Policy policy) {
        previousDisk = disk;
        disk = new StoredPolicy(++lastStorageId, new PolicySnapshot(policy), false);
    }

    /** The gateway must be stopped. Its next process uses the directory that was last replaced. */
    void swapDisks() {
        StoredPolicy replaced = disk;
        disk = previousDisk;
        previousDisk = replaced;
    }

    /** The gateway must be stopped. Its next process has the same address, but another kernel. */
    void replaceKernel() {
        socketId++;
    }

    Policy getStoredPolicy() {
        return disk.policy().toPolicy();
    }

    @Override
    void onStarted(NodeProcess started) {
        incarnation = new Incarnation(started);
    }

    @Override
    void onKilled() {
        incarnation = null;
    }

    /** Plants {@link PlantedBug#WHOLE_SHARE_LOAN}. */
    private static PeerMessage requestWholeShares(PeerMessage message) {
        PeerMessage.Builder changed = message.toBuilder();
        for (QuotaEntry.Builder entry : changed.getQuotaBuilder().getEntriesBuilderList()) {
            if (entry.hasShareRequest()) {
                entry.getShareRequestBuilder()
                        .setPressure(QuotaPressure.QUOTA_PRESSURE_HIGH)
                        .setMaxUnits(Integer.MAX_VALUE);
            }
        }
        return changed.build();
    }

    private final class Incarnation implements GatewayCore.Host<String>, ControlLink.Listener {
        private final NodeProcess process;
        private final ControlLink link;
        private final GatewayCoordinator coordinator;
        private final GatewayCore<String> core;
        private final WorkerLinks workers;
        private final ReplyLedger ledger = new ReplyLedger();
        private long appliedRevision;

        Incarnation(NodeProcess process) {
            this.process = process;
            link = new ControlLink(world, process, this);
            core = new GatewayCore<>(
                    new RoutingOptions(id, zone, true),
                    id,
                    socketId,
                    world.random.nextLong(1, Long.MAX_VALUE),
                    disk,
                    process,
                    process,
                    world.random,
                    this);
            coordinator = core.getCoordinator();
            workers = new WorkerLinks(GatewayNode.this, process, core.getRouter());
        }

        void requestToken(String model, Consumer<Boolean> onDecision) {
            if (!coordinator.hasLease() || coordinator.getPolicy().findModel(model) == null) {
                return;
            }
            PromiseChecker.Request request = world.checker.startRequest(process, model, 70 * World.MILLISECOND);
            coordinator.getQuotas().acquireToken(model, false, new TokenCallback() {
                @Override
                public void onTokenGranted() {
                    request.recordReply();
                    world.checker.recordAdmission(model);
                    onDecision.accept(true);
                }

                @Override
                public void onQuotaOverdrawn() {
                    onTokenGranted();
                }

                @Override
                public void onTokenDenied(long retryAfterNanos) {
                    request.recordReply();
                    onDecision.accept(false);
                }
            });
        }

        @Override
        public void sendToLeader(NodeMessage.Builder message) {
            link.sendMessage(message);
        }

        @Override
        public void sendToPeer(String gatewayId, PeerMessage message) {
            peerMessageCount++;
            GatewayNode peer = Objects.requireNonNull(world.gatewaysById.get(gatewayId));
            PeerMessage sent = switch (world.bug) {
                case EARLY_CONFIRMATION -> message.toBuilder().setCaughtUp(true).build();
                case UNEXPIRED_LOAN ->
                    message.toBuilder()
                            .setQuota(message.getQuota().toBuilder()
                                    .setLoanStartNanos(message.getQuota().getLoanStartNanos() + 5 * World.SECOND)
                                    .setSessionId(1))
                            .build();
                case WHOLE_SHARE_LOAN -> requestWholeShares(message);
                default -> message;
            };
            world.network.sendDatagram(
                    GatewayNode.this,
                    peer,
                    () -> Objects.requireNonNull(peer.incarnation).core.onPeerMessage(sent));
        }

        @Override
        public void onPolicy(PolicySnapshot policy, List<GatewayMember> peers) {
            world.traceEvent(() -> id + " applies revision " + policy.getRevision());
            if (policy.getRevision() <= appliedRevision) {
                throw new ViolationException(
                        "P4", id + " goes from revision " + appliedRevision + " to " + policy.getRevision());
            }
            appliedRevision = policy.getRevision();
            world.checker.recordPolicyInUse(policy);
        }

        @Override
        public void onWorkerDirectory(WorkerDirectory changes) {
            workers.applyDirectory(changes);
        }

        @Override
        public void storePolicy(PolicySnapshot policy, boolean resumable, Runnable onStored) {
            if (diskStalled) {
                return;
            }
            process.schedule(DISK_WRITE_NANOS, () -> {
                disk = new StoredPolicy(disk.storageId(), policy, resumable);
                onStored.run();
            });
        }

        @Override
        public boolean isMissingWorkers() {
            return workers.isMissingWorkers();
        }

        @Override
        public int getAnsweringWorkerCount() {
            return workers.getAnsweringCount();
        }

        @Override
        public boolean isReady() {
            return coordinator.hasLease() && !core.getRouter().isDraining();
        }

        @Override
        public void onEjectionChanged(boolean ejected, String cause) {
            world.traceEvent(() -> id + (ejected ? " is ejected: " : " is preferred again: ") + cause);
        }

        @Override
        public int getPayloadBytes(String payload) {
            return payload.length();
        }

        @Override
        public void releasePayload(String payload) {}

        @Override
        public long getPolicyRevision() {
            return coordinator.getPolicy().getRevision();
        }

        @Override
        public void onWelcome() {
            coordinator.onLeaderConnected();
        }

        @Override
        public void onLeaderMessage(ControllerMessage message) {
            core.onLeaderMessage(message);
        }

        @Override
        public void onLeaderLost() {
            core.onLeaderLost();
        }
    }
}
