package com.dinvale.modelpool.core.routing.health;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.core.routing.state.ModelContext;
import org.jspecify.annotations.Nullable;

/**
 * Whether one replica answers, and whether it is as fast as its peers, as one gateway sees it.
 *
 * <p>Healthy to suspect: a reply is overdue, or attempts fail repeatedly. Suspect to healthy: a probe passes through the
 * model process, or an attempt succeeds. Independently, a cumulative-sum test on its late executions makes the replica
 * slow for a while. It is then in probation until timely executions have cancelled that sum.
 */
public final class ReplicaHealth {
    private static final double SLOW_EVIDENCE = Math.log(THRESHOLDS.slowOdds());

    /** The replica's link, and the routing that depends on its health. */
    public interface Listener {
        void sendProbe();

        /** The probe of {@code sentNanos} is overdue. */
        void onProbeOverdue(long sentNanos);

        /** {@link #isSuspect} or {@link #isSlow} has changed. */
        void onHealthChanged();

        /** {@code cause} should be reported to the leader. */
        void onFault(String cause);
    }

    public final DigestProfile peers;
    private final ModelContext model;
    private final Listener listener;
    private boolean suspect;
    private boolean unresponsive;
    private boolean slow;
    private boolean closed;
    private int consecutiveFailureCount;
    private double slowEvidence;
    private long avoidanceNanos;
    private Scheduler.@Nullable Timer probeTimer;

    public ReplicaHealth(ModelContext model, DigestProfile peers, Listener listener) {
        this.model = model;
        this.peers = peers;
        this.listener = listener;
    }

    public boolean isSuspect() {
        return suspect;
    }

    public boolean isSlow() {
        return slow;
    }

    /** Whether the replica has been slow, and has not proved otherwise since. */
    public boolean isInProbation() {
        return avoidanceNanos > 0;
    }

    public void recordLatencyClass(LatencyClass latencyClass) {
        slowEvidence =
                Math.clamp(slowEvidence + peers.recordLateness(latencyClass != LatencyClass.TIMELY), 0, SLOW_EVIDENCE);
        if (slowEvidence == 0) {
            avoidanceNanos = 0;
        } else if (slowEvidence == SLOW_EVIDENCE && !slow) {
            long minNanos = latencyClass == LatencyClass.STALLED
                    ? THRESHOLDS.stallAvoidanceNanos()
                    : THRESHOLDS.firstAvoidanceNanos();
            avoidanceNanos = Math.clamp(2 * avoidanceNanos, minNanos, THRESHOLDS.maxAvoidanceNanos());
            // The jitter spreads the probations of replicas that became slow together.
            model.gateway.scheduler.schedule(
                    avoidanceNanos / 2 + model.gateway.random.nextLong(avoidanceNanos / 2), () -> setSlow(false));
            setSlow(true);
        }
    }

    public void markSuspect() {
        setSuspect(true);
        startProbe();
    }

    public void onProbeReply(boolean healthy) {
        if (!healthy) {
            markUnresponsive("the model process failed a probe");
        } else if (consecutiveFailureCount < THRESHOLDS.maxConsecutiveFailures()) {
            markHealthy();
        }
    }

    public void recordSuccess() {
        consecutiveFailureCount = 0;
        markHealthy();
    }

    /** After too many failures in a row, the replica gets one attempt per probe interval. */
    public void recordFailure() {
        if (++consecutiveFailureCount >= THRESHOLDS.maxConsecutiveFailures() && !closed) {
            listener.onFault(consecutiveFailureCount + " consecutive requests failed");
            suspendUntilNextProbe();
        }
    }

    public void markUnresponsive(String cause) {
        if (!closed) {
            if (!unresponsive && !model.gateway.cpuPressure.isSevere(model.gateway.scheduler.getNanos())) {
                unresponsive = true;
                listener.onFault(cause);
            }
            suspendUntilNextProbe();
        }
    }

    /** The replica is gone, so the listener gets no further call. */
    public void close() {
        closed = true;
        cancelProbe();
    }

    private void startProbe() {
        if (probeTimer == null && !closed) {
            long sentNanos = model.gateway.scheduler.getNanos();
            listener.sendProbe();
            probeTimer = model.gateway.timeouts.schedule(
                    THRESHOLDS.minProbeTimeoutNanos() + model.getReplyTimeoutNanos(),
                    () -> listener.onProbeOverdue(sentNanos));
        }
    }

    private void suspendUntilNextProbe() {
        cancelProbe();
        probeTimer = model.gateway.scheduler.schedule(THRESHOLDS.probeIntervalNanos(), () -> {
            probeTimer = null;
            consecutiveFailureCount = Math.min(consecutiveFailureCount, THRESHOLDS.maxConsecutiveFailures() - 1);
            startProbe();
        });
        setSuspect(true);
    }

    private void markHealthy() {
        cancelProbe();
        unresponsive = false;
        setSuspect(false);
    }

    private void cancelProbe() {
        if (probeTimer != null) {
            probeTimer.cancel();
            probeTimer = null;
        }
    }

    private void setSuspect(boolean value) {
        if (suspect != value && !closed) {
            suspect = value;
            listener.onHealthChanged();
        }
    }

    private void setSlow(boolean value) {
        if (!closed) {
            slow = value;
            listener.onHealthChanged();
        }
    }
}
