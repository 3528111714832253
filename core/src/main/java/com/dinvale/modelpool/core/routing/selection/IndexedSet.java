package com.dinvale.modelpool.core.routing.selection;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A set with constant-time insertion, removal and access by index. Its order depends only on the calls made. */
final class IndexedSet<T> {
    private final List<T> elements = new ArrayList<>();
    private final Map<T, Integer> indexes = new HashMap<>();

    void add(T element) {
        if (indexes.putIfAbsent(element, elements.size()) == null) {
            elements.add(element);
        }
    }

    void remove(T element) {
        Integer index = indexes.remove(element);
        if (index != null) {
            T last = elements.removeLast();
            if (index < elements.size()) {
                elements.set(index, last);
                indexes.put(last, index);
            }
        }
    }

    boolean contains(T element) {
        return indexes.containsKey(element);
    }

    T get(int index) {
        return elements.get(index);
    }

    void forEach(Consumer<T> action) {
        elements.forEach(action);
    }

    int size() {
        return elements.size();
    }
}
