package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.proto.WorkerMessage;
import org.jspecify.annotations.Nullable;

/** The sending half of a worker's link to one gateway. */
public interface GatewayOutput<P> {
    /** Takes ownership of {@code payload}. */
    void send(WorkerMessage message, @Nullable P payload);
}
