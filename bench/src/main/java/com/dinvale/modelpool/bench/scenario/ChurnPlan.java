package com.dinvale.modelpool.bench.scenario;

import com.dinvale.modelpool.api.InvalidInputException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The changes that a scenario's {@link ScenarioEvent.Churn} events stand for, drawn from its seed. No model changes twice. */
public final class ChurnPlan {
    /** A new model gets requests only this long after its creation was due, which allows for a failover of the leader. */
    private static final double CREATION_DELAY_S = 15;

    private final Map<Integer, Change> changesByModel = new LinkedHashMap<>();

    public enum Kind {
        CREATE,
        RETRAIN,
        DELETE
    }

    public record Change(ScenarioEvent.Churn event, double atS, Kind kind, Workload.Model model) {}

    ChurnPlan(Scenario scenario, Function<String, List<Workload.Model>> selectModels) {
        SplittableRandom random = new SplittableRandom(scenario.seed()).split();
        for (ScenarioEvent event : scenario.events()) {
            if (event instanceof ScenarioEvent.Churn churn) {
                List<Workload.Model> models = new ArrayList<>(selectModels.apply(churn.model()));
                checkGroup(
                        scenario,
                        churn,
                        name -> selectModels
                                .apply(name)
                                .getFirst()
                                .group()
                                .equals(models.getFirst().group()),
                        models.getFirst().group());
                models.removeIf(model -> changesByModel.containsKey(model.index()));
                Collections.shuffle(models, random);
                drawChanges(churn, models, random);
            }
        }
    }

    private static void checkGroup(
            Scenario scenario, ScenarioEvent.Churn churn, Predicate<String> inGroup, Scenario.ModelGroup group) {
        if (group.reserveSlots() > 0
                || group.minReplicas() > 0
                || scenario.traffic().stream()
                        .anyMatch(traffic -> inGroup.test(traffic.model())
                                && (traffic.sessions() == null
                                        || !traffic.model().equals(group.name())))
                || scenario.events().stream()
                        .anyMatch(event ->
                                event instanceof ScenarioEvent.Change change && inGroup.test(change.model()))) {
            throw new InvalidInputException(
                    "churn_models at " + churn.atS() + " s names '" + churn.model()
                            + "'; that group must have no reserve, no other change, and only traffic with sessions over all of it");
        }
    }

    private void drawChanges(ScenarioEvent.Churn churn, List<Workload.Model> models, SplittableRandom random) {
        int count = 0;
        for (double atS = churn.atS() + random.nextExponential() / churn.changesPerS();
                atS < churn.untilS();
                atS += random.nextExponential() / churn.changesPerS()) {
            if (count >= models.size() / 2) {
                throw new InvalidInputException(
                        "churn_models at " + churn.atS() + " s would change more than half of the " + models.size()
                                + " models of '" + churn.model() + "'; lower changes_per_s or raise count");
            }
            Workload.Model model = models.get(count);
            changesByModel.put(
                    model.index(), new Change(churn, atS, Kind.values()[count++ % Kind.values().length], model));
        }
    }

    /** Returns each event's changes in the order of their times. */
    public Collection<Change> getChanges() {
        return changesByModel.values();
    }

    /** Returns null if the model never changes. */
    public @Nullable Kind findKind(Workload.Model model) {
        Change change = changesByModel.get(model.index());
        return change == null ? null : change.kind;
    }

    /** Whether clients may use the model from second {@code fromS} until second {@code untilS}. */
    public boolean isAvailable(Workload.Model model, double fromS, double untilS) {
        Change change = changesByModel.get(model.index());
        return change == null
                || switch (change.kind) {
                    case CREATE -> fromS >= change.atS + CREATION_DELAY_S;
                    case RETRAIN -> true;
                    case DELETE -> untilS < change.atS;
                };
    }
}
