package com.dinvale.modelpool.cli.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Passes events to another appender on a thread of its own, so that a blocked sink never blocks a caller. When the queue
 * is full it drops events, and later logs how many, which Logback's {@code AsyncAppender} does not.
 */
final class QueueingAppender extends UnsynchronizedAppenderBase<ILoggingEvent> {
    static final int MAX_QUEUED_EVENTS = 4096;

    private final Logger logger;
    private final Appender<ILoggingEvent> sink;
    private final BlockingQueue<Runnable> writes = new LinkedBlockingQueue<>(MAX_QUEUED_EVENTS);
    private final AtomicLong droppedCount = new AtomicLong();

    /** @param logger the source of the event that reports dropped events */
    QueueingAppender(Logger logger, Appender<ILoggingEvent> sink) {
        this.logger = logger;
        this.sink = sink;
    }

    @Override
    public void start() {
        Thread.ofPlatform().name("log-writer").daemon().start(this::writeEvents);
        super.start();
    }

    @Override
    protected void append(ILoggingEvent event) {
        event.prepareForDeferredProcessing();
        if (!writes.offer(() -> sink.doAppend(event))) {
            droppedCount.incrementAndGet();
        }
    }

    /** Returns whether the sink has taken every earlier event within {@code timeout}. */
    boolean flushEvents(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        CountDownLatch written = new CountDownLatch(1);
        return writes.offer(written::countDown, timeout.toNanos(), TimeUnit.NANOSECONDS)
                && written.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    private void writeEvents() {
        try {
            while (true) {
                writes.take().run();
                long count = droppedCount.getAndSet(0);
                if (count > 0) {
                    String message = "dropped " + count + " log lines, because standard error was blocked";
                    sink.doAppend(new LoggingEvent(Logger.FQCN, logger, Level.WARN, message, null, null));
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
