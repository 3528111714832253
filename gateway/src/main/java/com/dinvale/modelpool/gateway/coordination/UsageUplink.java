package com.dinvale.modelpool.gateway.coordination;

import com.dinvale.modelpool.api.proto.UsageAck;
import com.dinvale.modelpool.api.proto.UsageReport;
import com.dinvale.modelpool.core.usage.UsageReporter;
import com.dinvale.modelpool.gateway.telemetry.UsageMeter;
import com.dinvale.modelpool.transport.NodeLoop;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a gateway's {@link UsageReporter} on a thread of its own, so that no request waits for the encoding of a table. */
final class UsageUplink {
    private static final Logger LOG = LoggerFactory.getLogger(UsageUplink.class);
    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(2);

    private final NodeLoop loop = new NodeLoop("usage");
    private final UsageMeter meter = new UsageMeter();
    private final UsageSpool spool;
    private final UsageReporter reporter;
    private final Executor linkLoop;
    private final Consumer<UsageReport> sender;
    private volatile boolean leaderConnected;
    private boolean closed;

    /** The number of connections to a leader so far. Confined to {@link #linkLoop}. */
    private long connectionCount;

    /** The connection that the reporter knows. A report for an earlier one could make the next leader skip those before it. */
    private long reportedConnection;

    /** Reads the reports in {@code directory}. {@code sender} and the events of the leader's link run on {@code linkLoop}. */
    UsageUplink(Path directory, long incarnation, Executor linkLoop, Consumer<UsageReport> sender) {
        this.linkLoop = linkLoop;
        this.sender = sender;
        spool = new UsageSpool(directory);
        List<UsageReport> storedReports = spool.readReports();
        reporter = loop.callAndWait(() -> new UsageReporter(loop, incarnation, storedReports, new ReporterHost()));
    }

    private final class ReporterHost implements UsageReporter.Host {
        @Override
        public ByteString takeRows() {
            return meter.takeRows();
        }

        @Override
        public void sendReport(UsageReport report) {
            long connection = reportedConnection;
            linkLoop.execute(() -> {
                if (connection == connectionCount) {
                    sender.accept(report);
                }
            });
        }

        @Override
        public void storeReport(UsageReport report) {
            spool.storeReport(report);
        }

        @Override
        public void deleteReport(UsageReport report) {
            spool.deleteReport(report);
        }
    }

    UsageMeter getMeter() {
        return meter;
    }

    void onLeaderConnected() {
        leaderConnected = true;
        long connection = ++connectionCount;
        runOnLoop(() -> {
            reportedConnection = connection;
            reporter.onLeaderConnected();
        });
    }

    void onLeaderLost() {
        leaderConnected = false;
    }

    void onAck(UsageAck ack) {
        runOnLoop(() -> reporter.onAck(ack));
    }

    private synchronized void runOnLoop(Runnable task) {
        if (!closed) {
            loop.execute(task);
        }
    }

    /** Gives the last counts to the controllers, or else leaves them on the disk, and stops. Blocks for a bounded time, so another thread must call it. */
    void flushAndClose() {
        CompletableFuture<Boolean> flushed = new CompletableFuture<>();
        runOnLoop(() -> {
            reporter.flushCounts(() -> flushed.complete(true));
            if (!leaderConnected) {
                flushed.complete(false);
            }
        });
        boolean confirmed = awaitFlush(flushed);
        synchronized (this) {
            closed = true;
        }
        loop.close();
        boolean written = awaitFlush(spool.flushChanges().handle((_, failure) -> failure == null));
        if (!confirmed) {
            LOG.warn(
                    "the controllers have not confirmed this gateway's last usage; {}",
                    written ? "its next start with the same --id and --data-dir reports it" : "its disk is stalled");
        }
        spool.close();
    }

    private static boolean awaitFlush(CompletableFuture<Boolean> flush) {
        return flush.completeOnTimeout(false, FLUSH_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }
}
