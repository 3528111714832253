package com.dinvale.modelpool.core.gateway;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.GatewayHealth;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Ejects this gateway, which then asks clients to prefer the others, while its event loop lags far more than those of its peers
 * (journal/slow-gateway.md).
 *
 * <p>An ejection needs a quorum of peers that are preferred (ready and not ejected) and several times faster, and ends when fewer than the quorum are
 * preferred. The quorum is three quarters of the gateways, so at most a quarter are ejected, or one of three.
 */
public final class SlowGatewayDetector {
    private static final long SLOW_LAG_NANOS = 8_000_000;
    private static final long RECOVERED_LAG_NANOS = SLOW_LAG_NANOS / 2;
    private static final int MIN_LAG_RATIO = 4;
    private static final int MIN_QUORUM = 2;

    /** A gateway without traffic may not lag although its host is still short of CPU time, so repeated ejections double. */
    private static final long FIRST_EJECTION_NANOS = 30_000_000_000L;

    private static final long MAX_EJECTION_NANOS = 16 * FIRST_EJECTION_NANOS;

    /** For this time after a recovery, a single slow window starts the next ejection. */
    private static final long PROBATION_NANOS = 5_000_000_000L;

    /** The time without a new ejection after one has ended because the peers needed this gateway. */
    private static final long COOLDOWN_NANOS = 30_000_000_000L;

    /** The peers' reports are up to two windows old, so an overload of all looks like this gateway's own for that long. */
    private static final int MIN_SLOW_WINDOWS = 3;

    /** A window that consists of a stall of this gateway has no reports, so one window proves nothing. */
    private static final int MIN_SHORTAGE_WINDOWS = 2;

    private enum State {
        NEVER_EJECTED,
        EJECTED,
        /** The last ejection ended because the lag had fallen. */
        RECOVERED,
        /** The last ejection ended because the peers needed this gateway. */
        NEEDED
    }

    /** The gateway around the detector. */
    public interface Host {
        boolean isReady();

        /** {@code cause} is a clause for the log. */
        void onEjectionChanged(boolean ejected, String cause);
    }

    private final Scheduler scheduler;
    private final Host host;
    private final LagMeter meter;

    /** The last report of each peer in the current window. */
    private final Map<String, GatewayHealth> reports = new HashMap<>();

    private Set<String> peerIds = Set.of();
    private GatewayHealth health = GatewayHealth.getDefaultInstance();
    private State state = State.NEVER_EJECTED;
    private long ejectionNanos;
    private long lastChangeNanos;
    private int slowWindowCount;
    private int shortageWindowCount;

    public SlowGatewayDetector(Scheduler scheduler, Host host) {
        this.scheduler = scheduler;
        this.host = host;
        lastChangeNanos = scheduler.getNanos();
        meter = new LagMeter(scheduler, this::onWindow);
    }

    public boolean isEjected() {
        return state == State.EJECTED;
    }

    /** Whether the next windows may start or end an ejection, for which they need the reports of all peers. */
    public boolean needsAllReports() {
        return isEjected() || isOnProbation() || health.getLagNanos() >= SLOW_LAG_NANOS;
    }

    private boolean isOnProbation() {
        return state == State.RECOVERED && getNanosSinceChange() < PROBATION_NANOS;
    }

    /** Returns this gateway's report, which the peers must get several times a second. */
    public GatewayHealth getHealth() {
        return health;
    }

    /** Sets the registered gateways other than this one. */
    public void setPeerIds(Set<String> peerIds) {
        this.peerIds = peerIds;
        reports.keySet().retainAll(peerIds);
    }

    public void onPeerHealth(String gatewayId, GatewayHealth report) {
        if (peerIds.contains(gatewayId)) {
            reports.put(gatewayId, report);
        }
    }

    public void close() {
        meter.close();
    }

    private void onWindow(long medianLagNanos, long lastLagNanos) {
        boolean ready = host.isReady();
        if (isEjected()) {
            updateEjection(medianLagNanos);
        } else if (!ready) {
            meter.reset();
            slowWindowCount = 0;
        } else if (isOnProbation() && isSlow(lastLagNanos)) {
            startEjection(lastLagNanos);
        } else {
            slowWindowCount = isSlow(medianLagNanos) ? slowWindowCount + 1 : 0;
            if (slowWindowCount >= MIN_SLOW_WINDOWS
                    && (state != State.NEEDED || getNanosSinceChange() >= COOLDOWN_NANOS)) {
                startEjection(medianLagNanos);
            }
        }
        reports.clear();
        health = GatewayHealth.newBuilder()
                .setPreferred(ready && !isEjected())
                .setLagNanos(medianLagNanos)
                .build();
    }

    private boolean isSlow(long lagNanos) {
        return lagNanos >= SLOW_LAG_NANOS && countPreferredPeers(lagNanos / MIN_LAG_RATIO) >= getQuorum();
    }

    private void startEjection(long lagNanos) {
        ejectionNanos = getNanosSinceChange() > MAX_EJECTION_NANOS
                ? FIRST_EJECTION_NANOS
                : Math.clamp(2 * ejectionNanos, FIRST_EJECTION_NANOS, MAX_EJECTION_NANOS);
        slowWindowCount = 0;
        shortageWindowCount = 0;
        setState(
                State.EJECTED,
                "its event loop lags by " + lagNanos / 1_000_000 + " ms, at least " + MIN_LAG_RATIO
                        + " times as much as those of " + getQuorum() + " other gateways; the ejection lasts "
                        + ejectionNanos / 1_000_000_000 + " s or more");
    }

    private void updateEjection(long lagNanos) {
        // A peer that lags, but far less than this gateway, is still the better destination.
        int fastPeerCount = countPreferredPeers(Math.max(SLOW_LAG_NANOS, lagNanos / 2));
        boolean shortage = countPreferredPeers(Long.MAX_VALUE) < getQuorum() || 2 * fastPeerCount <= getQuorum();
        shortageWindowCount = shortage ? shortageWindowCount + 1 : 0;
        if (shortageWindowCount >= MIN_SHORTAGE_WINDOWS) {
            setState(State.NEEDED, "too few other gateways are available and faster");
        } else if (getNanosSinceChange() >= ejectionNanos && lagNanos < RECOVERED_LAG_NANOS) {
            setState(State.RECOVERED, "its event loop no longer lags");
        }
    }

    private void setState(State state, String cause) {
        this.state = state;
        lastChangeNanos = scheduler.getNanos();
        host.onEjectionChanged(isEjected(), cause);
    }

    private long getNanosSinceChange() {
        return scheduler.getNanos() - lastChangeNanos;
    }

    private int getQuorum() {
        int gatewayCount = peerIds.size() + 1;
        return Math.max(MIN_QUORUM, gatewayCount - Math.max(1, gatewayCount / 4));
    }

    private int countPreferredPeers(long maxLagNanos) {
        return (int) reports.values().stream()
                .filter(report -> report.getPreferred() && report.getLagNanos() <= maxLagNanos)
                .count();
    }
}
