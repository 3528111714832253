package com.dinvale.modelpool.core.routing.overload;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.SECOND;

import com.dinvale.modelpool.core.routing.state.ModelContext;
import com.dinvale.modelpool.core.tenant.TenantShares;

/** What one model may claim of the workers' CPU time through one gateway: its priority, and the unused part of its reserve. */
public final class CpuClaim {
    /** An unused reserve accumulates for this long, so that a burst of requests is within it. */
    private static final long CREDIT_WINDOW_NANOS = 2 * SECOND;

    final ModelContext model;
    final Runnable dispatchWaitingCalls;
    private final TenantShares tenants;

    /** Slot time; negative after an attempt that has cost more than was left. */
    private double creditNanos = Double.POSITIVE_INFINITY;

    private long creditUpdateNanos;

    /** The slots of the reserve that the other gateways' requests leave, which is valid until {@link #unusedExpiryNanos}. */
    private double unusedSlots;

    private long unusedExpiryNanos;

    public CpuClaim(ModelContext model, TenantShares tenants, Runnable dispatchWaitingCalls) {
        this.model = model;
        this.tenants = tenants;
        this.dispatchWaitingCalls = dispatchWaitingCalls;
        creditUpdateNanos = model.gateway.scheduler.getNanos();
    }

    private double getReserveSlots() {
        return Math.max(unusedSlots, model.getPolicy().getReserveSlots() / model.gateway.getGatewayCount());
    }

    /** If this gateway has spent its equal part of the reserve, it takes what the other gateways leave of theirs. */
    public void claimUnusedReserve(long nowNanos) {
        double reserveSlots = model.getPolicy().getReserveSlots();
        if (reserveSlots > 0 && model.gateway.getGatewayCount() > 1 && !isWithinReserve(nowNanos)) {
            unusedSlots =
                    reserveSlots - tenants.requestForeignRate(model.name) * (double) model.getCostNanos() / SECOND;
            unusedExpiryNanos = nowNanos + CREDIT_WINDOW_NANOS;
        }
    }

    private double updateCredit(long nowNanos) {
        unusedSlots = nowNanos - unusedExpiryNanos < 0 ? unusedSlots : 0;
        double slots = getReserveSlots();
        creditNanos =
                Math.min(creditNanos + slots * (double) (nowNanos - creditUpdateNanos), slots * CREDIT_WINDOW_NANOS);
        creditUpdateNanos = nowNanos;
        return creditNanos;
    }

    public boolean isWithinReserve(long nowNanos) {
        return updateCredit(nowNanos) > 0;
    }

    void chargeReserve(long costNanos) {
        creditNanos -= (double) costNanos;
    }

    /** Returns how long the reserve needs to cover the last of {@code callCount} calls; infinite without a reserve. */
    double estimateCreditWaitNanos(int callCount, long nowNanos) {
        double missingNanos = (double) (callCount - 1) * (double) model.getCostNanos() - updateCredit(nowNanos);
        return getReserveSlots() == 0 ? Double.POSITIVE_INFINITY : Math.max(0, missingNanos) / getReserveSlots();
    }
}
