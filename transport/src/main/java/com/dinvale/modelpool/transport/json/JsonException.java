package com.dinvale.modelpool.transport.json;

import com.dinvale.modelpool.api.InvalidInputException;

/** A text that is not JSON, or that exceeds a limit of the {@link JsonReader}. */
public final class JsonException extends InvalidInputException {
    private final boolean exceedsLimit;

    JsonException(String message, boolean exceedsLimit) {
        super(message);
        this.exceedsLimit = exceedsLimit;
    }

    public boolean exceedsLimit() {
        return exceedsLimit;
    }
}
