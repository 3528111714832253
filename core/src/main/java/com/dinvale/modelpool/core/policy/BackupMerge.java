package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelVersions;
import com.dinvale.modelpool.api.proto.AdminToken;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.Revocation;
import com.dinvale.modelpool.api.proto.StateCommand;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Completes, from a backup, a state that a forced restore has recovered from the gateways. Their policy has neither
 * revocations, history nor the hashes of tokens.
 */
public final class BackupMerge {
    private BackupMerge() {}

    /** Records that the policy of {@code state} comes from the gateways, and which of its tokens {@code state} lacks. */
    public static ReplicatedState markRecovered(ReplicatedState state) {
        Set<Long> missingIds = new LinkedHashSet<>(state.policy().getSettings().getAdminTokenIdsList());
        state.message().getAdminTokensList().forEach(token -> missingIds.remove(ReplicatedState.getTokenId(token)));
        return ReplicatedState.parseState(state.toMessage().toBuilder()
                .setRecoveredRevision(state.policy().getRevision())
                .clearMissingTokenIds()
                .addAllMissingTokenIds(missingIds)
                .build());
    }

    private static boolean precedesRecovery(ReplicatedState state, ReplicatedState backup) {
        return backup.policy()
                        .getSettings()
                        .getClusterId()
                        .equals(state.policy().getSettings().getClusterId())
                && backup.policy().getRevision() <= state.message().getRecoveredRevision();
    }

    /** Returns the revocations of {@code state}, and those that it has lost and {@code backup} proves. Oldest first. */
    public static List<Revocation> listRevocations(ReplicatedState state, ReplicatedState backup) {
        if (!precedesRecovery(state, backup)) {
            return state.message().getRevocationsList();
        }
        List<Revocation> inferred = backup.policy().listModels().stream()
                .flatMap(model -> PolicySnapshot.listArtifacts(model).stream()
                        .map(artifact -> Revocation.newBuilder()
                                .setModel(model.getName())
                                .setDigest(artifact.getDigest())
                                .addAllLabels(ModelVersions.listLabels(model, artifact.getDigest()))
                                .setRevision(state.message().getRecoveredRevision())
                                .build()))
                .toList();
        Map<List<String>, Revocation> revocations = new LinkedHashMap<>();
        Stream.of(state.message().getRevocationsList(), backup.message().getRevocationsList(), inferred)
                .flatMap(List::stream)
                .filter(revocation ->
                        !EnvironmentApprovals.isApproved(state.policy(), revocation.getModel(), revocation.getDigest()))
                .forEach(revocation ->
                        revocations.putIfAbsent(List.of(revocation.getModel(), revocation.getDigest()), revocation));
        return revocations.values().stream()
                .sorted(Comparator.comparingLong(Revocation::getRevision))
                .toList();
    }

    /** Returns {@code state} with the revocations, the history and the valid tokens of {@code backup} that it has lost. */
    public static ReplicatedState mergeBackup(ReplicatedState state, ReplicatedState backup) {
        if (!precedesRecovery(state, backup)) {
            return state;
        }
        Set<Long> missingIds = new LinkedHashSet<>(state.message().getMissingTokenIdsList());
        StateCommand.Builder command = StateCommand.newBuilder();
        for (AdminToken token : backup.message().getAdminTokensList()) {
            if (missingIds.remove(ReplicatedState.getTokenId(token))
                    && state.message().getAdminTokensList().stream()
                            .noneMatch(other -> other.getName().equals(token.getName()))) {
                command.addAddedTokens(token);
            }
        }
        // The new history begins with revision 1 again, so only the times give the order.
        List<HistoryEntry> history = Stream.concat(
                        backup.message().getHistoryList().stream(), state.message().getHistoryList().stream())
                .distinct()
                .sorted(Comparator.comparingLong(HistoryEntry::getTimeMillis))
                .toList();
        ReplicatedState merged = ReplicatedState.parseState(state.toMessage().toBuilder()
                .clearMissingTokenIds()
                .addAllMissingTokenIds(missingIds)
                .clearRevocations()
                .addAllRevocations(listRevocations(state, backup))
                .clearHistory()
                .addAllHistory(history)
                .build());
        return command.getAddedTokensCount() == 0
                ? merged
                : merged.applyCommand(merged.addTokenIds(command).build());
    }
}
