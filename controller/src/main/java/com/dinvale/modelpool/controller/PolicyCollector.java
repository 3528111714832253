package com.dinvale.modelpool.controller;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.SESSIONS;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyVersion;
import com.dinvale.modelpool.core.policy.GatewayPoll;
import com.dinvale.modelpool.transport.NodeLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Polls the gateways that search for a leader, for a forced restore. Confined to the event loop. */
final class PolicyCollector {

    private final NodeLoop loop;
    private final List<Policy> policies = new ArrayList<>();
    private final Map<String, GatewayPoll.Answer> answersByGateway = new HashMap<>();
    private @Nullable CompletableFuture<GatewayPoll> result;
    private Scheduler.Timer timeout = () -> {};

    PolicyCollector(NodeLoop loop) {
        this.loop = loop;
    }

    /** Completes once every gateway of a policy has answered, or after {@code SESSIONS.policyCollectionTimeout()}. Call it off the loop. */
    CompletableFuture<GatewayPoll> collectPolicies() {
        return loop.callAndWait(() -> {
            if (result == null) {
                policies.clear();
                answersByGateway.clear();
                timeout = loop.schedule(SESSIONS.policyCollectionTimeout().toNanos(), () -> completePoll(true));
                result = new CompletableFuture<>();
            }
            return result;
        });
    }

    /** Requests the policy on {@code connection} and returns true, if a collection runs and lacks the node's revision. */
    boolean claimConnection(NodeConnection connection) {
        if (result == null || connection.getRole() != NodeRole.GATEWAY) {
            return false;
        }
        NodeHello hello = connection.getHello();
        if (hello.getCaughtUp()) {
            answersByGateway.put(
                    hello.getNodeId(), new GatewayPoll.Answer(hello.getNodeId(), connection.getHelloVersion()));
        }
        if (isCollected(connection.getHelloVersion())) {
            completePoll(false);
            return false;
        }
        connection.requestPolicy(policy -> {
            if (!isCollected(PolicyLineage.getVersion(policy))) {
                policies.removeIf(other -> includesVersion(policy, PolicyLineage.getVersion(other)));
                policies.add(policy);
            }
            completePoll(false);
        });
        return true;
    }

    private void completePoll(boolean timedOut) {
        GatewayPoll poll = new GatewayPoll(List.copyOf(policies), List.copyOf(answersByGateway.values()));
        if (result != null
                && (timedOut
                        || policies.stream()
                                .anyMatch(policy -> poll.provesNewest(policy)
                                        && poll.listMissingIds(policy).isEmpty()))) {
            timeout.cancel();
            result.complete(poll);
            result = null;
        }
    }

    private boolean isCollected(PolicyVersion version) {
        return version.getRevision() == 0 || policies.stream().anyMatch(policy -> includesVersion(policy, version));
    }

    private static boolean includesVersion(Policy policy, PolicyVersion version) {
        return policy.getClusterId().equals(version.getClusterId()) && PolicyLineage.includesVersion(policy, version);
    }
}
