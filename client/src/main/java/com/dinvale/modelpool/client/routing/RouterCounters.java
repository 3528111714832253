package com.dinvale.modelpool.client.routing;

import java.util.concurrent.atomic.LongAdder;

/** Totals over the inference calls of a {@link GatewayRouter}. Thread-safe. */
public final class RouterCounters {
    public final LongAdder calls = new LongAdder();
    public final LongAdder attempts = new LongAdder();
    /** Attempts for a request that another gateway may have admitted. */
    public final LongAdder duplicates = new LongAdder();
    /** Calls that ended without a reply from a gateway. */
    public final LongAdder localReplies = new LongAdder();

    /** The bodies of the attempts. */
    public final LongAdder requestBytes = new LongAdder();
    /** The part of them that a caller with a zone sent to a gateway outside of it. */
    public final LongAdder crossZoneRequestBytes = new LongAdder();
}
