package com.dinvale.modelpool.core.routing;

/** What the workers' replica tables say about one model's loads. */
final class LoadTracker {
    private static final long UNKNOWN_LOAD_NANOS = RoutingContext.SECOND;

    private final RoutingContext<?> context;
    private int loadingCount;
    private long loadingSinceNanos;
    private long shortestLoadNanos;

    LoadTracker(RoutingContext<?> context) {
        this.context = context;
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

    void recordLoadTime(long nanos) {
        if (nanos > 0) {
            shortestLoadNanos = shortestLoadNanos == 0 ? nanos : Math.min(shortestLoadNanos, nanos);
            context.shortestLoadNanos =
                    context.shortestLoadNanos == 0 ? nanos : Math.min(context.shortestLoadNanos, nanos);
        }
    }

    /** Returns an optimistic time until a replica is ready: a request is refused only if waiting is hopeless. */
    long estimateRemainingNanos(long nowNanos) {
        long loadNanos = shortestLoadNanos > 0
                ? shortestLoadNanos
                : context.shortestLoadNanos > 0
                        ? Math.min(context.shortestLoadNanos, 3 * UNKNOWN_LOAD_NANOS)
                        : UNKNOWN_LOAD_NANOS;
        // A load that is already late is expected to take as long again as it is late.
        return isLoading() ? Math.abs(loadNanos - (nowNanos - loadingSinceNanos)) : loadNanos;
    }
}
