package com.dinvale.modelpool.controller.fence;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.LeaseReplyMessage;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.controller.admin.AdminException;
import com.dinvale.modelpool.controller.admin.AdminRequest;
import com.dinvale.modelpool.controller.admin.AdminRoutes;
import com.dinvale.modelpool.controller.service.LeaderContext;
import com.dinvale.modelpool.controller.service.LeaderService;
import com.dinvale.modelpool.controller.service.NodeSession;
import com.dinvale.modelpool.core.lease.LeaseAuthority;
import com.dinvale.modelpool.core.lease.LeaseTiming;
import com.dinvale.modelpool.core.lease.PolicyLog;
import com.dinvale.modelpool.core.policy.Author;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Connects a {@link LeaseAuthority} to the replicated log, the gateways' sessions and the admin API. */
public final class FenceService implements LeaderService {

    /** One entry of {@code GET /v1/gateways}. */
    public record GatewayView(
            String id,
            String zone,
            String linkAddress,
            boolean connected,
            long revision,
            boolean voting,
            boolean quotaSuspended,
            boolean declaredStopped,
            long silentMs) {}

    /** The body of {@code GET /v1/gateways}. */
    public record GatewayList(long revision, long fencedRevision, List<GatewayView> gateways) {}

    private final LeaderContext context;
    private final Map<String, NodeSession> sessions = new HashMap<>();
    private final LeaseAuthority authority;

    public FenceService(LeaderContext context) {
        this.context = context;
        authority = new LeaseAuthority(new ContextLog(), context.getScheduler(), this::sendReply);
    }

    /** Completes when the committed {@code revision} may be acknowledged. The caller cancels the future at its timeout. */
    public CompletableFuture<Void> awaitAcknowledgement(long revision) {
        CompletableFuture<Void> acknowledged = new CompletableFuture<>();
        Scheduler.Timer handle = authority.awaitAcknowledgement(revision, () -> acknowledged.complete(null));
        acknowledged.whenComplete((_, _) -> handle.cancel());
        return acknowledged;
    }

    /** See {@link LeaseAuthority#findWaitCause}. */
    public Optional<String> findWaitCause() {
        return authority.findWaitCause();
    }

    @Override
    public void registerRoutes(AdminRoutes routes) {
        routes.addRoute("GET", "/v1/gateways", _ -> CompletableFuture.completedFuture(listGateways()));
        routes.addRoute("DELETE", "/v1/gateways/{ids}?force", this::removeGateways);
    }

    private GatewayList listGateways() {
        return new GatewayList(
                context.getPolicy().getRevision(),
                context.getFencedRevision(),
                authority.listGateways().stream()
                        .map(state -> new GatewayView(
                                state.member().getId(),
                                state.member().getZone(),
                                state.member().getLinkAddress(),
                                sessions.containsKey(state.member().getId()),
                                state.appliedRevision(),
                                !state.member().getNonvoting(),
                                state.member().getQuotaSuspended(),
                                state.member().getDeclaredStopped(),
                                state.silenceNanos() / 1_000_000))
                        .toList());
    }

    private CompletableFuture<Map<String, Long>> removeGateways(AdminRequest request) {
        List<String> ids = List.of(request.getParameter("ids").split(",", -1));
        ids.forEach(this::checkRemovable);
        if (!request.hasFlag("force")) {
            throw new AdminException(
                    409,
                    "gateway '" + ids.getFirst() + "' is silent, and is removed automatically if at least half of the"
                            + " gateways are reachable; otherwise make sure that the processes of all silent gateways have stopped,"
                            + " name them together, and pass force");
        }
        List<String> omittedIds = authority.listOmittedIds(ids);
        if (!omittedIds.isEmpty()) {
            throw new AdminException(
                    409,
                    "the gateways " + omittedIds
                            + " may have restarted since they were declared stopped; make sure that"
                            + " all of these are stopped at the same time, and run: modelpool gateways remove "
                            + String.join(" ", omittedIds) + " " + String.join(" ", ids) + " --force");
        }
        return context.updatePolicy(
                        request.author(),
                        "gateways: forced the removal of " + String.join(", ", ids),
                        authority.createForcedRemoval(ids))
                .thenApply(policy -> Map.of("revision", policy.getRevision()));
    }

    private void checkRemovable(String id) {
        LeaseAuthority.GatewayState state = authority
                .findGateway(id)
                .orElseThrow(() -> new AdminException(404, "gateway '" + id + "' is not registered"));
        if (!state.isRemovable()) {
            throw new AdminException(
                    409,
                    "gateway '" + id + "' was heard " + state.silenceNanos() / 1_000_000 + " ms ago; stop it, and wait "
                            + LeaseTiming.LEASE_NANOS / 1_000_000 + " ms for its lease to end");
        }
    }

    @Override
    public void onGatewayDeferred(NodeHello hello) {
        authority.onDeferredHello(hello);
    }

    @Override
    public void onSessionOpened(NodeSession session) {
        if (session.getHello().hasGateway()) {
            sessions.put(session.getHello().getNodeId(), session);
        }
    }

    @Override
    public void onMessage(NodeSession session, NodeMessage message) {
        String clusterId = message.getLease().getPolicyVersion().getClusterId();
        if (!clusterId.isEmpty()
                && !clusterId.equals(context.getPolicy().getSettings().getClusterId())) {
            // The gateway has got that policy since its hello. Its next hello is refused with the cause.
            session.close();
        } else if (message.hasLease() && session.getHello().hasGateway()) {
            authority.onReport(session.getHello().getNodeId(), message.getLease());
        }
    }

    @Override
    public void onSessionClosed(NodeSession session) {
        sessions.remove(session.getHello().getNodeId(), session);
    }

    @Override
    public void onPolicy(PolicySnapshot policy) {
        authority.onPolicy();
    }

    @Override
    public void close() {
        authority.close();
    }

    private void sendReply(String gatewayId, LeaseReplyMessage reply) {
        NodeSession session = sessions.get(gatewayId);
        if (session != null) {
            session.send(ControllerMessage.newBuilder().setLease(reply).build());
        }
    }

    private final class ContextLog implements PolicyLog {
        @Override
        public long getTerm() {
            return context.getTerm();
        }

        @Override
        public Policy getPolicy() {
            return context.getPolicy().getSettings();
        }

        @Override
        public long getLastRevokingRevision() {
            return context.getLastRevokingRevision();
        }

        @Override
        public long getFencedRevision() {
            return context.getFencedRevision();
        }

        @Override
        public void confirmLeadership(Consumer<Boolean> callback) {
            reportOutcome(context.readLinearizable(), callback);
        }

        @Override
        public void updatePolicy(String summary, UnaryOperator<Policy> change, Consumer<Boolean> callback) {
            reportOutcome(context.updatePolicy(Author.SYSTEM, summary, change), callback);
        }

        @Override
        public void commitFencedRevision(long revision, Consumer<Boolean> callback) {
            reportOutcome(context.commitFencedRevision(revision), callback);
        }

        private static void reportOutcome(CompletableFuture<?> operation, Consumer<Boolean> callback) {
            operation.whenComplete((_, failure) -> callback.accept(failure == null));
        }
    }
}
