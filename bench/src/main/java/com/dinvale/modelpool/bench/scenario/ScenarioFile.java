package com.dinvale.modelpool.bench.scenario;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.Json;
import com.dinvale.modelpool.bench.scenario.Scenario.Expectation;
import com.dinvale.modelpool.bench.scenario.Scenario.GoodputGoal;
import com.dinvale.modelpool.bench.scenario.Scenario.ModelGroup;
import com.dinvale.modelpool.bench.scenario.Scenario.Pool;
import com.dinvale.modelpool.bench.scenario.Scenario.RateStep;
import com.dinvale.modelpool.bench.scenario.Scenario.Retry;
import com.dinvale.modelpool.bench.scenario.Scenario.Traffic;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;

/** Reads and validates scenario files. */
public final class ScenarioFile {
    public static final List<String> BUILT_IN_NAMES = List.of(
            "month-end",
            "month-end-production",
            "month-end-lean",
            "month-end-tight-cpu",
            "cpu-half-affinity",
            "cpu-quarter-affinity",
            "cpu-half-competition",
            "cpu-quarter-competition",
            "stalls",
            "month-end-empty-disks",
            "month-end-standby",
            "gateway-faults",
            "no-room",
            "long-tail",
            "policy-change",
            "reload-storm",
            "restart-storm",
            "retry-storm",
            "month-end-no-faults",
            "month-end-no-surge",
            "month-end-unprotected",
            "gateway-failure",
            "rolling-restart",
            "soak",
            "smoke");
    public static final List<NodeRole> FAULT_ROLES =
            List.of(NodeRole.WORKER, NodeRole.GATEWAY, NodeRole.CONTROLLER, NodeRole.STORE);
    private static final int MAX_SECONDS = 86_400;
    private static final double MAX_RATE = 1e9;
    private static final int MAX_COUNT = 100_000;
    private static final double MAX_MILLIS = 3_600_000;
    private static final int MAX_PAYLOAD_BYTES = 64 << 20;

    private final Set<String> modelNames = new HashSet<>();
    private final double durationS;

    private ScenarioFile(double durationS) {
        this.durationS = durationS;
    }

    /** Reads the built-in scenario {@code nameOrPath}, or else that file. */
    public static Scenario readScenario(String nameOrPath) {
        boolean builtIn = BUILT_IN_NAMES.contains(nameOrPath);
        if (!builtIn && !Files.isRegularFile(Path.of(nameOrPath))) {
            throw new InvalidInputException(
                    "scenario '" + nameOrPath + "' is neither a file nor one of " + String.join(", ", BUILT_IN_NAMES));
        }
        try (InputStream input = builtIn
                ? ScenarioFile.class.getResourceAsStream("/scenarios/" + nameOrPath + ".json")
                : Files.newInputStream(Path.of(nameOrPath))) {
            return parseScenario(new Field(
                    "",
                    Json.MAPPER
                            .reader()
                            .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                            .readTree(input)));
        } catch (JacksonException e) {
            throw new InvalidInputException(
                    nameOrPath + " is not valid JSON at "
                            + (e.getLocation() == null
                                    ? "its start"
                                    : "line " + e.getLocation().getLineNr() + ", column "
                                            + e.getLocation().getColumnNr())
                            + ": " + e.getOriginalMessage(),
                    e);
        } catch (IOException | InvalidInputException e) {
            throw new InvalidInputException(nameOrPath + ": " + e.getMessage(), e);
        }
    }

    private static Scenario parseScenario(Field root) {
        root.checkKeys("name seed duration_s protocol tls pool models traffic events expect");
        ScenarioFile file = new ScenarioFile(root.getChild("duration_s").readNumber(1, MAX_SECONDS));
        List<ModelGroup> models = root.getChild("models").getElements(1).stream()
                .map(file::parseModel)
                .toList();
        Map<String, Expectation> expectations = new LinkedHashMap<>();
        Field expect = root.getChild("expect");
        for (String name : expect.isAbsent() ? List.<String>of() : expect.getKeys()) {
            if (!file.modelNames.contains(name)) {
                throw new InvalidInputException("expect." + name + " names no model or group of this scenario");
            }
            expectations.put(name, file.parseExpectation(expect.getChild(name)));
        }
        Field protocol = root.getChild("protocol");
        return new Scenario(
                root.getChild("name").readString(),
                root.getChild("seed").readInteger(Integer.MIN_VALUE, Integer.MAX_VALUE, 1),
                file.durationS,
                protocol.isAbsent() ? null : protocol.readChoice(List.of(Protocol.values()), Protocol::getLabel),
                root.getChild("tls").readBoolean(false),
                parsePool(root.getChild("pool")),
                models,
                root.getChild("traffic").getElements(1).stream()
                        .map(file::parseTraffic)
                        .toList(),
                root.getChild("events").getElements(0).stream()
                        .map(file::parseEvent)
                        .toList(),
                expectations);
    }

