package com.dinvale.modelpool.cli.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.JsonEscapeUtil;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.slf4j.LoggerFactory;
import org.slf4j.event.KeyValuePair;

/** Logs one JSON object per line to standard error: warnings in a client command, and also events in a node. */
public final class Logging extends ContextAwareBase implements Configurator {
    private static final String NODE_PROPERTY = "node";
    private static final String APPENDER_NAME = "stderr";
    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(1);

    /**
     * Adds {@code nodeId} to every line, at the level in {@code MODELPOOL_LOG_LEVEL} (default: info). From now on, logging
     * never blocks its caller, so the process must call {@link #flushLines} before it exits.
     */
    public static void configureNode(String nodeId) {
        LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
        context.putProperty(NODE_PROPERTY, nodeId);
        context.getLogger("com.dinvale.modelpool")
                .setLevel(Level.toLevel(System.getenv("MODELPOOL_LOG_LEVEL"), Level.INFO));
        Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        QueueingAppender appender =
                new QueueingAppender(context.getLogger(Logging.class), root.getAppender(APPENDER_NAME));
        appender.setName(APPENDER_NAME);
        appender.setContext(context);
        appender.start();
        root.detachAppender(APPENDER_NAME);
        root.addAppender(appender);
        // The default handler writes to standard error itself.
        Thread.setDefaultUncaughtExceptionHandler(
                (thread, cause) -> root.error("thread {} failed", thread.getName(), cause));
    }

    /** Waits until the queued lines are written, but for at most a second. */
    public static void flushLines() {
        Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
        if (root.getAppender(APPENDER_NAME) instanceof QueueingAppender appender) {
            try {
                appender.flushEvents(FLUSH_TIMEOUT);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }

    @Override
    public ExecutionStatus configure(LoggerContext context) {
        LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
        JsonLayout layout = new JsonLayout();
        layout.setContext(context);
        encoder.setLayout(layout);
        encoder.setContext(context);
        encoder.start();
        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setContext(context);
        appender.setName(APPENDER_NAME);
        appender.setTarget("System.err");
        appender.setEncoder(encoder);
        appender.start();
        Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(Level.WARN);
        root.addAppender(appender);
        // Ratis warns about every failed call to a member that is down.
        context.getLogger("org.apache.ratis").setLevel(Level.ERROR);
        // Netty warns on a host without a hardware address, which it needs only for the names of channels.
        context.getLogger("io.netty.util.internal.MacAddressUtil").setLevel(Level.ERROR);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    private static final class JsonLayout extends LayoutBase<ILoggingEvent> {
        @Override
        public String doLayout(ILoggingEvent event) {
            StringBuilder line =
                    new StringBuilder("{\"time\":\"").append(event.getInstant()).append('"');
            appendField(line, "level", event.getLevel());
            appendField(line, "node", Objects.requireNonNullElse(getContext().getProperty(NODE_PROPERTY), ""));
            appendField(
                    line,
                    "logger",
                    event.getLoggerName().substring(event.getLoggerName().lastIndexOf('.') + 1));
            appendField(line, "message", event.getFormattedMessage());
            Objects.requireNonNullElse(event.getKeyValuePairs(), List.<KeyValuePair>of())
                    .forEach(pair -> appendField(line, pair.key, pair.value));
            if (event.getThrowableProxy() != null) {
                appendField(line, "exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
            }
            return line.append("}\n").toString();
        }

        private static void appendField(StringBuilder line, String key, Object value) {
            line.append(",\"")
                    .append(key)
                    .append("\":\"")
                    .append(JsonEscapeUtil.jsonEscapeString(String.valueOf(value)))
                    .append('"');
        }
    }
}
