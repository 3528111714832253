package com.dinvale.modelpool.core.usage;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Counts by tenant, model and key, in bounded memory. Beyond its limit, the table splits its smallest rows into one for the
 * tenant and key and one for the model, so that the sums by tenant and by model stay exact. Beyond the limit of those, the
 * smallest of them lose their names too. Not thread-safe.
 */
public final class UsageTable {
    /** No tenant, model or key has a name with a space. */
    public static final String OTHER_TENANTS = "(other tenants)";

    public static final String OTHER_MODELS = "(other models)";
    public static final String OTHER_KEYS = "(other keys)";

    /** Each request is in one {@code WHOLE} row, or in one row of each other part. */
    public enum Part {
        WHOLE,
        TENANT,
        MODEL
    }

    /** {@code requestCount} also includes invalid requests and those that ended in a fallback. */
    public record Counts(long requestCount, long resultCount, long refusalCount, long slotMicros) {
        public Counts addCounts(Counts other) {
            return new Counts(
                    requestCount + other.requestCount,
                    resultCount + other.resultCount,
                    refusalCount + other.refusalCount,
                    slotMicros + other.slotMicros);
        }
    }

    /** Receives rows. */
    public interface RowConsumer {
        void acceptRow(Part part, String tenant, String model, String key, Counts counts);
    }

    private record Row(String tenant, String model, String key, Counts counts) {}

    private static final Part[] PARTS = Part.values();
    private static final int NAME_COUNT = 3;
    private static final int COUNTER_COUNT = 4;
    private static final int INITIAL_CAPACITY = 8;

    private final int maxWholeRows;
    private final int[] sizesByPart = new int[PARTS.length];
    private int size;

    // Rows are dense and have no objects of their own, because a gateway adds one for nearly every request.
    private byte[] parts = new byte[INITIAL_CAPACITY];
    private int[] hashes = new int[INITIAL_CAPACITY];
    private String[] names = new String[NAME_COUNT * INITIAL_CAPACITY];
    private long[] counters = new long[COUNTER_COUNT * INITIAL_CAPACITY];

    /** Linear probing; an entry is a row's index plus 1, or 0. */
    private int[] index = new int[2 * INITIAL_CAPACITY];

    /** Each other part has at most twice {@code maxWholeRows}. */
    public UsageTable(int maxWholeRows) {
        this.maxWholeRows = maxWholeRows;
    }

    public int getSize() {
        return size;
    }

    @SuppressWarnings("EnumOrdinal") // The order of the parts is part of the encoding.
    public void addRow(Part part, String tenant, String model, String key, Counts counts) {
        addCounts(part.ordinal(), tenant, model, key, counts);
        for (Part candidate : PARTS) {
            if (sizesByPart[candidate.ordinal()] > (candidate == Part.WHOLE ? maxWholeRows : 2 * maxWholeRows)) {
                foldSmallestRows(candidate.ordinal());
            }
        }
    }

    private void addCounts(int part, String tenant, String model, String key, Counts counts) {
        int offset = COUNTER_COUNT * findOrAddRow(part, tenant, model, key);
        counters[offset] += counts.requestCount;
        counters[offset + 1] += counts.resultCount;
        counters[offset + 2] += counts.refusalCount;
        counters[offset + 3] += counts.slotMicros;
    }

    private int findOrAddRow(int part, String tenant, String model, String key) {
        long mixed = ((tenant.hashCode() * 0x9E3779B97F4A7C15L + model.hashCode()) * 0x9E3779B97F4A7C15L
                        + key.hashCode()
                        + part)
                * 0xBF58476D1CE4E5B9L;
        int hash = (int) (mixed >>> 32);
        int position = hash & (index.length - 1);
        for (; index[position] != 0; position = (position + 1) & (index.length - 1)) {
            int row = index[position] - 1;
            if (hashes[row] == hash
                    && parts[row] == part
                    && names[NAME_COUNT * row].equals(tenant)
                    && names[NAME_COUNT * row + 1].equals(model)
                    && names[NAME_COUNT * row + 2].equals(key)) {
                return row;
            }
        }
        int row = size++;
        index[position] = size;
        sizesByPart[part]++;
        parts[row] = (byte) part;
        hashes[row] = hash;
        names[NAME_COUNT * row] = tenant;
        names[NAME_COUNT * row + 1] = model;
        names[NAME_COUNT * row + 2] = key;
        if (size == parts.length) {
            growArrays();
        }
        return row;
    }

    private void growArrays() {
        int capacity = 2 * parts.length;
        parts = Arrays.copyOf(parts, capacity);
        hashes = Arrays.copyOf(hashes, capacity);
        names = Arrays.copyOf(names, NAME_COUNT * capacity);
        counters = Arrays.copyOf(counters, COUNTER_COUNT * capacity);
        index = new int[2 * capacity];
        indexRows();
    }

    /** Fills the empty index from the stored hashes, without reading a name. */
    private void indexRows() {
        for (int row = 0; row < size; row++) {
            int position = hashes[row] & (index.length - 1);
            while (index[position] != 0) {
                position = (position + 1) & (index.length - 1);
            }
            index[position] = row + 1;
        }
    }

