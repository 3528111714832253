package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.ModelChanges;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelEntry;
import com.dinvale.modelpool.api.pool.PoolDiff;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ChangeRefusedException;
import com.dinvale.modelpool.core.policy.RecentRevocations;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.core.policy.TenantRevisions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates log entries. */
public final class Commands {
    /** A backup, which is base64, must fit one link message, with space for what revocations and the leader's own changes add. */
    static final int MAX_POLICY_BYTES = 96 << 20;

    private static final int MAX_HISTORY_LINES = 20;
    private static final int MAX_LINE_LENGTH = 300;

    private Commands() {}

    public static HistoryEntry.Builder createHistoryEntry(Author author, String summary) {
        return HistoryEntry.newBuilder()
                .setTimeMillis(System.currentTimeMillis())
                .setAuthor(author.name())
                .setSummary(abbreviateLine(summary));
    }

    /** Returns the command that gives the next revision {@code settings}, or null if {@code current} has them. */
    public static StateCommand.@Nullable Builder createSettingsChange(
            PolicySnapshot current, Policy settings, Author author, String summary) {
        return createPolicyChange(current, current.replaceSettings(settings.toBuilder()), author, summary);
    }

    /**
     * Returns the command that makes {@code changed} the next revision, or null if it equals {@code current}. If one is
     * derived from the other, the cost follows what has changed.
     */
    public static StateCommand.@Nullable Builder createPolicyChange(
            PolicySnapshot current, PolicySnapshot changed, Author author, String summary) {
        long revision = current.getRevision() + 1;
        PolicySnapshot next = changed.changeModels(
                        changed.compareModels(current).changed().stream()
                                .map(model ->
                                        ModelEntry.assignRevision(model, current.findModel(model.getName()), revision))
                                .toList(),
                        List.of())
                .replaceSettings(TenantRevisions.assignRevisions(current.getSettings(), changed.getSettings(), revision)
                        .setClusterId(current.getSettings().getClusterId())
                        .setRevision(revision));
        ModelChanges changes = next.compareModels(current);
        if (changes.isEmpty()
                && next.hasSameKeys(current)
                && next.getSettings().toBuilder()
                        .setRevision(current.getRevision())
                        .build()
                        .equals(current.getSettings())) {
            return null;
        }
        if (changed.getSizeBytes() > Math.max(MAX_POLICY_BYTES, current.getSizeBytes())
                && !author.equals(Author.SYSTEM)
                && !isRevocation(current, next)) {
            throw new ChangeRefusedException(
                    "the policy would have " + changed.getSizeBytes() + " bytes; the limit is " + MAX_POLICY_BYTES);
        }
        PolicyUpdate.Builder update = next.createUpdate(current).toBuilder();
        update.getPolicyBuilder()
                .clearRevokedDigestIds()
                .addAllRevokedDigestIds(RecentRevocations.listIds(RecentRevocations.listRevocations(current, next)));
        List<String> lines = PoolDiff.describeChanges(current, next);
        HistoryEntry.Builder entry = createHistoryEntry(author, summary);
        lines.stream().limit(MAX_HISTORY_LINES).map(Commands::abbreviateLine).forEach(entry::addChanges);
        if (lines.size() > MAX_HISTORY_LINES) {
            entry.addChanges("... and " + (lines.size() - MAX_HISTORY_LINES) + " more");
        }
        return StateCommand.newBuilder().setPolicyUpdate(update).setHistory(entry);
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

    /** Returns whether {@code next} has fewer approvals than {@code current}, and no further model. */
    private static boolean isRevocation(PolicySnapshot current, PolicySnapshot next) {
        ModelChanges reversed = current.compareModels(next);
        return reversed.removed().isEmpty()
                && countApprovals(next.compareModels(current).changed()) < countApprovals(reversed.changed());
    }

    private static int countApprovals(List<ModelPolicy> models) {
        return models.stream().mapToInt(ModelPolicy::getApprovedCount).sum();
    }

    private static String abbreviateLine(String line) {
        return (line.length() > MAX_LINE_LENGTH ? line.substring(0, MAX_LINE_LENGTH) + "..." : line)
                .replaceAll("\\p{Cc}", " ");
    }
}
