package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.slots.CpuPressure;
import org.jspecify.annotations.Nullable;

/** Where a call stands in the tree of calls that one client request has caused. */
public final class CallOrigin {
    /** The calls, hedges and retries below one client request. */
    static final int MAX_ATTEMPT_COUNT = 256;

    static final int MAX_DEPTH = 8;

    /** A request that waits on a replica of {@code digest} for this call. */
    private record Ancestor(
            String modelName, String digest, @Nullable Ancestor parent) {}

    /** 0 for the client's request. */
    final int depth;

    /** The lowest priority among the models above the call. */
    final Priority maxPriority;

    private final CallOrigin root;

    /** Null for the client's request. */
    private final @Nullable Ancestor parent;

    private int attemptCount;

    /** Creates the origin of a client's request. */
    CallOrigin() {
        root = this;
        parent = null;
        depth = 0;
        maxPriority = Priority.CRITICAL;
    }

    /** Creates the origin of a call that a replica of {@code parentModel} with {@code parentDigest} makes. */
    CallOrigin(CallOrigin parentOrigin, ModelPolicy parentModel, String parentDigest) {
        root = parentOrigin.root;
        parent = new Ancestor(parentModel.getName(), parentDigest, parentOrigin.parent);
        depth = parentOrigin.depth + 1;
        maxPriority = parentOrigin.lowersPriority(parentModel.getPriority())
                ? parentOrigin.maxPriority
                : parentModel.getPriority();
    }

    /** Returns whether the call may need a replica on which a request above it waits. An empty {@code digest} stands for any. */
    boolean closesCycle(String modelName, String digest) {
        for (Ancestor ancestor = parent; ancestor != null; ancestor = ancestor.parent) {
            if (ancestor.modelName.equals(modelName) && (digest.isEmpty() || ancestor.digest.equals(digest))) {
                return true;
            }
        }
        return false;
    }

    boolean lowersPriority(Priority modelPriority) {
        return CpuPressure.getPriorityIndex(maxPriority) > CpuPressure.getPriorityIndex(modelPriority);
    }

    boolean tryTakeAttempt() {
        return ++root.attemptCount <= MAX_ATTEMPT_COUNT;
    }
}
