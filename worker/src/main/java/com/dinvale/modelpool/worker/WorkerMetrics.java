package com.dinvale.modelpool.worker;

import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.Refused;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.residency.WorkerCore;
import com.dinvale.modelpool.transport.NodeLoop;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;

/** The worker's meters. Each reads its value on the worker's loop. */
final class WorkerMetrics implements MeterBinder {
    private static final String PREFIX = "modelpool.worker.";

    private final NodeLoop loop;
    private final WorkerSpec spec;
    private final WorkerCore<?> core;
    private final BooleanSupplier hasSpares;
    private final Map<ReplicaFailure.Kind, Long> failureCounts = new EnumMap<>(ReplicaFailure.Kind.class);

    WorkerMetrics(NodeLoop loop, WorkerSpec spec, WorkerCore<?> core, BooleanSupplier hasSpares) {
        this.hasSpares = hasSpares;
        this.loop = loop;
        this.spec = spec;
        this.core = core;
    }

    void countFailure(ReplicaFailure.Kind kind) {
        failureCounts.merge(kind, 1L, Long::sum);
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        addGauge(registry, "slots", "Execution slots", spec::getSlotCount);
        addGauge(registry, "busy.slots", "Slots that run a request", core.getSlots()::countBusySlots);
        addGauge(registry, "unreserved.slots", "Slots that no reserve claims", core.getSlots()::getUnreservedSlots);
        addGauge(registry, "queued.attempts", "Requests that wait for a slot", core.getSlots()::getQueueLength);
        addGauge(
                registry,
                "spares.ready",
                "1 if the next load needs no process start",
                () -> hasSpares.getAsBoolean() ? 1 : 0);
        addGauge(registry, "memory.limit.bytes", "Memory for replicas", spec::getMemoryBytes);
        addGauge(registry, "memory.reserved.bytes", "Memory of the live replicas", core::getReservedBytes);
        addGauge(
                registry,
                "policy.revision",
                "The applied policy revision",
                () -> core.getPolicy().getRevision());
        addGauge(registry, "gateway.links", "Open links from gateways", core.getEndpoint()::getSessionCount);
        addCounter(
                registry,
                "preemptions",
                "Times that a running request lost its slot",
                core.getSlots()::getPreemptionCount);
        addCounter(registry, "batches", "Batches that have started, of any size", core.getSlots()::getBatchCount);
        addCounter(
                registry,
                "service.seconds",
                "Slot time that requests have used",
                () -> core.getEndpoint().getTotalServiceNanos() / 1e9);
        addCounter(
                registry,
                "queue.seconds",
                "Time that requests waited",
                () -> core.getEndpoint().getTotalQueueNanos() / 1e9);
        for (ReplicaState state : listConstants(ReplicaState.values())) {
            DoubleSupplier count = () -> core.listReplicas().stream()
                    .filter(replica -> replica.getState() == state)
                    .count();
            addGauge(registry, "replicas", "Replicas, by state", count, "state", formatLabel(state));
        }
        for (Completed.Status status : listConstants(Completed.Status.values())) {
            DoubleSupplier count = () -> core.getEndpoint().getCompletionCount(status);
            addCounter(registry, "completed.attempts", "Executions, by status", count, "status", formatLabel(status));
        }
        for (Refused.Cause cause : listConstants(Refused.Cause.values())) {
            DoubleSupplier count = () -> core.getEndpoint().getRefusalCount(cause);
            addCounter(registry, "refused.attempts", "Refused requests, by cause", count, "cause", formatLabel(cause));
        }
        for (ReplicaFailure.Kind kind : listConstants(ReplicaFailure.Kind.values())) {
            DoubleSupplier count = () -> failureCounts.getOrDefault(kind, 0L);
            addCounter(registry, "replica.failures", "Failed replicas, by kind", count, "kind", formatLabel(kind));
        }
    }

    /** Drops {@code UNRECOGNIZED}, which protobuf appends to every enum. */
    private static <E> List<E> listConstants(E[] values) {
        return Arrays.asList(values).subList(0, values.length - 1);
    }

    private static String formatLabel(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private void addGauge(
            MeterRegistry registry, String name, String description, DoubleSupplier value, String... tags) {
        Gauge.builder(PREFIX + name, this, metrics -> loop.callAndWait(value::getAsDouble))
                .description(description)
                .tags(tags)
                .register(registry);
    }

    private void addCounter(
            MeterRegistry registry, String name, String description, DoubleSupplier value, String... tags) {
        FunctionCounter.builder(PREFIX + name, this, metrics -> loop.callAndWait(value::getAsDouble))
                .description(description)
                .tags(tags)
                .register(registry);
    }
}
