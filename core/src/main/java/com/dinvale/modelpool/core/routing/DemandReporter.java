package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.CoalescingTimer;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.Ejection;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Tells the leader about the models that had traffic: periodically, and at once for one that has no replica. A model whose
 * requests wait for a load is in every report, so a leader that falls behind would get ever more to read. The period therefore
 * doubles when the leader asks for that, and otherwise shrinks by a quarter with each report.
 */
final class DemandReporter {
    private static final int MAX_EJECTIONS_PER_REPORT = 256;

    private static final int MAX_PERIOD_TICKS = 32;

    private final Scheduler scheduler;
    private final Consumer<DemandReport> leader;
    private final Scheduler.Timer timer;
    private final CoalescingTimer earlyTimer;
    private final List<Ejection> ejections = new ArrayList<>();
    private final Set<String> coldNames = new LinkedHashSet<>();
    private List<ModelStatistics> activeModels = new ArrayList<>();
    private long reportedNanos;
    private int periodTicks = 1;
    private int elapsedTicks;
    private boolean backoffRequested;

    DemandReporter(Scheduler scheduler, Consumer<DemandReport> leader) {
        this.scheduler = scheduler;
        this.leader = leader;
        reportedNanos = scheduler.getNanos();
        earlyTimer = new CoalescingTimer(scheduler, this::sendColdModels);
        timer = scheduler.scheduleRepeating(THRESHOLDS.reportIntervalNanos(), this::onTick);
    }

    /** Includes {@code statistics} in the next report. */
    void markActive(ModelStatistics statistics) {
        activeModels.add(statistics);
    }

    void addEjection(Ejection ejection) {
        if (ejections.size() < MAX_EJECTIONS_PER_REPORT) {
            ejections.add(ejection);
        }
    }

    /** The models of one event share a message. Their requests are counted in the periodic report. */
    void announceColdModel(String name) {
        coldNames.add(name);
        earlyTimer.scheduleBy(scheduler.getNanos());
    }

    private void sendColdModels() {
        DemandReport.Builder report = DemandReport.newBuilder();
        coldNames.forEach(name ->
                report.addModelsBuilder().setModel(name).setWaitingCount(1).setUnserved(true));
        coldNames.clear();
        leader.accept(report.build());
    }

    void close() {
        timer.cancel();
    }

    void requestBackoff() {
        backoffRequested = true;
    }

    private void onTick() {
        if (++elapsedTicks < periodTicks) {
            return;
        }
        // The leader expects the next report within twice the interval of this one.
        periodTicks = Math.clamp(backoffRequested ? 2L * periodTicks : periodTicks * 3 / 4, 1, MAX_PERIOD_TICKS);
        elapsedTicks = 0;
        backoffRequested = false;
        sendReport();
    }

    private void sendReport() {
        long nowNanos = scheduler.getNanos();
        long intervalNanos = Math.max(1, nowNanos - reportedNanos);
        reportedNanos = nowNanos;
        if (activeModels.isEmpty() && ejections.isEmpty()) {
            return;
        }
        DemandReport.Builder report =
                DemandReport.newBuilder().setIntervalNanos(intervalNanos).addAllEjections(ejections);
        ejections.clear();
        List<ModelStatistics> models = activeModels;
        activeModels = new ArrayList<>();
        models.forEach(statistics -> report.addModels(statistics.takeDemand()));
        leader.accept(report.build());
    }
}
