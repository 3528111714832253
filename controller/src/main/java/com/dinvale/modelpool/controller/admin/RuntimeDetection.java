package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.format.Inspection;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.VersionDefinition;
import com.dinvale.modelpool.core.rollout.DigestDefinitions;
import com.dinvale.modelpool.core.rollout.VersionDefinitions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The models of a change, each with a runtime. One that omits {@code runtime} gets that of its artifact if its active digest is
 * new, or starts without being proven. Otherwise it keeps its runtime, so a stored policy keeps its meaning, and a revocation never needs the store.
 *
 * @param warnings one line for each artifact that was inspected and that its runtime will not load
 */
record RuntimeDetection(List<ModelPolicy> models, List<String> warnings) {
    /**
     * Blocks in {@code inspector}, which returns the inspection of each digest that the store has. With {@code checksAll}, it
     * also gets the new digests of the models that name their runtime.
     */
    static RuntimeDetection detectRuntimes(
            List<ModelPolicy> requested,
            PolicySnapshot current,
            boolean checksAll,
            Function<List<String>, Map<String, Inspection>> inspector) {
        List<String> digests = requested.stream()
                .filter(model -> ((checksAll || model.getRuntimeOmitted()) && isNew(model, current))
                        || startsUnprovenDigest(model, current))
                .map(ModelPolicy::getActiveDigest)
                .distinct()
                .toList();
        Map<String, Inspection> inspections = digests.isEmpty() ? Map.of() : inspector.apply(digests);
        List<ModelPolicy> models = new ArrayList<>();
        List<String> warnings = new ArrayList<>();
        for (ModelPolicy model : requested) {
            Inspection inspection = inspections.get(model.getActiveDigest());
            inspection = isNew(model, current) || startsUnprovenDigest(model, current) ? inspection : null;
            ModelPolicy resolved = model.getRuntimeOmitted()
                    ? model.toBuilder()
                            .clearRuntimeOmitted()
                            .setRuntime(selectRuntime(model, current.findModel(model.getName()), inspection))
                            .build()
                    : model;
            String problem = inspection == null
                    ? null
                    : inspection.findProblem(model.getRuntimeOmitted() ? null : model.getRuntime());
            if (problem != null) {
                warnings.add(
                        "models[" + model.getName() + "] will not load: " + model.getActiveDigest() + " is " + problem);
            }
            models.add(resolved);
        }
        return new RuntimeDetection(models, warnings);
    }

    private static boolean isNew(ModelPolicy model, PolicySnapshot current) {
        return !model.getActiveDigest().isEmpty()
                && current.findApproval(model.getName(), model.getActiveDigest()) == null;
    }

    /** Returns whether {@code model} omits its runtime, and activates an idle digest without revoking the active one. */
    private static boolean startsUnprovenDigest(ModelPolicy model, PolicySnapshot current) {
        ModelPolicy before = model.getRuntimeOmitted() ? current.findModel(model.getName()) : null;
        return before != null
                && !before.getActiveDigest().equals(model.getActiveDigest())
                && ModelSchema.listDigests(model).contains(before.getActiveDigest())
                && DigestDefinitions.listIdleDigests(before).contains(model.getActiveDigest());
    }

    private static String selectRuntime(
            ModelPolicy model, @Nullable ModelPolicy before, @Nullable Inspection inspection) {
        String previous = before == null ? model.getRuntime() : getPreviousRuntime(model, before);
        String detected = inspection == null ? null : inspection.findRuntime();
        if (inspection == null || detected == null) {
            return previous;
        }
        if (before == null) {
            return detected;
        }
        // An archive may hold models for several runtimes.
        String preferred =
                ModelSchema.listDigests(before).contains(model.getActiveDigest()) ? previous : before.getRuntime();
        return inspection.findProblem(preferred) == null ? preferred : detected;
    }

    /** Returns the runtime that the active digest of {@code model} has had, or else that of the model. */
    private static String getPreviousRuntime(ModelPolicy model, ModelPolicy before) {
        String digest = model.getActiveDigest();
        if (before.getApprovedCount() == 0) {
            return model.getRuntime();
        }
        if (!ModelSchema.listDigests(before).contains(digest)) {
            // A file that does not reveal its runtime keeps the model's, unless the entry has an environment.
            return model.getRuntime().equals("python") ? "python" : before.getRuntime();
        }
        if (before.getActiveDigest().equals(digest)) {
            return before.getRuntime();
        }
        VersionDefinition proven = VersionDefinitions.findLastProven(
                before, version -> version.getVersion().getDigest().equals(digest));
        if (proven != null) {
            return proven.getVersion().getRuntime();
        }
        return before.getPreviousVersion().getDigest().equals(digest)
                ? before.getPreviousVersion().getRuntime()
                : DigestDefinitions.resolveDefinition(before, digest, VersionDefinitions.getActiveDefinition(before))
                        .getVersion()
                        .getRuntime();
    }
}
