package com.dinvale.modelpool.gateway;

import com.dinvale.modelpool.api.Failure;
import io.netty.buffer.ByteBuf;

/** The backend's side of one {@link InferenceCall}. Every method is harmless after the terminal reply. */
public interface CallHandle {
    /** Takes ownership of the input {@code TensorBatch} and dispatches it. */
    void submitInputs(ByteBuf inputs);

    /** Ends the call through {@link InferenceCall#onFailure}, because its tensors are invalid. */
    void rejectInputs(Failure failure);

    /** The caller has gone; the call gets no further callback. */
    void cancel();
}
