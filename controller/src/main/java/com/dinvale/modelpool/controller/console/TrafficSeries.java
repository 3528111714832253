package com.dinvale.modelpool.controller.console;

import java.util.ArrayList;
import java.util.List;

/** The last hour of the traffic of one model, or of the pool. */
final class TrafficSeries {
    private final SampleSeries steps = new SampleSeries();
    private final SampleSeries minutes = new SampleSeries();

    /** The complete steps of the current minute. */
    private final TrafficCounts minuteCounts = new TrafficCounts();

    private TrafficCounts currentCounts = new TrafficCounts();
    private TrafficCounts recentCounts = new TrafficCounts();
    private long lastActiveStep;

    TrafficCounts getCurrentCounts() {
        return currentCounts;
    }

    /** Returns the counts of the last complete step. */
    TrafficCounts getRecentCounts() {
        return recentCounts;
    }

    TrafficPoint createRecentPoint() {
        return TrafficPoint.convertRow(recentCounts.createRow(), Resolution.STEP_SECONDS);
    }

    void endStep(long step) {
        TrafficCounts ended = currentCounts;
        currentCounts = recentCounts;
        currentCounts.clear();
        recentCounts = ended;
        if (!ended.isEmpty()) {
            lastActiveStep = step;
            steps.addRow(step, ended.createRow());
            minuteCounts.addCounts(ended);
        }
        long minute = Resolution.HOUR.getIndex(step);
        if (Resolution.HOUR.getIndex(step + 1) > minute && !minuteCounts.isEmpty()) {
            minutes.addRow(minute, minuteCounts.createRow());
            minuteCounts.clear();
        }
    }

    /** Returns whether no range has any traffic while {@code step} is in progress. */
    boolean isExpired(long step) {
        return Resolution.HOUR.getIndex(lastActiveStep) < Resolution.HOUR.getFirstIndex(step);
    }

    /** Returns the intervals before {@code step}, oldest first. The last minute may be incomplete. */
    List<TrafficPoint> listPoints(Resolution resolution, long step) {
        long firstIndex = resolution.getFirstIndex(step);
        long[][] rows = (resolution == Resolution.HOUR ? minutes : steps)
                .readRows(firstIndex, resolution.getEndIndex(step), TrafficCounts.COLUMN_COUNT);
        if (resolution == Resolution.HOUR && !minuteCounts.isEmpty()) {
            rows[rows.length - 1] = minuteCounts.createRow();
        }
        List<TrafficPoint> points = new ArrayList<>();
        for (long[] row : rows) {
            points.add(TrafficPoint.convertRow(row, resolution.getElapsedSeconds(firstIndex + points.size(), step)));
        }
        return points;
    }
}
