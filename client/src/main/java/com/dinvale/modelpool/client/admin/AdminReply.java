package com.dinvale.modelpool.client.admin;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A controller's answer. */
public record AdminReply(int status, String body) {
    public JsonNode parseJson() {
        try {
            return JsonMapper.shared().readTree(body);
        } catch (JacksonException e) {
            throw new OperationFailedException(
                    "the reply with HTTP status " + status + " is not JSON; is the address a controller's HTTP port?",
                    e);
        }
    }

    /** Returns the body of a 2xx reply; otherwise throws with the controller's message. */
    public JsonNode requireSuccess() {
        if (status / 100 == 2) {
            return parseJson();
        }
        String message = parseJson().path("error").asString(body) + " (HTTP " + status + ")";
        throw status == 400 || status == 404 || status == 413
                ? new InvalidInputException(message)
                : new OperationFailedException(message);
    }
}
