package com.dinvale.modelpool.core.usage;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.core.usage.UsageTable.Counts;
import com.dinvale.modelpool.core.usage.UsageTable.Part;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Selects and groups rows.
 *
 * @param dimensions some of {@link #DIMENSIONS}
 * @param filters the name that a row must have, by dimension
 */
public record UsageQuery(List<String> dimensions, Map<String, String> filters) {
    public static final List<String> DIMENSIONS = List.of("tenant", "model", "key");

    /** {@code names} are in the order of the query's dimensions. */
    public record Row(List<String> names, Counts counts) {}

    public UsageQuery {
        if (dimensions.isEmpty()
                || !DIMENSIONS.containsAll(dimensions)
                || dimensions.stream().distinct().count() < dimensions.size()) {
            throw new InvalidInputException("by is '" + String.join(",", dimensions) + "'; expected one or more of "
                    + String.join(", ", DIMENSIONS));
        }
    }

    /** Returns the rows by slot time and then by requests, the largest first. */
    List<Row> collectRows(Iterable<UsageTable> tables) {
        // Of a row that is split, the query reads the part that has the names which it selects, or else groups by.
        boolean needsModel = filters.isEmpty()
                ? dimensions.contains("model") && !dimensions.contains("tenant")
                : filters.containsKey("model");
        Part skippedPart = needsModel ? Part.TENANT : Part.MODEL;
        String tenantFilter = filters.get("tenant");
        String modelFilter = filters.get("model");
        String keyFilter = filters.get("key");
        int[] columns = dimensions.stream().mapToInt(DIMENSIONS::indexOf).toArray();
        Map<List<String>, Counts> groups = new HashMap<>();
        for (UsageTable table : tables) {
            table.forEachRow((part, tenant, model, key, counts) -> {
                if (part != skippedPart
                        && matches(modelFilter, model)
                        && matches(tenantFilter, tenant)
                        && matches(keyFilter, key)) {
                    String[] names = new String[columns.length];
                    Arrays.setAll(names, index -> columns[index] == 0 ? tenant : columns[index] == 1 ? model : key);
                    groups.merge(List.of(names), counts, Counts::addCounts);
                }
            });
        }
        return groups.entrySet().stream()
                .map(entry -> new Row(entry.getKey(), entry.getValue()))
                .sorted(Comparator.<Row>comparingLong(row -> -row.counts.slotMicros())
                        .thenComparingLong(row -> -row.counts.requestCount())
                        .thenComparing(row -> row.names.getFirst())
                        .thenComparing(row -> row.names.getLast()))
                .toList();
    }

    private static boolean matches(@Nullable String filter, String name) {
        return filter == null || filter.equals(name);
    }
}
