package com.dinvale.modelpool.bench.host;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.Json;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryEvent;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.scenario.Action;
import com.dinvale.modelpool.bench.scenario.Field;
import com.dinvale.modelpool.bench.scenario.ScenarioFile;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** The file that lists faults for an operator to inject from outside, and that then tells the checker about them. */
public final class ExternalFaults {
    static final String FILE_NAME = "external-faults.json";
    private static final int FORMAT_VERSION = 1;
    private static final double MAX_SECONDS = 1e6;

    private ExternalFaults() {}

    /** Times are seconds of the scenario; {@code untilS} is null for a fault that never ends. */
    record Entry(String action, double fromS, @Nullable Double untilS, List<String> hosts, List<String> nodes) {}

    private record Document(int formatVersion, BigDecimal startAt, List<Entry> faults) {}

    static void writeFile(Path file, BigDecimal startAtUnixS, List<Entry> entries) {
        Json.MAPPER
                .writerWithDefaultPrettyPrinter()
                .writeValue(file, new Document(FORMAT_VERSION, startAtUnixS, entries));
    }

    public static List<HistoryEvent> readEvents(Path file, History history) {
        try {
            Field root = new Field("", Json.MAPPER.readTree(file));
            root.checkKeys("format_version start_at faults");
            root.getChild("format_version").readInteger(FORMAT_VERSION, FORMAT_VERSION);
            List<HistoryEvent> events = new ArrayList<>();
            for (Field fault : root.getChild("faults").getElements(0)) {
                fault.checkKeys("action from_s until_s hosts nodes");
                Action action = fault.getChild("action")
                        .readChoice(List.of(Action.KILL, Action.PAUSE, Action.PARTITION), Action::getLabel);
                double fromS = fault.getChild("from_s").readNumber(-MAX_SECONDS, MAX_SECONDS);
                Double untilS = fault.getChild("until_s").findNumber(fromS, MAX_SECONDS);
                for (Field node : fault.getChild("nodes").getElements(1)) {
                    NodeRole role = ScenarioFile.FAULT_ROLES.stream()
                            .filter(candidate ->
                                    history.getWorkload().listNodeIds(candidate).contains(node.readString()))
                            .findFirst()
                            .orElseThrow(() -> node.createError("the id of a node in this run"));
                    events.add(new HistoryEvent.FaultBegan(
                            history.getStartMicros() + Math.round(fromS * RunClock.SECOND),
                            action,
                            role,
                            node.readString()));
                    if (untilS != null) {
                        events.add(new HistoryEvent.FaultEnded(
                                history.getStartMicros() + Math.round(untilS * RunClock.SECOND), node.readString()));
                    }
                }
            }
            return events;
        } catch (JacksonException | InvalidInputException e) {
            throw new InvalidInputException(file + ": " + e.getMessage(), e);
        }
    }
}
