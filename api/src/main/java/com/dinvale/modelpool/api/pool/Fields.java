package com.dinvale.modelpool.api.pool;

import com.dinvale.modelpool.api.ByteSizes;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.pool.LiteralConstructor.IntegerLiteral;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One mapping of a pool file. Keys may use any letter case, and a null value counts as absent. */
final class Fields {
    /** Top-level keys with this prefix are ignored, so that they can hold YAML anchors. */
    private static final String EXTENSION_PREFIX = "x-";

    private static final int MAX_QUOTED_LENGTH = 100;
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");
    private static final Pattern INVISIBLE_CHARACTER = Pattern.compile("[\\p{Cf}\\p{Z}&&[^ ]]");

    private static final Pattern DECIMAL = Pattern.compile("\\d{1,18}(\\.\\d{1,18})?");

    private final String path;
    private final Map<String, @Nullable Object> values = new HashMap<>();

    /** {@code path} names the mapping in errors, and is empty at the top level. */
    Fields(String path, @Nullable Object mapping, List<String> allowedKeys) {
        this.path = path;
        String location = path.isEmpty() ? "the pool file" : path;
        if (!(mapping instanceof Map<?, ?> entries)) {
            throw new InvalidInputException(location + " is " + describeValue(mapping)
                    + "; expected a mapping with the keys " + String.join(", ", allowedKeys));
        }
        entries.forEach((key, value) -> {
            String name = key instanceof String text ? text.toLowerCase(Locale.ROOT) : "";
            if (path.isEmpty() && name.startsWith(EXTENSION_PREFIX)) {
                return;
            }
            if (!allowedKeys.contains(name)) {
                throw new InvalidInputException(location + " has the unknown key " + describeValue(key)
                        + "; the keys are " + String.join(", ", allowedKeys));
            }
            if (values.containsKey(name)) {
                throw new InvalidInputException(location + " has the duplicate key '" + name + "'");
            }
            values.put(name, value instanceof IntegerLiteral literal ? literal.value() : value);
        });
    }

    boolean hasKey(String key) {
        return values.get(key) != null;
    }

    Object getValue(String key) {
        Object value = values.get(key);
        if (value == null) {
            throw new InvalidInputException(getPath(key) + " is required");
        }
        return value;
    }

    Fields getMapping(String key, List<String> allowedKeys) {
        return new Fields(getPath(key), getValue(key), allowedKeys);
    }

    /** Returns a mapping with any keys, whose letter case counts. A boolean or a whole number needs no quotes. */
    Map<String, String> getTextMapping(String key) {
        if (!(getValue(key) instanceof Map<?, ?> mapping)) {
            throw createError(key, "a mapping");
        }
        Map<String, String> texts = new HashMap<>();
        mapping.forEach((name, value) -> texts.put(convertText(getPath(key), name), convertText(getPath(key), value)));
        return texts;
    }

    private static String convertText(String path, @Nullable Object value) {
        if (value instanceof String
                || value instanceof Boolean
                || value instanceof Integer
                || value instanceof Long
                || value instanceof IntegerLiteral) {
            return value.toString();
        }
        throw new InvalidInputException(
                path + " has an entry that is " + describeValue(value) + "; expected a string, which may need quotes");
    }

    List<?> getList(String key, int maxLength) {
        if (!(getValue(key) instanceof List<?> list)) {
            throw createError(key, "a list");
        }
        if (list.size() > maxLength) {
            throw new InvalidInputException(
                    getPath(key) + " has " + list.size() + " entries; the limit is " + maxLength);
        }
        return list;
    }

    String getText(String key, Pattern pattern, String expectation) {
        if (!(getValue(key) instanceof String text)) {
            throw createError(key, "a string of " + expectation);
        }
        if (!pattern.matcher(text).matches()) {
            throw createError(key, expectation);
        }
        return text;
    }

    String getChoice(String key, List<String> choices) {
        String choice = getValue(key) instanceof String text ? text.toLowerCase(Locale.ROOT) : "";
        if (!choices.contains(choice)) {
            throw createError(key, "one of " + String.join(", ", choices));
        }
        return choice;
    }

    double getNumber(String key, long minimum, long maximum) {
        if (convertNumber(getValue(key)) instanceof Number number
                && number.doubleValue() >= minimum
                && number.doubleValue() <= (double) maximum) {
            // Adding zero turns -0.0 into 0.0.
            return number.doubleValue() + 0.0;
        }
        throw createError(key, "a number from " + minimum + " to " + maximum);
    }

    long getInteger(String key, long minimum, long maximum) {
        if (convertNumber(getValue(key)) instanceof Number number
                && number.doubleValue() == (double) number.longValue()
                && number.longValue() >= minimum
                && number.longValue() <= maximum) {
            return number.longValue();
        }
        throw createError(key, "a whole number from " + minimum + " to " + maximum);
    }

    long getSize(String key, long maxBytes) {
        long bytes = parseValue(key, ByteSizes::parseSize);
        if (bytes < 1 || bytes > maxBytes) {
            throw createError(key, "1 byte to " + ByteSizes.formatSize(maxBytes));
        }
        return bytes;
    }

    boolean getBoolean(String key) {
        return getValue(key) instanceof Boolean flag
                ? flag
                : getChoice(key, List.of("true", "false")).equals("true");
    }

    /** Templates often quote numbers. */
    private static Object convertNumber(Object value) {
        return value instanceof String text && DECIMAL.matcher(text).matches() ? new BigDecimal(text) : value;
    }

    /** Converts the text of a scalar, and adds its path to the error of {@code parser}. */
    static <T> T parseScalar(String path, @Nullable Object value, Function<String, T> parser) {
        String text = value instanceof String string ? string : describeValue(value);
        try {
            return parser.apply(abbreviateText(text));
        } catch (InvalidInputException e) {
            throw new InvalidInputException(path + ": " + e.getMessage(), e);
        }
    }

    <T> T parseValue(String key, Function<String, T> parser) {
        return parseScalar(getPath(key), getValue(key), parser);
    }

    InvalidInputException createError(String key, String expectation) {
        return new InvalidInputException(
                getPath(key) + " is " + describeValue(values.get(key)) + "; expected " + expectation);
    }

    String getPath(String key) {
        return path.isEmpty() ? key : path + "." + key;
    }

    private static String abbreviateText(String text) {
        String prefix = text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
        if (prefix.chars().allMatch(character -> character >= ' ' && character <= '~')) {
            return prefix;
        }
        return INVISIBLE_CHARACTER
                .matcher(CONTROL_CHARACTER.matcher(prefix).replaceAll("?"))
                .replaceAll(match ->
                        String.format(Locale.ROOT, "<U+%04X>", match.group().codePointAt(0)));
    }

    /** Never prints a collection, which YAML aliases can make cyclic. */
    static String describeValue(@Nullable Object value) {
        return switch (value) {
            case null -> "empty";
            case String text -> "'" + abbreviateText(text) + "'";
            case Double number
            when Math.abs(number) < 1e18 && Math.abs(number) >= 1 ->
                BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
            case Number number -> abbreviateText(number.toString());
            case IntegerLiteral literal -> abbreviateText(literal.text());
            case Boolean flag -> flag.toString();
            case Map<?, ?> _ -> "a mapping";
            case List<?> _ -> "a list";
            default -> "of an unsupported type";
        };
    }
}
