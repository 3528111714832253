package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.proto.Completed;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Runs requests in one replica's model process. Callbacks never run during the call that takes them. */
public interface ReplicaExecutor<P> {
    /** Takes ownership of {@code input}. A slot runs one request at a time. */
    void execute(int slotIndex, P input, Completion<P> completion);

    /** Runs {@code onReply} after a round trip through the model process, and never if the process does not answer. */
    void probe(Runnable onReply);

    /** Names the slots that only this replica uses, whenever they change. */
    default void setExclusiveSlots(BitSet slotIndexes) {}

    /** Receives the result of a request, at most once. */
    interface Completion<P> {
        /** Takes ownership of {@code output}, which is present only with status {@code OK}. */
        void complete(Completed.Status status, String errorMessage, @Nullable P output);
    }
}
