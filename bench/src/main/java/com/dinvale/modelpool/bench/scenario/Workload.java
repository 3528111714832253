package com.dinvale.modelpool.bench.scenario;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.scenario.Scenario.ModelGroup;
import com.dinvale.modelpool.bench.scenario.Scenario.Pool;
import com.dinvale.modelpool.launcher.SyntheticArtifact;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** A scaled scenario with its groups expanded into models, each with an index and its artifacts. */
public final class Workload {
    private final Scenario scenario;
    private final double sizeScale;
    private final String compute;
    private final List<Model> models = new ArrayList<>();
    private final Map<String, List<Model>> modelsByName = new HashMap<>();
    private final int[] generationCounts;

    public record Model(int index, String name, ModelGroup group) {}

    public Workload(Scenario scenario, double sizeScale, String compute) {
        this.scenario = scenario;
        this.sizeScale = sizeScale;
        this.compute = compute;
        for (ModelGroup group : scenario.models()) {
            int firstIndex = models.size();
            for (String name : listMemberNames(group)) {
                models.add(new Model(models.size(), name, group));
                modelsByName.put(name, List.of(models.getLast()));
            }
            modelsByName.put(group.name(), List.copyOf(models.subList(firstIndex, models.size())));
        }
        generationCounts = new int[models.size()];
        Arrays.fill(generationCounts, 1);
        for (ScenarioEvent event : scenario.events()) {
            if (event instanceof ScenarioEvent.Change change) {
                selectModels(change.model())
                        .forEach(
                                model -> generationCounts[model.index()] += change.action() == Action.ROLL_OUT ? 1 : 0);
            } else if (event instanceof ScenarioEvent.Fault fault && fault.holding() != null) {
                selectModels(fault.holding());
            }
        }
        scenario.traffic().forEach(traffic -> selectModels(traffic.model()));
        scenario.expect().keySet().forEach(this::selectModels);
    }

    static List<String> listMemberNames(ModelGroup group) {
        String format =
                "%s-%0" + Math.max(2, Integer.toString(group.count() - 1).length()) + "d";
        return group.count() == 0
                ? List.of(group.name())
                : IntStream.range(0, group.count())
                        .mapToObj(index -> String.format(Locale.ROOT, format, group.name(), index))
                        .toList();
    }

    static int countNodes(Pool pool, NodeRole role) {
        return switch (role) {
            case WORKER -> pool.workers();
            case GATEWAY -> pool.gateways();
            case CONTROLLER -> Scenario.CONTROLLER_COUNT;
            case STORE -> 1;
            case MONITOR -> 0;
        };
    }

    public static String formatNodeId(NodeRole role, int index) {
        return role.getLabel() + "-" + index;
    }

    public List<String> listNodeIds(NodeRole role) {
        return IntStream.range(0, countNodes(scenario.pool(), role))
                .mapToObj(index -> formatNodeId(role, index))
                .toList();
    }

    public boolean withholdsCpu() {
        return scenario.events().stream()
                .anyMatch(event -> event instanceof ScenarioEvent.Fault fault && fault.cpuLimit() != null);
    }

    public Scenario getScenario() {
        return scenario;
    }

    public List<Model> getModels() {
        return models;
    }

    /** Returns the model {@code name}, or the members of that group. */
    public List<Model> selectModels(String name) {
        List<Model> selected = modelsByName.get(name);
        if (selected == null) {
            throw new InvalidInputException("model '" + name + "' does not exist at this scale");
        }
        return selected;
    }

    /** Returns the index of the model {@code name}, or -1. */
    public int findModelIndex(String name) {
        List<Model> selected = modelsByName.get(name);
        return selected != null && selected.getFirst().name().equals(name)
                ? selected.getFirst().index()
                : -1;
    }

    /** Returns how many artifacts the model has: its first, and one for each rollout. */
    public int countGenerations(Model model) {
        return generationCounts[model.index()];
    }

    public SyntheticArtifact createArtifact(Model model, int generation) {
        return new SyntheticArtifact(
                model.group().computeMs(),
                model.group().loadMs(),
                compute,
                model.name() + "." + generation,
                computeMemoryBytes(model));
    }

    public long computeMemoryBytes(Model model) {
        return scaleSize(model.group().sizeMib());
    }

    public long computeWorkerMemoryBytes() {
        return scaleSize(scenario.pool().workerMemoryMib());
    }

    private long scaleSize(double mebibytes) {
        return Math.max(1, (long) (mebibytes * sizeScale * (1 << 20)));
    }
}
