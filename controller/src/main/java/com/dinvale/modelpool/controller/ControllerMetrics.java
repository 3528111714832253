package com.dinvale.modelpool.controller;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.controller.raft.MemberSupervisor;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The controller's own metrics. Thread-safe. */
final class ControllerMetrics implements MeterBinder {
    private static final String PREFIX = "modelpool.controller.";
    /** Their counters start at 0, or {@code rate()} would miss the first burst. */
    private static final List<Integer> ADMIN_STATUSES = List.of(200, 400, 401, 403, 404, 405, 409, 412, 413, 500, 503);

    private final MemberSupervisor supervisor;
    private final Supplier<@Nullable LeaderTerm> term;
    private final LongAdder commitCount = new LongAdder();
    private final LongAdder commitNanos = new LongAdder();
    private final LongAdder termCount = new LongAdder();
    private final Map<Integer, LongAdder> adminCallsByStatus = new ConcurrentHashMap<>();

    ControllerMetrics(MemberSupervisor supervisor, Supplier<@Nullable LeaderTerm> term) {
        this.supervisor = supervisor;
        this.term = term;
        ADMIN_STATUSES.forEach(status -> adminCallsByStatus.put(status, new LongAdder()));
    }

    void recordCommit(long nanos) {
        commitCount.increment();
        commitNanos.add(nanos);
    }

    void recordTermStart() {
        termCount.increment();
    }

    void recordAdminCall(int status) {
        adminCallsByStatus.computeIfAbsent(status, _ -> new LongAdder()).increment();
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        if (registry.find(PREFIX + "leader").gauge() == null) {
            bindFixedMeters(registry);
        }
        adminCallsByStatus.forEach((status, count) -> {
            if (registry.find(PREFIX + "admin.requests")
                            .tag("status", status.toString())
                            .meter()
                    == null) {
                FunctionCounter.builder(PREFIX + "admin.requests", count, LongAdder::sum)
                        .tag("status", status.toString())
                        .description("Admin calls that this controller received")
                        .register(registry);
            }
        });
    }

    private void bindFixedMeters(MeterRegistry registry) {
        bindGauge(registry, "leader", "1 while this controller leads", () -> term.get() == null ? 0 : 1);
        bindGauge(
                registry,
                "ready",
                "1 while this controller has caught up with a leader",
                () -> supervisor.getNotReadyCause().isEmpty() ? 1 : 0);
        bindGauge(
                registry,
                "revision",
                "Applied policy revision",
                () -> supervisor.getStatus().getRevision());
        bindGauge(
                registry,
                "epoch",
                "Raised by a change of members or a forced restore",
                () -> supervisor.getStatus().getGroup().getEpoch());
        bindGauge(
                registry,
                "raft.term",
                "Current Raft term",
                () -> supervisor.getStatus().getCurrentTerm());
        for (NodeRole role : new NodeRole[] {NodeRole.GATEWAY, NodeRole.WORKER}) {
            Gauge.builder(PREFIX + "sessions", () -> {
                        LeaderTerm current = term.get();
                        return current == null ? 0 : current.getSessions().getSessionCount(role);
                    })
                    .tag("role", role.getLabel())
                    .description("Nodes linked to this leader")
                    .register(registry);
        }
        FunctionCounter.builder(PREFIX + "leader.terms", termCount, LongAdder::sum)
                .description("Terms that this controller has led")
                .register(registry);
        FunctionTimer.builder(
                        PREFIX + "commit",
                        this,
                        metrics -> metrics.commitCount.sum(),
                        metrics -> metrics.commitNanos.doubleValue(),
                        TimeUnit.NANOSECONDS)
                .description("Time to replicate and apply a change")
                .register(registry);
    }

    private static void bindGauge(MeterRegistry registry, String name, String description, Supplier<Number> value) {
        Gauge.builder(PREFIX + name, value).description(description).register(registry);
    }
}
