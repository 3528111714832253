package com.dinvale.modelpool.core.rollout;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Release 0.4.0 keeps its records beside the policy, in {@code ControllerState.rollouts}, and changes them without a
 * revision. They stay there while its data is read or its leader leads, and the first leader of this release commits them
 * into the policy. This release writes copies in that form, because a member of 0.4.0 may lead again during an upgrade.
 */
public final class UnmigratedRecords {
    /** The copies share one log entry with a policy of any allowed size. */
    private static final int MAX_COPY_BYTES = 3 << 20;

    private UnmigratedRecords() {}

    /** Returns those of the {@code stored} records that say anything that {@code policy} does not. */
    public static List<RolloutRecord> selectRecords(List<RolloutRecord> stored, PolicySnapshot policy) {
        List<RolloutRecord> records = new ArrayList<>();
        for (RolloutRecord record : stored) {
            ModelPolicy model = policy.findModel(record.getModel());
            if (model != null && RolloutRecords.hasVersionChoice(model)) {
                ModelPolicy migrated = migrateModel(model, record);
                if (!migrated.equals(model) && !record.equals(createCopy(model))) {
                    records.add(RolloutRecords.getRecord(migrated).toBuilder()
                            .setModel(model.getName())
                            .build());
                }
            }
        }
        return records;
    }

    /** Returns {@code policy}, at the same revision, with {@code records} in its models. */
    public static PolicySnapshot migratePolicy(List<RolloutRecord> records, PolicySnapshot policy) {
        List<ModelPolicy> models = new ArrayList<>();
        for (RolloutRecord record : records) {
            ModelPolicy model = policy.findModel(record.getModel());
            if (model != null) {
                models.add(migrateModel(model, record));
            }
        }
        return models.isEmpty() ? policy : policy.changeModels(models, List.of());
    }

    /** A record that release 0.4.0 has only guessed, or that has missed a change, is dropped: the active version serves. */
    private static ModelPolicy migrateModel(ModelPolicy model, RolloutRecord stored) {
        if (stored.getUnverifiedCount() > 0 || !RolloutRecords.matchesPolicy(stored, model)) {
            return model.toBuilder().clearRollout().build();
        }
        try {
            RolloutRecord record = DiscardUnknownFieldsParser.wrap(RolloutRecord.parser())
                    .parseFrom(stored.toBuilder().clearModel().build().toByteString());
            return RolloutRecords.replaceRecord(model, RecordChanges.applyPolicy(record, model, false));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a serialized record of " + model.getName() + " cannot be parsed", e);
        }
    }

    /**
     * Returns {@code records} after {@code command}.
     *
     * @param before the policy before the command, with {@code records} in its models
     * @param after the policy after the command
     */
    public static List<RolloutRecord> applyCommand(
            List<RolloutRecord> records, StateCommand command, PolicySnapshot before, PolicySnapshot after) {
        if (command.getTerm() != 0 && !command.getTracksRollouts()) {
            // The entry is of release 0.3.0, whose rollouts no record has followed.
            return List.of();
        }
        PolicyUpdate update = command.getPolicyUpdate();
        boolean keptBesidePolicy = command.getTracksRollouts() && !command.getRolloutsInPolicy();
        if (records.isEmpty() && !keptBesidePolicy) {
            return records;
        }
        Map<String, RolloutRecord> recordsByModel = new LinkedHashMap<>();
        records.forEach(record -> recordsByModel.put(record.getModel(), record));
        update.getRemovedModelsList().forEach(recordsByModel::remove);
        List<RolloutRecord> changed = new ArrayList<>();
        for (ModelPolicy model : update.getPolicy().getModelsList()) {
            RolloutRecord record = recordsByModel.remove(model.getName());
            ModelPolicy previous = before.findModel(model.getName());
            if (keptBesidePolicy && previous != null) {
                boolean undo = RolloutCommands.isUndo(command.getHistory().getSummary(), model);
                changed.add(RecordChanges.applyPolicy(RolloutRecords.getRecord(previous), model, undo).toBuilder()
                        .setModel(model.getName())
                        .build());
            } else if (record != null && update.getBaseRevision() == 0 && !model.hasRollout() && hasEnded(record)) {
                // A forced restore has taken a later policy from the gateways. A rollout under way may have ended
                // since.
                changed.add(record);
            }
        }
        if (keptBesidePolicy) {
            changed.addAll(command.getRolloutsList());
        }
        for (RolloutRecord record : changed) {
            recordsByModel.remove(record.getModel());
            selectRecords(List.of(record), after).forEach(selected -> recordsByModel.put(record.getModel(), selected));
        }
        return List.copyOf(recordsByModel.values());
    }

    private static boolean hasEnded(RolloutRecord record) {
        Stage stage = record.getActive().getStage();
        return stage == Stage.COMPLETE || stage == Stage.HALTED;
    }

    /** Adds copies of the records of the models that {@code command} changes. Without them, 0.4.0 derives the same from the change. */
    static StateCommand.Builder addCopies(StateCommand.Builder command) {
        List<RolloutRecord> copies =
                listCopies(command.getPolicyUpdate().getPolicy().getModelsList());
        if (copies.stream().mapToLong(RolloutRecord::getSerializedSize).sum() <= MAX_COPY_BYTES) {
            command.clearRollouts().addAllRollouts(copies);
        }
        return command.setTracksRollouts(true);
    }

    /** Returns the records of {@code models} as release 0.4.0 needs them. */
    public static List<RolloutRecord> listCopies(List<ModelPolicy> models) {
        return models.stream()
                .filter(RolloutRecords::hasVersionChoice)
                .map(UnmigratedRecords::createCopy)
                .toList();
    }

    /** Release 0.4.0 would let the stable version of a complete rollout serve. */
    private static RolloutRecord createCopy(ModelPolicy model) {
        RolloutRecord.Builder copy = RolloutRecords.getRecord(model).toBuilder().setModel(model.getName());
        return (copy.getActive().getStage() == Stage.COMPLETE ? copy.clearStable() : copy).build();
    }
}
