package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LIVENESS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SECOND;

import com.dinvale.modelpool.api.proto.ModelDemand;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;

/** One model's offered rate, from the reports of all gateways. It follows a surge at once, and ignores Poisson noise. */
public final class DemandEstimator {
    /** The rates that operators see, with the count of each in a report. */
    public enum Rate {
        OFFERED,
        QUOTA_REFUSALS,
        CAPACITY_REFUSALS,
        LOADING_REFUSALS,
        FALLBACKS;

        private int getCount(ModelDemand demand) {
            return switch (this) {
                case OFFERED -> demand.getOfferedCount();
                case QUOTA_REFUSALS -> demand.getQuotaRefusalCount();
                case CAPACITY_REFUSALS -> demand.getCapacityRefusalCount();
                case LOADING_REFUSALS -> demand.getLoadingRefusalCount();
                case FALLBACKS -> demand.getFallbackCount();
            };
        }
    }

    /** The requests per second of a model that is not idle, at least. */
    static final double MIN_RATE = (double) SECOND / DEMAND.idleNanos();

    /** In the order of their last reports, so that finding the expired ones takes no scan. */
    private final SequencedMap<String, GatewayWindow> windowsByGateway = new LinkedHashMap<>();

    private final Map<Rate, DecayingRate> rates = new EnumMap<>(Rate.class);
    /** As {@link Rate#OFFERED}, but raised at once by a surge. */
    private final DecayingRate estimate = new DecayingRate(DEMAND.meanSeconds());

    private final DecayingRate popularity = new DecayingRate(DEMAND.popularitySeconds());
    /** In the order of their last requests. */
    private final SequencedMap<String, Requester> requestersByGateway = new LinkedHashMap<>();

    /** The sum of the sustained rates of {@link #windowsByGateway}. */
    private double recentRate;

    private final ReuseHistory reuse;

    /** Its last replica was evicted after its last request, so only another request justifies a load. */
    private boolean displaced;

    /** The last gateway that has reported no replica that answers; empty if that has one again. */
    private String unservedGatewayId = "";

    private long firstUnservedNanos;
    private long lastUnservedNanos;

    DemandEstimator(long termStartNanos) {
        reuse = new ReuseHistory(termStartNanos);
        Stream.of(Rate.values()).forEach(rate -> rates.put(rate, new DecayingRate(DEMAND.meanSeconds())));
    }

    /** Returns events per second, over the last few seconds. */
    public double getRate(Rate rate, long nowNanos) {
        return Objects.requireNonNull(rates.get(rate)).getRate(nowNanos);
    }

    /** Returns the requests of about the last minute. */
    public double countRecentRequests(long nowNanos) {
        return popularity.getRate(nowNanos) * DEMAND.popularitySeconds();
    }

    public boolean wasRequestedWithin(long nanos, long nowNanos) {
        return reuse.wasRequestedWithin(nanos, nowNanos);
    }

    public ReuseHistory getReuse() {
        return reuse;
    }

    /** Returns for how long gateways have been reporting requests that no replica answers; negative if none does. */
    public long getUnservedNanos(long nowNanos) {
        return unservedGatewayId.isEmpty() || nowNanos - lastUnservedNanos >= LIVENESS.suspectNanos()
                ? -1
                : lastUnservedNanos - firstUnservedNanos;
    }

    public String getUnservedGatewayId() {
        return unservedGatewayId;
    }

    void markDisplaced() {
        displaced = true;
    }

    public boolean isIdle(long nowNanos) {
        return displaced || !wasRequestedWithin(DEMAND.idleNanos(), nowNanos);
    }

    /** Returns whether the model is not idle at that gateway. */
    public boolean isRequestedAt(String gatewayId, long nowNanos) {
        Requester requester = requestersByGateway.get(gatewayId);
        return requester != null && nowNanos - requester.requestNanos < DEMAND.idleNanos();
    }

