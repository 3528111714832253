package com.dinvale.modelpool.api;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import java.util.List;
import java.util.stream.Stream;

/**
 * The difference between the models of two policies. No name is in both lists.
 *
 * @param changed the added and changed models, as they are in the later policy and in its order
 * @param removed the models that only the earlier policy has, as they were there
 */
public record ModelChanges(List<ModelPolicy> changed, List<ModelPolicy> removed) {
    public boolean isEmpty() {
        return changed.isEmpty() && removed.isEmpty();
    }

    /** Returns the names in both lists. */
    public List<String> listNames() {
        return Stream.concat(changed.stream(), removed.stream())
                .map(ModelPolicy::getName)
                .toList();
    }

    public List<String> listRemovedNames() {
        return removed.stream().map(ModelPolicy::getName).toList();
    }
}
