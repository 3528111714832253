package com.dinvale.modelpool.controller;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.SESSIONS;

import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.controller.service.LeaderContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices when a majority of the controllers has returned with old disks: a registered gateway then holds a revision that
 * the leader's log lacks. That leader must stop, or it would give the lost revisions to other policies, and so bring back
 * revoked digests. Lives for one term, and is confined to the event loop.
 */
final class RollbackDetector {

    private static final Logger LOG = LoggerFactory.getLogger(RollbackDetector.class);

    private final LeaderContext context;
    private final Runnable rollbackHandler;
    private final Set<String> confirmedIds = new HashSet<>();
    private final CompletableFuture<Void> firstCheck = new CompletableFuture<>();
    private String cause = "";

    RollbackDetector(LeaderContext context, Runnable rollbackHandler) {
        this.context = context;
        this.rollbackHandler = rollbackHandler;
        long timeoutNanos = context.getPolicy().getPolicy().getGatewaysCount() == 0
                ? 0
                : SESSIONS.gatewayConnectTimeout().toNanos();
        context.getScheduler().schedule(timeoutNanos, () -> firstCheck.complete(null));
    }

    /** Completes once a majority of the gateways has shown its revision, or has had time to. Writes wait for that. */
    CompletableFuture<Void> awaitFirstCheck() {
        return firstCheck;
    }

    /** Returns why this leader does nothing; empty unless a rollback is proven. */
    String getCause() {
        return cause;
    }

    void recordHello(NodeHello hello, long revision) {
        List<GatewayMember> gateways = context.getPolicy().getPolicy().getGatewaysList();
        if (!cause.isEmpty()
                || !hello.hasGateway()
                || gateways.stream().noneMatch(member -> member.getId().equals(hello.getNodeId()))) {
            return;
        }
        if (revision <= context.getPolicy().getRevision()) {
            confirmedIds.add(hello.getNodeId());
            if (2 * confirmedIds.size() > gateways.size()) {
                firstCheck.complete(null);
            }
            return;
        }
        // The read fails if the revision comes from a newer leader.
        context.readLinearizable().thenAccept(policy -> {
            if (cause.isEmpty() && revision > policy.getRevision()) {
                cause = "the controllers have lost changes: " + hello.getNodeId() + " has revision " + revision
                        + ", and their log only " + policy.getRevision()
                        + "; to continue with the gateways' policy, run: modelpool snapshot restore --force";
                LOG.error("{}", cause);
                rollbackHandler.run();
                firstCheck.complete(null);
            }
        });
    }
}
