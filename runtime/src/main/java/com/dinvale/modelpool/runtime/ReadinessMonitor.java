package com.dinvale.modelpool.runtime;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Runs an action if a program fails a request and then stays unready. A request that fails for its inputs leaves the
 * program ready. Thread-safe.
 *
 * <p>A program is broken if it has lost a process or its socket. Otherwise it may be waiting for a dependency, as all of
 * the model's replicas then are. Its timeout is therefore long compared with a load, and differs between replicas.
 */
final class ReadinessMonitor {
    private static final long POLL_NANOS = 100_000_000;
    private static final int MAX_BROKEN_COUNT = 30;
    private static final long MIN_UNREADY_TIMEOUT_NANOS = 60_000_000_000L;
    private static final int LOAD_TIME_FACTOR = 10;

    private final BooleanSupplier runnableCheck;
    private final Runnable unreadyAction;
    private final BooleanSupplier readinessCheck;
    private final BooleanSupplier brokenCheck;
    private final long maxUnreadyCount;
    private final Map<Thread, Long> startNanosByThread = new ConcurrentHashMap<>();
    private final AtomicBoolean polling = new AtomicBoolean();

    /** The polls since the last request that was long or has not failed. */
    private final AtomicInteger unreadyCount = new AtomicInteger();

    ReadinessMonitor(
            BooleanSupplier runnableCheck,
            BooleanSupplier readinessCheck,
            BooleanSupplier brokenCheck,
            long unreadyTimeoutNanos,
            Runnable unreadyAction) {
        this.runnableCheck = runnableCheck;
        this.unreadyAction = unreadyAction;
        this.readinessCheck = readinessCheck;
        this.brokenCheck = brokenCheck;
        maxUnreadyCount = unreadyTimeoutNanos / POLL_NANOS;
    }

    static long selectUnreadyTimeoutNanos(long loadNanos) {
        long minNanos = Math.max(MIN_UNREADY_TIMEOUT_NANOS, LOAD_TIME_FACTOR * loadNanos);
        return ThreadLocalRandom.current().nextLong(minNanos, 2 * minNanos);
    }

    void beginRequest() {
        startNanosByThread.put(Thread.currentThread(), System.nanoTime());
    }

    void endRequest() {
        startNanosByThread.remove(Thread.currentThread());
    }

    private boolean hasLongRequest() {
        return startNanosByThread.values().stream().anyMatch(startNanos -> System.nanoTime() - startNanos > POLL_NANOS);
    }

    void recordOutcome(boolean failed) {
        if (!failed) {
            unreadyCount.set(0);
        } else if (!polling.getAndSet(true)) {
            Thread.ofPlatform().name("readiness-monitor").daemon().start(this::pollReadiness);
        }
    }

    private void pollReadiness() {
        try {
            int brokenCount = 0;
            for (unreadyCount.set(0); !readinessCheck.getAsBoolean(); LockSupport.parkNanos(POLL_NANOS)) {
                // A stopped program cannot recover, and one with a long request may be unready because it is busy.
                if (hasLongRequest()) {
                    unreadyCount.set(0);
                } else if (runnableCheck.getAsBoolean()) {
                    int pollCount = unreadyCount.incrementAndGet();
                    brokenCount = brokenCheck.getAsBoolean() ? Math.min(brokenCount + 1, pollCount) : 0;
                    if (brokenCount >= MAX_BROKEN_COUNT || pollCount >= maxUnreadyCount) {
                        unreadyAction.run();
                    }
                }
            }
        } finally {
            polling.set(false);
        }
    }
}
