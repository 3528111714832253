package com.dinvale.modelpool.api;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The models of a policy in their order, by name and by digest. Immutable. Apart from one copy of the list's references,
 * deriving an index and comparing it with a related one cost what has changed (journal/policy-deltas.md).
 */
final class ModelIndex {
    /** {@code ordinal} rises along the list of models, and stays the same when other models are removed. */
    private record Entry(long ordinal, ModelPolicy model) {}

    private final List<ModelPolicy> models;
    private final ShardedMap<Entry> entriesByName;
    private final long nextOrdinal;

    /** Built at its first use and then inherited, so that gateways, which never use it, do not hold one. */
    private volatile @Nullable ShardedMap<List<String>> namesByDigest;

    private ModelIndex(
            List<ModelPolicy> models,
            ShardedMap<Entry> entriesByName,
            long nextOrdinal,
            @Nullable ShardedMap<List<String>> namesByDigest) {
        this.models = models;
        this.entriesByName = entriesByName;
        this.nextOrdinal = nextOrdinal;
        this.namesByDigest = namesByDigest;
    }

    static ModelIndex indexModels(List<ModelPolicy> models) {
        ShardedMap<Entry>.Builder entries = ShardedMap.<Entry>createEmpty().toBuilder();
        for (int index = 0; index < models.size(); index++) {
            entries.put(models.get(index).getName(), new Entry(index, models.get(index)));
        }
        return new ModelIndex(models, entries.build(), models.size(), null);
    }

    List<ModelPolicy> getModels() {
        return models;
    }

    @Nullable
    ModelPolicy findModel(String name) {
        Entry entry = entriesByName.get(name);
        return entry == null ? null : entry.model();
    }

    /** A changed model keeps its position, and a new one is appended. A name in both arguments is changed. */
    ModelIndex changeModels(Collection<ModelPolicy> changed, Collection<String> removedNames) {
        if (changed.isEmpty() && removedNames.isEmpty()) {
            return this;
        }
        Map<String, ModelPolicy> changedByName = new LinkedHashMap<>();
        changed.forEach(model -> changedByName.put(model.getName(), model));
        List<@Nullable ModelPolicy> list = new ArrayList<>(models);
        ShardedMap<Entry>.Builder entries = entriesByName.toBuilder();
        List<ModelPolicy> replaced = new ArrayList<>();
        long ordinal = nextOrdinal;
        for (String name : removedNames) {
            Entry entry = entries.get(name);
            if (entry != null && !changedByName.containsKey(name)) {
                list.set(findPosition(entry), null);
                entries.remove(name);
                replaced.add(entry.model());
            }
        }
        for (ModelPolicy model : changedByName.values()) {
            Entry entry = entriesByName.get(model.getName());
            if (entry == null) {
                list.add(model);
            } else {
                list.set(findPosition(entry), model);
                replaced.add(entry.model());
            }
            entries.put(model.getName(), new Entry(entry == null ? ordinal++ : entry.ordinal(), model));
        }
        ShardedMap<List<String>> digests = namesByDigest;
        return new ModelIndex(
                list.stream().filter(Objects::nonNull).toList(),
                entries.build(),
                ordinal,
                digests == null ? null : updateDigests(digests, replaced, changedByName.values()));
    }

    private int findPosition(Entry entry) {
        return Collections.binarySearch(
                models,
                entry.model(),
                Comparator.comparingLong(model -> Objects.requireNonNull(entriesByName.get(model.getName()))
                        .ordinal()));
    }

    ModelChanges compareModels(ModelIndex base) {
        return new ModelChanges(
                streamUnsharedModels(base)
                        .filter(model -> !model.equals(base.findModel(model.getName())))
                        .toList(),
                base.streamUnsharedModels(this)
                        .filter(model -> findModel(model.getName()) == null)
                        .toList());
    }

    private Stream<ModelPolicy> streamUnsharedModels(ModelIndex other) {
        return entriesByName.listUnsharedValues(other.entriesByName).stream()
                .sorted(Comparator.comparingLong(Entry::ordinal))
                .map(Entry::model);
    }

    List<String> listApprovingModels(String digest) {
        ShardedMap<List<String>> digests = namesByDigest;
        if (digests == null) {
            digests = updateDigests(ShardedMap.createEmpty(), List.of(), models);
            namesByDigest = digests;
        }
        return Objects.requireNonNullElse(digests.get(digest), List.of());
    }

    private static ShardedMap<List<String>> updateDigests(
            ShardedMap<List<String>> base, Collection<ModelPolicy> removed, Collection<ModelPolicy> added) {
        Map<String, Set<String>> touched = new HashMap<>();
        for (ModelPolicy model : removed) {
            model.getApprovedList()
                    .forEach(artifact -> getNames(touched, base, artifact).remove(model.getName()));
        }
        for (ModelPolicy model : added) {
            model.getApprovedList()
                    .forEach(artifact -> getNames(touched, base, artifact).add(model.getName()));
        }
        ShardedMap<List<String>>.Builder next = base.toBuilder();
        touched.forEach((digest, names) -> {
            if (names.isEmpty()) {
                next.remove(digest);
            } else {
                next.put(digest, List.copyOf(names));
            }
        });
        return next.build();
    }

    private static Set<String> getNames(
            Map<String, Set<String>> touched, ShardedMap<List<String>> base, ApprovedArtifact artifact) {
        return touched.computeIfAbsent(
                artifact.getDigest(),
                digest -> new LinkedHashSet<>(Objects.requireNonNullElse(base.get(digest), List.of())));
    }
}
