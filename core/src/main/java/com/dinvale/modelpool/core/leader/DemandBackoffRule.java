package com.dinvale.modelpool.core.leader;

import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.DemandBackoff;
import com.dinvale.modelpool.api.proto.NodeMessage;

/**
 * Decides when a gateway must report its demand less often (journal/demand-backoff.md). It applies when a report arrives, because
 * an answer after its wait in the queue would come too late to keep that queue short.
 */
public final class DemandBackoffRule {
    public static final ControllerMessage REQUEST = ControllerMessage.newBuilder()
            .setDemandBackoff(DemandBackoff.getDefaultInstance())
            .build();

    /** Two periods of the gateways' demand reports. Reports that wait longer arrive faster than they are applied. */
    private static final long MAX_QUEUE_DELAY_NANOS = 100_000_000;

    private DemandBackoffRule() {}

    /** {@code queueDelayNanos} is the age of the oldest message in the leader's queue. */
    public static boolean needsBackoff(NodeMessage message, long queueDelayNanos) {
        return queueDelayNanos > MAX_QUEUE_DELAY_NANOS
                && message.getDemandReport().getIntervalNanos() > 0;
    }
}
