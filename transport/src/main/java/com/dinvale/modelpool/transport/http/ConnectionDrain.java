package com.dinvale.modelpool.transport.http;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;

/** The steps that a gateway and the proxy share when they stop. Its methods block. */
public final class ConnectionDrain {
    private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    /** The least time for the replies to the calls that outlast the drain timeout. */
    private static final long MIN_CLOSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The longer a connection has been idle, the less likely a request is to cross its close. */
    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final IntSupplier openCallCount;
    private final IntSupplier connectionCount;
    private final long endNanos;

    /** {@code timeout} counts from now. */
    public ConnectionDrain(IntSupplier openCallCount, IntSupplier connectionCount, Duration timeout) {
        this.openCallCount = openCallCount;
        this.connectionCount = connectionCount;
        endNanos = System.nanoTime() + timeout.toNanos();
    }

    /**
     * Waits until no call is open, and no connection has closed for {@link #QUIET_NANOS}: a client's pool learns of the drain
     * one connection at a time. Returns false if calls are open at the timeout.
     */
    public boolean awaitCalls() {
        int lastCount = connectionCount.getAsInt();
        long changeNanos = System.nanoTime();
        for (long nowNanos = changeNanos; nowNanos - endNanos < 0; nowNanos = System.nanoTime()) {
            int count = connectionCount.getAsInt();
            changeNanos = count == lastCount ? changeNanos : nowNanos;
            lastCount = count;
            if (openCallCount.getAsInt() == 0 && (count == 0 || nowNanos - changeNanos >= QUIET_NANOS)) {
                return true;
            }
            LockSupport.parkNanos(POLL_PERIOD_NANOS);
        }
        return openCallCount.getAsInt() == 0;
    }

    /** Runs {@code closeIdleConnections} repeatedly, until no connection is open or the timeout has passed. */
    public void awaitConnections(Runnable closeIdleConnections) {
        long startNanos = System.nanoTime();
        long timeoutNanos = Math.max(endNanos - startNanos, MIN_CLOSE_NANOS);
        while (connectionCount.getAsInt() > 0 && System.nanoTime() - startNanos < timeoutNanos) {
            closeIdleConnections.run();
            LockSupport.parkNanos(POLL_PERIOD_NANOS);
        }
    }
}
