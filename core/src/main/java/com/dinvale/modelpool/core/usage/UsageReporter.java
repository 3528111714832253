package com.dinvale.modelpool.core.usage;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.UsageAck;
import com.dinvale.modelpool.api.proto.UsageReport;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sends a gateway's counts to the leader, one report at a time. It keeps each report, in memory and on the disk, until a
 * majority of the controllers has stored it. While the newest report cannot be sent, further counts are added to it until it is full.
 * Confined to the scheduler's thread.
 */
public final class UsageReporter {
    public static final long INTERVAL_NANOS = 200_000_000L;

    /** Without counts, a gateway still says this often that it has none. */
    public static final long MAX_SILENCE_NANOS = 1_000_000_000L;

    /** Of a table with counts that no leader has taken. */
    public static final int MAX_ROWS = 32_768;

    /** While the reports take more, none is added, and the last one is not sent. From half of it, the leader is asked for a checkpoint. */
    private static final long MAX_RETAINED_BYTES = 16 << 20;

    /** A row takes at least 8 bytes, so a report of this size has fewer than {@link #MAX_ROWS}, and keeps every name. */
    private static final int FULL_REPORT_BYTES = 4 * MAX_ROWS;

    private static final int FILE_OVERHEAD_BYTES = 4096;

    /** The gateway around a reporter. No method may block. */
    public interface Host {
        /** Returns the counts since the last call, as {@link UsageTable#encodeRows}. */
        ByteString takeRows();

        /** May lose the report. */
        void sendReport(UsageReport report);

        /** Replaces a stored report that has the same incarnation and sequence. */
        void storeReport(UsageReport report);

        void deleteReport(UsageReport report);
    }

    /** The retained reports of one incarnation. */
    private static final class Source {
        private final long incarnation;
        private final NavigableMap<Long, UsageReport> reportsBySequence = new TreeMap<>();

        /** What the present leader has; -1 until it has said so. */
        private long acknowledgedSequence = -1;

        Source(long incarnation) {
            this.incarnation = incarnation;
        }

        boolean isAcknowledgedThrough(long sequence) {
            return acknowledgedSequence >= 0
                    && reportsBySequence.higherKey(Math.max(sequence, acknowledgedSequence)) == null;
        }
    }

    private final Scheduler scheduler;
    private final Host host;
    private final Scheduler.Timer timer;
    private final Source own;

    /** Those of earlier processes with the same disk. */
    private final Map<Long, Source> earlierSources = new LinkedHashMap<>();

    private long lastSequence;
    private long sentSequence;

    /** Of the own reports. */
    private long retainedBytes;

    private boolean awaitingAck;
    private long sentNanos;
    private boolean finished;
    private @Nullable Runnable onFlushed;

    public UsageReporter(Scheduler scheduler, long incarnation, List<UsageReport> storedReports, Host host) {
        this.scheduler = scheduler;
        this.host = host;
        own = new Source(incarnation);
        storedReports.forEach(report -> earlierSources
                .computeIfAbsent(report.getIncarnation(), Source::new)
                .reportsBySequence
                .put(report.getSequence(), report));
        sentNanos = scheduler.getNanos();
        timer = scheduler.scheduleRepeating(INTERVAL_NANOS, this::onTick);
    }

    public void onLeaderConnected() {
        own.acknowledgedSequence = -1;
        earlierSources.values().forEach(source -> source.acknowledgedSequence = -1);
        sendProgressQuery(own);
    }

    public void onAck(UsageAck ack) {
        awaitingAck = false;
        Source source = ack.getIncarnation() == 0 || ack.getIncarnation() == own.incarnation
                ? own
                : earlierSources.get(ack.getIncarnation());
        if (source == null) {
            return;
        }
        boolean first = source.acknowledgedSequence < 0;
        boolean advanced = ack.getSequence() > source.acknowledgedSequence;
        source.acknowledgedSequence = Math.max(source.acknowledgedSequence, ack.getSequence());
        discardReports(source, ack.getDurableSequence());
        Runnable callback = onFlushed;
        if (callback != null && own.reportsBySequence.isEmpty() && earlierSources.isEmpty()) {
            onFlushed = null;
            callback.run();
        } else if (advanced && !sendNextReport() && first) {
            sendProgressQuery(own);
        }
    }

