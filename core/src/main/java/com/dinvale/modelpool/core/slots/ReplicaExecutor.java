package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.proto.Completed;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Runs requests in one replica's model process. Callbacks never run during the call that takes or causes them. */
public interface ReplicaExecutor<P> {
    /**
     * Takes ownership of {@code input}. A slot runs one request at a time, and a replica has at most as many unfinished
     * requests, suspended ones included, as the worker has slots.
     */
    Execution execute(int slotIndex, P input, Completion<P> completion);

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

    /** A request between its start and its completion. */
    interface Execution {
        /** Takes the slot from the request, which keeps its work. It may still complete. */
        void suspend();

        /** Continues a suspended request, not necessarily on its previous slot. */
        void resume(int slotIndex);

        /** Stops the request. Its completion, with any status, tells that it no longer needs a slot. */
        void cancel();

        /** Returns the CPU time that the request had received at the last probe, or in all once it has completed. */
        long getCpuNanos();

        /** Whether the request has completed with {@code INVALID_INPUT} because its outputs exceed their limit. */
        default boolean areOutputsTooLarge() {
            return false;
        }
    }

    /** Receives the result of a request, at most once. */
    interface Completion<P> {
        /** Takes ownership of {@code output}, which is present only with status {@code OK}. */
        void complete(Completed.Status status, String errorMessage, @Nullable P output);
    }
}
