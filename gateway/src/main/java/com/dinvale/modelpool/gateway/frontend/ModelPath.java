package com.dinvale.modelpool.gateway.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import java.net.URLDecoder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A REST path below {@code /v2/models/}.
 *
 * @param action "infer", "ready", "config", "stats", or empty for metadata
 */
record ModelPath(String modelName, String version, String action) {
    private static final Pattern PATH =
            Pattern.compile("/v2/models/([^/?]+)(?:/versions/([^/?]*))?(?:/(infer|ready|config|stats))?/?(?:\\?.*)?");

    /** Returns null if {@code uri} is not a path of a model. */
    static @Nullable ModelPath parseUri(String uri) {
        Matcher matcher = PATH.matcher(uri);
        return matcher.matches()
                ? new ModelPath(
                        decodeSegment(matcher.group(1)),
                        decodeSegment(matcher.group(2)),
                        decodeSegment(matcher.group(3)))
                : null;
    }

    private static String decodeSegment(@Nullable String segment) {
        try {
            return segment == null ? "" : URLDecoder.decode(segment, UTF_8);
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("path segment '" + segment + "' has an invalid percent escape", e);
        }
    }
}
