package com.dinvale.modelpool.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.RandomAccess;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Named messages in the order of their addition, with an index. Immutable. Deriving a table, and comparing it with a related
 * one, cost what has changed (journal/policy-deltas.md).
 */
final class MessageTable<M extends MessageLite> {
    /** {@code indexer} returns the terms under which the index has a message. A term's hash code must be stable. */
    record Schema<M>(Parser<M> parser, Function<M, String> namer, Function<M, List<?>> indexer) {}

    /** A list that parses each message when it is read. */
    static final class View<M extends MessageLite> extends AbstractList<M> implements RandomAccess {
        private final Parser<M> parser;
        private final List<EncodedMessage> messages;

        private View(Parser<M> parser, List<EncodedMessage> messages) {
            this.parser = parser;
            this.messages = messages;
        }

        @Override
        public M get(int index) {
            return messages.get(index).parse(parser, false);
        }

        @Override
        public int size() {
            return messages.size();
        }

        List<String> listNames() {
            return messages.stream().map(EncodedMessage::readName).toList();
        }

        /** As {@link #writeField}. */
        ByteString encodeField(int fieldNumber) {
            byte[] bytes = new byte
                    [messages.stream()
                            .mapToInt(message -> CodedOutputStream.computeByteArraySize(fieldNumber, message.bytes))
                            .sum()];
            try {
                writeField(fieldNumber, CodedOutputStream.newInstance(bytes));
            } catch (IOException e) {
                throw new AssertionError("the array has the field's serialized size", e);
            }
            return UnsafeByteOperations.unsafeWrap(bytes);
        }

        /** Writes the messages as the repeated field {@code fieldNumber}, without parsing them. */
        void writeField(int fieldNumber, CodedOutputStream output) throws IOException {
            for (EncodedMessage message : messages) {
                output.writeByteArray(fieldNumber, message.bytes);
            }
        }
    }

    /** A table has far fewer messages than fit so many bits. */
    private static final int INDEX_BITS = 24;

    private final Schema<M> schema;
    private final MessageTrie byName;
    private final MessageTrie byTerm;
    private final long nextOrdinal;
    private final int count;
    private final long byteCount;

    MessageTable(Schema<M> schema) {
        this(schema, MessageTrie.EMPTY, MessageTrie.EMPTY, 0, 0, 0);
    }

    private MessageTable(
            Schema<M> schema, MessageTrie byName, MessageTrie byTerm, long nextOrdinal, int count, long byteCount) {
        this.schema = schema;
        this.byName = byName;
        this.byTerm = byTerm;
        this.nextOrdinal = nextOrdinal;
        this.count = count;
        this.byteCount = byteCount;
    }

    /** The tree branches on the high bits first, which the hash codes of similar names have in common. */
    private static int computeHash(Object term) {
        return term.hashCode() * 0x9E3779B9;
    }

    int getCount() {
        return count;
    }

    /** Returns the size of the messages as a repeated field. */
    long getByteCount() {
        return byteCount;
    }

    private @Nullable EncodedMessage findEncoded(String name) {
        return byName.selectHash(computeHash(name))
                .findFirst(message -> message.readName().equals(name));
    }

    boolean hasName(String name) {
        return findEncoded(name) != null;
    }

    @Nullable
    M findByName(String name) {
        MessageTrie candidates = byName.selectHash(computeHash(name));
        // Every request comes here, and nearly every hash has one name.
        EncodedMessage encoded = candidates.root() instanceof EncodedMessage only ? only : findEncoded(name);
        M message = encoded == null ? null : encoded.parse(schema.parser(), true);
        return message != null && schema.namer().apply(message).equals(name) ? message : null;
    }

    /** Returns the first message that is indexed under {@code term}. {@code matcher} tells it from one of an equal hash. */
    @Nullable
    M findByTerm(Object term, Predicate<M> matcher) {
        EncodedMessage found = byTerm.selectHash(computeHash(term))
                .findFirst(message -> matcher.test(message.parse(schema.parser(), true)));
        return found == null ? null : found.parse(schema.parser(), true);
    }

    List<M> listByTerm(Object term) {
        List<EncodedMessage> found = new ArrayList<>();
        byTerm.selectHash(computeHash(term)).forEachUnshared(MessageTrie.EMPTY, found::add);
        return sortMessages(found).stream()
                .filter(message -> schema.indexer().apply(message).contains(term))
                .toList();
    }

    /** A replaced message keeps its position, and a new one is appended. A name in both arguments is replaced. */
    MessageTable<M> changeMessages(Collection<M> changed, Collection<String> removedNames) {
        MessageTable<M> next = this;
        for (String name : removedNames) {
            next = next.replaceMessage(name, null, this);
        }
        for (M message : changed) {
            next = next.replaceMessage(schema.namer().apply(message), message, this);
        }
        return next;
    }

