package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.RoutingContext.MILLISECOND;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.Ejection;
import com.dinvale.modelpool.api.proto.ModelDemand;
import java.util.ArrayList;
import java.util.List;

/** Tells the leader about the models that had traffic: every 50 ms, and at once for one that has no replica. */
final class DemandReporter<P> {
    static final long INTERVAL_NANOS = 50 * MILLISECOND;
    private static final int MAX_EJECTIONS_PER_REPORT = 256;

    private final Scheduler scheduler;
    private final RouterHost<P> host;
    private final Scheduler.Timer timer;
    private final List<Ejection> ejections = new ArrayList<>();
    private List<ModelRoute<P>> activeRoutes = new ArrayList<>();
    private long reportedNanos;
    private boolean earlyReportScheduled;

    DemandReporter(Scheduler scheduler, RouterHost<P> host) {
        this.scheduler = scheduler;
        this.host = host;
        reportedNanos = scheduler.getNanos();
        timer = scheduler.scheduleRepeating(INTERVAL_NANOS, this::sendReport);
    }

    /** Includes {@code route} in the next report. */
    void markActive(ModelRoute<P> route) {
        if (!route.listedForReport) {
            route.listedForReport = true;
            activeRoutes.add(route);
        }
    }

    void addEjection(Replica<P> replica, String cause) {
        if (ejections.size() < MAX_EJECTIONS_PER_REPORT) {
            ejections.add(Ejection.newBuilder()
                    .setWorkerId(replica.worker.workerId)
                    .setModel(replica.route.name)
                    .setCause(cause)
                    .build());
        }
    }

    void scheduleEarlyReport() {
        if (!earlyReportScheduled) {
            earlyReportScheduled = true;
            scheduler.schedule(Math.max(0, reportedNanos + 2 * MILLISECOND - scheduler.getNanos()), () -> {
                earlyReportScheduled = false;
                sendReport();
            });
        }
    }

    void close() {
        timer.cancel();
    }

    private void sendReport() {
        long nowNanos = scheduler.getNanos();
        long intervalNanos = Math.max(1, nowNanos - reportedNanos);
        reportedNanos = nowNanos;
        if (activeRoutes.isEmpty() && ejections.isEmpty()) {
            return;
        }
        DemandReport.Builder report =
                DemandReport.newBuilder().setIntervalNanos(intervalNanos).addAllEjections(ejections);
        ejections.clear();
        List<ModelRoute<P>> routes = activeRoutes;
        activeRoutes = new ArrayList<>();
        for (ModelRoute<P> route : routes) {
            route.listedForReport = false;
            ModelDemand.Builder demand = route.statistics.takeDemand();
            report.addModels(demand.setModel(route.name)
                    .setWaitingCount(route.getWaitingCount())
                    .setServiceNanos(route.serviceTime.getMeanNanos()));
            if (route.getWaitingCount() > 0) {
                markActive(route);
            }
        }
        host.reportDemand(report.build());
    }
}
