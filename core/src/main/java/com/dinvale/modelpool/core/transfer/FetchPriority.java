package com.dinvale.modelpool.core.transfer;

import com.dinvale.modelpool.api.proto.Priority;

/** The order in which fetches get link time, first to last. */
public enum FetchPriority {
    CRITICAL(Priority.CRITICAL),
    STANDARD(Priority.STANDARD),
    BULK(Priority.BULK),
    /** No replica waits for the fetch. */
    PREFETCH(Priority.BULK);

    private final Priority modelPriority;

    FetchPriority(Priority modelPriority) {
        this.modelPriority = modelPriority;
    }

    public static FetchPriority of(Priority modelPriority, boolean prefetch) {
        return switch (modelPriority) {
            case CRITICAL -> CRITICAL;
            case BULK -> prefetch ? PREFETCH : BULK;
            default -> STANDARD;
        };
    }

    public Priority getModelPriority() {
        return modelPriority;
    }

    public boolean outranks(FetchPriority other) {
        return compareTo(other) < 0;
    }
}
