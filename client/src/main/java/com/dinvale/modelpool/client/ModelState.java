package com.dinvale.modelpool.client;

/** What the client keeps for one model. Confined to the client's event loop. */
final class ModelState {
    /** Large enough for every call that one gateway has in hand when it stops. */
    final RetryBudget failoverBudget = new RetryBudget(0.5, 2000);

    /** Separate, so that a refused flood leaves the failovers their budget. */
    final RetryBudget overloadBudget = new RetryBudget(0.1, 10);

    /** The fallback that a gateway named last, for replies that the client itself produces. */
    String fallback = "";
}
