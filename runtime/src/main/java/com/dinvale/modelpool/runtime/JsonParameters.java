package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parameters in the JSON of a program's requests and responses. An instance reads those of one response. */
final class JsonParameters {
    private static final Pattern NUMBER_PATTERN = Pattern.compile("-?[1-9]\\d*(\\.\\d+)?([eE][-+]?\\d+)?");
    private static final Pattern COLUMN_PATTERN = Pattern.compile(" column (\\d+)");

    /** Bounds the heap that the values take, before their encoded size is known. */
    private int remainingCharacters = ParameterRecords.MAX_BYTES;

    /** Writes the key {@code parameters} with {@code values}, unless there are none. */
    static void writeValues(JsonWriter writer, Map<String, Object> values) throws IOException {
        if (values.isEmpty()) {
            return;
        }
        writer.name("parameters").beginObject();
        for (Map.Entry<String, Object> entry : values.entrySet()) {
            writer.name(entry.getKey());
            switch (entry.getValue()) {
                case Double number
                when !Double.isFinite(number) ->
                    throw new InvalidInputException("parameter '" + entry.getKey() + "' is " + number
                            + ", which JSON cannot carry to a program");
                case Boolean flag -> writer.value(flag);
                case Number number -> writer.jsonValue(number.toString());
                case Parameter.Json json -> writer.jsonValue(json.text());
                default -> writer.value((String) entry.getValue());
            }
        }
        writer.endObject();
    }

    /** Adds the values of the object at the position of {@code reader} to {@code values}. A null is an absent value. */
    void readValues(JsonReader reader, Map<String, Object> values) throws IOException {
        // See readString.
        reader.setStrictness(Strictness.LENIENT);
        if (reader.peek() == JsonToken.NULL) {
            reader.nextNull();
            return;
        }
        for (reader.beginObject(); reader.hasNext(); ) {
            String key = countText(reader.nextName());
            switch (reader.peek()) {
                case NULL -> reader.nextNull();
                case BOOLEAN -> values.put(key, reader.nextBoolean());
                case NUMBER -> values.put(key, Parameter.parseNumber(countText(reader.nextString())));
                case STRING -> values.put(key, readString(reader));
                default -> values.put(key, copyStructure(reader));
            }
        }
        reader.endObject();
    }

    /**
     * Returns a {@link String}, or a {@link Parameter.Json} for a number. Gson takes a number for an unquoted string if its
     * leading digits are a multiple of 2^64, or if it exceeds its buffer. Only a quoted one takes more characters than it has.
     */
    private Object readString(JsonReader reader) throws IOException {
        int startColumn = getColumn(reader);
        String text = countText(reader.nextString());
        return NUMBER_PATTERN.matcher(text).matches() && getColumn(reader) - startColumn == text.length()
                ? new Parameter.Json(text)
                : text;
    }

    private static int getColumn(JsonReader reader) throws IOException {
        Matcher matcher = COLUMN_PATTERN.matcher(reader.toString());
        if (!matcher.find()) {
            throw new IOException("the position of the JSON reader is unknown: " + reader);
        }
        return Integer.parseInt(matcher.group(1));
    }

    /** Numbers keep their text, which a conversion could round. */
    private Parameter.Json copyStructure(JsonReader reader) throws IOException {
        StringWriter text = new StringWriter();
        JsonWriter writer = new JsonWriter(text);
        int depth = 0;
        do {
            JsonToken token = reader.peek();
            countText("");
            switch (token) {
                case BEGIN_ARRAY -> {
                    reader.beginArray();
                    writer.beginArray();
                    depth++;
                }
                case BEGIN_OBJECT -> {
                    reader.beginObject();
                    writer.beginObject();
                    depth++;
                }
                case END_ARRAY -> {
                    reader.endArray();
                    writer.endArray();
                    depth--;
                }
                case END_OBJECT -> {
                    reader.endObject();
                    writer.endObject();
                    depth--;
                }
                case NULL -> {
                    reader.nextNull();
                    writer.nullValue();
                }
                case NAME -> writer.name(countText(reader.nextName()));
                case BOOLEAN -> writer.value(reader.nextBoolean());
                case NUMBER -> writer.jsonValue(countText(reader.nextString()));
                default -> {
                    Object value = readString(reader);
                    if (value instanceof Parameter.Json number) {
                        writer.jsonValue(number.text());
                    } else {
                        writer.value((String) value);
                    }
                }
            }
        } while (depth > 0);
        return new Parameter.Json(text.toString());
    }

    /** An empty text counts as one character. */
    private String countText(String text) {
        remainingCharacters -= Math.max(1, text.length());
        if (remainingCharacters < 0) {
            throw ParameterRecords.createSizeError();
        }
        return text;
    }
}
