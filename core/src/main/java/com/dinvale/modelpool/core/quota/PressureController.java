package com.dinvale.modelpool.core.quota;

import static com.dinvale.modelpool.api.proto.QuotaPressure.*;

import com.dinvale.modelpool.api.proto.QuotaPressure;

/**
 * Decides how much an aggregator borrows. Whole loans make the quota exact, but make every gateway depend on the
 * aggregator, so they last only while the demand is near the quota; see journal/quota-partial-loans.md.
 */
final class PressureController {
    private static final long MIN_HOLD_NANOS = 10_000_000;
    private static final long MAX_HOLD_NANOS = 10_000_000_000L;

    /**
     * While the pool is degraded, a shortage comes from a gateway's backlog or its lost tokens. It does not recur, and
     * another fault may follow, so it starts no longer hold.
     */
    private static final long MAX_DEGRADED_HOLD_NANOS = 160_000_000;

    /** A shortage this soon after the previous one multiplies the hold time by {@link #HOLD_BACKOFF_FACTOR}. */
    private static final long RECURRENCE_NANOS = 1_000_000_000;

    private static final int HOLD_BACKOFF_FACTOR = 4;

    /** After the whole bucket was half empty, the shares are also held for this many times its refill time. */
    private static final int HOLD_REFILL_COUNT = 8;

    private static final long DEPLETION_NANOS = 1_000_000_000;

    /** Above this utilization, the shares cannot cover every gateway's demand with headroom. */
    private static final double HIGH_UTILIZATION = 0.7;

    private static final double LOW_PRESSURE_DEFICIT = 1.0 / 8;
    private static final double NEAR_QUOTA_DEFICIT = 1.0 / 16;
    private static final int MIN_CHANGE_UNITS = ShareLoan.WHOLE_UNITS / 8;

    private final QuotaManager manager;
    private final ModelQuota model;
    private final TokenBucket bucket;
    private final BorrowedShares loans;

    /** The requests that were decided by the aggregate's bucket, local and remote. */
    private final DemandMeter demand = new DemandMeter();

    private long holdNanos = MIN_HOLD_NANOS;
    private long holdUntilNanos;
    private long raisedNanos;
    private long releasedNanos;
    private long halfFullNanos;
    private long lastNeededNanos;

    PressureController(
            QuotaManager manager, ModelQuota model, TokenBucket bucket, BorrowedShares loans, long nowNanos) {
        this.manager = manager;
        this.model = model;
        this.bucket = bucket;
        this.loans = loans;
        lastNeededNanos = nowNanos;
        demand.setPolicy(model.getPolicy());
        demand.recordRequests((int) model.getLocalDemand().getLevel(nowNanos), nowNanos);
    }

    private QuotaPressure getPressure() {
        return loans.getRequest().getPressure();
    }

    /**
     * Whether a lender has yet to answer the request for spare capacity. The bucket then understates what is spare, so
     * only an empty bucket changes the pressure. The wait is limited, because one that lends to a rival never answers.
     */
    boolean isAwaitingLenders(long nowNanos) {
        return getPressure() == QUOTA_PRESSURE_MEDIUM
                && nowNanos - raisedNanos < QuotaTiming.CONTACT_NANOS
                && !loans.isAnswered(nowNanos);
    }

    /** Whether the peers have been asked for all that they can lend. */
    boolean isRaised() {
        return isRaised(getPressure());
    }

    private static boolean isRaised(QuotaPressure pressure) {
        return pressure == QUOTA_PRESSURE_HIGH || pressure == QUOTA_PRESSURE_DEPLETED;
    }

    /** Whether the gateways' own shares have sufficed for a while. */
    boolean isIdle(long nowNanos) {
        return nowNanos - lastNeededNanos > MAX_HOLD_NANOS
                && nowNanos >= holdUntilNanos
                && bucket.getDeficit(nowNanos) <= 0.5 + bucket.getCapacity() / 8;
    }

    /** {@code hasAllShares} is false while loans are on their way, when the bucket says nothing about the whole quota. */
    void recordDemand(int requestCount, boolean remote, boolean hasAllShares, long nowNanos) {
        demand.recordRequests(requestCount, nowNanos);
        if (remote || getPressure() != QUOTA_PRESSURE_LOW) {
            lastNeededNanos = nowNanos;
        }
        if (hasAllShares
                && bucket.getTokens(nowNanos) + 1 < bucket.getCapacity() / 2
                && !manager.isDegraded(nowNanos)) {
            double refillSeconds = model.getBurst() / model.getPolicy().getQuotaRate();
            holdUntilNanos = nowNanos
                    + Math.clamp(
                            (long) (HOLD_REFILL_COUNT * refillSeconds * 1e9),
                            MAX_HOLD_NANOS,
                            TokenBucket.MAX_WAIT_NANOS);
        }
    }

