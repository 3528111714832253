package com.dinvale.modelpool.artifact.store;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that repeats a round of a store's maintenance until it is closed. */
final class BackgroundTask implements AutoCloseable {
    private static final Duration MIN_PAUSE = Duration.ofSeconds(2);
    private static final Duration MAX_PAUSE = Duration.ofMinutes(1);
    /** Between those limits, listings take 2% of the time. */
    private static final int PAUSE_FACTOR = 50;

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundTask.class);

    private final Thread thread;
    private volatile boolean closed;

    interface Round {
        /** Returns the time that the round has spent on listing artifacts. */
        Duration runRound() throws IOException, InterruptedException;
    }

    BackgroundTask(String name, Round round) {
        thread = Thread.ofPlatform().name(name).daemon().start(() -> repeatRound(name, round));
    }

    private void repeatRound(String name, Round round) {
        try {
            while (!closed) {
                Duration pause = MIN_PAUSE;
                try {
                    pause = pause.plus(round.runRound().multipliedBy(PAUSE_FACTOR));
                } catch (IOException | RuntimeException e) {
                    if (!closed) {
                        LOG.error("a round of {} failed: {}", name, e.toString());
                    }
                }
                TimeUnit.NANOSECONDS.sleep(closed ? 0 : Math.min(pause.toNanos(), MAX_PAUSE.toNanos()));
            }
        } catch (InterruptedException e) {
            LOG.debug("{} has stopped", name);
        }
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
        try {
            thread.join(STOP_TIMEOUT);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
