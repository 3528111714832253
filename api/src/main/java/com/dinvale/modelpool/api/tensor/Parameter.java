package com.dinvale.modelpool.api.tensor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A parameter that passes between a caller and a model's program.
 *
 * @param tensorName empty in the scope {@code MESSAGE}
 * @param value a {@link Boolean}, {@link Long}, {@link Double}, {@link String} or {@link Json}, or a {@link BigInteger} for
 *     an unsigned 64-bit integer above {@link Long#MAX_VALUE}. Other integers and a {@link Float} are widened.
 */
public record Parameter(Scope scope, String tensorName, String key, Object value) {
    /** The key under which a program gets the caller's {@code id}. */
    public static final String REQUEST_ID = "modelpool_request_id";

    /** On a requested output: the number of best classes that it returns in place of its scores. */
    public static final String CLASSIFICATION = "classification";

    /** These describe the encoding of one message, so each hop writes its own. */
    public static final Set<String> ENCODING_KEYS = Set.of("binary_data", "binary_data_output", "binary_data_size");

    /** What a parameter belongs to. The order is part of the encoding of a {@link TensorBatch}. */
    public enum Scope {
        MESSAGE,
        INPUT,
        OUTPUT
    }

    /** A JSON value for which gRPC has no type: an object, an array, or a number beyond 64 bits. */
    public record Json(String text) {}

    public Parameter {
        value = switch (value) {
            case Boolean _, Long _, Double _, Json _ -> value;
            case Byte _, Short _, Integer _ -> ((Number) value).longValue();
            case Float number -> number.doubleValue();
            case BigInteger number when number.bitLength() < Long.SIZE -> number.longValue();
            case BigInteger number when number.signum() > 0 && number.bitLength() == Long.SIZE -> number;
            case String text -> text;
            default ->
                throw new InvalidInputException("parameter '" + key + "' is a "
                        + value.getClass().getSimpleName()
                        + "; expected a boolean, an integer of up to 64 bits, a floating-point number or a string");
        };
        // Encoding would replace an unpaired surrogate.
        if (!UTF_8.newEncoder().canEncode(key + ' ' + value)) {
            throw new InvalidInputException("parameter '" + key + "' has an unpaired surrogate");
        }
    }

    /** Returns the value of a JSON number. One without a fraction or an exponent stays an integer. */
    public static Object parseNumber(String text) {
        if (text.chars().skip(text.startsWith("-") ? 1 : 0).allMatch(Character::isDigit)) {
            BigInteger number = new BigInteger(text);
            return number.bitLength() < Long.SIZE + (number.signum() > 0 ? 1 : 0) ? number : new Json(text);
        }
        double number = Double.parseDouble(text);
        return Double.isInfinite(number) && Character.isDigit(text.charAt(text.length() - 1)) ? new Json(text) : number;
    }

    /** Returns the values of one message or tensor by their keys. The last of a repeated key counts. */
    public static Map<String, Object> selectValues(List<Parameter> parameters, Scope scope, String tensorName) {
        Map<String, Object> values = new LinkedHashMap<>();
        for (Parameter parameter : parameters) {
            if (parameter.scope == scope && parameter.tensorName.equals(tensorName)) {
                values.put(parameter.key, parameter.value);
            }
        }
        return values;
    }
}
