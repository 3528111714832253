package com.dinvale.modelpool.bench.scenario;

import static com.dinvale.modelpool.bench.scenario.ScenarioFile.FAULT_ROLES;
import static com.dinvale.modelpool.bench.scenario.ScenarioFile.MAX_COUNT;
import static com.dinvale.modelpool.bench.scenario.ScenarioFile.MAX_MILLIS;
import static com.dinvale.modelpool.bench.scenario.ScenarioFile.MAX_RATE;
import static com.dinvale.modelpool.bench.scenario.ScenarioFile.MAX_SECONDS;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.launcher.ClusterSpec;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and validates the entries of a scenario's {@code events}. */
final class EventParser {
    private final ScenarioFile file;
    private final double durationS;
    private final int zoneCount;

    EventParser(ScenarioFile file, double durationS, int zoneCount) {
        this.file = file;
        this.durationS = durationS;
        this.zoneCount = zoneCount;
    }

    ScenarioEvent parseEvent(Field event) {
        Action action = event.getChild("action").readChoice(List.of(Action.values()), Action::getLabel);
        double atS = event.getChild("at_s").readNumber(0, durationS);
        event.checkKeys("at_s action "
                + switch (action) {
                    case KILL -> "role zone count fraction holding leader duration_s wipe_disk";
                    case PAUSE -> "role zone count fraction holding leader duration_s";
                    case PARTITION -> "role zone count fraction holding leader duration_s wipe_disk direction together";
                    case DROP_PACKETS ->
                        "role zone count fraction holding leader duration_s direction together peer_role share min_packet_bytes";
                    case CHURN_MODELS -> "model until_s writers changes_per_s acknowledged_p99_ms";
                    case SLOW -> "role zone count fraction holding leader duration_s stopped_share period_ms";
                    case STALL ->
                        "role zone count fraction holding leader duration_s stopped_share min_ms max_ms together";
                    case WITHHOLD_CPU -> "role count fraction duration_s by cpus share_of_use min_result_share";
                    case RESTART -> "role zone count fraction holding leader wipe_disk batches";
                    case SET_QUOTA -> "model quota_rps";
                    case ROLL_OUT, REVOKE_PREVIOUS -> "model";
                    case RANDOM_FAULTS -> "until_s mean_gap_s max_duration_s fraction roles";
                });
        return switch (action) {
            case CHURN_MODELS ->
                new ScenarioEvent.Churn(
                        atS,
                        event.getChild("until_s").readNumber(atS, durationS, durationS),
                        file.readModelName(event.getChild("model")),
                        event.getChild("writers").readInteger(1, 1000, 1),
                        event.getChild("changes_per_s").readNumber(0, 1000),
                        event.getChild("acknowledged_p99_ms").findNumber(0, MAX_MILLIS));
            case KILL, PAUSE, PARTITION, DROP_PACKETS, SLOW, STALL, WITHHOLD_CPU, RESTART ->
                parseFault(event, atS, action);
            case SET_QUOTA, ROLL_OUT, REVOKE_PREVIOUS ->
                new ScenarioEvent.Change(
                        atS,
                        action,
                        file.readModelName(event.getChild("model")),
                        action == Action.SET_QUOTA ? event.getChild("quota_rps").readNumber(0, MAX_RATE) : 0);
            case RANDOM_FAULTS ->
                new ScenarioEvent.RandomFaults(
                        atS,
                        event.getChild("until_s").readNumber(atS, durationS, durationS),
                        event.getChild("mean_gap_s").readNumber(1, MAX_SECONDS),
                        event.getChild("max_duration_s").readNumber(1, MAX_SECONDS, 10),
                        event.getChild("fraction").readNumber(0, 1, 0.1),
                        event.getChild("roles").isAbsent()
                                ? FAULT_ROLES
                                : event.getChild("roles").getElements(1).stream()
                                        .map(role -> role.readChoice(FAULT_ROLES, NodeRole::getLabel))
                                        .toList());
        };
    }

