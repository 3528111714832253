package com.dinvale.modelpool.bench.scenario;

import com.dinvale.modelpool.api.InvalidInputException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A value in a JSON input file, with its path for error messages. */
public record Field(String path, JsonNode node) {
    public Field getChild(String key) {
        return new Field(path.isEmpty() ? key : path + "." + key, node.path(key));
    }

    public boolean isAbsent() {
        return node.isMissingNode() || node.isNull();
    }

    public InvalidInputException createError(String requirement) {
        String value = isAbsent() ? "missing" : node.toString();
        return new InvalidInputException((path.isEmpty() ? "the top level" : path) + " is "
                + (value.length() > 80 ? value.substring(0, 80) + "..." : value) + "; it must be " + requirement);
    }

    /** Requires an object with no keys but {@code spaceSeparatedKeys} and {@code notes}. */
    public void checkKeys(String spaceSeparatedKeys) {
        List<String> keys = List.of(spaceSeparatedKeys.split(" "));
        for (String key : getKeys()) {
            if (!keys.contains(key) && !key.equals("notes")) {
                throw new InvalidInputException(
                        getChild(key).path + " is an unknown key; the keys here are " + String.join(", ", keys));
            }
        }
    }

    public List<String> getKeys() {
        if (!node.isObject()) {
            throw createError("an object");
        }
        return List.copyOf(node.propertyNames());
    }

    public List<Field> getElements(int minimumCount) {
        if (!(node.isArray() || isAbsent()) || node.size() < minimumCount) {
            throw createError(minimumCount == 0 ? "a list" : "a list of at least " + minimumCount);
        }
        return IntStream.range(0, node.size())
                .mapToObj(index -> new Field(path + "[" + index + "]", node.get(index)))
                .toList();
    }

    public double readNumber(double minimum, double maximum) {
        if (!node.isNumber() || !(node.asDouble() >= minimum && node.asDouble() <= maximum)) {
            throw createError("a number from " + formatLimit(minimum) + " to " + formatLimit(maximum));
        }
        return node.asDouble();
    }

    public double readNumber(double minimum, double maximum, double defaultValue) {
        return isAbsent() ? defaultValue : readNumber(minimum, maximum);
    }

    public @Nullable Double findNumber(double minimum, double maximum) {
        return isAbsent() ? null : readNumber(minimum, maximum);
    }

    public int readInteger(int minimum, int maximum) {
        if (!node.isNumber()
                || node.asDouble() != Math.rint(node.asDouble())
                || node.asDouble() < minimum
                || node.asDouble() > maximum) {
            throw createError("an integer from " + minimum + " to " + maximum);
        }
        return node.asInt();
    }

    public int readInteger(int minimum, int maximum, int defaultValue) {
        return isAbsent() ? defaultValue : readInteger(minimum, maximum);
    }

    public boolean readBoolean(boolean defaultValue) {
        if (!isAbsent() && !node.isBoolean()) {
            throw createError("true or false");
        }
        return isAbsent() ? defaultValue : node.asBoolean();
    }

    public String readString() {
        if (!node.isString() || node.asString().isBlank()) {
            throw createError("a string that is not empty");
        }
        return node.asString();
    }

    public <T> T readChoice(List<T> choices, Function<T, String> labels) {
        return choices.stream()
                .filter(choice -> node.isString()
                        && labels.apply(choice).equals(node.asString().toLowerCase(Locale.ROOT)))
                .findFirst()
                .orElseThrow(() -> createError("one of "
                        + String.join(", ", choices.stream().map(labels).toList())));
    }

    private static String formatLimit(double limit) {
        return BigDecimal.valueOf(limit).stripTrailingZeros().toPlainString();
    }
}
