package com.dinvale.modelpool.controller;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.SESSIONS;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyVersion;
import com.dinvale.modelpool.core.policy.GatewayPoll;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Polls the gateways and workers that search for a leader, for a forced restore. Confined to the event loop. */
final class PolicyCollector {

    private final Scheduler scheduler;
    private final List<Policy> policies = new ArrayList<>();
    private final Set<GatewayPoll.Answer> answers = new HashSet<>();
    private @Nullable CompletableFuture<GatewayPoll> result;

    PolicyCollector(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /**
     * Completes after {@code SESSIONS.policyCollectionTimeout()}, and never earlier: after a rollback, no policy lists all
     * the nodes that hold a later one.
     */
    CompletableFuture<GatewayPoll> collectPolicies() {
        if (result == null) {
            policies.clear();
            answers.clear();
            CompletableFuture<GatewayPoll> poll = new CompletableFuture<>();
            scheduler.schedule(SESSIONS.policyCollectionTimeout().toNanos(), () -> {
                result = null;
                poll.complete(new GatewayPoll(List.copyOf(policies), List.copyOf(answers)));
            });
            result = poll;
        }
        return result;
    }

    /** Requests the policy on {@code connection} and returns true, if a collection runs and lacks a gateway's revision. */
    boolean claimConnection(NodeConnection connection) {
        if (result == null) {
            return false;
        }
        NodeHello hello = connection.getHello();
        answers.add(new GatewayPoll.Answer(hello.getNodeId(), connection.getHelloVersion(), hello.getCaughtUp()));
        if (connection.getRole() != NodeRole.GATEWAY || isCollected(connection.getHelloVersion())) {
            return false;
        }
        connection.requestPolicy(policy -> {
            // The gateway may have applied another revision since its hello.
            answers.add(new GatewayPoll.Answer(hello.getNodeId(), PolicyLineage.getVersion(policy), false));
            if (!isCollected(PolicyLineage.getVersion(policy))) {
                policies.removeIf(other -> includesVersion(policy, PolicyLineage.getVersion(other)));
                policies.add(policy);
            }
        });
        return true;
    }

    private boolean isCollected(PolicyVersion version) {
        return version.getRevision() == 0 || policies.stream().anyMatch(policy -> includesVersion(policy, version));
    }

    private static boolean includesVersion(Policy policy, PolicyVersion version) {
        return policy.getClusterId().equals(version.getClusterId()) && PolicyLineage.includesVersion(policy, version);
    }
}
