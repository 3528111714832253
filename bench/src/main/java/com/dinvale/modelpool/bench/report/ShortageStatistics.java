package com.dinvale.modelpool.bench.report;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.check.Checker;
import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryEvent;
import com.dinvale.modelpool.bench.scenario.Workload;
import java.util.List;
import java.util.stream.IntStream;

/** Compares the CPU time that a shortage left with the compute time of the results during it. */
final class ShortageStatistics {
    /** Above 1, because the first results were computed before the shortage. */
    private static final double MAX_RESULT_SHARE = 1.1;

    private final History history;
    private final List<HistoryEvent.CpuWithheld> shortages;
    private final double[] computeMicros;

    ShortageStatistics(History history) {
        this.history = history;
        shortages = history.selectEvents(HistoryEvent.CpuWithheld.class);
        computeMicros = new double[shortages.size()];
    }

    void addAttempt(Attempt attempt) {
        Workload.Model model = history.getWorkload().getModels().get(attempt.model);
        for (int index = 0; index < computeMicros.length; index++) {
            if (attempt.endMicros >= shortages.get(index).fromMicros()
                    && attempt.endMicros < shortages.get(index).untilMicros()
                    && Checker.isSuccess(attempt, model)) {
                computeMicros[index] += 1000 * model.group().computeMs();
            }
        }
    }

    List<Report.Shortage> listShortages() {
        return IntStream.range(0, shortages.size())
                .mapToObj(this::createShortage)
                .toList();
    }

    List<String> listErrors() {
        return listShortages().stream()
                .filter(shortage -> shortage.resultShare() != null && shortage.resultShare() > MAX_RESULT_SHARE)
                .map(
                        shortage -> "the results from " + shortage.atS() + " s used " + shortage.resultShare()
                                + " times the CPU time that was left; the workers escaped the limit by setting their own affinity")
                .toList();
    }

    private Report.Shortage createShortage(int index) {
        HistoryEvent.CpuWithheld event = shortages.get(index);
        boolean holdsAllCompute = history.getHeader().compute().equals("burn")
                && event.role() == NodeRole.WORKER
                && event.nodeCount() == history.getHeader().scenario().pool().workers();
        return new Report.Shortage(
                history.convertToSeconds(event.fromMicros()),
                history.convertToSeconds(event.untilMicros()),
                event.role().getLabel(),
                event.nodeCount(),
                event.limit(),
                Reports.roundFigure(event.usedCpus()),
                Reports.roundFigure(event.leftCpus()),
                holdsAllCompute
                        ? Reports.roundFigure(computeMicros[index]
                                / event.leftCpus()
                                / (double) (event.untilMicros() - event.fromMicros()))
                        : null);
    }
}
