package com.dinvale.modelpool.launcher;

import com.dinvale.modelpool.api.OperationFailedException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits for conditions in other processes. */
public final class Polling {
    private static final long MAX_INTERVAL_MILLIS = 100;

    private Polling() {}

    /** Throws with {@code description} of the expected state if {@code condition} does not hold within {@code timeout}. */
    public static void waitUntil(Duration timeout, Supplier<String> description, BooleanSupplier condition) {
        if (!pollCondition(timeout, condition)) {
            throw new OperationFailedException(
                    "timed out after " + timeout.toSeconds() + " s waiting for " + description.get());
        }
    }

    /** Returns whether {@code condition} held within {@code timeout}. */
    public static boolean pollCondition(Duration timeout, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        for (long intervalMillis = 5;
                !condition.getAsBoolean();
                intervalMillis = Math.min(2 * intervalMillis, MAX_INTERVAL_MILLIS)) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            try {
                Thread.sleep(intervalMillis);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new OperationFailedException("interrupted while waiting", e);
            }
        }
        return true;
    }
}
