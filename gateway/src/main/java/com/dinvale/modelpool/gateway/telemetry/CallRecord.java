package com.dinvale.modelpool.gateway.telemetry;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import org.jspecify.annotations.Nullable;

/**
 * An inference call at its terminal reply. It has no payload and no key.
 *
 * @param modelName as the caller sent it; empty if the call ended before that
 * @param model null if the pool has no such model
 * @param reason null for a result
 * @param digest empty without a result
 * @param traceParent the caller's W3C Trace Context header; like {@code traceState}, it is unchecked
 */
public record CallRecord(
        String modelName,
        @Nullable ModelPolicy model,
        Caller caller,
        String requestId,
        @Nullable Reason reason,
        String digest,
        long requestBytes,
        long durationNanos,
        RequestTrace trace,
        @Nullable String traceParent,
        @Nullable String traceState) {
    String getOutcome() {
        return reason == null ? "result" : reason.getOutcome().getHeaderValue();
    }
}
