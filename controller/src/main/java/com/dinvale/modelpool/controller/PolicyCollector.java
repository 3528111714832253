package com.dinvale.modelpool.controller;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.transport.NodeLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Collects the newest policy of each cluster from the gateways that search for a leader. A change is acknowledged only once gateways have applied it. Confined to the event loop. */
final class PolicyCollector {
    /** In this time a gateway dials each of five controllers, even if four of them do not answer. */
    private static final long COLLECTION_NANOS = 7_000_000_000L;

    private final NodeLoop loop;
    private final Map<String, Policy> policiesByCluster = new HashMap<>();
    private int collectionCount;

    PolicyCollector(NodeLoop loop) {
        this.loop = loop;
    }

    /** Returns the policies by cluster id. Blocks, so it must be called off the loop. */
    Map<String, Policy> collectPolicies() {
        CompletableFuture<Map<String, Policy>> result = new CompletableFuture<>();
        loop.execute(() -> {
            if (collectionCount++ == 0) {
                policiesByCluster.clear();
            }
            loop.schedule(COLLECTION_NANOS, () -> {
                collectionCount--;
                result.complete(Map.copyOf(policiesByCluster));
            });
        });
        return result.join();
    }

    /** Takes over {@code connection} and returns true, if a collection runs and lacks the node's revision. */
    boolean claimConnection(NodeConnection connection) {
        if (collectionCount == 0
                || connection.getRole() != NodeRole.GATEWAY
                || connection.getPolicyRevision()
                        <= getRevision(connection.getHello().getClusterId())) {
            return false;
        }
        connection.requestPolicy(policy -> {
            if (policy.getRevision() > getRevision(policy.getClusterId())) {
                policiesByCluster.put(policy.getClusterId(), policy);
            }
        });
        return true;
    }

    private long getRevision(String clusterId) {
        return policiesByCluster
                .getOrDefault(clusterId, Policy.getDefaultInstance())
                .getRevision();
    }
}
