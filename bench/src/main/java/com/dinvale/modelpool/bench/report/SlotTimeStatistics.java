package com.dinvale.modelpool.bench.report;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.check.FaultTimeline;
import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.scenario.Action;
import com.dinvale.modelpool.bench.scenario.Scenario.Pool;
import java.util.Set;

/**
 * Compares the compute time of the results with the slot time of the live workers. A result counts toward an interval only
 * if its attempt lies wholly within it, so a share above 1 proves that a slot did two requests' work at once.
 */
final class SlotTimeStatistics {
    private static final int WINDOW_SECONDS = 10;
    /** A fault's end is recorded after a readiness probe, so the worker may have been serving for up to this long. */
    private static final long FAULT_END_DELAY_MICROS = RunClock.SECOND;

    private static final Set<Action> STOPPING_ACTIONS = Set.of(Action.KILL, Action.PAUSE, Action.PARTITION);

    private final History history;
    private final FaultTimeline faults;
    private final double[] computeMsByWindow;
    /** The timeline has widened each fault by the clock error, and here it must be narrowed by that. */
    private final long marginMicros;

    private double totalComputeMs;

    SlotTimeStatistics(History history, FaultTimeline faults) {
        this.history = history;
        this.faults = faults;
        marginMicros = 2 * history.computeClockErrorMicros();
        computeMsByWindow = new double[Math.ceilDiv(history.countSeconds(), WINDOW_SECONDS)];
    }

    void addAttempt(Attempt attempt) {
        int firstSecond = history.findSecond(attempt.sentMicros);
        int lastSecond = history.findSecond(attempt.endMicros);
        if (attempt.code == ReplyCode.RESULT && firstSecond >= 0 && lastSecond < history.countSeconds()) {
            double computeMs =
                    history.getWorkload().getModels().get(attempt.model).group().computeMs();
            totalComputeMs += computeMs;
            if (firstSecond / WINDOW_SECONDS == lastSecond / WINDOW_SECONDS) {
                computeMsByWindow[firstSecond / WINDOW_SECONDS] += computeMs;
            }
        }
    }

    Report.SlotTime createSlotTime() {
        double peakShare = 0;
        int peakAtS = 0;
        for (int window = 0; window < computeMsByWindow.length; window++) {
            int fromS = window * WINDOW_SECONDS;
            double share = computeShare(
                    computeMsByWindow[window], fromS, Math.min(history.countSeconds(), fromS + WINDOW_SECONDS));
            if (share > peakShare) {
                peakShare = share;
                peakAtS = fromS;
            }
        }
        return new Report.SlotTime(computeShare(totalComputeMs, 0, history.countSeconds()), peakShare, peakAtS);
    }

    private double computeShare(double computeMs, int fromS, int toS) {
        return computeMs == 0 ? 0 : Reports.roundFigure(computeMs / 1000 / computeLiveSlotSeconds(fromS, toS));
    }

    /** Never underestimates the slot time from second {@code fromS} until second {@code toS}. */
    double computeLiveSlotSeconds(int fromS, int toS) {
        Pool pool = history.getWorkload().getScenario().pool();
        long fromMicros = history.getStartMicros() + fromS * RunClock.SECOND;
        long toMicros = history.getStartMicros() + toS * RunClock.SECOND;

        long stoppedMicros = faults.getFaults().stream()
                .filter(fault -> fault.role() == NodeRole.WORKER && STOPPING_ACTIONS.contains(fault.action()))
                .mapToLong(fault -> Math.max(
                        0,
                        Math.min(toMicros, fault.interval().toMicros() - marginMicros - FAULT_END_DELAY_MICROS)
                                - Math.max(fromMicros, fault.interval().fromMicros() + marginMicros)))
                .sum();
        return pool.workerSlots()
                * ((double) pool.workers() * (toS - fromS) - (double) stoppedMicros / RunClock.SECOND);
    }
}
