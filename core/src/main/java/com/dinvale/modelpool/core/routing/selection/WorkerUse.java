package com.dinvale.modelpool.core.routing.selection;

/** What this gateway has sent to one worker, for all models together. */
public final class WorkerUse {
    /** The unanswered attempts that are meant for its shared slots. */
    int sharedAttemptCount;
}
