package com.dinvale.modelpool.cli.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.AppenderBase;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueueingAppenderTest {
    @Test
    void blockedSinkBlocksNoCallerAndLaterGetsTheQueuedLinesAndTheDroppedCount() throws Exception {
        CompletableFuture<Void> blocked = new CompletableFuture<>();
        CompletableFuture<Void> unblocked = new CompletableFuture<>();
        List<String> lines = new CopyOnWriteArrayList<>();
        AppenderBase<ILoggingEvent> sink = new AppenderBase<>() {
            @Override
            protected void append(ILoggingEvent event) {
                blocked.complete(null);
                unblocked.join();
                lines.add(event.getFormattedMessage());
            }
        };
        sink.start();
        LoggerContext context = new LoggerContext();
        context.setMDCAdapter(new LogbackMDCAdapter());
        Logger logger = context.getLogger("test");
        QueueingAppender appender = new QueueingAppender(logger, sink);
        appender.start();
        logger.addAppender(appender);

        logger.info("first");
        blocked.get();
        IntStream.range(0, QueueingAppender.MAX_QUEUED_EVENTS + 7).forEach(index -> logger.info("line {}", index));
        assertThat(appender.flushEvents(Duration.ofMillis(10))).isFalse();
        unblocked.complete(null);

        assertThat(appender.flushEvents(Duration.ofSeconds(50))).isTrue();
        assertThat(lines)
                .hasSize(QueueingAppender.MAX_QUEUED_EVENTS + 2)
                .startsWith("first", "dropped 7 log lines, because standard error was blocked", "line 0")
                .endsWith("line " + (QueueingAppender.MAX_QUEUED_EVENTS - 1));
    }
}