    private ScenarioEvent parseFault(Field event, double atS, Action action) {
        Field count = event.getChild("count");
        Field fraction = event.getChild("fraction");
        Field holding = event.getChild("holding");
        if (!count.isAbsent() && !fraction.isAbsent()) {
            throw fraction.createError("left out when count is given");
        }
        String zone = parseZone(event);
        return new ScenarioEvent.Fault(
                atS,
                action,
                zone != null && event.getChild("role").isAbsent()
                        ? null
                        : event.getChild("role").readChoice(FAULT_ROLES, NodeRole::getLabel),
                count.readInteger(1, MAX_COUNT, fraction.isAbsent() ? 1 : 0),
                fraction.readNumber(0, 1, 0),
                holding.isAbsent() ? null : file.readModelName(holding),
                event.getChild("leader").readBoolean(false),
                event.getChild("duration_s").findNumber(0, MAX_SECONDS),
                event.getChild("wipe_disk").readBoolean(false),
                event.getChild("batches").readInteger(1, MAX_COUNT, MAX_COUNT),
                action == Action.SLOW || action == Action.STALL
                        ? event.getChild("stopped_share").readNumber(0, 1)
                        : 0,
                action == Action.SLOW ? event.getChild("period_ms").readNumber(1, MAX_MILLIS) : 0,
                action == Action.STALL ? parseStalls(event) : null,
                action == Action.WITHHOLD_CPU ? parseCpuLimit(event) : null,
                zone,
                action == Action.PARTITION || action == Action.DROP_PACKETS ? parsePackets(event, zone != null) : null);
    }

    private static ScenarioEvent.Stalls parseStalls(Field event) {
        double minMs = event.getChild("min_ms").readNumber(1, MAX_MILLIS);
        return new ScenarioEvent.Stalls(
                minMs,
                event.getChild("max_ms").readNumber(minMs, MAX_MILLIS),
                event.getChild("together").readBoolean(!event.getChild("zone").isAbsent()));
    }

    private static ScenarioEvent.CpuLimit parseCpuLimit(Field event) {
        Field cpus = event.getChild("cpus");
        Field share = event.getChild("share_of_use");
        if (cpus.isAbsent() == share.isAbsent()) {
            throw share.createError("given if, and only if, cpus is left out");
        }
        String method = event.getChild("by")
                .readChoice(List.of("affinity", "competition", "competition_on_every_cpu"), label -> label);
        return new ScenarioEvent.CpuLimit(
                !method.equals("affinity"),
                method.equals("competition_on_every_cpu"),
                cpus.readNumber(0.01, 4096, 0),
                share.readNumber(0.01, 100, 0),
                event.getChild("min_result_share").readNumber(0, 1, 0));
    }

    private @Nullable String parseZone(Field event) {
        Field zone = event.getChild("zone");
        if (zone.isAbsent()) {
            return null;
        }
        if (zoneCount == 0) {
            throw zone.createError("left out unless pool.zones is given");
        }
        for (String key : List.of("count", "fraction", "holding", "leader")) {
            if (!event.getChild(key).isAbsent()) {
                throw event.getChild(key).createError("left out when zone is given");
            }
        }
        return zone.readChoice(
                Stream.concat(
                                Stream.of(ScenarioEvent.Fault.LEADER_ZONE),
                                IntStream.range(0, zoneCount).mapToObj(ClusterSpec::formatZone))
                        .toList(),
                name -> name);
    }

    private static ScenarioEvent.Packets parsePackets(Field event, boolean hasZone) {
        Field field = event.getChild("direction");
        String direction =
                field.isAbsent() ? "both" : field.readChoice(List.of("both", "inbound", "outbound"), label -> label);
        Field peerRole = event.getChild("peer_role");
        return new ScenarioEvent.Packets(
                !direction.equals("outbound"),
                !direction.equals("inbound"),
                event.getChild("together").readBoolean(hasZone),
                peerRole.isAbsent() ? null : peerRole.readChoice(FAULT_ROLES, NodeRole::getLabel),
                event.getChild("share").readNumber(0.0001, 1, 1),
                event.getChild("min_packet_bytes").readInteger(0, 65_535, 0));
    }
}
