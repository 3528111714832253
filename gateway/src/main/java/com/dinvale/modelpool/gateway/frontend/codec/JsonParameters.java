package com.dinvale.modelpool.gateway.frontend.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.transport.json.JsonNumber;
import com.dinvale.modelpool.transport.json.JsonReader;
import io.netty.buffer.Unpooled;
import java.util.Map;
import java.util.Objects;

/** Converts the value of a {@link Parameter} from and to JSON. */
final class JsonParameters {
    private JsonParameters() {}

    /** Consumes the next value, which is not null, and whose size has been checked. */
    static Object readValue(JsonReader reader) {
        return switch (reader.peekKind()) {
            case BOOLEAN -> reader.readBoolean();
            case NUMBER -> {
                JsonNumber number = reader.readNumber();
                yield number.isFinite() ? Parameter.parseNumber(number.getText()) : number.getDouble();
            }
            case STRING -> readString(reader);
            default -> {
                JsonWriter json = new JsonWriter(Unpooled.buffer());
                copyValue(reader, json);
                yield new Parameter.Json(json.flush().toString(UTF_8));
            }
        };
    }

    private static String readString(JsonReader reader) {
        return Objects.requireNonNull(reader.readString(Integer.MAX_VALUE));
    }

    /** Numbers keep their text, which a conversion could round. */
    private static void copyValue(JsonReader reader, JsonWriter json) {
        String separator = "";
        switch (reader.peekKind()) {
            case OBJECT -> {
                reader.startObject();
                json.writeByte('{');
                for (String key = reader.readKey(); key != null; key = reader.readKey(), separator = ",") {
                    json.writeAscii(separator);
                    json.writeString(key);
                    json.writeByte(':');
                    copyValue(reader, json);
                }
                json.writeByte('}');
            }
            case ARRAY -> {
                reader.startArray();
                json.writeByte('[');
                for (; reader.findElement(); separator = ",") {
                    json.writeAscii(separator);
                    copyValue(reader, json);
                }
                json.writeByte(']');
            }
            case STRING -> json.writeString(readString(reader));
            case NUMBER -> json.writeRaw(reader.readNumber().getText());
            case BOOLEAN -> json.writeAscii(Boolean.toString(reader.readBoolean()));
            case NULL -> {
                reader.skipValue();
                json.writeAscii("null");
            }
        }
    }

    /** Writes the entries of an object, the first one after {@code firstSeparator}. */
    static void writeValues(JsonWriter json, String firstSeparator, Map<String, Object> values) {
        String separator = firstSeparator;
        for (Map.Entry<String, Object> entry : values.entrySet()) {
            json.writeAscii(separator);
            separator = ",";
            json.writeString(entry.getKey());
            json.writeByte(':');
            switch (entry.getValue()) {
                case Double number -> json.writeDouble(number);
                case Parameter.Json value -> json.writeRaw(value.text());
                case String text -> json.writeString(text);
                default -> json.writeAscii(entry.getValue().toString());
            }
        }
    }
}
