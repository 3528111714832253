package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A bad request for which HTTP has a more specific status than 400, with the header that names what is allowed. */
final class HttpStatusException extends InvalidInputException {
    final int status;
    final List<String> headers;

    private HttpStatusException(int status, List<String> headers, String message) {
        super(message);
        this.status = status;
        this.headers = headers;
    }

    static HttpStatusException createMethodNotAllowed(String allowedMethods, String message) {
        return new HttpStatusException(405, List.of("Allow", allowedMethods), message);
    }

    static HttpStatusException createUriTooLong(int length, int maxLength) {
        return new HttpStatusException(
                414, List.of(), "the path has " + length + " characters; the limit is " + maxLength);
    }

    static HttpStatusException createUnsupportedEncoding(@Nullable CharSequence name) {
        return new HttpStatusException(
                415, List.of("Accept-Encoding", Compression.ACCEPTED_NAMES), Compression.describeUnknownName(name));
    }
}