    private void discardReports(Source source, long durableSequence) {
        Map<Long, UsageReport> durableReports = source.reportsBySequence.headMap(durableSequence, true);
        for (UsageReport report : durableReports.values()) {
            retainedBytes -= report.getIncarnation() == own.incarnation ? computeStoredBytes(report) : 0;
            host.deleteReport(report);
        }
        durableReports.clear();
        if (source.reportsBySequence.isEmpty()) {
            earlierSources.remove(source.incarnation);
        }
    }

    private static long computeStoredBytes(UsageReport report) {
        return FILE_OVERHEAD_BYTES + (long) report.getRows().size();
    }

    private void onTick() {
        ByteString rows = host.takeRows();
        if (!rows.isEmpty()) {
            addRows(rows);
        }
        boolean silent = scheduler.getNanos() - sentNanos >= MAX_SILENCE_NANOS;
        if ((awaitingAck || !sendNextReport()) && silent) {
            sendProgressQuery(own);
        }
    }

    private void addRows(ByteString rows) {
        UsageReport unsent = lastSequence > sentSequence ? own.reportsBySequence.get(lastSequence) : null;
        if (unsent == null
                || (unsent.getRows().size() + rows.size() > FULL_REPORT_BYTES && retainedBytes <= MAX_RETAINED_BYTES)) {
            unsent = null;
            lastSequence++;
        }
        UsageReport report = UsageReport.newBuilder()
                .setIncarnation(own.incarnation)
                .setSequence(lastSequence)
                .setRows(unsent == null ? rows : mergeRows(unsent.getRows(), rows))
                .setUnfinished(!finished)
                .build();
        own.reportsBySequence.put(lastSequence, report);
        retainedBytes += computeStoredBytes(report) - (unsent == null ? 0 : computeStoredBytes(unsent));
        host.storeReport(report);
    }

    private static ByteString mergeRows(ByteString first, ByteString second) {
        UsageTable table = new UsageTable(MAX_ROWS);
        UsageTable.decodeRows(first, UnaryOperator.identity(), table::addRow);
        UsageTable.decodeRows(second, UnaryOperator.identity(), table::addRow);
        return table.encodeRows();
    }

    /** Returns whether it has sent a message. */
    private boolean sendNextReport() {
        if (own.acknowledgedSequence < 0) {
            return false;
        }
        Map.Entry<Long, UsageReport> next = own.reportsBySequence.higherEntry(own.acknowledgedSequence);
        if (next != null
                && (next.getKey() <= sentSequence
                        || next.getKey() < lastSequence
                        || retainedBytes - computeStoredBytes(next.getValue()) <= MAX_RETAINED_BYTES)) {
            sentSequence = Math.max(sentSequence, next.getKey());
            sendReport(own, next.getValue());
            return true;
        }
        for (Source source : earlierSources.values()) {
            next = source.reportsBySequence.higherEntry(source.acknowledgedSequence);
            if (next == null || source.acknowledgedSequence < 0) {
                sendProgressQuery(source);
            } else {
                sendReport(source, next.getValue());
            }
            return true;
        }
        if (onFlushed != null) {
            sendProgressQuery(own);
        }
        return onFlushed != null;
    }

    private void sendProgressQuery(Source source) {
        sendReport(
                source,
                UsageReport.newBuilder().setIncarnation(source.incarnation).build());
    }

    private void sendReport(Source source, UsageReport report) {
        boolean last = source.isAcknowledgedThrough(report.getSequence());
        boolean earlier = source.incarnation != own.incarnation;
        awaitingAck = true;
        sentNanos = scheduler.getNanos();
        host.sendReport(report.toBuilder()
                .setCurrent(last && earlierSources.isEmpty())
                .setCheckpointRequested((last && (earlier || finished)) || retainedBytes > MAX_RETAINED_BYTES / 2)
                .build());
    }

    /** Stores the last counts of a gateway that has stopped serving, and runs {@code callback} once no report is retained, which may be never. */
    public void flushCounts(Runnable callback) {
        finished = true;
        ByteString rows = host.takeRows();
        if (lastSequence > 0 || !rows.isEmpty()) {
            addRows(rows);
        } else if (earlierSources.isEmpty()) {
            callback.run();
            return;
        }
        onFlushed = callback;
        if (!awaitingAck) {
            sendNextReport();
        }
    }

    public void close() {
        timer.cancel();
    }
}