    private static Pool parsePool(Field pool) {
        pool.checkKeys("workers gateways worker_slots worker_memory_mib worker_max_models");
        return new Pool(
                pool.getChild("workers").readInteger(1, MAX_COUNT),
                pool.getChild("gateways").readInteger(1, 1000),
                pool.getChild("worker_slots").readInteger(1, 1024),
                pool.getChild("worker_memory_mib").readNumber(0.001, 1e9),
                pool.getChild("worker_max_models").readInteger(1, 1024));
    }

    private ModelGroup parseModel(Field model) {
        model.checkKeys(
                "name count scale_count priority size_mib compute_ms load_ms deadline_ms quota_rps reserve_slots min_replicas standby_replicas prefetch");
        Field name = model.getChild("name");
        Field priority = model.getChild("priority");
        Field standby = model.getChild("standby_replicas");
        Field prefetch = model.getChild("prefetch");
        if (!name.readString().matches("[A-Za-z0-9][A-Za-z0-9._-]{0,99}")) {
            throw name.createError("up to 100 letters, digits, dots, underscores and hyphens");
        }
        ModelGroup group = new ModelGroup(
                name.readString(),
                model.getChild("count").readInteger(1, MAX_COUNT, 0),
                model.getChild("scale_count").readBoolean(false),
                priority.isAbsent()
                        ? "standard"
                        : priority.readChoice(List.of("critical", "standard", "bulk"), label -> label),
                model.getChild("size_mib").readNumber(0.001, 1e9),
                model.getChild("compute_ms").readNumber(0, MAX_MILLIS),
                model.getChild("load_ms").readInteger(0, (int) MAX_MILLIS),
                model.getChild("deadline_ms").readNumber(1, MAX_MILLIS, 10_000),
                model.getChild("quota_rps").readNumber(0, MAX_RATE),
                model.getChild("reserve_slots").readNumber(0, 1e9, 0),
                model.getChild("min_replicas").readInteger(0, MAX_COUNT, 0),
                standby.isAbsent() || standby.node().asString("").equalsIgnoreCase("auto")
                        ? null
                        : standby.readInteger(0, MAX_COUNT),
                prefetch.isAbsent() ? null : prefetch.readBoolean(true));
        Set<String> names = new HashSet<>(Workload.listMemberNames(group));
        names.add(group.name());
        if (!Collections.disjoint(modelNames, names)) {
            throw name.createError("different from every other model and group");
        }
        modelNames.addAll(names);
        return group;
    }

    private String readModelName(Field field) {
        if (!modelNames.contains(field.readString())) {
            throw field.createError("the name of a model or group of this scenario");
        }
        return field.readString();
    }

    private Traffic parseTraffic(Field traffic) {
        traffic.checkKeys("model rate payload_bytes burst_size zipf reshuffle_s gateway_weights retry");
        List<RateStep> steps = new ArrayList<>();
        for (Field step : traffic.getChild("rate").getElements(1)) {
            List<Field> values = readTuple(step, 2, "[from_second, requests_per_second]");
            double fromS = values.get(0).readNumber(0, MAX_SECONDS);
            if (!steps.isEmpty() && fromS <= steps.getLast().fromS()) {
                throw values.get(0).createError("later than the step before it");
            }
            steps.add(new RateStep(fromS, values.get(1).readNumber(0, MAX_RATE)));
        }
        if (steps.getFirst().fromS() > 0) {
            steps.addFirst(new RateStep(0, 0));
        }
        Field weightsField = traffic.getChild("gateway_weights");
        List<Double> weights = weightsField.isAbsent()
                ? List.of(1.0)
                : weightsField.getElements(1).stream()
                        .map(weight -> weight.readNumber(0, MAX_RATE))
                        .toList();
        if (weights.stream().allMatch(weight -> weight == 0)) {
            throw weightsField.createError("a list with a weight above 0");
        }
        Field retry = traffic.getChild("retry");
        Field payload = traffic.getChild("payload_bytes");
        boolean logNormal = payload.node().isObject();
        if (logNormal) {
            payload.checkKeys("median p99");
        }
        int medianBytes = logNormal
                ? payload.getChild("median").readInteger(1, Traffic.MAX_LOG_NORMAL_BYTES)
                : payload.readInteger(1, MAX_PAYLOAD_BYTES, 1024);
        return new Traffic(
                readModelName(traffic.getChild("model")),
                steps,
                medianBytes,
                logNormal ? payload.getChild("p99").readInteger(medianBytes, MAX_PAYLOAD_BYTES) : 0,
                traffic.getChild("burst_size").readInteger(1, MAX_COUNT, 1),
                traffic.getChild("zipf").readNumber(0, 100, 0),
                traffic.getChild("reshuffle_s").readNumber(0.001, MAX_SECONDS, 0),
                weights,
                retry.isAbsent() ? null : parseRetry(retry));
    }

