package com.dinvale.modelpool.controller;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.RecentPolicies;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.transport.link.Link;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Encodes the update from a node's revision to the current policy, once for all nodes at that revision. */
final class PolicyPublisher {
    /** Gateways that start within this time share one encoding of the whole policy, and then get a difference. */
    private static final long LARGE_UPDATE_LIFETIME_NANOS = 5_000_000_000L;

    /** An update to {@code revision}, which is being encoded off the event loop. */
    record LargeUpdate(long revision, long startNanos, CompletableFuture<PolicySnapshot.SplitUpdate> content) {}

    private record FrameKey(long baseRevision, boolean compatible) {}

    private final RecentPolicies recentPolicies;
    private final Map<FrameKey, ByteBuf> updatesByBase = new HashMap<>();
    private final Map<Long, LargeUpdate> largeUpdatesByBase = new HashMap<>();
    private PolicySnapshot policy;

    PolicyPublisher(PolicySnapshot policy, RecentPolicies recentPolicies) {
        this.policy = policy;
        this.recentPolicies = recentPolicies;
    }

    void setPolicy(PolicySnapshot next) {
        policy = next;
        releaseFrames();
    }

    void releaseFrames() {
        updatesByBase.values().forEach(ByteBuf::release);
        updatesByBase.clear();
    }

    void expireLargeUpdates(long nowNanos) {
        largeUpdatesByBase.values().removeIf(update -> nowNanos - update.startNanos() > LARGE_UPDATE_LIFETIME_NANOS);
    }

    PolicySnapshot getPolicy() {
        return policy;
    }

    boolean isLarge(long baseRevision) {
        return policy.hasLargeUpdate(recentPolicies.findPolicy(baseRevision));
    }

    /** Returns a difference if {@code baseRevision} is recent, and otherwise the whole policy. Release 0.4.0 needs {@code compatible}. */
    ByteBuf getUpdateFrame(long baseRevision, boolean compatible) {
        PolicySnapshot base = recentPolicies.findPolicy(baseRevision);
        return updatesByBase.computeIfAbsent(
                new FrameKey(base.getRevision(), compatible),
                _ -> Link.encodeFrame(ControllerMessage.newBuilder()
                        .setPolicyUpdate(compatible ? policy.createUpdate(base) : policy.createUpdate(base, false))
                        .build()));
    }

    /** As {@link #getUpdateFrame}, but the update may lead to an earlier revision than the current one. */
    LargeUpdate getLargeUpdate(long baseRevision, long nowNanos) {
        PolicySnapshot base = recentPolicies.findPolicy(baseRevision);
        PolicySnapshot target = policy;
        return largeUpdatesByBase.compute(
                base.getRevision(),
                (_, known) -> known != null
                                && known.revision() > baseRevision
                                && !target.hasLargeUpdate(recentPolicies.findPolicy(known.revision()))
                        ? known
                        : new LargeUpdate(
                                target.getRevision(),
                                nowNanos,
                                CompletableFuture.supplyAsync(
                                        () -> target.createSplitUpdate(base), Thread::startVirtualThread)));
    }
}
