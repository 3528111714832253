package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelEntry;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Revocation;
import com.dinvale.modelpool.core.policy.PoolChange.StaleRevisionException;
import com.dinvale.modelpool.core.rollout.RolloutCommands;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Which models a {@link PoolChange} sets, and so with which other changes it conflicts. */
public sealed interface ChangeScope {
    /** Throws if a model in this scope has changed since the caller read {@code expectedRevision}. */
    void checkRevision(PolicySnapshot current, List<Revocation> revocations, long expectedRevision);

    /** Returns the models of {@code current} that are in this scope, and that {@code models} lacks. */
    List<String> listDroppedNames(PolicySnapshot current, List<ModelPolicy> models);

    /** Returns the names in this scope; empty if it has every model. */
    List<String> listNames();

    private static StaleRevisionException createStaleFailure(PolicySnapshot current, long expectedRevision) {
        return new StaleRevisionException("revision is " + expectedRevision + ", but the pool is at revision "
                + current.getRevision() + "; get the pool again and repeat the edit");
    }

    /** Every model. With {@code ignoresProgress}, revisions that only record the progress of rollouts are no conflict. */
    record WholePool(boolean ignoresProgress) implements ChangeScope {
        public WholePool() {
            this(false);
        }

        @Override
        public void checkRevision(PolicySnapshot current, List<Revocation> revocations, long expectedRevision) {
            if (ignoresProgress) {
                checkUnedited(current, expectedRevision);
            } else if (expectedRevision != current.getRevision()) {
                throw createStaleFailure(current, expectedRevision);
            }
        }

        /** Throws unless every revision after {@code expectedRevision} has only recorded the progress of rollouts. */
        public static void checkUnedited(PolicySnapshot current, long expectedRevision) {
            if (expectedRevision > current.getRevision()
                    || expectedRevision < RolloutCommands.getLastEditedRevision(current.getSettings())) {
                throw createStaleFailure(current, expectedRevision);
            }
        }

        @Override
        public List<String> listDroppedNames(PolicySnapshot current, List<ModelPolicy> models) {
            Set<String> retained = new HashSet<>();
            models.forEach(model -> retained.add(model.getName()));
            return current.listModelNames().stream()
                    .filter(name -> !retained.contains(name))
                    .toList();
        }

        @Override
        public List<String> listNames() {
            return List.of();
        }
    }

    /** The models of a file. Its revision is the pool's, and later changes of other models do not matter. */
    record Merge(List<String> names) implements ChangeScope {
        @Override
        public void checkRevision(PolicySnapshot current, List<Revocation> revocations, long expectedRevision) {
            if (expectedRevision > current.getRevision()) {
                throw createStaleFailure(current, expectedRevision);
            }
            for (String name : names) {
                ModelPolicy model = current.findModel(name);
                // Without a recorded revision, any later change of the pool may have been one of this model.
                if (model != null
                        && (model.getRevision() == 0
                                        ? RolloutCommands.getLastEditedRevision(current.getSettings())
                                        : model.getRevision())
                                > expectedRevision) {
                    throw new StaleRevisionException("revision is " + expectedRevision + ", but models[" + name
                            + "] may have changed since; get the pool again and repeat the edit");
                }
            }
            // A deleted model has no revision, but its deletion has revoked its digests.
            Set<String> mergedNames = Set.copyOf(names);
            for (Revocation revocation : revocations) {
                if (revocation.getRevision() > expectedRevision
                        && mergedNames.contains(revocation.getModel())
                        && current.findModel(revocation.getModel()) == null) {
                    throw new StaleRevisionException(
                            "revision is " + expectedRevision + ", but models[" + revocation.getModel()
                                    + "] has been deleted since; get the pool again and repeat the edit");
                }
            }
        }

        @Override
        public List<String> listDroppedNames(PolicySnapshot current, List<ModelPolicy> models) {
            return List.of();
        }

        @Override
        public List<String> listNames() {
            return names;
        }
    }

    /** One model, which the change sets or removes. Its revision is the model's own, and 0 if there is no such model.
     *
     * @param termStartRevision as for {@link ModelEntry#getRevision}
     */
    record SingleModel(String name, long termStartRevision) implements ChangeScope {
        @Override
        public void checkRevision(PolicySnapshot current, List<Revocation> revocations, long expectedRevision) {
            ModelPolicy model = current.findModel(name);
            if (expectedRevision != (model == null ? 0 : ModelEntry.getRevision(model, termStartRevision))) {
                throw new StaleRevisionException("revision is " + expectedRevision + ", but "
                        + (model == null
                                ? "the pool has no model '" + name + "'"
                                : "model '" + name + "' is at revision "
                                        + ModelEntry.getRevision(model, termStartRevision))
                        + "; get the model again and repeat the edit");
            }
        }

        @Override
        public List<String> listDroppedNames(PolicySnapshot current, List<ModelPolicy> models) {
            return models.isEmpty() && current.findModel(name) != null ? List.of(name) : List.of();
        }

        @Override
        public List<String> listNames() {
            return List.of(name);
        }
    }
}
