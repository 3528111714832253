package com.dinvale.modelpool.transport;

/** A started node, as the command that runs it sees it. */
public interface RunningNode {
    /** Finishes the work in hand, within a bounded time, and releases everything. Called once, on SIGTERM or SIGINT. */
    void drainAndStop();
}
