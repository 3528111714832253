package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.core.placement.rules.ColdStartRules;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.ModelTracker;
import com.dinvale.modelpool.core.placement.state.PendingCause;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.StateWriter;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;

/** The models whose requests wait for a first replica. Their loads begin between rounds too, as soon as they can. */
final class ColdStartQueue {
    private static final class Entry {
        final long sinceNanos;
        boolean admitted;

        Entry(long sinceNanos) {
            this.sinceNanos = sinceNanos;
        }
    }

    /** Each load for a busy model serves many requests. The others keep their order, so none waits longer than predicted. */
    private static final Comparator<ModelState> ORDER = Comparator.comparingInt(ModelState::getPriorityRank)
            .thenComparingDouble(
                    model -> model.hasLightDemand() ? 0 : model.getSlots().getRate())
            .reversed();

    private final ClusterState state;
    private final StateWriter writer;
    private final ModelTracker models;
    private final SequencedMap<ModelState, Entry> entries = new LinkedHashMap<>();

    /** {@link ClusterState#getEndedStartCount} when the first model last had to wait; negative if it has not. */
    private long blockedStartCount = -1;

    ColdStartQueue(ClusterState state, StateWriter writer, ModelTracker models) {
        this.models = models;
        this.state = state;
        this.writer = writer;
    }

    /** Has no effect unless the model needs a replica. Its demand and supply must be up to date. */
    void offerModel(ModelState model) {
        if (!entries.containsKey(model) && ColdStartRules.needsReplica(state, model)) {
            entries.put(model, new Entry(state.getNanos()));
        }
    }

    /** Plans the models up to the first that must wait. That one is tried again only when a load has released its budget. */
    void planFirstModels(boolean discovering) {
        if (!entries.isEmpty() && blockedStartCount != state.getEndedStartCount()) {
            ColdStartRules rules = new ColdStartRules(state, discovering);
            boolean waiting = false;
            while (!waiting && !entries.isEmpty()) {
                waiting = planModel(rules, entries.firstEntry().getKey());
            }
            blockedStartCount = waiting ? state.getEndedStartCount() : -1;
            writer.flushUrgentChanges();
        }
    }

    void planAllModels(boolean discovering) {
        ColdStartRules rules = new ColdStartRules(state, discovering);
        for (ModelState model : entries.keySet().stream().sorted(ORDER).toList()) {
            if (planModel(rules, model)) {
                entries.putLast(model, Objects.requireNonNull(entries.get(model)));
            }
        }
        blockedStartCount = entries.isEmpty() ? -1 : state.getEndedStartCount();
    }

    /** Returns whether the model stays in the queue. */
    private boolean planModel(ColdStartRules rules, ModelState model) {
        Entry entry = Objects.requireNonNull(entries.get(model));
        boolean waiting = false;
        if (model.equals(state.findModel(model.getName())) && ColdStartRules.needsReplica(state, model)) {
            writer.applyActions(rules.planModel(model, entry.sinceNanos, entry.admitted));
            models.updateSupply(model);
            waiting = model.getPendingCause(Purpose.DEMAND) == PendingCause.DEFERRED;
        }
        entry.admitted = waiting;
        if (!waiting) {
            entries.remove(model);
        }
        return waiting;
    }
}
