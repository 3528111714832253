package com.dinvale.modelpool.core.slots;

/** What one replica has had of the shared slots, against its guaranteed share. Times are in slot nanoseconds. */
final class SlotUsage {
    /** A replica's claim on the shared slots, the strongest first. */
    enum Claim {
        /** It is within its reserve, and has nevertheless waited for more than a quantum. */
        OVERDUE,
        WITHIN_RESERVE,
        /** It has no share, and is within what the other replicas of its model leave of theirs. */
        BORROWED,
        BEYOND_RESERVE
    }

    private static final int SPEED_SAMPLE_WINDOW = 8;

    private final SlotLimits limits;

    /** The guaranteed share, in slots. */
    private double share;

    /** Share that has not been used; negative if the replica has used more. */
    private double creditNanos;

    /** Share that the replica has not received while it had attempts waiting; negative if it is ahead. */
    private double lagNanos;

    /** Share that the model's replicas together have not used; negative if they have used more. */
    private double modelCreditNanos;

    /** Slot time. Only its differences among the replicas of one priority count. */
    private long recentNanos;

    /** The part of its recent slot time in which it did not wait for a CPU. Only that part is charged to the share. */
    private double speed = 1;

    SlotUsage(SlotLimits limits) {
        this.limits = limits;
    }

    double getShare() {
        return share;
    }

    void setShare(double next) {
        share = next;
        creditNanos = Math.min(creditNanos, share * limits.creditWindowNanos());
    }

    void recordExecution(ExecutionTime time) {
        long costNanos = time.cpuNanos() + time.blockedNanos();
        if (costNanos > 0) {
            speed += ((double) costNanos / (double) (costNanos + time.cpuWaitNanos()) - speed) / SPEED_SAMPLE_WINDOW;
        }
    }

    /** Accounts for {@code elapsedNanos} in which the replica held {@code slotCount} shared slots. */
    void charge(long elapsedNanos, int slotCount, boolean waiting) {
        double surplusNanos = (share - speed * slotCount) * elapsedNanos;
        // The debt is limited, or a replica would lose its guarantee for as long as it had used idle slots.
        // A replica within its reserve is charged for all of its slots until the next quantum.
        double maxDebtNanos = limits.quantumNanos() * Math.max(2 * share, creditNanos >= 0 ? slotCount : 0);
        creditNanos = Math.clamp(
                creditNanos + surplusNanos, Math.min(creditNanos, -maxDebtNanos), share * limits.creditWindowNanos());
        if (waiting || slotCount > 0) {
            double minLagNanos = Math.min(lagNanos, (double) -limits.quantumNanos() * slotCount);
            lagNanos = Math.max(minLagNanos, lagNanos + (waiting ? surplusNanos : Math.min(0, surplusNanos)));
        } else {
            lagNanos = 0;
        }
        recentNanos += elapsedNanos * slotCount;
    }

    /** Accounts for {@code elapsedNanos} in which all replicas of the model had {@code modelShare}, and held {@code slotCount} shared slots. */
    void chargeModel(long elapsedNanos, double modelShare, int slotCount) {
        modelCreditNanos = Math.clamp(
                modelCreditNanos + (modelShare - speed * slotCount) * elapsedNanos,
                -2 * modelShare * limits.quantumNanos(),
                modelShare * limits.creditWindowNanos());
    }

    /** Returns the slot time that is too old to count; it must be discarded for all replicas of the priority. */
    long getExpiredNanos() {
        return recentNanos - limits.usageWindowNanos();
    }

    void discardSlotTime(long nanos) {
        recentNanos = Math.max(0, recentNanos - nanos);
    }

    /** Does what a charge would do to a replica that has no attempt, and borrows no share. */
    void clearClaims() {
        lagNanos = 0;
        modelCreditNanos = 0;
    }

    Claim getClaim() {
        if (share == 0 && modelCreditNanos > 0) {
            return Claim.BORROWED;
        }
        if (share == 0 || creditNanos < 0) {
            return Claim.BEYOND_RESERVE;
        }
        return lagNanos > share * limits.quantumNanos() ? Claim.OVERDUE : Claim.WITHIN_RESERVE;
    }

    /** Orders replicas of the same claim and priority, the lowest first. */
    double getOrderNanos() {
        return getClaim() == Claim.OVERDUE ? -lagNanos / share : recentNanos;
    }
}
