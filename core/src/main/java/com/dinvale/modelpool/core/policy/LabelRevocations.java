package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelVersions;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a repeated revocation of a label from revoking a second digest. The label can name another one by then, because the first
 * revocation has moved it back, or because someone has deployed a version since.
 */
public final class LabelRevocations {
    private LabelRevocations() {}

    /** The request may repeat a revocation that is committed, and would revoke another digest. */
    public static final class AmbiguousLabelException extends ChangeRefusedException {
        private AmbiguousLabelException(String message) {
            super(message);
        }
    }

    /** Sets the {@code returned_labels} of {@code resolved}, which is the result of {@code requested} for {@code before}. */
    static void recordReturnedLabels(ModelPolicy before, ModelPolicy requested, ModelPolicy.Builder resolved) {
        Set<String> labels = new TreeSet<>(before.getReturnedLabelsList());
        labels.removeIf(label ->
                !before.getVersionLabelsOrDefault(label, "").equals(resolved.getVersionLabelsOrDefault(label, "")));
        labels.addAll(ModelVersions.findReturningLabels(before, requested).keySet());
        labels.retainAll(resolved.getVersionLabelsMap().keySet());
        resolved.clearReturnedLabels().addAllReturnedLabels(labels);
    }

    /** Returns LABEL if {@code summary} is {@code revoke MODEL LABEL}, with a present or revoked label of {@code modelName}. */
    public static @Nullable String findLabel(ReplicatedState state, String modelName, String summary) {
        String prefix = "revoke " + modelName + " ";
        ModelPolicy model = summary.startsWith(prefix) ? state.policy().findModel(modelName) : null;
        if (model == null) {
            return null;
        }
        String label = summary.substring(prefix.length());
        return model.containsVersionLabels(label)
                        || state.message().getRevocationsList().stream()
                                .anyMatch(revocation -> revocation.getModel().equals(modelName)
                                        && revocation.getLabelsList().contains(label))
                ? label
                : null;
    }

    /**
     * Throws if {@code next} revokes the digest of {@code label}, although an earlier revocation has taken that label from another.
     *
     * @param unacknowledged whether the caller's earlier revocation of {@code label} was committed without a success reply
     */
    public static void checkUnambiguous(
            PolicySnapshot current, PolicySnapshot next, String modelName, String label, boolean unacknowledged) {
        ModelPolicy model = current.findModel(modelName);
        if (model != null
                && model.containsVersionLabels(label)
                && next.findApproval(modelName, model.getVersionLabelsOrThrow(label)) == null
                && (unacknowledged || model.getReturnedLabelsList().contains(label))) {
            throw new AmbiguousLabelException("the earlier revocation of the version with label '" + label
                    + "' is in force, and nothing else has changed. The label now names another version; to revoke that too,"
                    + " run 'modelpool revoke " + modelName + " " + model.getVersionLabelsOrThrow(label) + "'");
        }
    }
}