    /**
     * Whether the pressure must rise. The lenders' buckets overflow while this one has a deficit, so the next surge would
     * lack those tokens. Where loans are cheap to change, a smaller deficit is therefore a shortage.
     */
    boolean isShort(long nowNanos) {
        if (manager.isLargePool() || manager.getMaxRoundTripNanos() > QuotaTiming.DISTANT_ROUND_TRIP_NANOS) {
            return bucket.isShort(nowNanos);
        }
        if (getPressure() == QUOTA_PRESSURE_LOW) {
            return bucket.isShortBy(LOW_PRESSURE_DEFICIT, nowNanos);
        }
        boolean nearQuota = nowNanos >= holdUntilNanos && loans.getRequest().getMaxUnits() == ShareLoan.WHOLE_UNITS;
        return nearQuota ? bucket.isShortBy(NEAR_QUOTA_DEFICIT, nowNanos) : bucket.isShort(nowNanos);
    }

    /** Goes one level up, or to {@code HIGH} if {@code exhausted}, and returns the least time for which that lasts. */
    long raisePressure(boolean exhausted, long nowNanos) {
        QuotaPressure pressure =
                exhausted || getPressure() != QUOTA_PRESSURE_LOW ? QUOTA_PRESSURE_HIGH : QUOTA_PRESSURE_MEDIUM;
        holdNanos = nowNanos - releasedNanos < RECURRENCE_NANOS
                ? Math.min(
                        manager.isDegraded(nowNanos) ? MAX_DEGRADED_HOLD_NANOS : MAX_HOLD_NANOS,
                        holdNanos * HOLD_BACKOFF_FACTOR)
                : MIN_HOLD_NANOS;
        holdUntilNanos = nowNanos + holdNanos + 2 * manager.getMaxRoundTripNanos();
        raisedNanos = nowNanos;
        halfFullNanos = nowNanos;
        lastNeededNanos = nowNanos;
        // The first step leaves half of a share for the clients that come to a lender if this gateway fails.
        int units = isRaised(pressure)
                ? ShareLoan.WHOLE_UNITS
                : loans.getRequest().getMaxUnits() + ShareLoan.WHOLE_UNITS / 2;
        loans.startRound(pressure, Math.min(units, ShareLoan.WHOLE_UNITS), nowNanos);
        return holdUntilNanos - nowNanos;
    }

    void updatePressure(long nowNanos) {
        demand.setPolicy(model.getPolicy());
        if (bucket.getDeficit(nowNanos) <= bucket.getCapacity() / 2) {
            halfFullNanos = nowNanos;
        }
        if (isAwaitingLenders(nowNanos)) {
            loans.sendRequests(nowNanos);
            return;
        }
        QuotaPressure pressure = selectPressure(nowNanos);
        int requestedUnits = loans.getRequest().getMaxUnits();
        int units = pressure == QUOTA_PRESSURE_LOW
                ? computeNeededUnits(nowNanos)
                : nowNanos < holdUntilNanos ? requestedUnits : ShareLoan.WHOLE_UNITS;
        if (pressure.getNumber() < getPressure().getNumber() && !isRaised(pressure)) {
            releasedNanos = nowNanos;
        }
        if (pressure == QUOTA_PRESSURE_LOW && units > 0) {
            lastNeededNanos = nowNanos;
        }
        if (pressure != getPressure() || units > requestedUnits || units < requestedUnits - MIN_CHANGE_UNITS) {
            loans.startRound(pressure, units, nowNanos);
        } else {
            loans.sendRequests(nowNanos);
        }
    }

    private QuotaPressure selectPressure(long nowNanos) {
        QuotaPressure pressure = getPressure();
        if (!isRaised()) {
            return pressure == QUOTA_PRESSURE_LOW || nowNanos < holdUntilNanos
                    ? pressure
                    : selectRelaxedPressure(nowNanos);
        }
        if (nowNanos - halfFullNanos >= DEPLETION_NANOS
                || (pressure == QUOTA_PRESSURE_DEPLETED && bucket.isShort(nowNanos))) {
            return QUOTA_PRESSURE_DEPLETED;
        }
        if (nowNanos < holdUntilNanos || bucket.isShort(nowNanos) || model.getBurst() * manager.getOwnShare() < 1) {
            return QUOTA_PRESSURE_HIGH;
        }
        return selectRelaxedPressure(nowNanos);
    }

    private QuotaPressure selectRelaxedPressure(long nowNanos) {
        // What the lenders keep stands for the demand that the aggregate does not see.
        double utilization = (demand.getLevel(nowNanos) - 1) / model.getBurst() + 1 - model.getShare();
        return utilization > HIGH_UTILIZATION ? QUOTA_PRESSURE_MEDIUM : QUOTA_PRESSURE_LOW;
    }

    /** Returns the part of each peer's share that covers the aggregate's demand with headroom, rounded up. */
    private int computeNeededUnits(long nowNanos) {
        double missingShare = demand.getCapacityWithHeadroom(nowNanos) / model.getBurst() - manager.getOwnShare();
        double units = missingShare / Math.max(1e-9, 1 - manager.getOwnShare()) * ShareLoan.WHOLE_UNITS;
        return (int) Math.clamp(Math.ceil(units / MIN_CHANGE_UNITS) * MIN_CHANGE_UNITS, 0, ShareLoan.WHOLE_UNITS);
    }
}
