package com.dinvale.modelpool.core.usage;

import com.dinvale.modelpool.api.proto.UsageCheckpoint;
import com.dinvale.modelpool.api.proto.UsageReport;
import com.dinvale.modelpool.api.proto.UsageSource;
import com.google.protobuf.UnknownFieldSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The leader's sums of the gateways' reports. The totals continue from a checkpoint, which names the last report that it
 * includes of each gateway, so that a report counts once however often it is sent. Not thread-safe.
 */
public final class UsageLedger {
    /** The period that a query covers. */
    public enum Window {
        MINUTE,
        HOUR,
        TOTAL
    }

    /** The counts of {@code rows} began at {@code sinceMillis}. */
    public record Result(long sinceMillis, List<UsageQuery.Row> rows) {}

    private static final int MAX_TOTAL_ROWS = 131_072;
    private static final int MAX_SOURCES = 4096;
    private static final int INTERNED_NAME_COUNT = 1 << 17;

    private final UsageTable totals = new UsageTable(MAX_TOTAL_ROWS);
    private final Intervals lastHour;
    private final Intervals lastMinute;
    private final String clusterId;
    private final long term;
    private final long sinceMillis;
    private final SequencedMap<Long, UsageSource> sourcesByIncarnation = new LinkedHashMap<>();

    /** Direct-mapped. Each report has its own copy of a name, which every new row would retain. */
    private final String[] internedNames = new String[INTERNED_NAME_COUNT];

    /** Of the checkpoint that the totals continue, if a later release has written it. */
    private final UnknownFieldSet unknownFields;

    private long requestCount;
    private long reportCount;
    private long gapCount;

    /** A checkpoint of another cluster counts as empty. */
    public UsageLedger(String clusterId, long term, UsageCheckpoint checkpoint, long nowMillis) {
        this.clusterId = clusterId;
        lastHour = new Intervals(3_600_000, MAX_TOTAL_ROWS / 2, nowMillis);
        lastMinute = new Intervals(60_000, MAX_TOTAL_ROWS / 8, nowMillis);
        boolean own = checkpoint.getClusterId().equals(clusterId);
        unknownFields = own ? checkpoint.getUnknownFields() : UnknownFieldSet.getDefaultInstance();
        sinceMillis = own ? checkpoint.getSinceMillis() : nowMillis;
        // A restore after the loss of the logs can repeat a term.
        this.term = own ? Math.max(term, checkpoint.getTerm()) : term;
        if (own) {
            reportCount = checkpoint.getReportCount();
            gapCount = checkpoint.getGapCount();
            requestCount = checkpoint.getRequestCount();
            UsageTable.decodeRows(checkpoint.getRows(), this::internName, totals::addRow);
            checkpoint.getSourcesList().forEach(source -> sourcesByIncarnation.put(source.getIncarnation(), source));
        }
    }

    private String internName(String name) {
        int position = name.hashCode() & (INTERNED_NAME_COUNT - 1);
        if (!name.equals(internedNames[position])) {
            internedNames[position] = name;
        }
        return internedNames[position];
    }

    /** Returns the sequence number of the gateway's last report that the totals include. */
    public long applyReport(long incarnation, UsageReport report, long nowMillis) {
        long applied = sourcesByIncarnation
                .getOrDefault(incarnation, UsageSource.getDefaultInstance())
                .getSequence();
        if (report.getSequence() <= applied) {
            return applied;
        }
        reportCount++;
        gapCount += report.getSequence() > applied + 1 ? 1 : 0;
        sourcesByIncarnation.putLast(
                incarnation,
                UsageSource.newBuilder()
                        .setIncarnation(incarnation)
                        .setSequence(report.getSequence())
                        .setUnfinished(report.getUnfinished())
                        .build());
        if (sourcesByIncarnation.size() > MAX_SOURCES) {
            gapCount += sourcesByIncarnation.pollFirstEntry().getValue().getUnfinished() ? 1 : 0;
        }
        UsageTable hour = lastHour.openTable(nowMillis);
        UsageTable minute = lastMinute.openTable(nowMillis);
        UsageTable.decodeRows(report.getRows(), this::internName, (part, tenant, model, key, counts) -> {
            requestCount += part == UsageTable.Part.MODEL ? 0 : counts.requestCount();
            totals.addRow(part, tenant, model, key, counts);
            hour.addRow(part, tenant, model, key, counts);
            minute.addRow(part, tenant, model, key, counts);
        });
        return report.getSequence();
    }

    public Result runQuery(UsageQuery query, Window window, long nowMillis) {
        return switch (window) {
            case MINUTE -> lastMinute.runQuery(query, nowMillis);
            case HOUR -> lastHour.runQuery(query, nowMillis);
            case TOTAL -> new Result(sinceMillis, query.collectRows(List.of(totals)));
        };
    }

    public long getReportCount() {
        return reportCount;
    }

    /** Returns how often the totals may have missed counts. An incarnation that is not connected counts until its last report arrives. */
    public long countGaps(Set<Long> connectedIncarnations) {
        return gapCount
                + sourcesByIncarnation.values().stream()
                        .filter(source ->
                                source.getUnfinished() && !connectedIncarnations.contains(source.getIncarnation()))
                        .count();
    }

    public UsageCheckpoint createCheckpoint() {
        return UsageCheckpoint.newBuilder()
                .setUnknownFields(unknownFields)
                .setClusterId(clusterId)
                .setTerm(term)
                .setSinceMillis(sinceMillis)
                .setRequestCount(requestCount)
                .setReportCount(reportCount)
                .setGapCount(gapCount)
                .setRows(totals.encodeRows())
                .addAllSources(sourcesByIncarnation.values())
                .build();
    }

    /** A table for each sixth of a period, and one for the present sixth. */
    private static final class Intervals {
        private static final int INTERVAL_COUNT = 6;

        private record Interval(long number, UsageTable table) {}

        private final Deque<Interval> intervals = new ArrayDeque<>();
        private final long intervalMillis;
        private final int maxRows;
        private final long startMillis;

        Intervals(long periodMillis, int maxRows, long startMillis) {
            intervalMillis = periodMillis / INTERVAL_COUNT;
            this.maxRows = maxRows;
            this.startMillis = startMillis;
        }

        UsageTable openTable(long nowMillis) {
            long number = nowMillis / intervalMillis;
            if (intervals.isEmpty() || intervals.getLast().number < number) {
                intervals.add(new Interval(number, new UsageTable(maxRows)));
                intervals.removeIf(interval -> interval.number < number - INTERVAL_COUNT);
            }
            return intervals.getLast().table;
        }

        Result runQuery(UsageQuery query, long nowMillis) {
            openTable(nowMillis);
            return new Result(
                    Math.max(startMillis, (intervals.getLast().number - INTERVAL_COUNT) * intervalMillis),
                    query.collectRows(intervals.stream().map(Interval::table).toList()));
        }
    }
}
