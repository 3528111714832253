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
    @JsonSubTypes.Type(value = ScenarioEvent.Change.class, name = "change"),
    @JsonSubTypes.Type(value = ScenarioEvent.Churn.class, name = "churn")
})
public sealed interface ScenarioEvent {
    double atS();

    /**
     * A fault on nodes of one role or zone.
     *
     * @param role null for every node of {@code zone}
     * @param zone a zone's name, or {@link #LEADER_ZONE}
     * @param count number of victims; in a scaled scenario it includes {@code fraction}
     * @param durationS null if the fault is permanent
     * @param batches into how many consecutive batches a restart divides its nodes
     * @param stoppedShare the part of the time for which {@link Action#SLOW} or {@link Action#STALL} stops a node
     */
    record Fault(
            double atS,
            Action action,
            @Nullable NodeRole role,
            int count,
            double fraction,
            @Nullable String holding,
            boolean leader,
            @Nullable Double durationS,
            boolean wipeDisk,
            int batches,
            double stoppedShare,
            double periodMs,
            @Nullable Stalls stalls,
            @Nullable CpuLimit cpuLimit,
            @Nullable String zone,
            @Nullable Packets packets)
            implements ScenarioEvent {
        public static final String LEADER_ZONE = "leader";
    }

    /**
     * Which of its victims' packets a network fault drops.
     *
     * @param together whether the victims still reach each other
     * @param peerRole null for packets from and to every node and client
     */
    record Packets(
            boolean inbound,
            boolean outbound,
            boolean together,
            @Nullable NodeRole peerRole,
            double share,
            int minBytes) {
        public static final Packets ALL = new Packets(true, true, false, null, 1, 0);
    }

    /**
     * Changes of single models of a group.
     *
     * @param acknowledgedP99Ms a goal for the time from a change's scheduled start to its acknowledgement
     */
    record Churn(
            double atS,
            double untilS,
            String model,
            int writers,
            double changesPerS,
            @Nullable Double acknowledgedP99Ms)
            implements ScenarioEvent {}

    /**
     * The lengths of the stalls of {@link Action#STALL}, which are uniform. The gaps between them are exponential.
     *
     * @param together whether all victims stall at the same times
     */
    record Stalls(double minMs, double maxMs, boolean together) {}

    /**
     * What {@link Action#WITHHOLD_CPU} leaves to its victims together.
     *
     * @param competition whether other processes take the rest, in place of a smaller affinity mask
     * @param everyCpu whether they run on all of the victims' CPUs, which slows each thread more
     * @param cpus 0 if {@code shareOfUse} applies
     * @param shareOfUse of the CPU time that the victims used just before
     * @param minResultShare the part of what is left that results should use, with {@code burn}; 0 for no goal
     */
    record CpuLimit(boolean competition, boolean everyCpu, double cpus, double shareOfUse, double minResultShare) {}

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