    private static Retry parseRetry(Field retry) {
        retry.checkKeys("max_attempts timeout_ms backoff_ms same_id");
        return new Retry(
                retry.getChild("max_attempts").readInteger(1, 1000),
                retry.getChild("timeout_ms").readNumber(1, MAX_MILLIS, 0),
                retry.getChild("backoff_ms").readNumber(0, MAX_MILLIS, 0),
                retry.getChild("same_id").readBoolean(true));
    }

    private ScenarioEvent parseEvent(Field event) {
        Action action = event.getChild("action").readChoice(List.of(Action.values()), Action::getLabel);
        double atS = event.getChild("at_s").readNumber(0, durationS);
        event.checkKeys("at_s action "
                + switch (action) {
                    case KILL -> "role count fraction holding leader duration_s wipe_disk";
                    case PAUSE, PARTITION -> "role count fraction holding leader duration_s";
                    case SLOW -> "role count fraction holding leader duration_s stopped_share period_ms";
                    case STALL -> "role count fraction holding leader duration_s stopped_share min_ms max_ms together";
                    case WITHHOLD_CPU -> "role count fraction duration_s by cpus share_of_use min_result_share";
                    case RESTART -> "role count fraction holding leader wipe_disk batches";
                    case SET_QUOTA -> "model quota_rps";
                    case ROLL_OUT, REVOKE_PREVIOUS -> "model";
                    case RANDOM_FAULTS -> "until_s mean_gap_s max_duration_s fraction roles";
                });
        return switch (action) {
            case KILL, PAUSE, PARTITION, SLOW, STALL, WITHHOLD_CPU, RESTART -> parseFault(event, atS, action);
            case SET_QUOTA, ROLL_OUT, REVOKE_PREVIOUS ->
                new ScenarioEvent.Change(
                        atS,
                        action,
                        readModelName(event.getChild("model")),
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
        return new ScenarioEvent.Fault(
                atS,
                action,
                event.getChild("role").readChoice(FAULT_ROLES, NodeRole::getLabel),
                count.readInteger(1, MAX_COUNT, fraction.isAbsent() ? 1 : 0),
                fraction.readNumber(0, 1, 0),
                holding.isAbsent() ? null : readModelName(holding),
                event.getChild("leader").readBoolean(false),
                event.getChild("duration_s").findNumber(0, MAX_SECONDS),
                event.getChild("wipe_disk").readBoolean(false),
                event.getChild("batches").readInteger(1, MAX_COUNT, MAX_COUNT),
                action == Action.SLOW || action == Action.STALL
                        ? event.getChild("stopped_share").readNumber(0, 1)
                        : 0,
                action == Action.SLOW ? event.getChild("period_ms").readNumber(1, MAX_MILLIS) : 0,
                action == Action.STALL ? parseStalls(event) : null,
                action == Action.WITHHOLD_CPU ? parseCpuLimit(event) : null);
    }

    private static ScenarioEvent.Stalls parseStalls(Field event) {
        double minMs = event.getChild("min_ms").readNumber(1, MAX_MILLIS);
        return new ScenarioEvent.Stalls(
                minMs,
                event.getChild("max_ms").readNumber(minMs, MAX_MILLIS),
                event.getChild("together").readBoolean(false));
    }

    private static ScenarioEvent.CpuLimit parseCpuLimit(Field event) {
        Field cpus = event.getChild("cpus");
        Field share = event.getChild("share_of_use");
        if (cpus.isAbsent() == share.isAbsent()) {
            throw share.createError("given if, and only if, cpus is left out");
        }
        return new ScenarioEvent.CpuLimit(
                event.getChild("by")
                        .readChoice(List.of("affinity", "competition"), label -> label)
                        .equals("competition"),
                cpus.readNumber(0.01, 4096, 0),
                share.readNumber(0.01, 100, 0),
                event.getChild("min_result_share").readNumber(0, 1, 0));
    }

    private Expectation parseExpectation(Field expectation) {
        expectation.checkKeys("p99_ms worst_second_p99_ms min_success_ratio max_deadline_ratio min_goodput_rps");
        List<GoodputGoal> goals = new ArrayList<>();
        for (Field goal : expectation.getChild("min_goodput_rps").getElements(0)) {
            List<Field> values = readTuple(goal, 3, "[from_second, to_second, mean rate]");
            int fromS = values.get(0).readInteger(0, (int) durationS - 1);
            goals.add(new GoodputGoal(
                    fromS,
                    values.get(1).readInteger(fromS + 1, (int) durationS),
                    values.get(2).readNumber(0, MAX_RATE)));
        }
        return new Expectation(
                expectation.getChild("p99_ms").findNumber(0, MAX_MILLIS),
                expectation.getChild("worst_second_p99_ms").findNumber(0, MAX_MILLIS),
                expectation.getChild("min_success_ratio").findNumber(0, 1),
                expectation.getChild("max_deadline_ratio").findNumber(0, 1),
                goals);
    }

    private static List<Field> readTuple(Field tuple, int size, String form) {
        if (!tuple.node().isArray() || tuple.node().size() != size) {
            throw tuple.createError(form);
        }
        return tuple.getElements(size);
    }
}
