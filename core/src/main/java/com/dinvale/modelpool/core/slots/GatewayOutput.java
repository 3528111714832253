package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import org.jspecify.annotations.Nullable;

/** The sending half of a worker's link to one gateway. */
public interface GatewayOutput<P> {
    /** Takes ownership of {@code payload}. */
    void send(WorkerMessage message, @Nullable P payload);

    /** Returns false for a gateway's further links, on which replica tables could overtake one another. */
    default boolean carriesTables() {
        return true;
    }

    /** Returns whether results wait for the network, so that more of them would only fill the worker's memory. */
    default boolean isBackedUp(Priority priority) {
        return false;
    }
}
