package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the quota tokens that one model's incomplete bodies hold, because a token cannot be given back. A call without
 * a permit sends its body first and is admitted at its last byte. Confined to the routing loop.
 */
final class UploadPermits {
    /** Senders that stall together take this share of the gateway's part of the burst. */
    private static final double BURST_SHARE = 0.5;

    /** The permit of a body that never completed is withheld for so long that such bodies use this share of the rate. */
    private static final double MAX_WASTED_RATE_SHARE = 0.01;

    private static final double MAX_WITHHOLDING_SECONDS = 3600;

    /** When each withheld permit becomes available again, in order. */
    private final Queue<Long> withheldUntilNanos = new ArrayDeque<>(1);

    private int heldCount;
    private @Nullable Failure lastRefusal;
    private Caller refusedCaller = Caller.ANONYMOUS;
    private long lastRefusalNanos;

    private static int getPermitCount(ModelPolicy model, int gatewayCount) {
        return (int) Math.max(1, BURST_SHARE * model.getQuotaBurst() / gatewayCount);
    }

    boolean tryAcquire(ModelPolicy model, int gatewayCount, long nowNanos) {
        while (!withheldUntilNanos.isEmpty() && nowNanos - withheldUntilNanos.element() >= 0) {
            withheldUntilNanos.remove();
        }
        if (heldCount + withheldUntilNanos.size() >= getPermitCount(model, gatewayCount)) {
            return false;
        }
        heldCount++;
        return true;
    }

    /** The body is complete, or its call took no token. */
    void release() {
        heldCount--;
    }

    /** The call has ended with a token but without its body. */
    void withhold(ModelPolicy model, int gatewayCount, long nowNanos) {
        heldCount--;
        double seconds =
                getPermitCount(model, gatewayCount) / (MAX_WASTED_RATE_SHARE * model.getQuotaRate() / gatewayCount);
        withheldUntilNanos.add(nowNanos + (long) (Math.min(seconds, MAX_WITHHOLDING_SECONDS) * 1e9));
    }

    void recordQuotaRefusal(Caller caller, Failure refusal, long nowNanos) {
        refusedCaller = caller;
        lastRefusal = refusal;
        lastRefusalNanos = nowNanos;
    }

    /** Returns a quota refusal of {@code caller} whose pushback has not passed, which also answers a call without a permit; else null. */
    @Nullable
    Failure findRecentRefusal(Caller caller, long nowNanos) {
        return lastRefusal != null
                        && caller.equals(refusedCaller)
                        && nowNanos - lastRefusalNanos < TimeUnit.MILLISECONDS.toNanos(lastRefusal.retryAfterMillis())
                ? lastRefusal
                : null;
    }
}
