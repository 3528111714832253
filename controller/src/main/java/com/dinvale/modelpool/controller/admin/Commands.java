package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.ModelChanges;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelEntry;
import com.dinvale.modelpool.api.pool.PoolDiff;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import com.dinvale.modelpool.api.proto.Revocation;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ChangeRefusedException;
import com.dinvale.modelpool.core.policy.RecentRevocations;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates log entries. */
public final class Commands {
    /** A whole policy must fit one link message, with room for what revocations and the leader's own changes add. */
    private static final int MAX_POLICY_BYTES = 64 << 20;

    private static final int MAX_HISTORY_LINES = 20;
    private static final int MAX_LINE_LENGTH = 300;

    private Commands() {}

    public static HistoryEntry.Builder createHistoryEntry(Author author, String summary) {
        return HistoryEntry.newBuilder()
                .setTimeMillis(System.currentTimeMillis())
                .setAuthor(author.name())
                .setSummary(abbreviateLine(summary));
    }

    /** Returns the command that makes {@code changed} the next revision, or null if it equals {@code current}. */
    public static StateCommand.@Nullable Builder createPolicyChange(
            PolicySnapshot current, Policy changed, Author author, String summary) {
        PolicySnapshot next = changed.getModelsList().equals(current.getPolicy().getModelsList())
                ? current.replaceSettings(changed.toBuilder())
                : new PolicySnapshot(changed);
        return createPolicyChange(current, next, author, summary);
    }

    /** As the other overload. If {@code changed} is derived from {@code current}, the cost follows what has changed. */
    public static StateCommand.@Nullable Builder createPolicyChange(
            PolicySnapshot current, PolicySnapshot changed, Author author, String summary) {
        long revision = current.getRevision() + 1;
        ModelChanges changes = changed.compareModels(current);
        List<ModelPolicy> changedModels = changes.changed().stream()
                .map(model -> ModelEntry.assignRevision(model, current.findModel(model.getName()), revision))
                .filter(model -> !model.equals(current.findModel(model.getName())))
                .toList();
        Policy.Builder settings =
                extractSettings(changed).setClusterId(current.getPolicy().getClusterId());
        if (changedModels.isEmpty()
                && changes.removed().isEmpty()
                && settings.build().equals(extractSettings(current).build())) {
            return null;
        }
        List<Revocation> revocations = RecentRevocations.listRevocations(current, changed);
        int sizeBytes = computeLimitedSize(changed.getPolicy());
        if (sizeBytes > MAX_POLICY_BYTES
                && sizeBytes > computeLimitedSize(current.getPolicy())
                && !author.equals(Author.SYSTEM)
                && !isRevocation(current, changed.getPolicy())) {
            throw new ChangeRefusedException(
                    "the policy would have " + sizeBytes + " bytes; the limit is " + MAX_POLICY_BYTES);
        }
        PolicyUpdate.Builder update = PolicyUpdate.newBuilder()
                .setBaseRevision(current.getRevision())
                .setPolicy(settings.setRevision(revision)
                        .addAllModels(changedModels)
                        .addAllRevokedDigestIds(RecentRevocations.listIds(revocations)))
                .addAllRemovedModels(changes.listRemovedNames());
        List<String> lines = PoolDiff.describeChanges(current, changed);
        HistoryEntry.Builder entry = createHistoryEntry(author, summary);
        lines.stream().limit(MAX_HISTORY_LINES).map(Commands::abbreviateLine).forEach(entry::addChanges);
        if (lines.size() > MAX_HISTORY_LINES) {
            entry.addChanges("... and " + (lines.size() - MAX_HISTORY_LINES) + " more");
        }
        return StateCommand.newBuilder().setPolicyUpdate(update).setHistory(entry);
    }

    private static Policy.Builder extractSettings(PolicySnapshot policy) {
        return policy.getPolicy().toBuilder().clearRevision().clearModels().clearRevokedDigestIds();
    }

    /** Returns the command that adds the revocations of {@code state} to its policy, or null if that has them all. */
    public static StateCommand.@Nullable Builder createRevocationListing(ReplicatedState state) {
        PolicyUpdate update = RecentRevocations.createCompletion(state);
        return update == null
                ? null
                : StateCommand.newBuilder()
                        .setPolicyUpdate(update)
                        .setHistory(createHistoryEntry(Author.SYSTEM, "list the revoked digests in the policy"));
    }

    /** The revoked ids have a limit of their own, and no operator can remove them. */
    private static int computeLimitedSize(Policy policy) {
        return policy.getSerializedSize() - Long.BYTES * policy.getRevokedDigestIdsCount();
    }

    /** Returns whether {@code next} has fewer approvals than {@code current}, and no further model. */
    private static boolean isRevocation(PolicySnapshot current, Policy next) {
        return countApprovals(next) < countApprovals(current.getPolicy())
                && next.getModelsList().stream().allMatch(model -> current.findModel(model.getName()) != null);
    }

    private static int countApprovals(Policy policy) {
        return policy.getModelsList().stream()
                .mapToInt(ModelPolicy::getApprovedCount)
                .sum();
    }

    private static String abbreviateLine(String line) {
        return (line.length() > MAX_LINE_LENGTH ? line.substring(0, MAX_LINE_LENGTH) + "..." : line)
                .replaceAll("\\p{Cc}", " ");
    }
}
