package com.dinvale.modelpool.api;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The difference between the models of two policies. No name is in both lists, which parse a model whenever it is read. */
public final class ModelChanges {
    private final MessageTable<ModelPolicy> earlier;
    private final MessageTable.View<ModelPolicy> changed;
    private final MessageTable.View<ModelPolicy> removed;
    private volatile @Nullable List<String> names;

    ModelChanges(MessageTable<ModelPolicy> earlier, MessageTable<ModelPolicy> later) {
        this.earlier = earlier;
        changed = later.listChanged(earlier);
        removed = later.listRemoved(earlier);
    }

    /** Returns the added and changed models, as they are in the later policy and in its order. */
    public List<ModelPolicy> changed() {
        return changed;
    }

    /** Returns the models that only the earlier policy has, as they were there. */
    public List<ModelPolicy> removed() {
        return removed;
    }

    public boolean isEmpty() {
        return changed.isEmpty() && removed.isEmpty();
    }

    /** Returns the names in both lists, without parsing a model. */
    public List<String> listNames() {
        List<String> known = names;
        if (known == null) {
            known = Stream.concat(changed.listNames().stream(), removed.listNames().stream())
                    .toList();
            names = known;
        }
        return known;
    }

    boolean hasBase(MessageTable<ModelPolicy> base) {
        return earlier.equals(base);
    }

    ByteString encodeChanged(int fieldNumber) {
        return changed.encodeField(fieldNumber);
    }

    public List<String> listRemovedNames() {
        return removed.listNames();
    }
}
