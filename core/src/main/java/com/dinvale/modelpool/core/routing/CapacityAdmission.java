package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.RoutingContext.MILLISECOND;
import static com.dinvale.modelpool.core.routing.RoutingContext.SECOND;

import com.dinvale.modelpool.api.Durations;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one model's capacity can finish a request in time.
 *
 * <p>A burst may queue for most of its deadline. Once every replica has been backed up for a whole interval, the
 * overload is sustained, and a request is admitted only into a shallow queue, until an interval passes with no refusal.
 * A backlog that is shrinking, or that waits for loads, is not sustained: journal/placement-long-tail.md.
 */
final class CapacityAdmission<P> {
    static final int MAX_WAITING_CALLS = 8192;
    static final int MAX_ACTIVE_CALLS = 65_536;
    static final long MAX_INPUT_BYTES = 256L << 20;

    /** A shallow queue has at least this many positions over all replicas, or chance alone would often fill it. */
    private static final int MIN_QUEUE_POSITIONS = 32;

    private static final long MIN_INTERVAL_NANOS = 250 * MILLISECOND;

    private final ModelRoute<P> route;
    private final RoutingContext<P> context;
    private boolean backedUp;
    private long backedUpSinceNanos;
    /** The number of waiting calls at {@link #backedUpSinceNanos}. */
    private int initialWaitingCount;

    private boolean overloaded;
    private long lastRefusalNanos;
    private long lastArrivalNanos;
    /** After a request waited in vain for a load, others are refused until this time, or until a load begins. */
    private long loadStalledUntilNanos;

    CapacityAdmission(ModelRoute<P> route) {
        this.route = route;
        context = route.context;
        loadStalledUntilNanos = context.scheduler.getNanos();
    }

    /** Returns the refusal for {@code call}, or null to admit it. {@code target} is null if it would have to wait. */
    @Nullable
    Failure checkCapacity(Call<P> call, @Nullable Target<P> target, long nowNanos) {
        if (exceedsShare(context.inputBytes, route.inputBytes, MAX_INPUT_BYTES)
                || exceedsShare(context.activeCallCount, route.activeCallCount, MAX_ACTIVE_CALLS)
                || route.getWaitingCount() >= MAX_WAITING_CALLS) {
            return refuse("has " + route.activeCallCount + " requests with " + route.inputBytes
                    + " input bytes at this gateway, which is at its limit");
        }
        long remainingNanos = call.deadlineNanos - nowNanos;
        if (!route.hasReplica(call.digest)) {
            return checkLoad(call, remainingNanos, nowNanos);
        }
        long serviceNanos = route.serviceTime.getMeanNanos();
        if (remainingNanos <= 0 || (serviceNanos > remainingNanos && !route.claimMeasurement(nowNanos))) {
            return refuse("needs " + formatMillis(serviceNanos) + " per request, but the deadline leaves "
                    + formatMillis(remainingNanos));
        }
        boolean shallow = target != null && isShallow(target);
        long waitNanos = target != null ? target.waitNanos() : route.estimateGatewayWaitNanos(nowNanos);
        updateOverload(shallow, nowNanos);
        if (waitNanos > Math.max(0, remainingNanos - serviceNanos) * 3 / 4 || (overloaded && !shallow)) {
            lastRefusalNanos = nowNanos;
            return refuse("has " + route.getRoutableCount() + " ready replicas, all busy; the expected wait is "
                    + formatMillis(waitNanos));
        }
        return null;
    }

    /** Whether {@code target} queues no more than keeps the replica's slots busy between dispatches. */
    boolean isShallow(Target<P> target) {
        int depth = Math.max(
                (target.replica().getSlotCount() + 1) / 2 + 1,
                MIN_QUEUE_POSITIONS / Math.max(1, route.getRoutableCount()));
        return target.queuePosition() <= depth;
    }

    /** Whether a replica for {@code call} exists, or one can be expected before its deadline. */
    boolean canServeInTime(Call<P> call) {
        long nowNanos = context.scheduler.getNanos();
        return route.hasReplica(call.digest) || checkLoad(call, call.deadlineNanos - nowNanos, nowNanos) == null;
    }

