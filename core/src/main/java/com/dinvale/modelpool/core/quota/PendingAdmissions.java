package com.dinvale.modelpool.core.quota;

import static com.dinvale.modelpool.core.quota.QuotaThresholds.THRESHOLDS;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** One model's requests that found no token: those that wait for one, and critical ones that were admitted on debt. */
final class PendingAdmissions {
    private record Waiter(TokenCallback callback, long expiryNanos) {}

    private final ModelShare share;
    private final Queue<Waiter> waiters = new ArrayDeque<>(1);

    /** How many of the first waiters the token request in flight is for. */
    private int requestedWaiterCount;

    /** Admissions that no bucket has been charged for. */
    private int debtCount;

    /** {@link #debtCount}, and the debt in token requests that have no reply. */
    private int unconfirmedDebtCount;

    PendingAdmissions(ModelShare share) {
        this.share = share;
    }

    boolean hasWaiters() {
        return !waiters.isEmpty();
    }

    boolean needsTokens() {
        return debtCount > 0 || !waiters.isEmpty();
    }

    long getNextExpiryNanos() {
        return waiters.isEmpty() ? Long.MAX_VALUE : waiters.element().expiryNanos();
    }

    /** Returns false if more requests wait already than the whole quota can admit at once. */
    boolean addWaiter(TokenCallback callback, long nowNanos) {
        return waiters.size() < share.getBurst()
                && waiters.add(new Waiter(callback, nowNanos + THRESHOLDS.waitTimeoutNanos()));
    }

    /** Returns how many admissions are unconfirmed, this one included. */
    int addDebt() {
        debtCount++;
        return ++unconfirmedDebtCount;
    }

    /** Returns the debt, which the caller charges, reports or drops. */
    int takeDebt() {
        int count = debtCount;
        debtCount = 0;
        return count;
    }

    int getUnconfirmedDebtCount() {
        return unconfirmedDebtCount;
    }

    void confirmDebt() {
        unconfirmedDebtCount = debtCount;
    }

    /** Returns how many requests wait. */
    int markRequested() {
        requestedWaiterCount = waiters.size();
        return requestedWaiterCount;
    }

    /** Returns the smallest reserve that a waiter must leave, or 0 without waiters. */
    double getMinReserveFraction() {
        return waiters.stream()
                .mapToDouble(waiter -> waiter.callback().getReserveFraction())
                .min()
                .orElse(0);
    }

    /** Grants waiters in order, while {@code tokenSource} yields tokens. */
    void grantWaiters(BooleanSupplier tokenSource) {
        while (!waiters.isEmpty() && tokenSource.getAsBoolean()) {
            removeWaiter().onTokenGranted();
        }
    }

    void denyRequestedWaiters() {
        while (requestedWaiterCount > 0) {
            share.denyToken(removeWaiter(), Long.MAX_VALUE);
        }
    }

    /** Denies the waiters whose timeout is not after {@code timeNanos}. */
    void denyWaiters(long timeNanos) {
        while (!waiters.isEmpty() && getNextExpiryNanos() <= timeNanos) {
            share.denyToken(removeWaiter(), Long.MAX_VALUE);
        }
    }

    private TokenCallback removeWaiter() {
        requestedWaiterCount = Math.max(0, requestedWaiterCount - 1);
        return waiters.remove().callback();
    }
}