    void recordDemand(String gatewayId, ModelDemand demand, long intervalNanos, long nowNanos) {
        GatewayWindow window = windowsByGateway.get(gatewayId);
        recentRate -= window == null ? 0 : window.sustainedRate;
        if (window == null || window.hasExpired(nowNanos)) {
            window = new GatewayWindow();
        }
        windowsByGateway.putLast(gatewayId, window);
        window.addReport(demand.getOfferedCount(), intervalNanos, nowNanos);
        recentRate += window.sustainedRate;
        Requester requester = Objects.requireNonNullElseGet(requestersByGateway.get(gatewayId), Requester::new);
        estimate.addCount(demand.getOfferedCount() * takeWeight(requester.coverage, intervalNanos, nowNanos), nowNanos);
        popularity.addCount(demand.getOfferedCount(), nowNanos);
        rates.forEach((rate, value) -> value.addCount(rate.getCount(demand), nowNanos));
        if (demand.getOfferedCount() > 0 || demand.getWaitingCount() > 0) {
            displaced = false;
            requester.requestNanos = nowNanos;
            requestersByGateway.putLast(gatewayId, requester);
            reuse.recordRequest(nowNanos);
        }
        if (demand.getUnserved()) {
            firstUnservedNanos = getUnservedNanos(nowNanos) < 0 ? nowNanos : firstUnservedNanos;
            lastUnservedNanos = nowNanos;
            unservedGatewayId = gatewayId;
        } else if (gatewayId.equals(unservedGatewayId)) {
            unservedGatewayId = "";
        }
    }

    private void removeExpiredGateways(long nowNanos) {
        for (Iterator<GatewayWindow> windows = windowsByGateway.values().iterator(); windows.hasNext(); ) {
            GatewayWindow oldest = windows.next();
            if (!oldest.hasExpired(nowNanos)) {
                break;
            }
            windows.remove();
            recentRate = windowsByGateway.isEmpty() ? 0 : recentRate - oldest.sustainedRate;
        }
        Iterator<Requester> requesters = requestersByGateway.values().iterator();
        while (requesters.hasNext() && nowNanos - requesters.next().requestNanos >= DEMAND.idleNanos()) {
            requesters.remove();
        }
    }

    /** Returns the share of a report that counts toward the mean. A backlog of reports describes the past, and no surge. */
    private static double takeWeight(DecayingRate coverage, long intervalNanos, long nowNanos) {
        double seconds = (double) Math.max(1, intervalNanos) / SECOND;
        double uncoveredSeconds =
                (1 - coverage.getRate(nowNanos)) * DEMAND.meanSeconds() + (double) DEMAND.windowNanos() / SECOND;
        double weight = Math.clamp(uncoveredSeconds / seconds, 0, 1);
        coverage.addCount(weight * seconds, nowNanos);
        return weight;
    }

    /** Returns the mean of the last seconds, or the rate of the last two windows if that is significantly higher. */
    double estimateRate(long nowNanos) {
        removeExpiredGateways(nowNanos);
        if (isIdle(nowNanos)) {
            return 0;
        }
        double mean = estimate.getRate(nowNanos);
        double windowsPerSecond = (double) SECOND / DEMAND.windowNanos();
        if (recentRate - mean
                > DEMAND.surgeDeviations() * Math.sqrt(Math.max(mean, windowsPerSecond) * windowsPerSecond / 2)) {
            estimate.raiseRate(recentRate, nowNanos);
            return recentRate;
        }
        return Math.max(mean, MIN_RATE);
    }

    /** A gateway at which the model is not idle. */
    private static final class Requester {
        /** The seconds per second that its reports have covered; above 1 only if they arrive late and together. */
        private final DecayingRate coverage = new DecayingRate(DEMAND.meanSeconds());

        private long requestNanos;
    }

    /**
     * One gateway's reports, joined into windows, because it reports early while requests wait for a load. A surge must
     * last for two windows, so neither one burst nor the backlog of a paused gateway counts.
     */
    private static final class GatewayWindow {
        private long lastReportNanos;
        private double sustainedRate;
        private double lastRate;
        private long count;
        private long spanNanos;
        private boolean started;

        boolean hasExpired(long nowNanos) {
            return nowNanos - lastReportNanos > DEMAND.windowExpiryNanos();
        }

        void addReport(int offeredCount, long intervalNanos, long nowNanos) {
            // Reports that did not list the model are part of the window too.
            spanNanos += started ? Math.max(intervalNanos, nowNanos - lastReportNanos) : intervalNanos;
            count += offeredCount;
            started = true;
            lastReportNanos = nowNanos;
            if (spanNanos >= DEMAND.minWindowNanos()) {
                double rate = (double) count * SECOND / spanNanos;
                sustainedRate = Math.min(rate, lastRate);
                lastRate = rate;
                count = 0;
                spanNanos = 0;
            }
        }
    }
}
