package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.WORK;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The models in the order of their reserves, and the subsets that planning visits. Each change costs the logarithm of the
 * number of models. A round visits only the dirty ones, which are active; a pass makes the other active ones dirty in turn.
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
    private final NavigableMap<Key, ModelState> dirty = new TreeMap<>(ORDER);
    private final Set<ModelState> dirtyModels = new HashSet<>();

    /** The active models, by the round of a pass in which they are planned. Those with a reserve do not wait for the others. */
    private final List<SequencedSet<ModelState>> reservedByRound = createRounds();

    private final List<SequencedSet<ModelState>> unreservedByRound = createRounds();
    private final Set<ModelState> inactive = new HashSet<>();

    /** The inactive models that operators see in the summary, and that every pass visits. */
    private final Set<ModelState> notable = new LinkedHashSet<>();

    private @Nullable ModelState largest;
    private int lastSequence;

    private static List<SequencedSet<ModelState>> createRounds() {
        return Stream.<SequencedSet<ModelState>>generate(LinkedHashSet::new)
                .limit(WORK.getRoundsPerPass())
                .toList();
    }

    Collection<ModelState> getAll() {
        return Collections.unmodifiableCollection(all.values());
    }

    Collection<ModelState> getReserved() {
        return Collections.unmodifiableCollection(reserved.values());
    }

    Collection<ModelState> getActive() {
        return Collections.unmodifiableCollection(active.values());
    }

    Collection<ModelState> getDirty() {
        return Collections.unmodifiableCollection(dirty.values());
    }

    int compareModels(ModelState first, ModelState second) {
        return ORDER.compare(Objects.requireNonNull(keys.get(first)), Objects.requireNonNull(keys.get(second)));
    }

    Stream<ModelState> streamActiveAndNotable() {
        return Stream.concat(active.values().stream(), notable.stream());
    }

    @Nullable
    ModelState findLargest() {
        return largest;
    }

    int getSequence(ModelState model) {
        return Objects.requireNonNull(keys.get(model)).sequence();
    }

    /** Adds the model, or sorts it again after a change of its policy, and makes it dirty. */
    void putModel(ModelState model) {
        int sequence = keys.containsKey(model) ? getSequence(model) : ++lastSequence;
        removeModel(model);
        Group group = model.isHeldCanary() ? Group.HELD_CANARY : model.isCritical() ? Group.CRITICAL : Group.OTHER;
        Key key = new Key(group, model.getMemoryBytes(), sequence);
        keys.put(model, key);
        all.put(key, model);
        inactive.add(model);
        if (model.getReserveReplicas() > 0) {
            reserved.put(key, model);
        }
        markDirty(model);
        updateLargest();
    }

    void removeModel(ModelState model) {
        if (keys.containsKey(model)) {
            deactivateModel(model, false);
            inactive.remove(model);
            notable.remove(model);
            Key key = keys.remove(model);
            all.remove(key);
            reserved.remove(key);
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

    boolean isActive(ModelState model) {
        return !inactive.contains(model);
    }

    /** Also makes the model active. */
    void markDirty(ModelState model) {
        Key key = dirtyModels.contains(model) ? null : keys.get(model);
        if (key == null) {
            return;
        }
        dirtyModels.add(model);
        dirty.put(key, model);
        if (inactive.remove(model)) {
            notable.remove(model);
            active.put(key, model);
            getRoundMembers(model).add(model);
        }
    }

    void markClean(ModelState model) {
        dirtyModels.remove(model);
        dirty.remove(Objects.requireNonNull(keys.get(model)));
    }

    void deactivateModel(ModelState model, boolean isNotable) {
        markClean(model);
        active.remove(Objects.requireNonNull(keys.get(model)));
        getRoundMembers(model).remove(model);
        inactive.add(model);
        if (isNotable) {
            notable.add(model);
        }
    }

    private SequencedSet<ModelState> getRoundMembers(ModelState model) {
        return (reserved.containsKey(keys.get(model)) ? reservedByRound : unreservedByRound)
                .get(Math.floorMod(1 - getSequence(model), WORK.getRoundsPerPass()));
    }

    /** Returns the active models whose turn is in the round with {@code roundIndex}, and makes them dirty. */
    List<ModelState> takeActive(int roundIndex) {
        List<ModelState> taken = new ArrayList<>();
        for (List<SequencedSet<ModelState>> rounds : List.of(reservedByRound, unreservedByRound)) {
            SequencedSet<ModelState> members = rounds.get(Math.floorMod(roundIndex, rounds.size()));
            List<ModelState> next =
                    members.stream().limit(WORK.modelsPerPass() / rounds.size()).toList();
            next.forEach(members::addLast);
            taken.addAll(next);
        }
        taken.forEach(this::markDirty);
        return taken;
    }
}
