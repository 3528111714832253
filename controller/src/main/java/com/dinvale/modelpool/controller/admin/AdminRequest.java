package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.JsonErrors;
import com.dinvale.modelpool.core.policy.Author;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * An authenticated call of the admin API, on the leader.
 *
 * @param author the holder of the call's token
 * @param parameters the query parameters, and the variables of the route's pattern
 * @param ifMatch the {@code If-Match} header; empty if there is none
 * @param body a heap buffer
 * @param arrivalNanos when the call reached the machine of any controller, by the clock of the leader's event loop
 */
public record AdminRequest(
        Author author, Map<String, String> parameters, String ifMatch, ByteBuffer body, long arrivalNanos) {
    public @Nullable String findParameter(String name) {
        return parameters.get(name);
    }

    public String getParameter(String name) {
        String value = parameters.get(name);
        if (value == null) {
            throw new InvalidInputException("query parameter '" + name + "' is required");
        }
        return value;
    }

    /** Returns whether the query has {@code name}, {@code name=true} or {@code name=1}. */
    public boolean hasFlag(String name) {
        String value = parameters.getOrDefault(name, "false");
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "", "true", "1" -> true;
            case "false", "0" -> false;
            default ->
                throw new InvalidInputException("query flag '" + name + "' is '" + value + "'; expected true or false");
        };
    }

    public long getLong(String name, long defaultValue) {
        String value = parameters.get(name);
        if (value != null && !value.matches("\\d{1,18}")) {
            throw new InvalidInputException(
                    "query parameter '" + name + "' is '" + value + "'; expected a whole number");
        }
        return value == null ? defaultValue : Long.parseLong(value);
    }

    /** Throws if the query has another parameter, so that a misspelled one, such as dry_run, changes nothing. */
    void checkParameters(List<String> names) {
        for (String name : parameters.keySet()) {
            if (!names.contains(name)) {
                throw new InvalidInputException("unknown query parameter '" + name + "'; the parameters are "
                        + (names.isEmpty() ? "none" : String.join(", ", names)));
            }
        }
    }

    public byte[] copyBody() {
        byte[] bytes = new byte[body.remaining()];
        body.duplicate().get(bytes);
        return bytes;
    }

    /** Parses the body; an empty one gives a missing node. */
    public JsonNode parseBody() {
        try {
            return JsonMapper.shared().readTree(copyBody());
        } catch (JacksonException e) {
            throw new InvalidInputException("the body is not JSON: " + JsonErrors.describeError(e), e);
        }
    }
}
