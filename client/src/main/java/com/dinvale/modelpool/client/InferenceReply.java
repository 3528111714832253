package com.dinvale.modelpool.client;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.util.List;

/** The one terminal reply of a call. */
public sealed interface InferenceReply {
    /** The outputs of the model with the approved {@code digest}. */
    record Result(String digest, List<Tensor> outputs) implements InferenceReply {
        /** Returns where the request ran and for how long, or {@link RequestTrace#NONE} if the gateway did not say. */
        public RequestTrace getTrace() {
            return outputs instanceof TracedOutputs traced ? traced.trace : RequestTrace.NONE;
        }
    }

    /** The request was refused and never executed. Do not repeat it before {@link Failure#retryAfterMillis}. */
    record Overload(Failure failure) implements InferenceReply {}

    /** There is no result by the deadline; the request may have been executed. Use {@link Failure#fallback}. */
    record Fallback(Failure failure) implements InferenceReply {}
}
