package com.dinvale.modelpool.controller.admin;

/** When and where the decision of a write runs. Decisions run one at a time, and are committed in that order. */
public enum WriteMode {
    /**
     * On the event loop, as soon as the earlier decisions have run, so that concurrent writes share their round trips and
     * syncs. The decision must read nothing but the state that it is given, which may not be committed yet.
     */
    PIPELINED,

    /** On the event loop, once the services have seen every earlier write. Later decisions wait for its commit. */
    EXCLUSIVE,

    /** As {@link #EXCLUSIVE}, but off the event loop, for a decision whose cost grows with the pool. */
    BACKGROUND
}
