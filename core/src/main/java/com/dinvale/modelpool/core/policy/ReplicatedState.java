package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.RevokedIds;
import com.dinvale.modelpool.api.UnknownFields;
import com.dinvale.modelpool.api.proto.AdminToken;
import com.dinvale.modelpool.api.proto.CommandPart;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.api.proto.Revocation;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.api.proto.StateCommandOrBuilder;
import com.dinvale.modelpool.api.proto.UnacknowledgedChange;
import com.dinvale.modelpool.api.proto.WorkerAddress;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.core.rollout.RolloutCommands;
import com.dinvale.modelpool.core.rollout.RolloutProposal;
import com.dinvale.modelpool.core.rollout.UnmigratedRecords;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The controllers' state and its deterministic transitions. Immutable.
 *
 * @param message its policy has only the settings; {@link #toMessage} returns the whole state
 * @param revokedDigests at least those of the revocations. Later states share the set and add to it
 * @param migratedPolicy {@code policy} with the rollout records that release 0.4.0 has left beside it; usually the same
 */
public record ReplicatedState(
        ControllerState message, PolicySnapshot policy, PolicySnapshot migratedPolicy, Set<String> revokedDigests) {
    /** Of states and commands. */
    public static final int FORMAT_VERSION = 1;
    /** The epoch is above this bit in terms and revisions. */
    public static final int EPOCH_SHIFT = 40;

    public static final int MAX_HISTORY_ENTRIES = 1000;
    /** So that a flapping gateway cannot push the operators' changes out of the history. */
    static final int MAX_SYSTEM_HISTORY_ENTRIES = 100;

    public static final int MAX_REVOCATIONS = RevokedIds.MAX_REVOCATIONS;

    /** Each of these shifts the full list once. */
    private static final int MAX_APPENDED_REVOCATIONS = 64;

    private static final int MAX_UNACKNOWLEDGED_CHANGES = 256;

    public static ReplicatedState parseState(ControllerState message) {
        checkFormat(message.getFormatVersion());
        PolicySnapshot policy = new PolicySnapshot(message.getPolicy());
        return createState(
                message.toBuilder(),
                policy,
                UnmigratedRecords.selectRecords(message.getRolloutsList(), policy),
                indexDigests(message.getRevocationsList()));
    }

    private static Set<String> indexDigests(List<Revocation> revocations) {
        Set<String> digests = ConcurrentHashMap.newKeySet();
        revocations.forEach(revocation -> digests.add(revocation.getDigest()));
        return digests;
    }

    /** Returns the revocations, or none if that is certain to be as good for a check of {@code models}, which it usually is. */
    public List<Revocation> selectRevocations(List<ModelPolicy> models) {
        return !revokedDigests.isEmpty()
                        && models.stream()
                                .anyMatch(model -> EnvironmentApprovals.listAllDigests(model).stream()
                                        .anyMatch(digest -> revokedDigests.contains(digest)
                                                && !EnvironmentApprovals.isApproved(policy, model.getName(), digest)))
                ? message.getRevocationsList()
                : List.of();
    }

    private static ReplicatedState createState(
            ControllerState.Builder message,
            PolicySnapshot policy,
            List<RolloutRecord> unmigrated,
            Set<String> revokedDigests) {
        return new ReplicatedState(
                message.setPolicy(policy.getSettings())
                        .clearRollouts()
                        .addAllRollouts(unmigrated)
                        .build(),
                policy,
                UnmigratedRecords.migratePolicy(unmigrated, policy),
                revokedDigests);
    }

    /** Returns the state in the snapshot file of the log entry {@code index}. */
    public static ReplicatedState parseSnapshot(ControllerState message, long index) {
        ControllerState.Builder current = message.toBuilder().clearRolloutsIndex();
        return parseState((message.getRolloutsIndex() == index ? current : current.clearRollouts()).build());
    }

    /** Returns the whole state, which parses every model. */
    public ControllerState toMessage() {
        return message.toBuilder()
                .clearCommandParts()
                .setPolicy(policy.toPolicy())
                .build();
    }

    /** Writes the {@link ControllerState} of the snapshot file of the log entry {@code index}. */
    public void writeSnapshot(long index, CodedOutputStream output) throws IOException {
        message.toBuilder()
                .clearPolicy()
                .clearRollouts()
                .addAllRollouts(
                        policy.getModelCount() > PolicySnapshot.MAX_COMPATIBLE_MODELS
                                ? message.getRolloutsList()
                                : UnmigratedRecords.listCopies(migratedPolicy.listModels()))
                .setRolloutsIndex(index)
                .build()
                .writeTo(output);
        policy.writeField(ControllerState.POLICY_FIELD_NUMBER, output);
    }

    /** Creates the state of a new cluster, at revision 1 and without models. */
    public static ControllerState createInitial(String clusterId, HistoryEntry entry) {
        return ControllerState.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setPolicy(Policy.newBuilder().setClusterId(clusterId).setRevision(1))
                .addHistory(entry.toBuilder().setRevision(1))
                .build();
    }

    private static void checkFormat(int formatVersion) {
        if (formatVersion != FORMAT_VERSION) {
            throw new InvalidInputException("the controller data has format version " + formatVersion
                    + "; this release reads version " + FORMAT_VERSION);
        }
    }

    public @Nullable AdminToken findToken(ByteString tokenSha256) {
        return message.getAdminTokensList().stream()
                .filter(token -> token.getTokenSha256().equals(tokenSha256))
                .findAny()
                .orElse(null);
    }

    /** Returns whether {@code command}, as an entry of {@code entryTerm}, takes effect in this state. */
    public boolean acceptsCommand(StateCommand command, long entryTerm) {
        checkFormat(command.getFormatVersion());
        UnknownFields.checkInstruction(command);
        UnknownFields.checkInstruction(command.getPolicyUpdate());
        return !message.hasSuccessor()
                && (command.getTerm() == 0 || command.getTerm() == entryTerm)
                && (!command.hasPolicyUpdate() || command.getPolicyUpdate().getBaseRevision() == policy.getRevision());
    }

    /** Returns the entries that together commit the serialized command {@code entry}, which is of {@code term}. */
    public static List<StateCommand> splitCommand(ByteString entry, long term, int partBytes) {
        int count = Math.ceilDiv(entry.size(), partBytes);
        return IntStream.range(0, count)
                .mapToObj(index -> StateCommand.newBuilder()
                        .setFormatVersion(FORMAT_VERSION)
                        .setTerm(term)
                        .setPart(CommandPart.newBuilder()
                                .setIndex(index)
                                .setCount(count)
                                .setData(entry.substring(
                                        index * partBytes, Math.min(entry.size(), (index + 1) * partBytes))))
                        .build())
                .toList();
    }

    /** Returns the state after a log entry of {@code entryTerm}, or null if its command takes no effect. */
    public @Nullable ReplicatedState applyEntry(StateCommand command, long entryTerm)
            throws InvalidProtocolBufferException {
        if (!acceptsCommand(command, entryTerm)) {
            return null;
        }
        if (!command.hasPart()) {
            return applyCommand(command);
        }
        CommandPart part = command.getPart();
        ControllerState.Builder next = message.toBuilder();
        if (part.getIndex() == 0) {
            next.clearCommandParts();
        }
        if (part.getIndex() != next.getCommandPartsCount()) {
            return null;
        }
        if (next.addCommandParts(part.getData()).getCommandPartsCount() < part.getCount()) {
            return new ReplicatedState(next.build(), policy, migratedPolicy, revokedDigests);
        }
        return applyEntry(StateCommand.parseFrom(ByteString.copyFrom(next.getCommandPartsList())), entryTerm);
    }

    /** Returns the state after an accepted {@code command}. */
    public ReplicatedState applyCommand(StateCommand command) {
        ControllerState.Builder next = message.toBuilder()
                .setFencedRevision(Math.max(message.getFencedRevision(), command.getFencedRevision()));
        PolicySnapshot nextPolicy = policy;
        if (command.hasPolicyUpdate()) {
            nextPolicy = policy.applyUpdate(command.getPolicyUpdate());
            recordPolicy(nextPolicy, command.getPolicyUpdate().getPolicy().getModelsList(), next.clearCommandParts());
        }
        next.clearAdminTokens().addAllAdminTokens(listTokensAfter(command));
        if (command.hasSuccessor()) {
            next.setSuccessor(command.getSuccessor());
        }
        if (command.hasWorkerChanges()) {
            recordWorkers(command.getWorkerChanges(), next);
        }
        if (command.hasHistory()) {
            recordHistory(command.getHistory(), next);
        }
        recordAcknowledgement(command, next);
        return createState(
                next,
                nextPolicy,
                UnmigratedRecords.applyCommand(message.getRolloutsList(), command, migratedPolicy, nextPolicy),
                revokedDigests.size() > 2 * MAX_REVOCATIONS ? indexDigests(next.getRevocationsList()) : revokedDigests);
    }

    /**
     * Gives the models that {@code command} changes their rollout records, and them and the tenants the fields that a later release
     * has stored. It must precede every commit.
     */
    public StateCommand.Builder completeCommand(StateCommand.Builder command) {
        StateCommand.Builder completed = RolloutCommands.completeCommand(command, migratedPolicy);
        if (completed.hasPolicyUpdate()) {
            copyUnknownFields(completed.getPolicyUpdateBuilder().getPolicyBuilder());
        }
        return completed;
    }

    private void copyUnknownFields(Policy.Builder changed) {
        for (int index = 0; index < changed.getModelsCount(); index++) {
            ModelPolicy previous = policy.findModel(changed.getModels(index).getName());
            if (previous != null) {
                changed.setModels(index, UnknownFields.copyFields(previous, changed.getModels(index)));
            }
        }
        if (changed.getTenantsCount() > 0) {
            Policy merged = UnknownFields.copyFields(
                    Policy.newBuilder()
                            .addAllTenants(policy.getSettings().getTenantsList())
                            .build(),
                    Policy.newBuilder().addAllTenants(changed.getTenantsList()).build());
            changed.clearTenants().addAllTenants(merged.getTenantsList());
        }
    }

    /** Returns the revision that records the progress of rollouts, or null if all {@code proposals} are void. */
    public StateCommand.@Nullable Builder createProgressCommand(List<RolloutProposal> proposals) {
        return RolloutCommands.createProgressCommand(proposals, policy, migratedPolicy);
    }

    private void recordAcknowledgement(StateCommand command, ControllerState.Builder next) {
        List<UnacknowledgedChange> entries = new ArrayList<>(message.getUnacknowledgedChangesList());
        entries.removeIf(entry -> entry.getRequestSha256().equals(command.getAcknowledgedRequestSha256())
                || entry.getRequestSha256()
                        .equals(command.getUnacknowledgedChange().getRequestSha256()));
        if (command.hasUnacknowledgedChange()) {
            entries.add(command.getUnacknowledgedChange().toBuilder()
                    .setRevision(next.getPolicy().getRevision())
                    .build());
        }
        next.clearUnacknowledgedChanges()
                .addAllUnacknowledgedChanges(selectNewest(entries, MAX_UNACKNOWLEDGED_CHANGES));
    }

    private List<AdminToken> listTokensAfter(StateCommandOrBuilder command) {
        return Stream.concat(
                        message.getAdminTokensList().stream()
                                .filter(token -> !command.getRemovedTokensList().contains(token.getName())),
                        command.getAddedTokensList().stream())
                .toList();
    }

    /** Returns the id of {@code token} in {@code Policy.admin_token_ids}. */
    public static long getTokenId(AdminToken token) {
        return token.getTokenSha256().asReadOnlyByteBuffer().getLong();
    }

    /** Adds a revision to {@code command}, unless the policy lists exactly the tokens that exist after it. */
    public StateCommand.Builder addTokenIds(StateCommand.Builder command) {
        List<Long> tokenIds = listTokensAfter(command).stream()
                .map(ReplicatedState::getTokenId)
                .toList();
        return tokenIds.equals(policy.getSettings().getAdminTokenIdsList())
                ? command
                : command.setPolicyUpdate(createUpdate(policy.getSettings().toBuilder()
                        .setRevision(policy.getRevision() + 1)
                        .clearAdminTokenIds()
                        .addAllAdminTokenIds(tokenIds)));
    }

    private PolicyUpdate createUpdate(Policy.Builder next) {
        return policy.replaceSettings(next).createUpdate(policy);
    }

    /**
     * Returns the command that ends this group. It also raises the revision, so that nodes prefer the successor's policy
     * to any that a member with an old disk might still derive from this one.
     */
    public StateCommand.Builder createHandover(RaftGroupSpec successor) {
        return StateCommand.newBuilder()
                .setSuccessor(successor)
                .setPolicyUpdate(createUpdate(PolicyLineage.skipToRevision(
                        policy.getSettings().toBuilder(), successor.getEpoch() << EPOCH_SHIFT)));
    }

    /** Returns this state as the start of {@code epoch}: newer than any earlier revision, and not yet fenced. */
    public ControllerState moveToEpoch(long epoch, HistoryEntry entry) {
        long revision = epoch << EPOCH_SHIFT;
        ControllerState.Builder next = message.toBuilder()
                .clearSuccessor()
                .clearCommandParts()
                // A restored state may predate the success replies.
                .clearUnacknowledgedChanges()
                // Two restores can choose the same epoch; the time tells them apart.
                .setPolicy(PolicyLineage.extendLineage(
                        policy.toPolicy().toBuilder().setRevision(revision), entry.getTimeMillis(), true))
                .setLastRevokingRevision(revision);
        recordHistory(entry, next);
        return next.build();
    }

    private void recordPolicy(
            PolicySnapshot nextPolicy, List<ModelPolicy> changedModels, ControllerState.Builder next) {
        List<Revocation> added = RecentRevocations.listRevocations(policy, nextPolicy);
        next.setPolicy(nextPolicy.getSettings());
        if (policy.compareModels(nextPolicy).changed().stream()
                .anyMatch(model -> model.getApprovedCount() == 0 && !nextPolicy.hasModel(model.getName()))) {
            next.setLastEmptyDeletionRevision(nextPolicy.getRevision());
        }
        added.forEach(revocation -> revokedDigests.add(revocation.getDigest()));
        if (added.size() > MAX_APPENDED_REVOCATIONS
                || !selectRevocations(changedModels).isEmpty()) {
            Set<String> changedNames =
                    changedModels.stream().map(ModelPolicy::getName).collect(Collectors.toSet());
            List<Revocation> revocations = Stream.concat(
                            message.getRevocationsList().stream()
                                    .filter(revocation -> !changedNames.contains(revocation.getModel())
                                            || !EnvironmentApprovals.isApproved(
                                                    nextPolicy, revocation.getModel(), revocation.getDigest())),
                            added.stream())
                    .toList();
            next.clearRevocations().addAllRevocations(selectNewest(revocations, MAX_REVOCATIONS));
        } else {
            // The usual change reads none of the revocations.
            added.forEach(next::addRevocations);
            while (next.getRevocationsCount() > MAX_REVOCATIONS) {
                next.removeRevocations(0);
            }
        }
        // An addition is fenced too, because a stale gateway would answer 401, 404 or 413, on which no client fails
        // over.
        if (!added.isEmpty()
                || changedModels.stream().anyMatch(this::changesValidRequests)
                || !nextPolicy.hasSameKeys(policy)
                || !new HashSet<>(nextPolicy.getSettings().getAdminTokenIdsList())
                        .containsAll(policy.getSettings().getAdminTokenIdsList())
                || !listGatewayIds(nextPolicy).equals(listGatewayIds(policy))) {
            next.setLastRevokingRevision(nextPolicy.getRevision());
        }
    }

    /** Returns whether {@code next} is a new model, makes another version valid in requests, or has another limit on requests. */
    private boolean changesValidRequests(ModelPolicy next) {
        ModelPolicy current = policy.findModel(next.getName());
        return current == null
                || current.getMaxRequestBytes() != next.getMaxRequestBytes()
                || !current.getVersionLabelsMap().equals(next.getVersionLabelsMap())
                || !current.getApprovedList().containsAll(next.getApprovedList());
    }

    private void recordWorkers(WorkerDirectory changes, ControllerState.Builder next) {
        Map<String, WorkerAddress> workers = new LinkedHashMap<>();
        Stream.concat(message.getWorkersList().stream(), changes.getAddedList().stream())
                .forEach(worker -> workers.put(worker.getWorkerId(), worker));
        changes.getRemovedWorkerIdsList().forEach(workers::remove);
        next.clearWorkers().addAllWorkers(workers.values());
    }

    private static List<String> listGatewayIds(PolicySnapshot snapshot) {
        return snapshot.getSettings().getGatewaysList().stream()
                .map(GatewayMember::getId)
                .toList();
    }

    private void recordHistory(HistoryEntry entry, ControllerState.Builder next) {
        List<HistoryEntry> history = new ArrayList<>(message.getHistoryList());
        history.add(
                entry.toBuilder().setRevision(next.getPolicy().getRevision()).build());
        List<HistoryEntry> systemEntries = history.stream()
                .filter(other -> other.getAuthor().equals(Author.SYSTEM.name()))
                .toList();
        if (systemEntries.size() > MAX_SYSTEM_HISTORY_ENTRIES) {
            history.remove(systemEntries.getFirst());
        }
        next.clearHistory().addAllHistory(selectNewest(history, MAX_HISTORY_ENTRIES));
    }

    private static <T> List<T> selectNewest(List<T> entries, int maxCount) {
        return entries.subList(Math.max(0, entries.size() - maxCount), entries.size());
    }
}
