package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ClientKey;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.BackupMerge;
import com.dinvale.modelpool.core.policy.ChangeRefusedException;
import com.dinvale.modelpool.core.policy.GatewayPoll;
import com.dinvale.modelpool.core.policy.PoolChange;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the state from which a forced epoch begins, so that it undoes no revocation.
 *
 * @param backup the state in the operator's file
 *
 * @param keepModels takes the models from the newest source instead of {@code backup}
 * @param reapprove allows {@code backup} to bring back revoked digests
 * @param acceptLostRevocations allows a state that is not proven to have every acknowledged revocation
 */
record ForcedRestore(
        @Nullable ReplicatedState backup,
        GatewayPoll gateways,
        boolean keepModels,
        boolean reapprove,
        boolean acceptLostRevocations) {
    private static final int MAX_LISTED_NAMES = 10;

    /** {@code revoking} is true if the models of the backup lack a digest that the newest source approves. */
    record Selection(ReplicatedState state, boolean revoking, List<String> warnings) {}

    /**
     * Returns the state, or throws if it might undo a revocation.
     *
     * @param surviving the state after the newest log of the controllers that answer
     * @param majorityRunning whether a majority of them was running, so that {@code surviving} has every committed change
     */
    Selection selectState(@Nullable ReplicatedState surviving, boolean majorityRunning) {
        List<String> warnings = new ArrayList<>();
        checkBackupCluster(surviving, warnings);
        ReplicatedState stored = selectStoredState(surviving);
        Policy policy = selectPolicy(stored);
        ReplicatedState recovered = applyGatewayPolicy(stored, policy);
        checkDroppedChanges(surviving, stored, policy, warnings);
        boolean committed = majorityRunning
                && surviving != null
                && surviving.policy().toPolicy().equals(policy);
        if (!committed && !gateways.provesNewest(policy)) {
            reportPossibleLoss(
                    "a digest, key or token may have been revoked after revision " + policy.getRevision()
                            + ", the newest one found; no majority of the controllers or of the "
                            + policy.getGatewaysCount()
                            + " gateways confirms it (" + gateways.describeMissingGateways(policy) + ")",
                    "Connect those gateways, or",
                    warnings);
        }
        checkBackupCredentials(recovered, warnings);
        if (recovered.policy().getRevision() > stored.policy().getRevision()) {
            warnings.add("the record of revocations after revision "
                    + stored.policy().getRevision() + " is lost; those digests stay revoked, and need --reapprove");
        }
        ReplicatedState newest = backup == null ? recovered : BackupMerge.mergeBackup(recovered, backup);
        warnings.addAll(describeLostTokens(stored, newest));
        ReplicatedState selected = backup == null || keepModels ? newest : restoreModels(newest, backup);
        boolean revoking = selected.message().getRevocationsList().stream()
                .anyMatch(
                        revocation -> revocation.getRevision() > newest.policy().getRevision());
        boolean possibleCopy = stored.equals(backup)
                && policy.equals(stored.policy().toPolicy())
                && !gateways.policies().contains(policy);
        ControllerState.Builder next =
                (possibleCopy ? clearGatewayAddresses(selected) : selected).toMessage().toBuilder();
        if (gateways.listPolicies(policy.getClusterId()).isEmpty()) {
            // The log may be from a copied directory, whose gateways must not relay its policy to the original's
            // workers.
            next.clearWorkers();
        }
        PolicyLineage.skipRevisionsAfter(next.getPolicyBuilder(), policy.getRevision());
        return new Selection(ReplicatedState.parseState(next.build()), revoking, warnings);
    }

    /** Throws with {@code cause} and {@code advice}, or with {@link #acceptLostRevocations} adds a warning. */
    private void reportPossibleLoss(String cause, String advice, List<String> warnings) {
        if (!acceptLostRevocations) {
            throw new ChangeRefusedException(cause + ". " + advice + " add --accept-lost-revocations");
        }
        warnings.add(cause + "; check the pool, 'keys list' and 'tokens list'");
    }

    /** A backup of a cluster that neither a log nor a gateway holds may replace only an unused cluster. */
    private void checkBackupCluster(@Nullable ReplicatedState surviving, List<String> warnings) {
        List<Policy> policies = Stream.concat(
                        Stream.ofNullable(surviving).map(state -> state.policy().toPolicy()),
                        gateways.policies().stream())
                .toList();
        if (backup == null
                || policies.isEmpty()
                || policies.stream().map(Policy::getClusterId).anyMatch(getClusterId(backup)::equals)) {
            return;
        }
        String mismatch = "the backup is of cluster " + getClusterId(backup) + ", and this is cluster "
                + policies.getFirst().getClusterId();
        if (policies.stream()
                .anyMatch(policy ->
                        policy.getModelsCount() + policy.getClientKeysCount() + policy.getAdminTokenIdsCount() > 0)) {
            throw new ChangeRefusedException(
                    mismatch + ", whose models, keys and tokens it would replace. To copy only its models,"
                            + " restore it without --force; to test it, use an empty cluster");
        }
        warnings.add(mismatch + ", which it replaces; the gateways and workers of that cluster are refused");
    }

    /** Only the history of {@code policy} continues. A rollback or a restored copy leaves changes outside it. */
    private void checkDroppedChanges(
            @Nullable ReplicatedState surviving, ReplicatedState stored, Policy policy, List<String> warnings) {
        List<String> holders = new ArrayList<>();
        if (surviving != null && hasFencedChangeOutside(surviving, policy)) {
            holders.add("the controllers' log");
        }
        if (stored.equals(backup) && hasFencedChangeOutside(stored, policy)) {
            holders.add("the backup");
        }
        holders.addAll(gateways.listDivergentIds(policy));
        if (!holders.isEmpty()) {
            List<String> sources = policy.equals(stored.policy().toPolicy())
                    ? List.of(stored.equals(backup) ? "the backup" : "the controllers' log")
                    : gateways.listHolderIds(policy);
            reportPossibleLoss(
                    "the policy's history has forked: this restore continues from revision " + policy.getRevision()
                            + " of " + formatNames(sources) + ", and drops changes of " + formatNames(holders)
                            + ", which may have revoked a digest, key or token",
                    "If nodes have their policy from a copy of this cluster, restart them with an empty"
                            + " --data-dir. Otherwise start any gateway that has those changes, or",
                    warnings);
        } else if (!PolicyLineage.hasAncestor(
                policy, PolicyLineage.getVersion(stored.policy().getSettings()))) {
            warnings.add(
                    "the changes that the controllers committed after their rollback are dropped; see 'modelpool history'");
        }
    }

    private static boolean hasFencedChangeOutside(ReplicatedState state, Policy policy) {
        return getClusterId(state).equals(policy.getClusterId())
                && !PolicyLineage.hasAncestor(
                        policy,
                        PolicyLineage.getVersionAt(
                                state.policy().getSettings(), state.message().getFencedRevision()));
    }

    private static String formatNames(List<String> names) {
        return names.stream().limit(MAX_LISTED_NAMES).collect(Collectors.joining(", "))
                + (names.size() > MAX_LISTED_NAMES ? " and " + (names.size() - MAX_LISTED_NAMES) + " more" : "");
    }

    /** A restore of an older backup has raised the revision above that of {@code backup}, so only the histories show which is newer. */
    private void checkBackupCredentials(ReplicatedState state, List<String> warnings) {
        List<HistoryEntry> history = state.message().getHistoryList();
        long firstRevision = Math.max(
                state.message().getRecoveredRevision(),
                history.stream().mapToLong(HistoryEntry::getRevision).min().orElse(0));
        if (backup == null
                || backup.message().getHistoryList().stream()
                        .filter(entry -> entry.getRevision() > firstRevision
                                && !entry.getAuthor().equals(Author.SYSTEM.name()))
                        .allMatch(history::contains)) {
            return;
        }
        Set<ClientKey> backupKeys = Set.copyOf(backup.policy().listKeys());
        List<String> names = Stream.concat(
                        state.policy().listKeys().stream()
                                .filter(key -> !backupKeys.contains(key))
                                .map(key -> "key '" + key.getName() + "'"),
                        state.message().getAdminTokensList().stream()
                                .filter(token -> backup.findToken(token.getTokenSha256()) == null)
                                .map(token -> "token '" + token.getName() + "'"))
                .toList();
        String cause = "the backup has changes that this cluster lacks, and its keys and tokens are not restored";
        if (names.isEmpty()) {
            warnings.add(cause);
            return;
        }
        cause += "; those changes may have revoked " + String.join(", ", names);
        if (!acceptLostRevocations) {
            throw new ChangeRefusedException(cause + ". Revoke them, or add --accept-lost-revocations");
        }
        warnings.add(cause);
    }

    private List<String> describeLostTokens(ReplicatedState stored, ReplicatedState newest) {
        List<String> warnings = Stream.concat(Stream.of(stored), Stream.ofNullable(backup))
                .flatMap(state -> state.message().getAdminTokensList().stream())
                .filter(token -> newest.findToken(token.getTokenSha256()) == null)
                .map(token -> "token '" + token.getName() + "' is not restored, because it is not known to be valid")
                .distinct()
                .collect(Collectors.toCollection(ArrayList::new));
        if (newest.message().getMissingTokenIdsCount() > 0) {
            warnings.add(newest.message().getMissingTokenIdsCount() + " of the valid tokens are in no surviving log;"
                    + " create them again, or restore a backup that has them with --force --keep-models");
        }
        return warnings;
    }

    /**
     * A policy that only the backup has may begin a copy of a running cluster, whose gateways must not dial the original's.
     * The ids stay, so that a fence needs the same gateways. Those of this cluster report their addresses again.
     */
    private static ReplicatedState clearGatewayAddresses(ReplicatedState state) {
        ControllerState.Builder next = state.toMessage().toBuilder();
        next.getPolicyBuilder().getGatewaysBuilderList().forEach(GatewayMember.Builder::clearLinkAddress);
        next.getPolicyBuilder().getPreviousGatewaysBuilderList().forEach(GatewayMember.Builder::clearLinkAddress);
        return ReplicatedState.parseState(next.build());
    }

    private ReplicatedState selectStoredState(@Nullable ReplicatedState surviving) {
        if (backup != null) {
            return surviving != null
                            && getClusterId(surviving).equals(getClusterId(backup))
                            && surviving.policy().getRevision()
                                    >= backup.policy().getRevision()
                    ? surviving
                    : backup;
        }
        if (surviving != null) {
            return surviving;
        }
        List<String> clusterIds = gateways.policies().stream()
                .map(Policy::getClusterId)
                .distinct()
                .toList();
        if (clusterIds.size() != 1) {
            throw new ChangeRefusedException(
                    "no controller that answers has a readable log, and the running gateways hold the policies of "
                            + clusterIds.size() + " clusters; give a backup file");
        }
        return ReplicatedState.parseState(ReplicatedState.createInitial(
                clusterIds.getFirst(),
                Commands.createHistoryEntry(Author.ROOT, "begin a new history, because no log survives")
                        .build()));
    }

    /** Returns the policy whose history continues. That of another branch is preferred even if its revision is not higher. */
    private Policy selectPolicy(ReplicatedState stored) {
        Policy policy = stored.policy().toPolicy();
        return gateways.listPoliciesOutside(policy).stream().findFirst().orElse(policy);
    }

    private static ReplicatedState applyGatewayPolicy(ReplicatedState stored, Policy source) {
        if (source.equals(stored.policy().toPolicy())) {
            return stored;
        }
        Policy policy = source.toBuilder()
                .setRevision(Math.max(source.getRevision(), stored.policy().getRevision() + 1))
                .build();
        StateCommand.Builder command = StateCommand.newBuilder();
        stored.message().getAdminTokensList().stream()
                .filter(token -> !policy.getAdminTokenIdsList().contains(ReplicatedState.getTokenId(token)))
                .forEach(token -> command.addRemovedTokens(token.getName()));
        command.setPolicyUpdate(PolicyUpdate.newBuilder().setPolicy(policy))
                .setHistory(Commands.createHistoryEntry(
                        Author.ROOT, "recover revision " + policy.getRevision() + " from the running gateways"));
        return BackupMerge.markRecovered(stored.applyCommand(command.build()));
    }

    private ReplicatedState restoreModels(ReplicatedState newest, ReplicatedState source) {
        Policy restored = source.migratedPolicy().toPolicy();
        try {
            new PoolChange(restored.getModelsList(), OptionalLong.empty(), true, reapprove)
                    .checkPreconditions(newest.policy(), newest.message().getRevocationsList());
        } catch (ChangeRefusedException e) {
            throw new ChangeRefusedException("the backup has revision " + restored.getRevision() + ", and its "
                    + e.getMessage() + ". To keep the models of revision "
                    + newest.policy().getRevision() + " instead, add --keep-models");
        }
        StateCommand.Builder command = Commands.createPolicyChange(
                newest.policy(),
                new PolicySnapshot(newest.policy().toPolicy().toBuilder()
                        .clearModels()
                        .addAllModels(restored.getModelsList())
                        .clearTenants()
                        .addAllTenants(restored.getTenantsList())
                        .build()),
                Author.ROOT,
                "restore the models of revision " + restored.getRevision());
        return command == null
                ? newest
                : newest.applyCommand(newest.completeCommand(command).build());
    }

    private static String getClusterId(ReplicatedState state) {
        return state.policy().getSettings().getClusterId();
    }
}
