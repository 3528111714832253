package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.core.lease.GatewayCoordinator;
import com.dinvale.modelpool.core.quota.QuotaManager;
import com.dinvale.modelpool.core.quota.TokenCallback;
import java.util.*;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A gateway: the production {@link GatewayCoordinator}, and in a run with workers the production router. */
final class GatewayNode extends Node {
    private @Nullable Life life;

    GatewayNode(World world, String id) {
        super(world, id);
    }

    @Nullable
    GatewayCoordinator getCoordinator() {
        return life == null ? null : life.coordinator;
    }

    /** The gateway must be running. */
    QuotaManager getQuotas() {
        return Objects.requireNonNull(life).coordinator.getQuotas();
    }

    boolean hasLease() {
        return life != null && life.coordinator.hasLease();
    }

    long getRevision() {
        return life == null ? 0 : life.getPolicyRevision();
    }

    int getKnownWorkerCount() {
        return life == null ? 0 : life.workerIds.size();
    }

    /** Asks for one token, if the gateway can serve, and tells {@code onDecision} whether it was granted. */
    void requestToken(String model, Consumer<Boolean> onDecision) {
        Life current = life;
        if (current != null) {
            current.process.deliverMessage(() -> current.requestToken(model, onDecision));
        }
    }

    /** Sends a request through the router; in a run without workers, it only asks for a token. */
    void sendRequest(String model) {
        Life current = life;
        if (current != null && current.requestPath != null) {
            RequestPath requestPath = current.requestPath;
            current.process.deliverMessage(() -> requestPath.startRequest(model));
        } else {
            requestToken(model, _ -> {});
        }
    }

    void startDrain() {
        Life current = life;
        if (current != null) {
            current.process.deliverMessage(current.coordinator::startDrain);
        }
    }

    @Override
    void onStarted(NodeProcess started) {
        life = new Life(started);
    }

    @Override
    void onKilled() {
        life = null;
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

    private final class Life implements GatewayCoordinator.Host, ControlLink.Listener {
        private final NodeProcess process;
        private final ControlLink link;
        private final GatewayCoordinator coordinator;
        private final Set<String> workerIds = new HashSet<>();
        private final @Nullable RequestPath requestPath;
        private long appliedRevision;

        Life(NodeProcess process) {
            this.process = process;
            link = new ControlLink(process, this);
            coordinator = new GatewayCoordinator(id, id, world.random.nextLong(1, Long.MAX_VALUE), process, this);
            requestPath = world.workers.isEmpty() ? null : new RequestPath(process, coordinator, link, workerIds);
        }

        void requestToken(String model, Consumer<Boolean> onDecision) {
            if (!coordinator.hasLease() || coordinator.getPolicy().findModel(model) == null) {
                return;
            }
            PromiseChecker.Request request = world.checker.startRequest(process, model, 70 * World.MILLISECOND);
            coordinator.getQuotas().acquireToken(model, new TokenCallback() {
                @Override
                public void onTokenGranted() {
                    request.recordReply();
                    world.checker.recordAdmission(model);
                    onDecision.accept(true);
                }

                @Override
                public void onTokenDenied(long retryAfterNanos) {
                    request.recordReply();
                    onDecision.accept(false);
                }
            });
        }

        @Override
        public void sendToLeader(LeaseRequestMessage message) {
            link.sendMessage(NodeMessage.newBuilder().setLease(message));
        }

        @Override
        public void sendToPeer(String gatewayId, PeerMessage message) {
            GatewayNode peer =
                    world.gateways.get(Integer.parseInt(gatewayId, gatewayId.indexOf('-') + 1, gatewayId.length(), 10));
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
                    () -> Objects.requireNonNull(peer.getCoordinator()).onPeerMessage(sent));
        }

        @Override
        public void onPolicy(PolicySnapshot policy) {
            world.traceEvent(() -> id + " applies revision " + policy.getRevision());
            if (policy.getRevision() <= appliedRevision) {
                throw new ViolationException(
                        "P4", id + " goes from revision " + appliedRevision + " to " + policy.getRevision());
            }
            appliedRevision = policy.getRevision();
            world.checker.recordPolicyInUse(policy);
            if (requestPath != null) {
                requestPath.applyPolicy(policy);
            }
        }

        @Override
        public void onWorkerDirectory(WorkerDirectory changes) {
            changes.getRemovedWorkerIdsList().forEach(workerIds::remove);
            changes.getAddedList().forEach(worker -> workerIds.add(worker.getWorkerId()));
        }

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
            coordinator.onLeaderMessage(message);
        }

        @Override
        public void onLeaderLost() {
            coordinator.onLeaderLost();
        }
    }
}
