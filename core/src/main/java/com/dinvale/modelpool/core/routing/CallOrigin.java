package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.slots.CpuPressure;

/** Where a call stands in the tree of calls that one client request has caused. */
public final class CallOrigin {
    /** The calls, hedges and retries below one client request. */
    static final int MAX_ATTEMPT_COUNT = 256;

    static final int MAX_DEPTH = 8;

    /** 0 for the client's request. */
    final int depth;

    /** The lowest priority among the models above the call. */
    final Priority maxPriority;

    private final CallOrigin root;
    private int attemptCount;

    /** Creates the origin of a client's request. */
    CallOrigin() {
        root = this;
        depth = 0;
        maxPriority = Priority.CRITICAL;
    }

    /** Creates the origin of a call that a model of {@code parentPriority} makes. */
    CallOrigin(CallOrigin parent, Priority parentPriority) {
        root = parent.root;
        depth = parent.depth + 1;
        maxPriority = parent.lowersPriority(parentPriority) ? parent.maxPriority : parentPriority;
    }

    boolean lowersPriority(Priority modelPriority) {
        return CpuPressure.getPriorityIndex(maxPriority) > CpuPressure.getPriorityIndex(modelPriority);
    }

    boolean tryTakeAttempt() {
        return ++root.attemptCount <= MAX_ATTEMPT_COUNT;
    }
}
