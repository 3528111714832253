package com.dinvale.modelpool.api.pool;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Describes the difference between two pools in the terms of the pool file. */
public final class PoolDiff {
    private PoolDiff() {}

    /** Returns one line per change, starting with {@code +}, {@code -} or {@code ~}, and the model's name. */
    public static List<String> describeChanges(List<ModelPolicy> before, List<ModelPolicy> after) {
        Map<String, ModelPolicy> remaining = new LinkedHashMap<>();
        before.forEach(model -> remaining.put(model.getName(), model));
        List<String> lines = new ArrayList<>();
        for (ModelPolicy model : after) {
            ModelPolicy previous = remaining.remove(model.getName());
            if (previous == null) {
                lines.add("+ " + model.getName() + ": add model, approve " + ModelSchema.listDigests(model));
            } else if (!previous.equals(model)) {
                describeModelChanges(previous, model, lines);
            }
        }
        remaining
                .values()
                .forEach(model ->
                        lines.add("- " + model.getName() + ": remove model, revoke " + ModelSchema.listDigests(model)));
        return lines;
    }

    /** As the other overload, at the cost of what has changed between two related snapshots. */
    public static List<String> describeChanges(PolicySnapshot before, PolicySnapshot after) {
        List<String> lines = new ArrayList<>(describeChanges(
                before.compareModels(after).changed(),
                after.compareModels(before).changed()));
        lines.addAll(TenantSchema.describeChanges(
                before.getSettings().getTenantsList(), after.getSettings().getTenantsList()));
        return lines;
    }

    private static void describeModelChanges(ModelPolicy before, ModelPolicy after, List<String> lines) {
        String prefix = "~ " + after.getName() + ": ";
        List<String> oldDigests = ModelSchema.listDigests(before);
        List<String> newDigests = ModelSchema.listDigests(after);
        newDigests.stream()
                .filter(digest -> !oldDigests.contains(digest))
                .forEach(digest -> lines.add(prefix + "approve " + digest));
        oldDigests.stream()
                .filter(digest -> !newDigests.contains(digest))
                .forEach(digest -> lines.add(prefix + "revoke " + digest));
        Map<String, Object> oldFields = flattenFields(before);
        Map<String, Object> newFields = flattenFields(after);
        Set<String> keys = new LinkedHashSet<>(oldFields.keySet());
        keys.addAll(newFields.keySet());
        if (after.getRuntimeOmitted()) {
            keys.remove("runtime");
        }
        for (String key : keys) {
            if (!Objects.equals(oldFields.get(key), newFields.get(key))) {
                lines.add(prefix + key + " " + oldFields.getOrDefault(key, "(unset)") + " -> "
                        + newFields.getOrDefault(key, "(unset)"));
            }
        }
    }

    private static Map<String, Object> flattenFields(ModelPolicy model) {
        Map<String, Object> fields = new LinkedHashMap<>();
        ModelSchema.formatModel(model).forEach((key, value) -> {
            if (value instanceof Map<?, ?> mapping) {
                mapping.forEach((innerKey, innerValue) -> fields.put(key + "." + innerKey, innerValue));
            } else if (!(value instanceof List)) {
                fields.put(key, value);
            }
        });
        return fields;
    }
}
