package com.dinvale.modelpool.core.transfer;

import com.dinvale.modelpool.api.proto.Priority;

/** The order in which fetches get permits and link time. */
public final class TransferPriorities {
    private TransferPriorities() {}

    /** Returns a rank that is lower for a priority that goes first. */
    public static int getRank(Priority priority) {
        return switch (priority) {
            case CRITICAL -> 0;
            case BULK -> 2;
            default -> 1;
        };
    }
}
