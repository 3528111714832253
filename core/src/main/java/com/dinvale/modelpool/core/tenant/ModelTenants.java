package com.dinvale.modelpool.core.tenant;

import static com.dinvale.modelpool.core.tenant.RequestRank.AT_SHARE;
import static com.dinvale.modelpool.core.tenant.RequestRank.BEHIND;
import static com.dinvale.modelpool.core.tenant.RequestRank.BULK_OFFSET;
import static com.dinvale.modelpool.core.tenant.RequestRank.MIN_VALUE;
import static com.dinvale.modelpool.core.tenant.RequestRank.WITHIN_SHARE;
import static com.dinvale.modelpool.core.tenant.TenantThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.TenantCounts;
import com.dinvale.modelpool.api.proto.TenantReport;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ranks one model's requests by their tenants' recent counts. The fair share is the largest admitted count per weight:
 * as tenants with less go first, it settles at the max-min level of whatever limits the model.
 *
 * <p>All counts decay at one rate, so instead of lowering them, each new request counts for a growing {@link #unit}.
 */
final class ModelTenants {
    /** Below this part of the offered requests, refusals or a rank's traffic are noise. */
    private static final double NOISE_FRACTION = 0.02;

    private static final int RUN_LENGTH = 24;
    private static final int SURGE_RUN_COUNT = 10;

    final String modelName;
    private final Scheduler scheduler;
    private final TenantIndex index;
    private final Consumer<ModelTenants> contentionListener;
    private final Map<TenantLoad.Id, TenantLoad> loads = new LinkedHashMap<>();
    private final Counts[] countsByRank = new Counts[RequestRank.COUNT];
    private final QuotaRefusals quotaRefusals = new QuotaRefusals();

    /** Of the interactive and of the bulk requests. */
    private final double[] fairShares = new double[2];

    /** The requests that the other gateways have reported. */
    private double foreignOffered;

    private double unit = 1;
    private long updatedNanos;
    private long windowNanos = THRESHOLDS.minWindowNanos();
    private int runLength;
    private long runStartNanos;
    private long quotaRefusalNanos;
    private long contendedUntilNanos;
    private long requestedUntilNanos;
    private long announcedNanos;

    /** {@code contentionListener} is called when {@link #isReporting} becomes true. */
    ModelTenants(String modelName, Scheduler scheduler, TenantIndex index, Consumer<ModelTenants> contentionListener) {
        this.modelName = modelName;
        this.scheduler = scheduler;
        this.index = index;
        this.contentionListener = contentionListener;
        Arrays.setAll(countsByRank, _ -> new Counts());
        updatedNanos = scheduler.getNanos();
        runStartNanos = updatedNanos;
        contendedUntilNanos = updatedNanos;
        requestedUntilNanos = updatedNanos;
        announcedNanos = updatedNanos - THRESHOLDS.contentionNanos();
        quotaRefusalNanos = updatedNanos - THRESHOLDS.maxWindowNanos();
    }

    private void advanceTime() {
        long nowNanos = scheduler.getNanos();
        double elapsedWindows = (double) (nowNanos - updatedNanos) / (double) windowNanos;
        // After so many windows every count is negligible, and a larger exponent could overflow.
        unit *= Math.exp(Math.min(32, elapsedWindows));
        quotaRefusals.decayCounts(elapsedWindows);
        updatedNanos = nowNanos;
    }

    /** Counts a request as offered. {@code meanCostNanos} is the slot time of the model's mean request, or 0. */
    RequestRank rankRequest(ModelPolicy model, long meanCostNanos, Caller caller, int gatewayCount) {
        advanceTime();
        quotaRefusals.limitCount(model.getQuotaBurst());
        double requestNanos = Math.max(1e9 / model.getQuotaRate(), (double) meanCostNanos / 4);
        windowNanos = Math.clamp(
                (long) (THRESHOLDS.windowRequestCount() * requestNanos),
                THRESHOLDS.minWindowNanos(),
                THRESHOLDS.maxWindowNanos());
        TenantLoad load = selectLoad(caller);
        // A quota limits requests, and capacity limits slot time.
        boolean countsCost = updatedNanos - quotaRefusalNanos > windowNanos && load.costNanos > 0 && meanCostNanos > 0;
        double amount = countsCost ? unit * load.costNanos / (double) meanCostNanos : unit;

        int offset = caller.bulk() ? BULK_OFFSET : 0;
        double offered = sumOffered(offset + WITHIN_SHARE, offset + AT_SHARE);
        double share = fairShares[caller.bulk() ? 1 : 0] * load.weight;
        double reached = share * (1 - THRESHOLDS.shareTolerance());
        if (sumAdmitted(offset + WITHIN_SHARE, offset + AT_SHARE) > offered * (1 - NOISE_FRACTION)) {
            // If all are served, a queue in the order of arrival has the shortest tail.
            reached = Math.max(reached, offered * THRESHOLDS.dominantFraction());
        }
        detectSurge(load, Math.min(reached, offered / 2));
        double shareUse = Math.min(1, (load.offered + amount) / reached);
        int rank = offset + (shareUse < 1 ? WITHIN_SHARE : load.admitted + amount < reached ? BEHIND : AT_SHARE);
        double reserveFraction = computeReserve(model, load, rank, shareUse, gatewayCount);

        double admitted = Math.max(unit, sumAdmitted(MIN_VALUE, BULK_OFFSET));
        // The requests of a tenant that is alone may have had another rank, while it had no counts.
        boolean alone = isAlone(load);
        // Admission makes up for being behind. Overtaking too would starve the admitted requests of the other tenant.
        int queueRank = shareUse < 1 ? rank : offset + AT_SHARE;
        double preceding = alone ? 0 : sumAdmitted(MIN_VALUE, shareUse < 1 ? rank - 1 : offset + WITHIN_SHARE);
        RequestRank result = new RequestRank(
                new Request(load, countsByRank[rank - MIN_VALUE], amount, caller.tenant()),
                queueRank,
                rank == WITHIN_SHARE ? computeHeadroom(load, reached) : 0,
                reserveFraction,
                preceding / admitted,
                preceding / unit * (double) meanCostNanos / (double) windowNanos,
                alone ? 1 : 1 - sumAdmitted(queueRank + 1, BULK_OFFSET) / admitted,
                !alone && sumOffered(rank + 1, BULK_OFFSET) > NOISE_FRACTION * admitted);
        load.recordOffer(amount);
        countsByRank[rank - MIN_VALUE].recordOffer(amount);
        return result;
    }

    /**
     * Counts take a part of a window to show a surge, in which it would fill the queues and empty the bucket. So a tenant
     * that dominates a short run of requests is counted as if it had offered {@code reached} already.
     */
    private void detectSurge(TenantLoad load, double reached) {
        if (runLength++ == RUN_LENGTH) {
            runLength = 1;
            runStartNanos = updatedNanos;
        }
        load.runCount = load.runStartNanos == runStartNanos ? load.runCount + 1 : 1;
        load.runStartNanos = runStartNanos;
        if (load.runCount != SURGE_RUN_COUNT) {
            return;
        }
        double target = reached * (1 + THRESHOLDS.shareTolerance());
        if (!isReporting()) {
            load.recordOffer(Math.max(0, target - load.offered));
            load.recordAdmission(Math.max(0, target - load.admitted));
            raiseFairShare(load);
        } else if (SURGE_RUN_COUNT * unit * (double) windowNanos
                > 2 * reached * (double) (updatedNanos - runStartNanos)) {
            // The counts include other gateways', so a tenant may dominate this one and still be small.
            load.recordOffer(Math.max(0, target - load.offered));
        }
    }

    /** The fair share may be a hundred times too high when a shortage begins, so the scale is logarithmic. */
    private double computeHeadroom(TenantLoad load, double reached) {
        double weightedUnit = unit * load.weight;
        return 1 - Math.log1p(load.offered / weightedUnit) / Math.log1p(reached / weightedUnit);
    }

    private boolean isAlone(TenantLoad load) {
        return sumOffered(MIN_VALUE, BULK_OFFSET) - load.offered < THRESHOLDS.idleCount() * unit;
    }

    /**
     * Returns the part of the bucket that a request leaves to the lower ranks: what they have asked for within a window.
     * Requests within their share leave some too, so that the largest of them yield first if the quota shrinks.
     */
    private double computeReserve(ModelPolicy model, TenantLoad load, int rank, double shareUse, int gatewayCount) {
        double burst = model.getQuotaBurst();
        double maxFraction = THRESHOLDS.maxReserveFraction();
        if (isAlone(load)) {
            // Only a tenant that is being refused leaves anything, and only what the quota replaces at once.
            double refusedFraction =
                    load.id.name().isEmpty() ? 0 : (load.offered - load.admitted) / (load.offered + unit);
            double tokens = Math.min(
                    THRESHOLDS.minReserveTokens(),
                    model.getQuotaRate() * (double) THRESHOLDS.reportIntervalNanos() / 2e9);
            return Math.clamp(refusedFraction * tokens / burst, 0, maxFraction);
        }
        int offset = load.id.bulk() ? BULK_OFFSET : 0;
        double precedingTokens =
                THRESHOLDS.minReserveTokens() + sumOffered(offset + WITHIN_SHARE, offset + BEHIND) / unit;
        double position = switch (rank - offset) {
            // A critical model admits these on debt.
            case WITHIN_SHARE -> model.getPriority() == Priority.CRITICAL ? 0 : 0.4 * Math.sqrt(shareUse);
            case BEHIND -> 0.7;
            default -> 1;
        };
        if (!load.id.bulk()) {
            double tokens = Math.min(precedingTokens, computeReserveLimit(gatewayCount));
            return position * Math.min(maxFraction, tokens / burst);
        }
        double interactiveTokens = THRESHOLDS.minReserveTokens() + sumOffered(WITHIN_SHARE, AT_SHARE) / unit;
        double step = (1 - maxFraction) / 4;
        return Math.min(maxFraction + step, interactiveTokens / burst)
                + position * Math.min(step, precedingTokens / burst);
    }

    /**
     * Within the quota, a reserve only causes refusals. So without refusals, it is limited to the tokens that the lower ranks
     * need while the gateways react to a flood, and it is 0 if those are few.
     */
    private double computeReserveLimit(int gatewayCount) {
        double noiseTokens = THRESHOLDS.minReserveTokens();
        double windowTokens =
                (sumOffered(WITHIN_SHARE, BEHIND) / unit - noiseTokens) * (isReporting() ? 1 : gatewayCount);
        double reactionTokens = windowTokens * (double) THRESHOLDS.reactionNanos() / (double) windowNanos;
        return quotaRefusals.getReserveTokens() + Math.max(0, reactionTokens - noiseTokens);
    }

    private double sumOffered(int firstRank, int lastRank) {
        double sum = 0;
        for (int rank = firstRank; rank <= lastRank; rank++) {
            sum += countsByRank[rank - MIN_VALUE].offered;
        }
        return sum;
    }

    private double sumAdmitted(int firstRank, int lastRank) {
        double sum = 0;
        for (int rank = firstRank; rank <= lastRank; rank++) {
            sum += countsByRank[rank - MIN_VALUE].admitted;
        }
        return sum;
    }

    /**
     * A tenant that a header names gets a load of its own once it has had a request admitted. Until then it shares one with
     * its key's other unknown tenants, so that a new name for each request gains nothing.
     */
    private TenantLoad selectLoad(Caller caller) {
        TenantLoad.Id id = new TenantLoad.Id(caller.tenant(), caller.bulk(), false);
        TenantLoad load = loads.get(id);
        boolean named = !caller.tenant().equals(caller.keyTenant());
        if (load == null && (!named || (hasCapacity() && index.isKnown(modelName, caller.tenant())))) {
            load = addLoad(id, caller.keyTenant());
            countKnownTenant(load);
        } else if (load == null) {
            TenantLoad.Id unknownId = new TenantLoad.Id(caller.keyTenant(), caller.bulk(), true);
            load = loads.get(unknownId);
            load = load != null ? load : addLoad(unknownId, caller.keyTenant());
        } else if (named) {
            load.keyTenant = caller.keyTenant();
        }
        return load;
    }

    private boolean hasCapacity() {
        return loads.size()
                < (index.loadCount < THRESHOLDS.maxGatewayTenants()
                        ? THRESHOLDS.maxModelTenants()
                        : THRESHOLDS.maxReportedTenants());
    }

    private TenantLoad addLoad(TenantLoad.Id id, String keyTenant) {
        TenantLoad load = new TenantLoad(id, keyTenant, index.getWeight(id.name()));
        loads.put(id, load);
        index.loadCount++;
        return load;
    }

    /** A key with many tenants also has many rare ones, so its unknown tenants together weigh 1 more for each known one. */
    private void countKnownTenant(TenantLoad load) {
        if (!load.id.unknown() && !load.id.name().equals(load.keyTenant)) {
            TenantLoad unknown = loads.get(new TenantLoad.Id(load.keyTenant, load.id.bulk(), true));
            if (unknown != null) {
                unknown.weight++;
            }
        }
    }

    private void raiseFairShare(TenantLoad load) {
        int shareIndex = load.id.bulk() ? 1 : 0;
        // One request of a tenant with a tiny weight would otherwise put every other tenant within its share.
        double admitted = load.admitted - unit * Math.max(0, 1 - load.weight);
        fairShares[shareIndex] = Math.max(fairShares[shareIndex], admitted / load.weight);
    }

    /** Forgets idle tenants, applies changed weights and resets the unit. Returns whether the model is idle. */
    boolean sweepTenants() {
        advanceTime();
        double factor = 1 / unit;
        unit = 1;
        foreignOffered *= factor;
        for (Counts counts : countsByRank) {
            counts.scaleCounts(factor);
        }
        index.loadCount -= loads.size();
        loads.values().removeIf(load -> {
            load.scaleCounts(factor);
            load.weight = index.getWeight(load.id.name());
            return load.offered < THRESHOLDS.idleCount();
        });
        index.loadCount += loads.size();
        loads.values().forEach(this::countKnownTenant);
        Arrays.fill(fairShares, 0);
        loads.values().forEach(this::raiseFairShare);
        return loads.isEmpty() && !isReporting();
    }

    /** Whether this gateway or another one lacks tokens or slots for the model. */
    boolean isReporting() {
        long nowNanos = scheduler.getNanos();
        return contendedUntilNanos - nowNanos > 0 || requestedUntilNanos - nowNanos > 0;
    }

    /** Returns null if nothing is worth a report. A tenant's counts wait until all gateways' could amount to a rank. */
    @Nullable
    TenantReport takeReport(int gatewayCount) {
        advanceTime();
        boolean contended = contendedUntilNanos - updatedNanos > 0;
        TenantReport.Builder report =
                TenantReport.newBuilder().setModel(modelName).setContended(contended);
        double unreported = Arrays.stream(countsByRank)
                .mapToDouble(counts -> counts.unreportedOffered)
                .sum();
        if (contended && updatedNanos - announcedNanos >= THRESHOLDS.contentionNanos() / 2) {
            announcedNanos = updatedNanos;
        } else if (unreported < unit / 2) {
            return null;
        }
        report.setQuotaRefusals((float) quotaRefusals.takeUnreportedCount());
        for (Counts counts : countsByRank) {
            report.addOfferedByRank((float) (counts.unreportedOffered / unit))
                    .addAdmittedByRank((float) (counts.unreportedAdmitted / unit));
            counts.markReported();
        }
        loads.values().stream()
                .filter(load -> load.unreportedOffered
                        > Math.max(
                                1.5 * unit,
                                fairShares[load.id.bulk() ? 1 : 0]
                                        * load.weight
                                        * THRESHOLDS.shareTolerance()
                                        / gatewayCount))
                .sorted(Comparator.comparingDouble(load -> -load.unreportedOffered / load.weight))
                .limit(THRESHOLDS.maxReportedTenants())
                .forEach(load -> {
                    report.addTenants(TenantCounts.newBuilder()
                            .setName(load.id.name())
                            .setBulk(load.id.bulk())
                            .setUnknown(load.id.unknown())
                            .setOffered((float) (load.unreportedOffered / unit))
                            .setAdmitted((float) (load.unreportedAdmitted / unit)));
                    load.markReported();
                });
        return report.build();
    }

    void applyReport(TenantReport report) {
        advanceTime();
        int rankCount = Math.min(report.getOfferedByRankCount(), report.getAdmittedByRankCount());
        for (int rankIndex = 0; rankIndex < Math.min(rankCount, countsByRank.length); rankIndex++) {
            countsByRank[rankIndex].offered += unit * report.getOfferedByRank(rankIndex);
            foreignOffered += unit * report.getOfferedByRank(rankIndex);
            countsByRank[rankIndex].admitted += unit * report.getAdmittedByRank(rankIndex);
        }
        quotaRefusals.addReportedCount(report.getQuotaRefusals());
        for (TenantCounts counts : report.getTenantsList()) {
            TenantLoad.Id id = new TenantLoad.Id(counts.getName(), counts.getBulk(), counts.getUnknown());
            TenantLoad load = loads.get(id);
            load = load == null && hasCapacity() ? addLoad(id, id.name()) : load;
            if (load != null) {
                load.offered += unit * counts.getOffered();
                load.admitted += unit * counts.getAdmitted();
                raiseFairShare(load);
            }
        }
        if (report.getContended()) {
            startReporting();
            requestedUntilNanos = updatedNanos + THRESHOLDS.contentionNanos();
        }
    }

    /** Returns the requests per second at the other gateways, and asks those to report them for {@code contentionNanos}. */
    double requestForeignRate() {
        advanceTime();
        markContended(updatedNanos);
        return foreignOffered / unit * 1e9 / (double) windowNanos;
    }

    private void markContended(long nowNanos) {
        startReporting();
        contendedUntilNanos = nowNanos + THRESHOLDS.contentionNanos();
    }

    private void startReporting() {
        if (!isReporting()) {
            contentionListener.accept(this);
        }
    }

    private final class Request implements RequestRank.Recorder {
        private final TenantLoad load;
        private final Counts rankCounts;
        private final String tenant;

        /** Independent of the unit, which a sweep resets while the request waits for a token. */
        private final double requestCount;

        Request(TenantLoad load, Counts rankCounts, double amount, String tenant) {
            this.rankCounts = rankCounts;
            this.load = load;
            this.tenant = tenant;
            requestCount = amount / unit;
        }

        @Override
        public void recordAdmission() {
            load.recordAdmission(requestCount * unit);
            rankCounts.recordAdmission(requestCount * unit);
            raiseFairShare(load);
            if (load.id.unknown()) {
                index.recordAdmission(modelName, tenant);
            }
        }

        @Override
        public void withdrawOffer() {
            load.withdrawOffer(requestCount * unit);
            rankCounts.withdrawOffer(requestCount * unit);
        }

        @Override
        public void recordContention(boolean quota) {
            long nowNanos = scheduler.getNanos();
            quotaRefusalNanos = quota ? nowNanos : quotaRefusalNanos;
            if (quota && !load.id.bulk()) {
                quotaRefusals.recordRefusal();
            }
            // Thousands of models with little traffic wait for a slot now and then, and no tenant is the cause.
            if (quota || load.offered > THRESHOLDS.minReserveTokens() * unit) {
                markContended(nowNanos);
            }
        }

        @Override
        public void recordCost(long slotNanos) {
            load.recordCost(slotNanos);
        }
    }
}
