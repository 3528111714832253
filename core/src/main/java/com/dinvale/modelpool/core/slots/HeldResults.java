package com.dinvale.modelpool.core.slots;

import java.util.HashMap;
import java.util.Map;

/** Counts the bytes of the results that wait on a worker for their gateway's credit, by model. */
final class HeldResults {
    /** One model alone may hold half of this, and each further one half of the rest. */
    private static final long LIMIT_BYTES = 256 << 20;

    private final Map<String, Long> bytesByModel = new HashMap<>();
    private long totalBytes;

    void addBytes(String model, long change) {
        totalBytes += change;
        bytesByModel.merge(model, change, Long::sum);
        bytesByModel.remove(model, 0L);
    }

    /** Whether {@code model} must start no attempt until a gateway has taken some of its results. */
    boolean isAtLimit(String model) {
        return totalBytes > LIMIT_BYTES / 2
                && bytesByModel.containsKey(model)
                && bytesByModel.get(model) + totalBytes > LIMIT_BYTES;
    }
}
