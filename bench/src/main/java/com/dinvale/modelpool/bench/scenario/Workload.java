package com.dinvale.modelpool.bench.scenario;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.scenario.Scenario.ModelGroup;
import com.dinvale.modelpool.bench.scenario.Scenario.Pool;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.SyntheticArtifact;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A scaled scenario with its groups expanded into models, each with an index and its artifacts. */
public final class Workload {
    private final Scenario scenario;
    private final double sizeScale;
    private final String compute;
    private final List<Model> models = new ArrayList<>();
    private final Map<String, List<Model>> modelsByName = new HashMap<>();
    private final int[] generationCounts;
    private final ChurnPlan churn;

    /** A model, with its size before the size scale. */
    public record Model(int index, String name, ModelGroup group, double sizeMib) {}

    public Workload(Scenario scenario, double sizeScale, String compute) {
        this.scenario = scenario;
        this.sizeScale = sizeScale;
        this.compute = compute;
        SplittableRandom random = new SplittableRandom(~scenario.seed());
        for (ModelGroup group : scenario.models()) {
            int firstIndex = models.size();
            for (String name : listMemberNames(group)) {
                models.add(new Model(models.size(), name, group, drawSizeMib(group, scenario.pool(), random)));
                modelsByName.put(name, List.of(models.getLast()));
            }
            modelsByName.put(group.name(), List.copyOf(models.subList(firstIndex, models.size())));
        }
        generationCounts = new int[models.size()];
        churn = new ChurnPlan(scenario, this::selectModels);
        Arrays.setAll(generationCounts, index -> churn.findKind(models.get(index)) == ChurnPlan.Kind.RETRAIN ? 2 : 1);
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

    /** Log-normal sizes are cut at half of a worker's memory. */
    private static double drawSizeMib(ModelGroup group, Pool pool, SplittableRandom random) {
        return group.sizeP99Mib() == 0
                ? group.sizeMib()
                : Math.min(
                        pool.workerMemoryMib() / 2,
                        group.sizeMib()
                                * Math.pow(
                                        group.sizeP99Mib() / group.sizeMib(),
                                        random.nextGaussian() / Scenario.NORMAL_P99));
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

    /** Returns the zone of the node {@code id}, or null if it has none. The one store has none. */
    public @Nullable String findZone(String id) {
        int zones = scenario.pool().zones();
        return zones == 0 || parseRole(id) == NodeRole.STORE
                ? null
                : ClusterSpec.formatZone(Integer.parseInt(id.substring(id.lastIndexOf('-') + 1)) % zones);
    }

    public static NodeRole parseRole(String nodeId) {
        return NodeRole.valueOf(nodeId.substring(0, nodeId.lastIndexOf('-')).toUpperCase(Locale.ROOT));
    }

    public ChurnPlan getChurn() {
        return churn;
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
                model.group().loadMs() + Math.round(model.group().loadMsPerMib() * model.sizeMib()),
                compute,
                model.name() + "." + generation,
                computeMemoryBytes(model));
    }

    public long computeMemoryBytes(Model model) {
        return scaleSize(model.sizeMib());
    }

    public long computeWorkerMemoryBytes() {
        return scaleSize(scenario.pool().workerMemoryMib());
    }

    private long scaleSize(double mebibytes) {
        return Math.max(1, (long) (mebibytes * sizeScale * (1 << 20)));
    }
}
