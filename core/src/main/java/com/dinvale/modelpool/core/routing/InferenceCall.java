package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Failure;
import org.jspecify.annotations.Nullable;

/**
 * One inference request, as its sender presents it to the {@link Router}. It gets exactly one {@link #onResult} or
 * {@link #onFailure}, unless it is cancelled first.
 *
 * @param <P> payloads: input and output tensors
 */
public interface InferenceCall<P> {
    String getModelName();

    /** Returns the requested digest, or an empty string for any approved one. */
    String getModelVersion();

    /** Whether the sender has also sent the request to another gateway, so that it may use only spare quota. */
    default boolean isDuplicate() {
        return false;
    }

    default Caller getCaller() {
        return Caller.ANONYMOUS;
    }

    /** Returns null for a client's request. */
    default @Nullable CallOrigin getOrigin() {
        return null;
    }

    /** Returns why the sender may not call {@code modelName} with {@code inputBytes}, or null if it may. */
    default @Nullable Failure checkAccess(String modelName, int inputBytes) {
        return null;
    }

    /**
     * Claims memory for a call that this one makes to {@code modelName}. {@code onGranted} runs later, if at all. Returns
     * the action that frees the memory, or stops waiting for it, which any thread may run.
     */
    default Runnable claimBuffer(String modelName, int byteCount, boolean critical, Runnable onGranted) {
        throw new UnsupportedOperationException("this call has no memory for calls of its own");
    }

    long getArrivalNanos();

    /** Returns the caller's timeout, counted from arrival, or {@link Long#MAX_VALUE} if it set none. */
    long getTimeoutNanos();

    /** The caller must now, or later, call {@link CallHandle#submitInputs} or {@link CallHandle#rejectInputs}. */
    void onAdmitted(CallHandle<P> handle);

    /** Returns the size of the largest result that needs no {@link #onResultReady}, or 0 for any size. */
    default int getResultCreditBytes() {
        return 0;
    }

    /** A worker holds a result until the caller has a buffer for it and calls {@link CallHandle#grantResultCredit}. */
    default void onResultReady(int resultBytes) {}

    /** {@code outputs} is valid only during this call. */
    void onResult(String digest, P outputs, CallTrace trace);

    void onFailure(Failure failure, CallTrace trace);
}
