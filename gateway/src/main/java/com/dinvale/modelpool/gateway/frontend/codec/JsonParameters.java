package com.dinvale.modelpool.gateway.frontend.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.tensor.Parameter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Map;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Converts the value of a {@link Parameter} from and to JSON. */
final class JsonParameters {
    private JsonParameters() {}

    /** Consumes the value at the parser's token, which is not null. */
    static Object readValue(JsonParser parser) {
        return switch (parser.currentToken()) {
            case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
            case VALUE_NUMBER_INT -> Parameter.parseNumber(parser.getString());
            case VALUE_NUMBER_FLOAT ->
                parser.isNaN() ? parser.getDoubleValue() : Parameter.parseNumber(parser.getString());
            case VALUE_STRING -> parser.getString();
            default -> copyStructure(parser);
        };
    }

    /** Numbers keep their text, which a conversion could round. */
    private static Parameter.Json copyStructure(JsonParser parser) {
        ByteBuf text = Unpooled.buffer();
        try (JsonGenerator json = JsonCodec.createGenerator(text)) {
            for (JsonToken token = parser.currentToken(); ; token = parser.nextToken()) {
                if (token.isNumeric()) {
                    json.writeNumber(parser.getString());
                } else {
                    json.copyCurrentEvent(parser);
                }
                if (json.streamWriteContext().inRoot()) {
                    break;
                }
            }
        }
        return new Parameter.Json(text.toString(UTF_8));
    }

    static void writeValues(JsonGenerator json, Map<String, Object> values) {
        for (Map.Entry<String, Object> entry : values.entrySet()) {
            json.writeName(entry.getKey());
            switch (entry.getValue()) {
                case Boolean flag -> json.writeBoolean(flag);
                case Double number -> json.writeNumber(number);
                case Number number -> json.writeNumber(number.toString());
                case Parameter.Json value -> json.writeRawValue(value.text());
                default -> json.writeString((String) entry.getValue());
            }
        }
    }
}
