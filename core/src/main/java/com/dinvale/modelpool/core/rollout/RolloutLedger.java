package com.dinvale.modelpool.core.rollout;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The replicated records of all models, each of which matches the policy. Immutable. */
public final class RolloutLedger {
    public static final RolloutLedger EMPTY = new RolloutLedger(Map.of(), List.of());

    /** Keeps one batch of proposals well below the limit of a log entry. */
    private static final int MAX_COMMAND_BYTES = 1 << 20;

    private final Map<String, RolloutRecord> recordsByModel;
    private final List<HistoryEntry> history;

    private RolloutLedger(Map<String, RolloutRecord> recordsByModel, List<HistoryEntry> history) {
        this.recordsByModel = recordsByModel;
        this.history = history;
    }

    /** Leaves out the records that have missed a change of the active version, as those of a forced restore may have. */
    public static RolloutLedger parseState(ControllerState state, PolicySnapshot policy) {
        Map<String, RolloutRecord> records = new LinkedHashMap<>();
        for (RolloutRecord record : state.getRolloutsList()) {
            ModelPolicy model = policy.findModel(record.getModel());
            if (model != null && RolloutRecords.matchesPolicy(record, model)) {
                records.put(model.getName(), RolloutRecords.applyPolicy(record, model, false));
            }
        }
        return new RolloutLedger(records, state.getHistoryList());
    }

    /** {@code nextHistory} is the history after {@code command}. */
    public RolloutLedger applyCommand(StateCommand command, List<HistoryEntry> nextHistory) {
        Map<String, RolloutRecord> records = new LinkedHashMap<>(recordsByModel);
        command.getPolicyUpdate().getRemovedModelsList().forEach(records::remove);
        // A leader of an earlier release runs rollouts without recording them.
        boolean untracked = command.getTerm() != 0 && !command.getTracksRollouts();
        for (ModelPolicy model : command.getPolicyUpdate().getPolicy().getModelsList()) {
            records.computeIfPresent(
                    model.getName(),
                    (name, record) -> untracked && !RolloutRecords.matchesPolicy(record, model)
                            ? null
                            : RolloutRecords.applyPolicy(record, model, isUndo(command.getHistory(), name)));
        }
        command.getRolloutsList().forEach(record -> records.put(record.getModel(), record));
        RolloutLedger next = new RolloutLedger(records, nextHistory);
        return untracked ? next.retainEndedRollouts(true) : next;
    }

    /**
     * Returns what remains if progress may be missing. A rollout progresses without a revision, so only the records of ended
     * ones stay, and the leader derives the others again.
     *
     * @param changesMissed later revisions may have undone and repeated a rollout
     */
    public RolloutLedger retainEndedRollouts(boolean changesMissed) {
        Map<String, RolloutRecord> records = new LinkedHashMap<>();
        for (RolloutRecord record : listRecords()) {
            Stage stage = record.getActive().getStage();
            if (stage == Stage.COMPLETE || stage == Stage.HALTED || record.getPossiblyOutdated()) {
                records.put(record.getModel(), changesMissed ? markOutdated(record) : record);
            }
        }
        return new RolloutLedger(records, history);
    }

    /** A halt becomes a trial that needs a result. */
    private static RolloutRecord markOutdated(RolloutRecord record) {
        RolloutRecord.Builder next = record.toBuilder().setPossiblyOutdated(true);
        if (record.getActive().getStage() == Stage.HALTED) {
            next.setActive(RolloutRecords.createProgress(record.getActive().getVersion(), Stage.UNCHECKED).toBuilder()
                    .setResultRequired(true));
        }
        return next.build();
    }

    /** Returns the command for the first {@code proposals} that are not void under {@code policy}, or null if all are. */
    public StateCommand.@Nullable Builder createCommand(List<RolloutProposal> proposals, PolicySnapshot policy) {
        StateCommand.Builder command = StateCommand.newBuilder();
        int byteCount = 0;
        for (RolloutProposal proposal : proposals) {
            String name = proposal.policy().getName();
            if (byteCount < MAX_COMMAND_BYTES
                    && proposal.policy().equals(policy.findModel(name))
                    && Objects.equals(proposal.expected(), findRecord(name))) {
                command.addRollouts(proposal.next());
                byteCount += proposal.next().getSerializedSize();
            }
        }
        return command.getRolloutsCount() == 0 ? null : command;
    }

    public @Nullable RolloutRecord findRecord(String modelName) {
        return recordsByModel.get(modelName);
    }

    /** Returns the model's record, or what the policy alone shows while no leader has created one. */
    public RolloutRecord getRecord(ModelPolicy model) {
        RolloutRecord record = findRecord(model.getName());
        return record != null ? record : InitialRecord.createRecord(model, Map.of(), 0, parseHistory(model));
    }

    public Collection<RolloutRecord> listRecords() {
        return Collections.unmodifiableCollection(recordsByModel.values());
    }

    public DigestHistory parseHistory(ModelPolicy model) {
        return DigestHistory.parseEntries(history, model);
    }

    private static boolean isUndo(HistoryEntry entry, String modelName) {
        return entry.getSummary().equals(RolloutRecords.formatUndoSummary(modelName));
    }
}
