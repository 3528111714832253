package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.proto.Dispatch;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs one replica's requests. The unit of execution is a batch of requests on a set of slots: it starts, is suspended,
 * resumes and completes as a whole (journal/executor-interface.md). Callbacks never run during the call that takes or
 * causes them. Neither side modifies a {@link BitSet} or a list that it has passed to the other.
 */
public interface ReplicaExecutor<P> {
    /**
     * Takes ownership of {@code inputs}, which are at most {@link #getMaxBatchSize}. A slot runs one batch at a time, and
     * a replica has at most as many unfinished batches as the worker has slots, besides those that have called models.
     */
    Execution execute(BitSet slotIndexes, List<P> inputs, Completion<P> completion);

    /**
     * Returns false while its process can hold no further batch, such as when other replicas' batches have all threads. When that ends other than by a
     * completion, the scheduler's {@code applyChanges} must follow.
     */
    default boolean canStartBatch() {
        return true;
    }

    /** Returns how many slots a batch needs. It gets fewer only if the replica may not use that many. */
    default int getSlotsPerBatch() {
        return 1;
    }

    default int getMaxBatchSize() {
        return 1;
    }

    /**
     * Returns whether {@code other} may be in the batch that begins with {@code first}, which then has {@code batchSize}
     * requests. Takes ownership of neither.
     */
    default boolean canJoin(P first, P other, int batchSize) {
        return true;
    }

    /** Runs {@code onReply} after a round trip through the model process, and never if the process does not answer. */
    void probe(Runnable onReply);

    /** Names the slots that only this replica uses, whenever they change. */
    default void setExclusiveSlots(BitSet slotIndexes) {}

    /** Returns whether the process has work that holds no slot, such as a request that ignores its cancellation. */
    default boolean needsIdleSlots() {
        return false;
    }

    /** Names the slots on which such work may run, after every change of an occupant. */
    default void setIdleSlots(BitSet slotIndexes) {}

    /** A batch between its start and its completion. */
    interface Execution {
        /** Takes all slots from the batch, which keeps its work. It may still complete. */
        void suspend();

        /** Continues a suspended batch, not necessarily on its previous slots. */
        void resume(BitSet slotIndexes);

        /** No request of the batch is needed any longer. The completion tells that it no longer needs its slots. */
        void cancel();

        /**
         * Returns the CPU time that the batch had received at the last probe, or in all once it has completed. For a
         * model that delegates its work or only waits, it is the time for which that has gone on.
         */
        long getProgressNanos();
    }

    /** Receives the end of a batch, at most once. */
    interface Completion<P> {
        /** {@code outcomes} has one element for each input, in the same order. Takes ownership of their outputs. */
        void complete(List<RequestOutcome<P>> outcomes, ExecutionTime time);

        /**
         * The batch consists from now on only of its request {@code keptIndex}. {@code finished} has the outcomes of some
         * requests before that one, from the first. The remaining requests will have none.
         */
        default void split(List<RequestOutcome<P>> finished, int keptIndex) {
            throw new UnsupportedOperationException("this batch cannot be split");
        }

        /** Returns the dispatch of the batch's request {@code index}. */
        default Dispatch getDispatch(int index) {
            return Dispatch.getDefaultInstance();
        }

        /**
         * The batch, which has one request, gives up its slots without a {@link Execution#suspend}. Once {@code receiver}
         * has the outcome of each call, which a cancellation brings about at once, the batch is resumed. Takes ownership of
         * the inputs, and {@code receiver} of the outputs.
         *
         * @param maxBatchCount how many batches the replica can hold, waiting ones included
         */
        default void callModels(
                List<ModelCall<P>> calls, int maxBatchCount, Consumer<List<RequestOutcome<P>>> receiver) {
            throw new UnsupportedOperationException("this batch cannot call a model");
        }
    }

    /** A request's call to another model. {@code version} is empty for any. */
    record ModelCall<P>(String model, String version, P inputs) {}
}
