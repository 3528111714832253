package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.core.policy.ChangeRefusedException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Refuses a setting that a controller of an older release would drop at its first change as leader, or a gateway ignore. */
final class SchemaCheck {
    private static final int LARGE_POOL_VERSION = 2;

    /** A larger change may need several log entries once its manifest hashes and rollout records have been added. */
    private static final long MAX_COMPATIBLE_BYTES = 8 << 20;

    private SchemaCheck() {}

    /** Calls {@code poller}, which blocks and returns each node's schema version, only if {@code models} adds a setting that not every release knows. */
    static void checkMembers(PolicySnapshot current, List<ModelPolicy> models, Supplier<Map<String, Integer>> poller) {
        Map<String, Integer> versionsByPath = new TreeMap<>();
        for (ModelPolicy model : models) {
            ModelPolicy before =
                    Objects.requireNonNullElse(current.findModel(model.getName()), ModelPolicy.getDefaultInstance());
            for (ModelSchema.AddedKey key : ModelSchema.ADDED_KEYS) {
                if (key.presence().test(model) && !key.presence().test(before)) {
                    versionsByPath.put("models[" + model.getName() + "]." + key.name(), key.version());
                }
            }
        }
        if (current.getModelCount() <= PolicySnapshot.MAX_COMPATIBLE_MODELS
                && current.getModelCount()
                                + models.stream()
                                        .filter(model -> !current.hasModel(model.getName()))
                                        .count()
                        > PolicySnapshot.MAX_COMPATIBLE_MODELS) {
            versionsByPath.put(
                    "a pool of over " + PolicySnapshot.MAX_COMPATIBLE_MODELS + " models", LARGE_POOL_VERSION);
        }
        if (current.getModelCount() <= PolicySnapshot.MAX_COMPATIBLE_MODELS
                && models.stream().mapToLong(ModelPolicy::getSerializedSize).sum() > MAX_COMPATIBLE_BYTES) {
            versionsByPath.put("a change of over " + MAX_COMPATIBLE_BYTES + " bytes", LARGE_POOL_VERSION);
        }
        checkVersions(versionsByPath, poller);
    }

    /** Refuses {@code feature} unless every node can hold a large pool and knows the scopes of tokens and keys. Blocks. */
    static void checkFeature(String feature, Supplier<Map<String, Integer>> poller) {
        checkVersions(Map.of(feature, LARGE_POOL_VERSION), poller);
    }

    private static void checkVersions(Map<String, Integer> versionsByPath, Supplier<Map<String, Integer>> poller) {
        if (versionsByPath.isEmpty()) {
            return;
        }
        for (Map.Entry<String, Integer> node : poller.get().entrySet()) {
            versionsByPath.forEach((path, version) -> {
                if (node.getValue() < version) {
                    throw new ChangeRefusedException(path + " could be lost or ignored, because " + node.getKey()
                            + " runs an older release; upgrade every controller and gateway first");
                }
            });
        }
    }
}
