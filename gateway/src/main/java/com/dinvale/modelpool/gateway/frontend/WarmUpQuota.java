package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.PeerMessage;
import com.dinvale.modelpool.core.quota.QuotaManager;
import com.dinvale.modelpool.core.quota.TokenCallback;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;

/** The quota managers of two gateways that take requests in turn, so that an aggregator and a lender both run. */
final class WarmUpQuota {
    static final List<String> GATEWAY_IDS = List.of("warm-up-0", "warm-up-1");

    private static final long TICK_NANOS = 100_000_000;

    private final Scheduler scheduler;
    private final List<QuotaManager> managers;
    private int requestCount;

    /** {@code policy} must list {@link #GATEWAY_IDS} as its gateways. */
    WarmUpQuota(Scheduler scheduler, PolicySnapshot policy) {
        this.scheduler = scheduler;
        managers = GATEWAY_IDS.stream()
                .map(id -> new QuotaManager(
                        id, scheduler, () -> Long.MAX_VALUE, peerId -> deliverBatch(GATEWAY_IDS.indexOf(id))))
                .toList();
        for (int index = 0; index < managers.size(); index++) {
            int senderIndex = index;
            managers.get(index).onPolicy(policy, false);
            scheduler.scheduleRepeating(TICK_NANOS, () -> {
                managers.get(senderIndex).onTick();
                deliverBatch(senderIndex);
            });
        }
    }

    void acquireToken(String modelName, TokenCallback callback) {
        managers.get(requestCount++ % managers.size()).acquireToken(modelName, false, callback);
    }

    private void deliverBatch(int senderIndex) {
        int receiverIndex = 1 - senderIndex;
        byte[] message = PeerMessage.newBuilder()
                .setQuota(managers.get(senderIndex).takeBatch(GATEWAY_IDS.get(receiverIndex)))
                .build()
                .toByteArray();
        long nowNanos = scheduler.getNanos();
        try {
            managers.get(receiverIndex)
                    .onPeerMessage(
                            GATEWAY_IDS.get(senderIndex),
                            nowNanos,
                            nowNanos,
                            PeerMessage.parseFrom(message).getQuota());
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError("a serialized message parses", e);
        }
    }
}
