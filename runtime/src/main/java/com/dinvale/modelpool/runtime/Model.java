package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.tensor.Tensor;
import java.util.List;

/** A loaded model. The thread of every slot calls it, concurrently. */
interface Model {
    Signature getSignature();

    /**
     * Computes on the calling thread, and passes the outputs to {@code sink} once. The inputs match the signature; if
     * their values are wrong, it throws {@code InvalidInputException}.
     */
    void runInference(List<Tensor> inputs, OutputSink sink);

    /** Returns inputs that match the signature. */
    List<Tensor> createWarmUpInputs();

    /** Returns how long after the hand-over of its artifact the model is ready at the earliest. */
    default long getMinLoadNanos() {
        return 0;
    }

    /** Returns how long after its arrival a request is answered at the earliest. */
    default long getMinServiceNanos() {
        return 0;
    }

    /** Receives outputs that are valid only during the call. */
    interface OutputSink {
        void writeOutputs(List<Tensor> outputs);
    }
}