    MessageTable<M> retainNames(Set<String> names) {
        List<String> otherNames = new ArrayList<>();
        byName.forEachUnshared(MessageTrie.EMPTY, message -> {
            String name = message.readName();
            if (!names.contains(name)) {
                otherNames.add(name);
            }
        });
        return changeMessages(List.of(), otherNames);
    }

    private MessageTable<M> replaceMessage(String name, @Nullable M message, MessageTable<M> original) {
        EncodedMessage previous = findEncoded(name);
        byte[] bytes = message == null ? null : EncodedMessage.encodeMessage(message);
        if (Arrays.equals(bytes, previous == null ? null : previous.bytes)) {
            return this;
        }
        EncodedMessage positioned = previous != null ? previous : original.findEncoded(name);
        long ordinal = positioned == null ? nextOrdinal : positioned.ordinal;
        MessageTrie terms = byTerm;
        if (previous != null) {
            for (Object term : schema.indexer().apply(previous.parse(schema.parser(), false))) {
                terms = terms.put(EncodedMessage.createKey(computeHash(term), ordinal), null);
            }
        }
        EncodedMessage next = null;
        if (message != null && bytes != null) {
            next = new EncodedMessage(computeHash(name), ordinal, bytes);
            for (Object term : schema.indexer().apply(message)) {
                EncodedMessage indexed = new EncodedMessage(computeHash(term), ordinal, bytes);
                terms = terms.put(indexed.key, indexed);
            }
        }
        return new MessageTable<>(
                schema,
                byName.put(EncodedMessage.createKey(computeHash(name), ordinal), next),
                terms,
                Math.max(nextOrdinal, ordinal + 1),
                count + (next == null ? 0 : 1) - (previous == null ? 0 : 1),
                byteCount + computeFieldSize(next) - computeFieldSize(previous));
    }

    private static int computeFieldSize(@Nullable EncodedMessage message) {
        return message == null ? 0 : CodedOutputStream.computeByteArraySize(1, message.bytes);
    }

    View<M> listMessages() {
        List<EncodedMessage> messages = new ArrayList<>(count);
        byName.forEachUnshared(MessageTrie.EMPTY, messages::add);
        return sortMessages(messages);
    }

    /** Returns the first {@code limit} messages in the order of their names, of those whose name passes {@code filter}. */
    View<M> listPage(Predicate<String> filter, int limit) {
        TreeMap<String, EncodedMessage> page = new TreeMap<>();
        byName.forEachUnshared(MessageTrie.EMPTY, message -> {
            String name = message.readName();
            if ((page.size() < limit || name.compareTo(page.lastKey()) < 0) && filter.test(name)) {
                page.put(name, message);
                if (page.size() > limit) {
                    page.pollLastEntry();
                }
            }
        });
        return new View<>(schema.parser(), List.copyOf(page.values()));
    }

    /** Returns a superset of the names that differ in {@code other}, or null if it would have over {@code limit}. */
    @Nullable
    Set<String> findUnsharedNames(MessageTable<M> other, int limit) {
        Set<String> names = new LinkedHashSet<>();
        Predicate<EncodedMessage> collector = message -> !names.add(message.readName()) || names.size() <= limit;
        return byName.visitUnshared(other.byName, collector) && other.byName.visitUnshared(byName, collector)
                ? names
                : null;
    }

    /** Returns the messages that {@code base} lacks, or has with other content. */
    View<M> listChanged(MessageTable<M> base) {
        return selectUnshared(base, message -> {
            EncodedMessage known = base.count == 0 ? null : base.findEncoded(message.readName());
            return known == null || !Arrays.equals(known.bytes, message.bytes);
        });
    }

    /** Returns the messages of {@code base} whose names this table lacks. */
    View<M> listRemoved(MessageTable<M> base) {
        return base.selectUnshared(this, message -> !hasName(message.readName()));
    }

    private View<M> selectUnshared(MessageTable<M> other, Predicate<EncodedMessage> filter) {
        List<EncodedMessage> messages = new ArrayList<>();
        byName.forEachUnshared(other.byName, message -> {
            if (filter.test(message)) {
                messages.add(message);
            }
        });
        return sortMessages(messages);
    }

    private View<M> sortMessages(List<EncodedMessage> messages) {
        // A comparator would miss the cache twice for each comparison.
        long[] order = new long[messages.size()];
        Arrays.setAll(order, index -> messages.get(index).ordinal << INDEX_BITS | index);
        Arrays.sort(order);
        EncodedMessage[] sorted = new EncodedMessage[order.length];
        Arrays.setAll(sorted, index -> messages.get((int) order[index] & ((1 << INDEX_BITS) - 1)));
        return new View<>(schema.parser(), Arrays.asList(sorted));
    }
}
