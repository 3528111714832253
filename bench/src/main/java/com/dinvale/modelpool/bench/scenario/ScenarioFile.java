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
import com.dinvale.modelpool.launcher.ClusterSpec;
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
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;

/** Reads and validates scenario files. */
public final class ScenarioFile {
    public static final List<String> BUILT_IN_NAMES = List.of(
            "month-end",
            "month-end-production",
            "month-end-lean",
            "month-end-zones",
            "ledger-scale",
            "month-end-tight-cpu",
            "cpu-half-affinity",
            "cpu-quarter-affinity",
            "cpu-half-competition",
            "cpu-quarter-competition",
            "cpu-quarter-every-cpu",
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
            "tenant-flood-quota",
            "tenant-flood-capacity",
            "month-end-no-faults",
            "month-end-no-surge",
            "month-end-unprotected",
            "gateway-failure",
            "rolling-restart",
            "soak",
            "smoke");
    public static final List<NodeRole> FAULT_ROLES =
            List.of(NodeRole.WORKER, NodeRole.GATEWAY, NodeRole.CONTROLLER, NodeRole.STORE);
    static final int MAX_SECONDS = 86_400;
    static final double MAX_RATE = 1e9;
    static final int MAX_COUNT = 100_000;
    static final double MAX_MILLIS = 3_600_000;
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
        Pool pool = parsePool(root.getChild("pool"));
        Field protocol = root.getChild("protocol");
        return new Scenario(
                root.getChild("name").readString(),
                root.getChild("seed").readInteger(Integer.MIN_VALUE, Integer.MAX_VALUE, 1),
                file.durationS,
                protocol.isAbsent() ? null : protocol.readChoice(List.of(Protocol.values()), Protocol::getLabel),
                root.getChild("tls").readBoolean(false),
                pool,
                models,
                root.getChild("traffic").getElements(1).stream()
                        .map(file::parseTraffic)
                        .toList(),
                root.getChild("events").getElements(0).stream()
                        .map(new EventParser(file, file.durationS, pool.zones())::parseEvent)
                        .toList(),
                expectations);
    }

    private static Pool parsePool(Field pool) {
        pool.checkKeys("workers gateways worker_slots worker_memory_mib worker_max_models zones max_cross_zone_ratio");
        Field crossing = pool.getChild("max_cross_zone_ratio");
        if (!crossing.isAbsent() && pool.getChild("zones").isAbsent()) {
            throw crossing.createError("left out unless pool.zones is given");
        }
        return new Pool(
                pool.getChild("workers").readInteger(1, MAX_COUNT),
                pool.getChild("gateways").readInteger(1, 1000),
                pool.getChild("worker_slots").readInteger(1, 1024),
                pool.getChild("worker_memory_mib").readNumber(0.001, 1e9),
                pool.getChild("worker_max_models").readInteger(1, 1024),
                pool.getChild("zones").readInteger(1, ClusterSpec.MAX_ZONES, 0),
                crossing.findNumber(0, 1));
    }

    private ModelGroup parseModel(Field model) {
        model.checkKeys(
                "name count scale_count priority size_mib compute_ms load_ms load_ms_per_mib deadline_ms quota_rps reserve_slots min_replicas standby_replicas prefetch isolation");
        Field name = model.getChild("name");
        Field priority = model.getChild("priority");
        Field standby = model.getChild("standby_replicas");
        Field isolation = model.getChild("isolation");
        Field prefetch = model.getChild("prefetch");
        if (!name.readString().matches("[A-Za-z0-9][A-Za-z0-9._-]{0,99}")) {
            throw name.createError("up to 100 letters, digits, dots, underscores and hyphens");
        }
        Field size = model.getChild("size_mib");
        boolean logNormal = size.node().isObject();
        if (logNormal) {
            size.checkKeys("median p99");
        }
        double medianMib = (logNormal ? size.getChild("median") : size).readNumber(0.001, 1e9);
        ModelGroup group = new ModelGroup(
                name.readString(),
                model.getChild("count").readInteger(1, MAX_COUNT, 0),
                model.getChild("scale_count").readBoolean(false),
                priority.isAbsent()
                        ? "standard"
                        : priority.readChoice(List.of("critical", "standard", "bulk"), label -> label),
                medianMib,
                model.getChild("compute_ms").readNumber(0, MAX_MILLIS),
                model.getChild("load_ms").readInteger(0, (int) MAX_MILLIS),
                model.getChild("deadline_ms").readNumber(1, MAX_MILLIS, 10_000),
                model.getChild("quota_rps").readNumber(0, MAX_RATE),
                model.getChild("reserve_slots").readNumber(0, 1e9, 0),
                model.getChild("min_replicas").readInteger(0, MAX_COUNT, 0),
                standby.isAbsent() || standby.node().asString("").equalsIgnoreCase("auto")
                        ? null
                        : standby.readInteger(0, MAX_COUNT),
                prefetch.isAbsent() ? null : prefetch.readBoolean(true),
                logNormal ? size.getChild("p99").readNumber(medianMib, 1e9) : 0,
                model.getChild("load_ms_per_mib").readNumber(0, 1000, 0),
                isolation.isAbsent() ? null : isolation.readChoice(List.of("process", "shared"), label -> label));
        Set<String> names = new HashSet<>(Workload.listMemberNames(group));
        names.add(group.name());
        if (!Collections.disjoint(modelNames, names)) {
            throw name.createError("different from every other model and group");
        }
        modelNames.addAll(names);
        return group;
    }

    String readModelName(Field field) {
        if (!modelNames.contains(field.readString())) {
            throw field.createError("the name of a model or group of this scenario");
        }
        return field.readString();
    }

    private Traffic parseTraffic(Field traffic) {
        traffic.checkKeys(
                "model rate payload_bytes burst_size zipf reshuffle_s gateway_weights retry sessions tenants");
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
                retry.isAbsent() ? null : parseRetry(retry),
                parseSessions(traffic),
                parseTenants(traffic.getChild("tenants")));
    }

    private static Scenario.@Nullable Sessions parseSessions(Field traffic) {
        Field sessions = traffic.getChild("sessions");
        if (sessions.isAbsent()) {
            return null;
        }
        for (String key : List.of("burst_size", "zipf", "reshuffle_s")) {
            if (!traffic.getChild(key).isAbsent()) {
                throw traffic.getChild(key).createError("left out when sessions is given");
            }
        }
        sessions.checkKeys("mean_requests min_requests max_requests interval_ms cold_share");
        int minRequests = sessions.getChild("min_requests").readInteger(1, MAX_COUNT);
        int maxRequests = sessions.getChild("max_requests").readInteger(minRequests, MAX_COUNT);
        return new Scenario.Sessions(
                sessions.getChild("mean_requests").readNumber(minRequests, maxRequests),
                minRequests,
                maxRequests,
                sessions.getChild("interval_ms").readNumber(0, MAX_MILLIS),
                sessions.getChild("cold_share").readNumber(0, 1));
    }

    private static Scenario.@Nullable Tenants parseTenants(Field tenants) {
        if (tenants.isAbsent()) {
            return null;
        }
        tenants.checkKeys("count zipf heavy_share");
        return new Scenario.Tenants(
                tenants.getChild("count").readInteger(1, MAX_COUNT),
                tenants.getChild("zipf").readNumber(0, 100, 0),
                tenants.getChild("heavy_share").readNumber(0, 1, 0));
    }

    private static Retry parseRetry(Field retry) {
        retry.checkKeys("max_attempts timeout_ms backoff_ms same_id");
        return new Retry(
                retry.getChild("max_attempts").readInteger(1, 1000),
                retry.getChild("timeout_ms").readNumber(1, MAX_MILLIS, 0),
                retry.getChild("backoff_ms").readNumber(0, MAX_MILLIS, 0),
                retry.getChild("same_id").readBoolean(true));
    }

    private Expectation parseExpectation(Field expectation) {
        expectation.checkKeys(
                "p99_ms worst_second_p99_ms min_success_ratio max_deadline_ratio min_goodput_rps cold_p99_ms min_fair_tenant_success_ratio each_model windows");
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
                expectation.getChild("cold_p99_ms").findNumber(0, MAX_MILLIS),
                expectation.getChild("min_fair_tenant_success_ratio").findNumber(0, 1),
                parseModelGoal(expectation.getChild("each_model")),
                goals,
                expectation.getChild("windows").getElements(0).stream()
                        .map(this::parseWindow)
                        .toList());
    }

    private static Scenario.@Nullable ModelGoal parseModelGoal(Field goal) {
        if (goal.isAbsent()) {
            return null;
        }
        goal.checkKeys("min_success_ratio min_requests min_share");
        return new Scenario.ModelGoal(
                goal.getChild("min_success_ratio").readNumber(0, 1),
                goal.getChild("min_requests").readInteger(1, Integer.MAX_VALUE, 100),
                goal.getChild("min_share").readNumber(0, 1, 1));
    }

    private Scenario.WindowGoal parseWindow(Field window) {
        window.checkKeys("from_s to_s p99_ms min_success_ratio");
        int fromS = window.getChild("from_s").readInteger(0, (int) durationS - 1);
        return new Scenario.WindowGoal(
                fromS,
                window.getChild("to_s").readInteger(fromS + 1, (int) durationS),
                window.getChild("p99_ms").findNumber(0, MAX_MILLIS),
                window.getChild("min_success_ratio").findNumber(0, 1));
    }

    private static List<Field> readTuple(Field tuple, int size, String form) {
        if (!tuple.node().isArray() || tuple.node().size() != size) {
            throw tuple.createError(form);
        }
        return tuple.getElements(size);
    }
}
