package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.Failure;

/** The router's side of one {@link InferenceCall}. No method has an effect after the terminal reply. */
public interface CallHandle<P> {
    /** Takes ownership of {@code inputs} and dispatches them. Allowed once, after {@link InferenceCall#onAdmitted}. */
    void submitInputs(P inputs);

    /** Ends the call through {@link InferenceCall#onFailure}, because its tensors are invalid. */
    void rejectInputs(Failure failure);

    /** The caller has disconnected; the call gets no further callback. */
    void cancel();
}
