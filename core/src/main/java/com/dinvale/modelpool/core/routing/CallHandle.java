package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.Failure;

/** The router's side of one {@link InferenceCall}. No method has an effect after the terminal reply. */
public interface CallHandle<P> {
    /** Takes ownership of {@code inputs} and dispatches them. Allowed once, after {@link InferenceCall#onAdmitted}. */
    void submitInputs(P inputs);

    /** Ends the call through {@link InferenceCall#onFailure}, because its tensors are invalid. */
    void rejectInputs(Failure failure);

    /** Lets the workers send results of up to {@code resultBytes}. */
    default void grantResultCredit(int resultBytes) {}

    /** Frees the inputs, so that a result that is ready finds a buffer. The call then fails if that result is lost. */
    default void releaseInputs() {}

    /** The caller has disconnected; the call gets no further callback. */
    void cancel();
}
