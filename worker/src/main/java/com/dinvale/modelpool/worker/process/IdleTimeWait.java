package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.Scheduler;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs an action once the worker's CPUs have been idle for a given time in all. That time counts in proportion to the
 * worker's free slots, so hardly at all in a surge. Confined to the scheduler's thread.
 */
final class IdleTimeWait {
    /** The share of the CPUs whose idle time does not count, because requests need it in order not to queue. */
    private static final double RESERVED_SHARE = 0.25;

    /** At least this share of the CPUs counts as idle, because other programs or a hypervisor may leave them none. */
    private static final double GUARANTEED_SHARE = 0.1;

    private static final long MIN_PERIOD_NANOS = 250_000_000;
    private static final long CLOCK_TICK_NANOS = 10_000_000;
    private static final int IDLE_FIELD_INDEX = 4;

    private final Scheduler scheduler;
    private final int cpuCount;
    private final LongSupplier idleClock;
    private LongSupplier busyClock = () -> 0;
    private Scheduler.@Nullable Timer timer;

    /** {@code idleClock} is the sum of the idle time of {@code cpuCount} CPUs, in nanoseconds. */
    IdleTimeWait(Scheduler scheduler, int cpuCount, LongSupplier idleClock) {
        this.scheduler = scheduler;
        this.cpuCount = cpuCount;
        this.idleClock = idleClock;
    }

    /** Returns the idle time of {@code cpus} in {@code statFile}, which is {@code /proc/stat}; 0 if it is unreadable. */
    static long readIdleNanos(Path statFile, BitSet cpus) {
        long tickCount = 0;
        try (BufferedReader reader = Files.newBufferedReader(statFile, StandardCharsets.ISO_8859_1)) {
            for (String line = reader.readLine(); line != null && line.startsWith("cpu"); line = reader.readLine()) {
                String[] fields = line.substring("cpu".length()).split(" ", IDLE_FIELD_INDEX + 2);
                if (!fields[0].isEmpty() && cpus.get(Integer.parseInt(fields[0]))) {
                    tickCount += Long.parseLong(fields[IDLE_FIELD_INDEX]);
                }
            }
        } catch (IOException e) {
            return 0;
        }
        return tickCount * CLOCK_TICK_NANOS;
    }

    /** {@code clock} is the time for which a slot has run requests, on average, in nanoseconds. */
    void setBusyClock(LongSupplier clock) {
        busyClock = clock;
    }

    boolean isWaiting() {
        return timer != null;
    }

    /** Replaces an earlier wait. */
    void startWait(long idleNanos, Runnable action) {
        cancelWait();
        scheduleSample(idleNanos, idleClock.getAsLong(), action);
    }

    /** The period is the least time in which the rest can accrue, so a long wait takes few samples. */
    private void scheduleSample(long remainingNanos, long startIdleNanos, Runnable action) {
        long startNanos = scheduler.getNanos();
        long startBusyNanos = busyClock.getAsLong();
        long periodNanos = (long) (remainingNanos / (cpuCount * (1 - RESERVED_SHARE)));
        timer = scheduler.schedule(Math.max(MIN_PERIOD_NANOS, periodNanos), () -> {
            long idleNanos = idleClock.getAsLong();
            long elapsedNanos = scheduler.getNanos() - startNanos;
            double freeShare = Math.max(0, 1 - (double) (busyClock.getAsLong() - startBusyNanos) / elapsedNanos);
            double excessNanos = idleNanos - startIdleNanos - RESERVED_SHARE * cpuCount * elapsedNanos;
            long accruedNanos = (long) (freeShare * Math.max(excessNanos, GUARANTEED_SHARE * cpuCount * elapsedNanos));
            if (accruedNanos > remainingNanos) {
                timer = null;
                action.run();
            } else {
                scheduleSample(remainingNanos - accruedNanos, idleNanos, action);
            }
        });
    }

    void cancelWait() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
