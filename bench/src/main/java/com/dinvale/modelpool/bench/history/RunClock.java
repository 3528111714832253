package com.dinvale.modelpool.bench.history;

import java.time.Duration;

/** The monotonic clock of a history, in microseconds. */
public final class RunClock {
    public static final long SECOND = 1_000_000;
    /** Later than any time in a run, and safe to add to. */
    public static final long NEVER = Long.MAX_VALUE / 4;

    private volatile long originNanos = System.nanoTime();
    private volatile long startMicros = NEVER;

    public long readMicros() {
        return (System.nanoTime() - originNanos) / 1000;
    }

    /** Adds {@code micros} to every later reading. */
    public synchronized void adjustBy(long micros) {
        originNanos -= micros * 1000;
    }

    /** Returns the time of the scenario's second 0; {@link #NEVER} until the warm-up's end is known. */
    public long getStartMicros() {
        return startMicros;
    }

    public void setStartMicros(long micros) {
        startMicros = micros;
    }

    public long convertScenarioTime(double seconds) {
        return startMicros + Math.round(seconds * SECOND);
    }

    public void sleepUntil(long micros) throws InterruptedException {
        for (long remaining = micros - readMicros(); remaining > 0; remaining = micros - readMicros()) {
            Thread.sleep(Duration.ofNanos(Math.min(remaining, SECOND) * 1000));
        }
    }

    /** Returns the Unix time of the scenario's second 0, which must be known. */
    public long computeStartUnixMs() {
        return System.currentTimeMillis() + (getStartMicros() - readMicros()) / 1000;
    }
}
