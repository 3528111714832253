package com.dinvale.modelpool.api.pool;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The labels of a worker, and the {@code worker_selector} of a model, which names those that its workers must have. */
public final class WorkerLabels {
    private static final int MAX_COUNT = 64;
    private static final Pattern TEXT = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._/-]{0,127}");
    private static final String TEXT_RULE =
            "1 to 128 letters, digits, '.', '_', '/' or '-', starting with a letter or digit";

    private WorkerLabels() {}

    public static boolean matchesSelector(WorkerSpec worker, Map<String, String> selector) {
        return selector.isEmpty() || worker.getLabelsMap().entrySet().containsAll(selector.entrySet());
    }

    /** Returns {@code labels} sorted by key, if they are valid. {@code path} names them in errors. */
    public static Map<String, String> validateLabels(String path, Map<String, String> labels) {
        if (labels.size() > MAX_COUNT) {
            throw new InvalidInputException(path + " has " + labels.size() + " labels; the limit is " + MAX_COUNT);
        }
        labels.forEach((key, value) -> {
            if (!TEXT.matcher(key).matches()) {
                throw new InvalidInputException(
                        path + " has the key " + Fields.describeValue(key) + "; expected " + TEXT_RULE);
            }
            if (!TEXT.matcher(value).matches()) {
                throw new InvalidInputException(path + " has the value " + Fields.describeValue(value)
                        + " for the key '" + key + "'; expected " + TEXT_RULE);
            }
        });
        return new TreeMap<>(labels);
    }

    /** Returns the labels as {@code KEY=VALUE}, sorted and separated by commas. */
    public static String formatLabels(Map<String, String> labels) {
        return new TreeMap<>(labels)
                .entrySet().stream()
                        .map(label -> label.getKey() + "=" + label.getValue())
                        .collect(Collectors.joining(","));
    }
}
