package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.core.policy.ChangeRefusedException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Refuses a setting that a controller of an older release would drop at its first change as leader. */
final class SchemaCheck {
    private SchemaCheck() {}

    /** Calls {@code poller}, which blocks, only if {@code models} adds a setting that not every release knows. */
    static void checkMembers(
            PolicySnapshot current, List<ModelPolicy> models, Supplier<Collection<MemberStatus>> poller) {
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
        for (MemberStatus member : versionsByPath.isEmpty() ? List.<MemberStatus>of() : poller.get()) {
            versionsByPath.forEach((path, version) -> {
                if (member.getPoolSchemaVersion() < version) {
                    throw new ChangeRefusedException(path + " could be lost, because " + member.getId()
                            + " runs an older release; upgrade every controller first");
                }
            });
        }
    }
}
