package com.dinvale.modelpool.gateway;

import com.dinvale.modelpool.api.Failure;
import io.netty.buffer.ByteBuf;

/**
 * One inference request, implemented by a protocol front end. Confined to the gateway's event loop. It gets exactly one
 * {@link #onResult} or {@link #onFailure}, unless it is cancelled first.
 */
public interface InferenceCall {
    String getModelName();

    /** Returns the version as the caller sent it: empty for any approved digest, or a digest. */
    String getModelVersion();

    /** Returns when the request arrived, on the gateway's scheduler. */
    long getArrivalNanos();

    /** Returns the caller's timeout, counted from arrival, or {@link Long#MAX_VALUE} if it set none. */
    long getTimeoutNanos();

    /**
     * The request is admitted. The front end now decodes the tensors and, during this call or later, calls
     * {@link CallHandle#submitInputs} or {@link CallHandle#rejectInputs}.
     */
    void onAdmitted(CallHandle handle);

    /** Delivers the output {@code TensorBatch}. The front end must retain {@code outputs} to use it after returning. */
    void onResult(String digest, ByteBuf outputs);

    void onFailure(Failure failure);
}