    /** Folds at least a quarter of the part's rows: those whose request counts have the fewest binary digits. */
    private void foldSmallestRows(int foldedPart) {
        int[] rowCountsByWidth = new int[Long.SIZE + 1];
        for (int row = 0; row < size; row++) {
            rowCountsByWidth[getWidth(counters[COUNTER_COUNT * row])] += parts[row] == foldedPart ? 1 : 0;
        }
        int maxWidth = 0;
        for (int count = rowCountsByWidth[0];
                count < sizesByPart[foldedPart] / 4;
                count += rowCountsByWidth[maxWidth]) {
            maxWidth++;
        }
        List<Row> foldedRows = new ArrayList<>();
        int keptCount = 0;
        for (int row = 0; row < size; row++) {
            if (parts[row] == foldedPart && getWidth(counters[COUNTER_COUNT * row]) <= maxWidth) {
                foldedRows.add(new Row(
                        names[NAME_COUNT * row],
                        names[NAME_COUNT * row + 1],
                        names[NAME_COUNT * row + 2],
                        getCounts(row)));
            } else {
                moveRow(row, keptCount++);
            }
        }
        Arrays.fill(names, NAME_COUNT * keptCount, NAME_COUNT * size, null);
        Arrays.fill(counters, COUNTER_COUNT * keptCount, COUNTER_COUNT * size, 0);
        size = keptCount;
        sizesByPart[foldedPart] -= foldedRows.size();
        Arrays.fill(index, 0);
        indexRows();
        foldedRows.forEach(row -> addFoldedRow(PARTS[foldedPart], row));
    }

    private void moveRow(int source, int target) {
        if (source != target) {
            parts[target] = parts[source];
            hashes[target] = hashes[source];
            System.arraycopy(names, NAME_COUNT * source, names, NAME_COUNT * target, NAME_COUNT);
            System.arraycopy(counters, COUNTER_COUNT * source, counters, COUNTER_COUNT * target, COUNTER_COUNT);
        }
    }

    @SuppressWarnings("EnumOrdinal")
    private void addFoldedRow(Part part, Row row) {
        if (part == Part.WHOLE) {
            addCounts(Part.TENANT.ordinal(), row.tenant, OTHER_MODELS, row.key, row.counts);
            addCounts(Part.MODEL.ordinal(), OTHER_TENANTS, row.model, OTHER_KEYS, row.counts);
        } else {
            addCounts(part.ordinal(), OTHER_TENANTS, OTHER_MODELS, OTHER_KEYS, row.counts);
        }
    }

    private Counts getCounts(int row) {
        int offset = COUNTER_COUNT * row;
        return new Counts(counters[offset], counters[offset + 1], counters[offset + 2], counters[offset + 3]);
    }

    private static int getWidth(long count) {
        return Long.SIZE - Long.numberOfLeadingZeros(count);
    }

    public void forEachRow(RowConsumer consumer) {
        for (int row = 0; row < size; row++) {
            consumer.acceptRow(
                    PARTS[parts[row]],
                    names[NAME_COUNT * row],
                    names[NAME_COUNT * row + 1],
                    names[NAME_COUNT * row + 2],
                    getCounts(row));
        }
    }

    /**
     * Each row is its part, three names and four counters, as varints. A name is its number in the order of first use, and
     * at its first use also a string.
     */
    public ByteString encodeRows() {
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        Map<String, Integer> numbersByName = HashMap.newHashMap(size);
        try {
            for (int row = 0; row < size; row++) {
                output.writeUInt32NoTag(parts[row]);
                for (int column = 0; column < NAME_COUNT; column++) {
                    String name = names[NAME_COUNT * row + column];
                    Integer number = numbersByName.get(name);
                    output.writeUInt32NoTag(number == null ? numbersByName.size() : number);
                    if (number == null) {
                        numbersByName.put(name, numbersByName.size());
                        output.writeStringNoTag(name);
                    }
                }
                for (int column = 0; column < COUNTER_COUNT; column++) {
                    output.writeUInt64NoTag(counters[COUNTER_COUNT * row + column]);
                }
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteString();
    }

    /** Reads the result of {@link #encodeRows}. {@code interner} may replace a name with an equal one. */
    public static void decodeRows(ByteString rows, UnaryOperator<String> interner, RowConsumer consumer) {
        CodedInputStream input = rows.newCodedInput();
        List<String> knownNames = new ArrayList<>();
        String[] rowNames = new String[NAME_COUNT];
        try {
            while (!input.isAtEnd()) {
                Part part = PARTS[input.readUInt32()];
                for (int column = 0; column < NAME_COUNT; column++) {
                    int number = input.readUInt32();
                    if (number == knownNames.size()) {
                        knownNames.add(interner.apply(input.readString()));
                    }
                    rowNames[column] = knownNames.get(number);
                }
                consumer.acceptRow(
                        part,
                        rowNames[0],
                        rowNames[1],
                        rowNames[2],
                        new Counts(input.readUInt64(), input.readUInt64(), input.readUInt64(), input.readUInt64()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
