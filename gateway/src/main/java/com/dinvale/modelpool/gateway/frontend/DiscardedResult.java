package com.dinvale.modelpool.gateway.frontend;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A result that found no buffer, and whose request waits to be executed again. Only the last repeat reserves a buffer,
 * because buffers that stay empty meanwhile displace further results (journal/bugs/waiting-results-discarded.md).
 */
final class DiscardedResult {
    /**
     * The largest result fits beside this many inputs, and replaces its own. A call waits only behind at most these, so the
     * newest waiting call can always finish, and then the one before it.
     */
    static final long MAX_INPUT_BYTES = 15 << 20;

    /** The discarded results of one model. Thread-safe. */
    static final class Totals {
        private final AtomicLong inputBytes = new AtomicLong();
        private final AtomicLong repeatingBytes = new AtomicLong();

        long getInputBytes() {
            return inputBytes.get();
        }
    }

    private final Totals totals;
    private final long inputBytes;
    private final long resultBytes;
    private boolean repeating;

    private DiscardedResult(Totals totals, long inputBytes, long resultBytes) {
        this.totals = totals;
        this.inputBytes = inputBytes;
        this.resultBytes = resultBytes;
    }

    /** Returns null if too many inputs of the model are waiting. */
    static @Nullable DiscardedResult tryCreate(Totals totals, long inputBytes, long resultBytes) {
        if (totals.inputBytes.getAndAdd(inputBytes) > MAX_INPUT_BYTES) {
            totals.inputBytes.addAndGet(-inputBytes);
            return null;
        }
        return new DiscardedResult(totals, inputBytes, resultBytes);
    }

    long getInputBytes() {
        return inputBytes;
    }

    long getResultBytes() {
        return resultBytes;
    }

    /** Returns whether {@code memory} now has room for the result, beside the others that are being computed again. */
    boolean tryStartRepeat(CallMemory memory) {
        repeating = memory.hasRoom(totals.repeatingBytes.addAndGet(repeating ? 0 : resultBytes));
        if (!repeating) {
            totals.repeatingBytes.addAndGet(-resultBytes);
        }
        return repeating;
    }

    void release() {
        totals.inputBytes.addAndGet(-inputBytes);
        totals.repeatingBytes.addAndGet(repeating ? -resultBytes : 0);
    }
}
