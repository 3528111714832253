package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.runtime.ModelProtocol.Suspension;
import io.netty.buffer.ByteBuf;
import java.util.BitSet;

/** A thread of a model process that runs requests, and the connection from which it reads them. */
final class RequestThread {
    /** {@code IDLE <-> RUNNING <-> SUSPENDED}; a request that ignores its cancellation leaves the thread detached. */
    enum State {
        IDLE,
        RUNNING,
        SUSPENDED,
        /** Its request waits for other models, and holds no slot. */
        WAITING,
        /** It runs only on idle slots, at the lowest priority, and exits when its request ends. */
        DETACHED
    }

    final int threadId;
    final ModelConnection connection;
    State state = State.IDLE;
    /** That of the model of its current or last request. */
    Suspension suspension = Suspension.SIGNAL;

    /** The slots of its current or last request. */
    BitSet slotIndexes = new BitSet();

    /** Counts its requests, as the thread itself does. */
    long requestNumber;

    /** The slots to whose CPUs it is bound; empty if it may use every CPU. */
    BitSet boundSlots = new BitSet();

    RequestThread(int threadId, int slotIndex, ModelConnection connection) {
        this.threadId = threadId;
        slotIndexes.set(slotIndex);
        this.connection = connection;
    }

    /** Writes what names its current request in a control frame. */
    ByteBuf writeRequestId(ByteBuf target) {
        return target.writeInt(threadId).writeLong(requestNumber);
    }
}
