package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.RoutingContext.MILLISECOND;
import static com.dinvale.modelpool.core.routing.RoutingContext.SECOND;

import com.dinvale.modelpool.api.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A ready replica and its health, as one gateway sees it.
 *
 * <p>Healthy to suspect: an attempt or a probe is overdue, or attempts fail repeatedly. Suspect to healthy: a probe
 * passes through the model process, or an attempt succeeds. {@link ModelRoute} decides which suspects are ejected.
 */
final class Replica<P> {
    private static final long MIN_PROBE_TIMEOUT_NANOS = 25 * MILLISECOND;
    private static final long PROBE_INTERVAL_NANOS = SECOND / 2;
    private static final int MAX_CONSECUTIVE_FAILURES = 3;

    final WorkerConnection<P> worker;
    final ModelRoute<P> route;
    final String digest;
    final int exclusiveSlots;
    final int sharedSlots;
    /** Attempts that the worker has not answered, also those whose call has ended. */
    final List<Attempt<P>> attempts = new ArrayList<>(2);

    /** Whether the worker guarantees this replica a share of its shared slots. */
    boolean reserved;

    /** The part of the shared slots, from 0 to 1, that other models have reserved. */
    double foreignShare;

    boolean suspect;
    boolean ejected;
    boolean removed;
    /** After a refusal, no attempt is queued here before this time. */
    long backoffEndNanos;

    /** After an attempt waited here far longer than expected, other replicas are preferred until this time. */
    long starvedUntilNanos;

    private int consecutiveFailureCount;
    private boolean unresponsive;
    private long healthyNanos;
    private Scheduler.@Nullable Timer probeTimer;

    Replica(WorkerConnection<P> worker, ModelRoute<P> route, String digest, int exclusiveSlots, int sharedSlots) {
        this.worker = worker;
        this.route = route;
        this.digest = digest;
        this.exclusiveSlots = exclusiveSlots;
        this.sharedSlots = sharedSlots;
        backoffEndNanos = route.context.scheduler.getNanos();
        healthyNanos = backoffEndNanos;
        starvedUntilNanos = backoffEndNanos;
    }

    int getSlotCount() {
        return Math.max(1, exclusiveSlots + sharedSlots);
    }

    int getInFlightCount() {
        return attempts.size();
    }

    /** Whether a probe has gone unanswered, and nothing has passed through the model process since. */
    boolean isUnresponsive() {
        return unresponsive;
    }

    /** Whether a probe or a request has passed through the model process since {@code timeNanos}. */
    boolean isHealthySince(long timeNanos) {
        return healthyNanos - timeNanos >= 0;
    }

    void markSuspect() {
        if (!suspect && !removed) {
            suspect = true;
            route.onSuspicionChanged(this);
        }
        startProbe();
    }

    /** Starts a probe, unless something has passed through the model process within {@code intervalNanos}. */
    void probeIfQuiet(long intervalNanos) {
        if (route.context.scheduler.getNanos() - healthyNanos >= intervalNanos) {
            startProbe();
        }
    }

    /** Sends a probe through the model process, unless one is under way. */
    void startProbe() {
        if (probeTimer == null && !removed) {
            long sentNanos = route.context.scheduler.getNanos();
            worker.sendProbe(this);
            probeTimer = route.context.scheduleTimeout(
                    Math.max(
                            Math.max(MIN_PROBE_TIMEOUT_NANOS, route.getMinDetectionNanos()),
                            4 * route.context.getReplyTimeoutNanos()),
                    () -> onProbeOverdue(sentNanos));
        }
    }

    void onProbeReply(boolean healthy) {
        if (!healthy) {
            markUnresponsive("the model process failed a probe");
        } else if (consecutiveFailureCount < MAX_CONSECUTIVE_FAILURES) {
            markHealthy();
        }
    }

    void recordSuccess() {
        consecutiveFailureCount = 0;
        markHealthy();
    }

    /** A replica that fails fast would attract traffic, so after three failures it gets one attempt per probe. */
    void recordFailure() {
        if (++consecutiveFailureCount >= MAX_CONSECUTIVE_FAILURES && !removed) {
            route.context.demand.addEjection(this, consecutiveFailureCount + " consecutive requests failed");
            scheduleNextProbe();
            markSuspect();
        }
    }

    /** Takes the replica out of routing, and repeats its attempts elsewhere. */
    void markUnresponsive(String cause) {
        if (removed) {
            return;
        }
        if (!unresponsive) {
            unresponsive = true;
            route.context.demand.addEjection(this, cause);
        }
        scheduleNextProbe();
        markSuspect();
        List.copyOf(attempts).forEach(Attempt::markOverdue);
    }

    void cancelProbe() {
        if (probeTimer != null) {
            probeTimer.cancel();
            probeTimer = null;
        }
    }

    private void markHealthy() {
        healthyNanos = route.context.scheduler.getNanos();
        cancelProbe();
        unresponsive = false;
        if (suspect && !removed) {
            suspect = false;
            route.onSuspicionChanged(this);
        }
    }

    private void onProbeOverdue(long sentNanos) {
        if (worker.isSilentSince(sentNanos)) {
            worker.markUnresponsive();
        } else {
            markUnresponsive("the model process did not answer a probe");
        }
    }

    private void scheduleNextProbe() {
        cancelProbe();
        probeTimer = route.context.scheduler.schedule(PROBE_INTERVAL_NANOS, () -> {
            probeTimer = null;
            consecutiveFailureCount = Math.min(consecutiveFailureCount, MAX_CONSECUTIVE_FAILURES - 1);
            startProbe();
        });
    }
}
