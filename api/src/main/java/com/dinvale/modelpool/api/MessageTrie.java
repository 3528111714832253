package com.dinvale.modelpool.api;

import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A persistent radix tree of {@link EncodedMessage}s, by their {@code key}. A change copies one path of about five small
 * nodes, and two related trees are compared by skipping the subtrees that they share.
 *
 * @param root a slot: null, an {@link EncodedMessage}, or an array of {@link #WIDTH} slots that is never written again
 */
record MessageTrie(@Nullable Object root) {
    static final MessageTrie EMPTY = new MessageTrie(null);

    private static final int DIGIT_BITS = 4;
    private static final int WIDTH = 1 << DIGIT_BITS;

    private static int getDigit(long key, int depth) {
        return (int) (key >>> (Long.SIZE - DIGIT_BITS * (depth + 1))) & (WIDTH - 1);
    }

    /** Returns the child of a slot. A message counts as a node with itself as the only child. */
    private static @Nullable Object getChild(@Nullable Object slot, int depth, int digit) {
        if (slot instanceof Object[] children) {
            return children[digit];
        }
        return slot instanceof EncodedMessage message && getDigit(message.key, depth) == digit ? slot : null;
    }

    /** Returns the subtree of the keys whose upper half is {@code hash}. */
    MessageTrie selectHash(int hash) {
        Object slot = root;
        for (int depth = 0; depth < Integer.SIZE / DIGIT_BITS && slot instanceof Object[] children; depth++) {
            slot = children[getDigit((long) hash << Integer.SIZE, depth)];
        }
        return new MessageTrie(
                slot instanceof EncodedMessage message && message.key >> Integer.SIZE != hash ? null : slot);
    }

    /** Returns the message with the lowest key that passes {@code filter}. */
    @Nullable
    EncodedMessage findFirst(Predicate<EncodedMessage> filter) {
        if (root instanceof Object[] children) {
            for (Object child : children) {
                EncodedMessage found = new MessageTrie(child).findFirst(filter);
                if (found != null) {
                    return found;
                }
            }
        }
        return root instanceof EncodedMessage message && filter.test(message) ? message : null;
    }

    /** Returns this tree with {@code message} under {@code key}, which is the message's own; with null, without that key. */
    MessageTrie put(long key, @Nullable EncodedMessage message) {
        return new MessageTrie(put(root, 0, key, message));
    }

    private static @Nullable Object put(@Nullable Object slot, int depth, long key, @Nullable EncodedMessage message) {
        if (slot == null || (slot instanceof EncodedMessage known && known.key == key)) {
            return message;
        }
        @Nullable Object[] children = slot instanceof Object[] array ? array.clone() : new Object[WIDTH];
        if (slot instanceof EncodedMessage known) {
            children[getDigit(known.key, depth)] = known;
        }
        int digit = getDigit(key, depth);
        children[digit] = put(children[digit], depth + 1, key, message);
        return message == null ? collapseNode(children) : children;
    }

    /** Returns the slot for {@code children}: a node needs two messages below it. */
    private static @Nullable Object collapseNode(@Nullable Object[] children) {
        Object onlyMessage = null;
        for (Object child : children) {
            if (child instanceof Object[] || (child != null && onlyMessage != null)) {
                return children;
            }
            onlyMessage = child != null ? child : onlyMessage;
        }
        return onlyMessage;
    }

    /** Visits, in the order of their keys, the messages that {@code other} does not hold too. */
    void forEachUnshared(MessageTrie other, Consumer<EncodedMessage> action) {
        visitUnshared(root, other.root, 0, message -> {
            action.accept(message);
            return true;
        });
    }

    /** As {@link #forEachUnshared}, but stops and returns false once {@code visitor} does. */
    boolean visitUnshared(MessageTrie other, Predicate<EncodedMessage> visitor) {
        return visitUnshared(root, other.root, 0, visitor);
    }

    @SuppressWarnings("ReferenceEquality") // Identity is what tells that two trees share a subtree.
    private static boolean visitUnshared(
            @Nullable Object slot, @Nullable Object other, int depth, Predicate<EncodedMessage> visitor) {
        if (slot == null || slot == other) {
            return true;
        }
        if (slot instanceof EncodedMessage message && !(other instanceof Object[])) {
            return visitor.test(message);
        }
        for (int digit = 0; digit < WIDTH; digit++) {
            if (!visitUnshared(getChild(slot, depth, digit), getChild(other, depth, digit), depth + 1, visitor)) {
                return false;
            }
        }
        return true;
    }
}
