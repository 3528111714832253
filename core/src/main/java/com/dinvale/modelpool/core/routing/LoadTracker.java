package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.proto.BlockedModel;
import org.jspecify.annotations.Nullable;

/** What the workers' replica tables and the leader say about one model's loads. */
final class LoadTracker {
    private static final long UNKNOWN_LOAD_NANOS = RoutingContext.SECOND;

    private static final long BLOCK_EXPIRY_NANOS = 3 * RoutingContext.SECOND;

    /** The mean response time reflects new replicas by then. */
    private static final long SETTLE_NANOS = RoutingContext.SECOND / 2;

    private final RoutingContext<?> context;
    private long addingUntilNanos;
    private BlockedModel.@Nullable Cause blockCause;
    private long blockedNanos;
    private int loadingCount;
    private long loadingSinceNanos;
    private long shortestLoadNanos;

    LoadTracker(RoutingContext<?> context) {
        this.context = context;
        addingUntilNanos = context.scheduler.getNanos();
    }

    boolean isLoading() {
        return loadingCount > 0;
    }

    int getLoadingCount() {
        return loadingCount;
    }

    void addLoad() {
        if (loadingCount++ == 0) {
            loadingSinceNanos = context.scheduler.getNanos();
        }
    }

    void removeLoad() {
        loadingCount--;
    }

    /** {@code cause} is null if the leader no longer lists the model. */
    void setBlockCause(BlockedModel.@Nullable Cause cause) {
        blockCause = cause;
        blockedNanos = context.scheduler.getNanos();
    }

    /** Returns why no replica will be ready soon, or null if one may. */
    @Nullable
    String describeBlock(long nowNanos) {
        if (blockCause == null || nowNanos - blockedNanos >= BLOCK_EXPIRY_NANOS) {
            return null;
        }
        return switch (blockCause) {
            case NO_ROOM -> "no worker has room for one";
            case LOADS_FAIL -> "its loads keep failing";
            case STORE_DOWN -> "no worker has its artifact, and reads from the store fail";
            case TOO_MANY_LOADS -> "too many other models are loading";
            case UNRECOGNIZED -> "the leader cannot load one";
        };
    }

    void recordLoadTime(long nanos) {
        if (nanos > 0) {
            shortestLoadNanos = shortestLoadNanos == 0 ? nanos : Math.min(shortestLoadNanos, nanos);
            context.shortestLoadNanos =
                    context.shortestLoadNanos == 0 ? nanos : Math.min(context.shortestLoadNanos, nanos);
        }
    }

    /** Returns an optimistic time until a replica is ready: a request is refused only if waiting is hopeless. */
    long estimateRemainingNanos(long nowNanos) {
        long loadNanos = estimateLoadNanos();
        // A load that is already late is expected to take as long again as it is late.
        return isLoading() ? Math.abs(loadNanos - (nowNanos - loadingSinceNanos)) : loadNanos;
    }

    /** Whether over {@code minCount} loads that take less than {@code limitNanos} are running, or were just now. */
    boolean isAddingCapacity(int minCount, long limitNanos, long nowNanos) {
        if (loadingCount > minCount && Math.max(estimateLoadNanos(), estimateRemainingNanos(nowNanos)) < limitNanos) {
            addingUntilNanos = nowNanos + SETTLE_NANOS;
        }
        return addingUntilNanos - nowNanos > 0;
    }

    private long estimateLoadNanos() {
        return shortestLoadNanos > 0
                ? shortestLoadNanos
                : context.shortestLoadNanos > 0
                        ? Math.min(context.shortestLoadNanos, 3 * UNKNOWN_LOAD_NANOS)
                        : UNKNOWN_LOAD_NANOS;
    }
}
