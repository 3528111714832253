package com.dinvale.modelpool.core.tenant;

import static com.dinvale.modelpool.core.tenant.TenantThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.CoalescingTimer;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.TenantReport;
import com.dinvale.modelpool.core.quota.TenantQuotas;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's part of the tenants' fair shares. It has state only for models with recent requests of tenants, and tells
 * the other gateways only about contended ones. No bound depends on a report. Confined to the scheduler's thread.
 */
public final class TenantShares {
    /** Each model is swept once in so many report intervals. */
    private static final int SWEEP_INTERVAL_COUNT = 10;

    private final Scheduler scheduler;
    private final Consumer<List<TenantReport>> sender;
    private final TenantIndex index = new TenantIndex();
    private final Map<String, ModelTenants> models = new HashMap<>();
    private final Queue<ModelTenants> sweepOrder = new ArrayDeque<>();
    private final Set<ModelTenants> reportingModels = new LinkedHashSet<>();
    private final List<ModelTenants> newlyReportingModels = new ArrayList<>();
    private final CoalescingTimer intervalTimer;
    private final CoalescingTimer earlyTimer;
    private TenantQuotas quotas = TenantQuotas.NONE;
    private long earlyReportNanos;
    private double dueSweepCount;
    private int gatewayCount = 1;

    /** {@code sender} passes reports to {@link #applyReports} of every other gateway. */
    public TenantShares(Scheduler scheduler, Consumer<List<TenantReport>> sender) {
        this.scheduler = scheduler;
        this.sender = sender;
        intervalTimer = new CoalescingTimer(scheduler, this::onInterval);
        earlyTimer = new CoalescingTimer(scheduler, this::sendEarlyReports);
        earlyReportNanos = scheduler.getNanos();
    }

    public void applyPolicy(PolicySnapshot policy) {
        index.setTenants(policy.getSettings().getTenantsList());
        quotas = quotas.replaceTenants(policy.getSettings().getTenantsList());
        gatewayCount = Math.max(1, policy.getGatewayCount());
    }

    /** Counts a request as offered. {@code meanCostNanos} is the slot time of the model's mean request, or 0. */
    public RequestRank rankRequest(ModelPolicy model, long meanCostNanos, Caller caller) {
        ModelTenants tenants = models.get(model.getName());
        if (tenants == null && caller.tenant().isEmpty() && !caller.bulk()) {
            return RequestRank.DEFAULT;
        }
        return (tenants == null ? addModel(model.getName()) : tenants)
                .rankRequest(model, meanCostNanos, caller, gatewayCount);
    }

    /** Returns the tenant's quota over all models; null if it has none. */
    public @Nullable ModelPolicy findQuota(String tenant) {
        return quotas.findByTenant(tenant);
    }

    public void applyReports(List<TenantReport> reports) {
        for (TenantReport report : reports) {
            openModel(report.getModel()).applyReport(report);
        }
    }

    /**
     * Returns the model's requests per second at the other gateways. They report those only for a while after this call, so
     * the first result is too low.
     */
    public double requestForeignRate(String modelName) {
        return openModel(modelName).requestForeignRate();
    }

    private ModelTenants openModel(String modelName) {
        ModelTenants tenants = models.get(modelName);
        return tenants == null ? addModel(modelName) : tenants;
    }

    private ModelTenants addModel(String modelName) {
        ModelTenants tenants = new ModelTenants(modelName, scheduler, index, this::startReporting);
        models.put(modelName, tenants);
        sweepOrder.add(tenants);
        intervalTimer.scheduleBy(scheduler.getNanos() + THRESHOLDS.reportIntervalNanos());
        return tenants;
    }

    /** A surge empties a bucket within an interval, so the first report does not wait for one. */
    private void startReporting(ModelTenants tenants) {
        reportingModels.add(tenants);
        newlyReportingModels.add(tenants);
        earlyTimer.scheduleBy(earlyReportNanos);
    }

    private void sendEarlyReports() {
        earlyReportNanos = scheduler.getNanos() + THRESHOLDS.reportIntervalNanos() / 4;
        sendReports(List.copyOf(newlyReportingModels));
        newlyReportingModels.clear();
    }

    private void sendReports(List<ModelTenants> selected) {
        List<TenantReport> reports = gatewayCount == 1
                ? List.of()
                : selected.stream()
                        .map(tenants -> tenants.takeReport(gatewayCount))
                        .filter(Objects::nonNull)
                        .toList();
        if (!reports.isEmpty()) {
            sender.accept(reports);
        }
    }

    private void onInterval() {
        reportingModels.removeIf(tenants -> !tenants.isReporting());
        sendReports(List.copyOf(reportingModels));
        dueSweepCount += (double) sweepOrder.size() / SWEEP_INTERVAL_COUNT;
        for (; dueSweepCount >= 1 && !sweepOrder.isEmpty(); dueSweepCount--) {
            ModelTenants tenants = sweepOrder.remove();
            if (tenants.sweepTenants()) {
                models.remove(tenants.modelName);
            } else {
                sweepOrder.add(tenants);
            }
        }
        if (!models.isEmpty()) {
            intervalTimer.scheduleBy(scheduler.getNanos() + THRESHOLDS.reportIntervalNanos());
        }
    }

    /** Returns the number of counts that this gateway holds, one for each active pair of tenant and model. */
    public int getLoadCount() {
        return index.loadCount;
    }

    public void close() {
        intervalTimer.cancel();
        earlyTimer.cancel();
    }
}
