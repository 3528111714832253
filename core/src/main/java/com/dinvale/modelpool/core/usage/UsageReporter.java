package com.dinvale.modelpool.core.usage;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.UsageAck;
import com.dinvale.modelpool.api.proto.UsageReport;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a gateway's counts to the leader, one report at a time. It keeps acknowledged reports for a while, because the next
 * leader starts from a checkpoint that may lack them. While no leader answers, the counts stay in their table. Confined to
 * the scheduler's thread.
 */
public final class UsageReporter {
    public static final long INTERVAL_NANOS = 200_000_000L;

    /** Without counts, a gateway still says this often that it has none. */
    public static final long MAX_SILENCE_NANOS = 1_000_000_000L;

    private static final long RETENTION_NANOS = 60_000_000_000L;
    private static final long MAX_RETAINED_BYTES = 16 << 20;

    private record Retained(long sequence, ByteString rows, long nanos) {}

    private final Scheduler scheduler;
    private final Supplier<ByteString> rowSource;
    private final Consumer<UsageReport> sender;
    private final Scheduler.Timer timer;
    private final Deque<Retained> retained = new ArrayDeque<>();
    private long retainedBytes;
    private long lastSequence;

    /** What the present leader has; -1 until it has said so. */
    private long acknowledgedSequence = -1;

    private boolean awaitingAck;
    private long sentNanos;
    private @Nullable Runnable onFlushed;

    /** {@code rowSource} takes the counts since its last call, as {@link UsageTable#encodeRows}. {@code sender} may lose a report. */
    public UsageReporter(Scheduler scheduler, Supplier<ByteString> rowSource, Consumer<UsageReport> sender) {
        this.scheduler = scheduler;
        this.rowSource = rowSource;
        this.sender = sender;
        sentNanos = scheduler.getNanos();
        timer = scheduler.scheduleRepeating(INTERVAL_NANOS, this::onTick);
    }

    public void onLeaderConnected() {
        acknowledgedSequence = -1;
        sendEmptyReport();
    }

    public void onAck(UsageAck ack) {
        boolean first = acknowledgedSequence < 0;
        boolean advanced = ack.getSequence() > acknowledgedSequence;
        acknowledgedSequence = Math.max(acknowledgedSequence, ack.getSequence());
        awaitingAck = false;
        if (advanced && sendRetainedReport()) {
            return;
        }
        if (onFlushed != null) {
            flushCounts();
        } else if (first && !sendNewReport()) {
            sendEmptyReport();
        }
    }

    private void onTick() {
        boolean silent = scheduler.getNanos() - sentNanos >= MAX_SILENCE_NANOS;
        boolean sent = !awaitingAck && acknowledgedSequence >= 0 && (sendRetainedReport() || sendNewReport());
        if (!sent && silent) {
            sendEmptyReport();
        }
        while (!retained.isEmpty()
                && retained.element().sequence <= acknowledgedSequence
                && (retainedBytes > MAX_RETAINED_BYTES
                        || scheduler.getNanos() - retained.element().nanos > RETENTION_NANOS)) {
            retainedBytes -= retained.remove().rows.size();
        }
    }

    private boolean sendRetainedReport() {
        if (acknowledgedSequence >= lastSequence) {
            return false;
        }
        for (Retained report : retained) {
            if (report.sequence > acknowledgedSequence) {
                sendReport(report.sequence, report.rows, false);
                return true;
            }
        }
        return false;
    }

    private boolean sendNewReport() {
        ByteString rows = rowSource.get();
        if (!rows.isEmpty()) {
            retained.add(new Retained(++lastSequence, rows, scheduler.getNanos()));
            retainedBytes += rows.size();
            sendReport(lastSequence, rows, true);
        }
        return !rows.isEmpty();
    }

    private void sendEmptyReport() {
        sendReport(0, ByteString.EMPTY, acknowledgedSequence >= 0 && !awaitingAck);
    }

    private void sendReport(long sequence, ByteString rows, boolean current) {
        awaitingAck = true;
        sentNanos = scheduler.getNanos();
        sender.accept(UsageReport.newBuilder()
                .setSequence(sequence)
                .setRows(rows)
                .setCurrent(current)
                .build());
    }

    /** Runs {@code callback} once a leader has every count so far, which may be never. */
    public void flushCounts(Runnable callback) {
        onFlushed = callback;
        if (!awaitingAck && acknowledgedSequence >= 0) {
            flushCounts();
        }
    }

    private void flushCounts() {
        Runnable callback = onFlushed;
        if (!sendRetainedReport() && !sendNewReport() && callback != null) {
            onFlushed = null;
            callback.run();
        }
    }

    /** Whether the present leader, or the last one, takes reports. One of release 0.4.0 does not. */
    public boolean isAcknowledged() {
        return acknowledgedSequence >= 0;
    }

    public void close() {
        timer.cancel();
    }
}
