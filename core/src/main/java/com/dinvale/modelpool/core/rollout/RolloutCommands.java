package com.dinvale.modelpool.core.rollout;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.RevisionRange;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.api.proto.VersionProgress;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes rollout records into the log entries that change the policy. */
public final class RolloutCommands {
    /** Keeps one batch of proposals well below the limit of a log entry. */
    private static final int MAX_COMMAND_BYTES = 1 << 20;

    private RolloutCommands() {}

    /**
     * Gives the models that an operator's {@code command} changes their next records. Every command passes through here
     * before it is committed.
     *
     * @param current the policy with the records of {@link UnmigratedRecords}
     */
    public static StateCommand.Builder completeCommand(StateCommand.Builder command, PolicySnapshot current) {
        if (command.hasPolicyUpdate() && !command.getRolloutsInPolicy()) {
            Policy.Builder changed = command.getPolicyUpdateBuilder().getPolicyBuilder();
            for (int index = 0; index < changed.getModelsCount(); index++) {
                ModelPolicy model = changed.getModels(index);
                changed.setModels(
                        index,
                        RecordChanges.updateRecord(
                                current.findModel(model.getName()),
                                model,
                                isUndo(command.getHistory().getSummary(), model)));
            }
        }
        return UnmigratedRecords.addCopies(command.setRolloutsInPolicy(true));
    }

    static boolean isUndo(String summary, ModelPolicy model) {
        return summary.equals(RolloutRecords.formatUndoSummary(model.getName()));
    }

    /**
     * Returns one revision for many models: the {@code proposals} that are not void, and the migration of release 0.4.0's
     * records. What exceeds the limit of a command is left for the next one. Returns null if nothing changes.
     *
     * @param current {@code committed} with the records of {@link UnmigratedRecords}
     */
    public static StateCommand.@Nullable Builder createProgressCommand(
            List<RolloutProposal> proposals, PolicySnapshot committed, PolicySnapshot current) {
        Map<String, ModelPolicy> modelsByName = new LinkedHashMap<>();
        for (RolloutProposal proposal : proposals) {
            ModelPolicy model = proposal.policy();
            if (model.equals(current.findModel(model.getName()))) {
                modelsByName.put(model.getName(), RolloutRecords.replaceRecord(model, proposal.next()));
            }
        }
        current.compareModels(committed).changed().forEach(model -> modelsByName.putIfAbsent(model.getName(), model));
        List<ModelPolicy> models = limitSize(modelsByName.values());
        if (models.isEmpty()) {
            return null;
        }
        long revision = committed.getRevision() + 1;
        StateCommand.Builder command = StateCommand.newBuilder().setRolloutsInPolicy(true);
        command.setPolicyUpdate(committed.createEmptyUpdate())
                .getPolicyUpdateBuilder()
                .getPolicyBuilder()
                .addAllModels(models)
                .setProgressRevisions(RevisionRange.newBuilder()
                        .setFirst(getLastEditedRevision(committed.getSettings()) + 1)
                        .setLast(revision));
        return command;
    }

    private static List<ModelPolicy> limitSize(Collection<ModelPolicy> models) {
        List<ModelPolicy> selected = new ArrayList<>();
        int byteCount = 0;
        for (ModelPolicy model : models) {
            byteCount += model.getSerializedSize();
            if (byteCount > MAX_COMMAND_BYTES) {
                break;
            }
            selected.add(model);
        }
        return selected;
    }

    /** Returns the last revision that has done more than record progress. It and all later ones have the same pool file. */
    public static long getLastEditedRevision(Policy policy) {
        RevisionRange range = policy.getProgressRevisions();
        return range.getLast() == policy.getRevision() && range.getFirst() > 0
                ? range.getFirst() - 1
                : policy.getRevision();
    }

    /** Names the promotions and halts of {@code command}, for the history; empty if it has none. */
    public static String describeVerdicts(StateCommand.Builder command, PolicySnapshot current) {
        List<String> verdicts = new ArrayList<>();
        for (ModelPolicy model : command.getPolicyUpdate().getPolicy().getModelsList()) {
            ModelPolicy before = current.findModel(model.getName());
            VersionProgress progress = model.getRollout().getActive();
            if (before != null
                    && progress.getStage() != before.getRollout().getActive().getStage()
                    && (progress.getStage() == Stage.COMPLETE || progress.getStage() == Stage.HALTED)) {
                verdicts.add((progress.getStage() == Stage.COMPLETE ? "complete" : "halt") + " the rollout of "
                        + model.getName() + " to " + model.getActiveDigest());
            }
        }
        return String.join("; ", verdicts);
    }
}
