package com.dinvale.modelpool.worker;

import com.dinvale.modelpool.api.proto.NodeMessage;

/** Adds a worker's mean number of busy slots to some of its heartbeats, which costs the leader no further message. */
final class BusySlotsMeter {
    private static final long PERIOD_NANOS = 2_000_000_000;

    private long sampleNanos;
    private long sampleServiceNanos;

    BusySlotsMeter(long nowNanos) {
        sampleNanos = nowNanos;
    }

    /** {@code totalServiceNanos} is the slot time of all requests that have ended. */
    NodeMessage.Builder createHeartbeat(long nowNanos, long totalServiceNanos) {
        NodeMessage.Builder heartbeat = NodeMessage.newBuilder();
        if (nowNanos - sampleNanos >= PERIOD_NANOS) {
            heartbeat.setBusySlots((float) (totalServiceNanos - sampleServiceNanos) / (float) (nowNanos - sampleNanos));
            sampleNanos = nowNanos;
            sampleServiceNanos = totalServiceNanos;
        }
        return heartbeat;
    }
}