    void onWaitExpired() {
        if (!route.hasReplica("")) {
            loadStalledUntilNanos =
                    context.scheduler.getNanos() + Math.max(SECOND, 2 * route.policy.getDeadlineNanos());
        }
    }

    /** Past {@code limit}, only models that hold little may add to it, so one model cannot shut out the others. */
    private boolean exceedsShare(long gatewayTotal, long modelTotal, long limit) {
        if (route.isCritical()) {
            return modelTotal > limit / 2 || gatewayTotal > 2 * limit;
        }
        return gatewayTotal > limit && (modelTotal > limit / 64 || gatewayTotal > limit + limit / 2);
    }

    private void updateOverload(boolean shallow, long nowNanos) {
        long intervalNanos = Math.max(
                Math.max(MIN_INTERVAL_NANOS, route.policy.getDeadlineNanos() / 4),
                4 * route.serviceTime.getMeanNanos());
        if (overloaded && nowNanos - lastRefusalNanos > intervalNanos) {
            overloaded = false;
            backedUp = false;
        }
        // After a gap in the arrivals, nothing is known about the time between them.
        boolean gap = nowNanos - lastArrivalNanos > intervalNanos;
        lastArrivalNanos = nowNanos;
        if (shallow) {
            backedUp = false;
        } else if (route.expectsCapacity(nowNanos)) {
            startInterval(nowNanos);
            overloaded = false;
        } else if (!backedUp || gap) {
            startInterval(nowNanos);
        } else if (!overloaded && nowNanos - backedUpSinceNanos > intervalNanos) {
            if (route.getWaitingCount() < initialWaitingCount - initialWaitingCount / 8) {
                startInterval(nowNanos);
            } else {
                overloaded = true;
                lastRefusalNanos = nowNanos;
            }
        }
    }

    private void startInterval(long nowNanos) {
        backedUp = true;
        backedUpSinceNanos = nowNanos;
        initialWaitingCount = route.getWaitingCount();
    }

    private @Nullable Failure checkLoad(Call<P> call, long remainingNanos, long nowNanos) {
        String activeDigest = route.policy.getActiveDigest();
        if (activeDigest.isEmpty()) {
            return refuse("has no approved digest");
        }
        if (!call.digest.isEmpty() && !call.digest.equals(activeDigest)) {
            return refuse(
                    "has no replica of " + call.digest + "; only the active digest " + activeDigest + " is loaded");
        }
        if (route.policy.hasMaxReplicas() && route.policy.getMaxReplicas() == 0) {
            return refuse("has max_replicas 0");
        }
        if (route.isCritical() && !route.loads.isLoading()) {
            return refuse("has no ready replica");
        }
        long loadNanos = route.loads.estimateRemainingNanos(nowNanos);
        String block = route.loads.describeBlock(nowNanos);
        if (block != null) {
            return route.createOverload(
                    Reason.MODEL_LOADING, "has no ready replica; " + block, Math.max(SECOND, loadNanos));
        }
        boolean stalled = !route.loads.isLoading() && loadStalledUntilNanos - nowNanos > 0;
        if (route.isCritical() || stalled || loadNanos + route.serviceTime.getMeanNanos() > remainingNanos) {
            String cause = route.isCritical()
                    ? "a critical request never waits for a load"
                    : stalled
                            ? "no load began while an earlier request waited"
                            : "a load takes at least " + formatMillis(loadNanos) + " more, and the deadline leaves "
                                    + formatMillis(remainingNanos);
            return route.createOverload(Reason.MODEL_LOADING, "has no ready replica; " + cause, loadNanos);
        }
        return null;
    }

    private Failure refuse(String detail) {
        return route.createOverload(Reason.NO_CAPACITY, detail, route.serviceTime.getMeanNanos());
    }

    private static String formatMillis(long nanos) {
        return Durations.formatNanos(Math.max(0, nanos) / MILLISECOND * MILLISECOND);
    }
}
