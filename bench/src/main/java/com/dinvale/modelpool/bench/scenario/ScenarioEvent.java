package com.dinvale.modelpool.bench.scenario;

import com.dinvale.modelpool.api.NodeRole;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Something that a scenario does to the pool. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = ScenarioEvent.Fault.class, name = "fault"),
    @JsonSubTypes.Type(value = ScenarioEvent.Change.class, name = "change")
})
public sealed interface ScenarioEvent {
    double atS();

    /**
     * A fault on nodes of one role.
     *
     * @param count number of victims; in a scaled scenario it includes {@code fraction}
     * @param durationS null if the fault lasts for good
     * @param batches into how many consecutive batches a restart divides its nodes
     * @param stoppedShare the part of every {@code periodMs} for which {@link Action#SLOW} stops a node
     */
    record Fault(
            double atS,
            Action action,
            NodeRole role,
            int count,
            double fraction,
            @Nullable String holding,
            boolean leader,
            @Nullable Double durationS,
            boolean wipeDisk,
            int batches,
            double stoppedShare,
            double periodMs)
            implements ScenarioEvent {}

    /**
     * A change to the pool.
     *
     * @param quotaRps the new quota, for {@link Action#SET_QUOTA}
     */
    record Change(double atS, Action action, String model, double quotaRps) implements ScenarioEvent {}

    /** One fault at a time, on at most {@code workerFraction} of the workers or on one node of another role. */
    record RandomFaults(
            double atS,
            double untilS,
            double meanGapS,
            double maxDurationS,
            double workerFraction,
            List<NodeRole> roles)
            implements ScenarioEvent {}
}
