package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import java.util.random.RandomGenerator;

/** The state that all models and workers of one {@link Router} share. */
final class RoutingContext<P> {
    static final long MILLISECOND = 1_000_000;
    static final long SECOND = 1_000_000_000;

    final Scheduler scheduler;
    final RandomGenerator random;
    final RouterHost<P> host;
    final RoutingOptions options;
    final DemandReporter<P> demand;
    /** From a dispatch to its start notice, and the transit time of a result. */
    final DurationEstimator roundTrip = new DurationEstimator(5 * MILLISECOND);

    PolicySnapshot policy = PolicySnapshot.NONE;
    int gatewayCount = 1;
    int gatewayIndex;
    int workerCount;
    int activeCallCount;
    long inputBytes;
    /** The shortest load of any replica seen so far; 0 before the first. */
    long shortestLoadNanos;

    RoutingContext(Scheduler scheduler, RandomGenerator random, RouterHost<P> host, RoutingOptions options) {
        this.scheduler = scheduler;
        this.random = random;
        this.host = host;
        this.options = options;
        demand = new DemandReporter<>(scheduler, host);
    }

    /** Returns the share of the gateways beyond the four that should use a worker; 0 in a pool with no more. */
    double getSurplusGatewayShare() {
        return Math.max(0, 1 - (double) SubsetStrategy.MIN_WIDTH / gatewayCount);
    }

    /** Returns how long a reply that needs no computation may take before it is overdue. */
    long getReplyTimeoutNanos() {
        return roundTrip.getUpperBoundNanos() + MILLISECOND;
    }

    /**
     * Runs {@code task} after {@code timeoutNanos}. If the timer fires late, this gateway was paused or busy and the
     * awaited reply may be unread in a socket, so the timeout is extended once by a round trip. The allowance for slow
     * round trips follows the lateness, because a busy gateway is often 1 or 2 ms late.
     */
    Scheduler.Timer scheduleTimeout(long timeoutNanos, Runnable task) {
        return new PauseAwareTimeout(timeoutNanos, task);
    }

    private final class PauseAwareTimeout implements Scheduler.Timer, Runnable {
        private final long dueNanos;
        private final Runnable task;
        private Scheduler.Timer timer;

        PauseAwareTimeout(long timeoutNanos, Runnable task) {
            this.task = task;
            dueNanos = scheduler.getNanos() + timeoutNanos;
            timer = scheduler.schedule(timeoutNanos, this);
        }

        @Override
        public void run() {
            long latenessNanos = scheduler.getNanos() - dueNanos;
            if (latenessNanos > MILLISECOND) {
                // A long pause leaves a backlog of unread messages, which takes time in proportion.
                long backlogNanos = Math.min(latenessNanos / 4, SECOND / 4);
                long transitNanos = Math.min(getReplyTimeoutNanos(), roundTrip.getMeanNanos() + 2 * latenessNanos);
                timer = scheduler.schedule(transitNanos + backlogNanos, task);
            } else {
                task.run();
            }
        }

        @Override
        public void cancel() {
            timer.cancel();
        }
    }
}
