package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import java.util.List;

/** A loaded model. Every request thread calls it, concurrently. */
interface Model {
    Signature getSignature();

    /** Returns whether it gets any inputs, whatever its signature says. */
    default boolean checksOwnInputs() {
        return false;
    }

    /** Returns whether {@code batching} may join its requests. */
    default boolean allowsJoining() {
        return true;
    }

    /** Returns how many batches it can hold at once. */
    default int getMaxBatchCount() {
        return Integer.MAX_VALUE;
    }

    /**
     * Computes on the calling thread, and passes the outputs to {@code sink} once: at least those
     * that {@code request} names, or all if it names none. The inputs match the signature; if
     * their values are wrong, it throws {@code InvalidInputException}. It ends as soon as it can once {@code control} is cancelled.
     */
    void runInference(TensorBatch request, RequestControl control, OutputSink sink);

    /**
     * Gives each of {@code members} its outcome, in any order. Their inputs match the signature. An exception fails all
     * of them.
     */
    default void runBatch(List<BatchMember> members, RequestControl control) {
        for (int index = 0; index < members.size(); index++) {
            members.get(index).runAlone(this, control);
        }
    }

    /** Precedes the requests of a batch, on their thread. */
    default void beginBatch(RequestControl control) {}

    /** Follows every {@link #beginBatch}. */
    default void endBatch(RequestControl control) {}

    /** Returns how other processes have lately spent the time for which they computed its requests. */
    default ProgramMeter.Shares getDelegatedShares() {
        return ProgramMeter.Shares.NONE;
    }

    /** Returns inputs that match the signature. */
    List<Tensor> createWarmUpInputs();

    /** Returns the threads of this process that compute for requests besides the calling ones. */
    default List<Integer> getHelperThreadIds() {
        return List.of();
    }

    /** Follows the warm-up, and precedes the first request. */
    default void finishLoad() {}

    /** Frees the memory of a model in a shared process. No request runs, and none follows. */
    default void unloadModel() {
        throw new UnsupportedOperationException("only the exit of its process frees this model");
    }

    /** Returns how long after the hand-over of its artifact the model is ready at the earliest. */
    default long getMinLoadNanos() {
        return 0;
    }

    default ModelProtocol.Suspension getSuspension() {
        return ModelProtocol.Suspension.SIGNAL;
    }

    /** Receives outputs that are valid only during the call. */
    interface OutputSink {
        void writeOutputs(List<Tensor> outputs, byte[] parameterRecords);
    }
}
