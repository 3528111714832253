package com.dinvale.modelpool.core.placement.state;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The models in the order of their reserves, and the subsets that planning visits. Each change costs the logarithm of the
 * number of models, and a model that is not active costs a round nothing.
 */
final class OrderedModels {
    /** In the order of planning. */
    private enum Group {
        CRITICAL,
        OTHER,
        HELD_CANARY
    }

    /** {@code sequence} numbers the models in the order in which they were added. */
    private record Key(Group group, long memoryBytes, int sequence) {}

    private static final Comparator<Key> ORDER = Comparator.comparing(Key::group)
            .thenComparingLong(key -> -key.memoryBytes())
            .thenComparingInt(Key::sequence);

    private final Map<ModelState, Key> keys = new HashMap<>();
    private final NavigableMap<Key, ModelState> all = new TreeMap<>(ORDER);
    private final NavigableMap<Key, ModelState> reserved = new TreeMap<>(ORDER);
    private final NavigableMap<Key, ModelState> active = new TreeMap<>(ORDER);
    private final SequencedSet<ModelState> inactive = new LinkedHashSet<>();
    private @Nullable ModelState largest;
    private int lastSequence;

    Collection<ModelState> getAll() {
        return Collections.unmodifiableCollection(all.values());
    }

    Collection<ModelState> getReserved() {
        return Collections.unmodifiableCollection(reserved.values());
    }

    Collection<ModelState> getActive() {
        return Collections.unmodifiableCollection(active.values());
    }

    @Nullable
    ModelState findLargest() {
        return largest;
    }

    int getSequence(ModelState model) {
        return Objects.requireNonNull(keys.get(model)).sequence();
    }

    /** Adds the model, or sorts it again after a change of its policy, and makes it active. */
    void putModel(ModelState model) {
        int sequence = keys.containsKey(model) ? getSequence(model) : ++lastSequence;
        removeModel(model);
        Group group = model.isHeldCanary() ? Group.HELD_CANARY : model.isCritical() ? Group.CRITICAL : Group.OTHER;
        Key key = new Key(group, model.getMemoryBytes(), sequence);
        keys.put(model, key);
        all.put(key, model);
        active.put(key, model);
        if (model.getReserveReplicas() > 0) {
            reserved.put(key, model);
        }
        updateLargest();
    }

    void removeModel(ModelState model) {
        Key key = keys.remove(model);
        if (key != null) {
            Stream.of(all, reserved, active).forEach(models -> models.remove(key));
            inactive.remove(model);
            updateLargest();
        }
    }

    private void updateLargest() {
        largest = Stream.of(Group.CRITICAL, Group.OTHER)
                .flatMap(group -> Stream.ofNullable(all.ceilingKey(new Key(group, Long.MAX_VALUE, 0))))
                .filter(key -> key.group() != Group.HELD_CANARY)
                .min(Comparator.comparingLong((Key key) -> -key.memoryBytes()).thenComparingInt(Key::sequence))
                .map(all::get)
                .orElse(null);
    }

    void activateModel(ModelState model) {
        if (inactive.remove(model)) {
            active.put(Objects.requireNonNull(keys.get(model)), model);
        }
    }

    void deactivateModel(ModelState model) {
        active.remove(Objects.requireNonNull(keys.get(model)));
        inactive.add(model);
    }

    /** Returns up to {@code count} inactive models. Successive calls return each of them in turn. */
    List<ModelState> takeInactive(int count) {
        List<ModelState> taken = inactive.stream().limit(count).toList();
        taken.forEach(inactive::addLast);
        return taken;
    }
}
