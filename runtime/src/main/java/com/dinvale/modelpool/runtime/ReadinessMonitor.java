package com.dinvale.modelpool.runtime;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Runs an action if a program fails a request and then stays unready, as after the loss of one of its processes. A
 * request that fails for its inputs leaves the program ready. Thread-safe.
 */
final class ReadinessMonitor {
    private static final long POLL_NANOS = 100_000_000;
    private static final int MAX_UNREADY_COUNT = 30;

    private final BooleanSupplier runnableCheck;
    private final Runnable unreadyAction;
    private final BooleanSupplier readinessCheck;
    private final Map<Thread, Long> startNanosByThread = new ConcurrentHashMap<>();
    private final AtomicBoolean polling = new AtomicBoolean();

    /** The polls since the last request that was long or has not failed. */
    private final AtomicInteger unreadyCount = new AtomicInteger();

    ReadinessMonitor(BooleanSupplier runnableCheck, BooleanSupplier readinessCheck, Runnable unreadyAction) {
        this.runnableCheck = runnableCheck;
        this.unreadyAction = unreadyAction;
        this.readinessCheck = readinessCheck;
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
            for (unreadyCount.set(0); !readinessCheck.getAsBoolean(); LockSupport.parkNanos(POLL_NANOS)) {
                // A stopped program cannot recover, and one with a long request may be unready because it is busy.
                if (hasLongRequest()) {
                    unreadyCount.set(0);
                } else if (runnableCheck.getAsBoolean() && unreadyCount.incrementAndGet() >= MAX_UNREADY_COUNT) {
                    unreadyAction.run();
                }
            }
        } finally {
            polling.set(false);
        }
    }
}
