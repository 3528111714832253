package com.dinvale.modelpool.core.routing.admission;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.core.routing.state.ModelContext;

/**
 * Limits probes: requests that are admitted although the model's mean execution time exceeds their timeout, because they may be
 * smaller than its others. One is due after {@code recheckNanos} of refusals, and more are admitted until one times out.
 */
final class ProbeBudget {
    /** A program may go on computing a request that has timed out. Such probes take one slot for 1 in this many executions. */
    private static final int BACKOFF_EXECUTIONS = 10;

    private final ModelContext model;
    private int balance;
    private boolean refusing;
    private long refusingSinceNanos;
    private long backoffEndNanos;

    ProbeBudget(ModelContext model) {
        this.model = model;
        backoffEndNanos = model.gateway.scheduler.getNanos();
    }

    boolean tryWithdraw(long nowNanos) {
        if (balance > 0) {
            balance--;
            return true;
        }
        if (!refusing) {
            refusingSinceNanos = nowNanos;
        }
        refusing = nowNanos - refusingSinceNanos < THRESHOLDS.recheckNanos() || backoffEndNanos - nowNanos > 0;
        if (!refusing) {
            // The probe counts as failed until it gives a result.
            recordTimeout(nowNanos);
        }
        return !refusing;
    }

    /** A probe has given a result in time. */
    void recordResult() {
        balance = Math.min(balance + 2, THRESHOLDS.minPoolCount());
    }

    void recordTimeout(long nowNanos) {
        balance = 0;
        backoffEndNanos = nowNanos + model.getExecutionNanos() * BACKOFF_EXECUTIONS * model.gateway.getGatewayCount();
    }
}
