package com.dinvale.modelpool.client.routing;

/** What one lane keeps for one model. */
final class ModelState {
    /** Large enough for every call that one gateway has in hand when it stops. */
    final RetryBudget failoverBudget = new RetryBudget(2000);

    /** Separate, so that retries of refusals leave the failovers their budget. */
    final RetryBudget overloadBudget = new RetryBudget(10);

    final LatencySeries latencies = new LatencySeries();

    ModelProfile profile;

    /** The fallback that a gateway named last, for replies that the caller itself produces. */
    String fallback;

    /** On the lane's clock. */
    long lastResultNanos = Long.MIN_VALUE;

    long nextProfileNanos = System.nanoTime();

    ModelState(ModelProfile profile) {
        this.profile = profile;
        fallback = profile.fallback();
    }

    void recordOutcome(boolean overloaded) {
        failoverBudget.recordOutcome(overloaded);
        overloadBudget.recordOutcome(overloaded);
    }
}
