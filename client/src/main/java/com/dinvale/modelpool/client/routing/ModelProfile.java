package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.api.HeaderValues;
import com.dinvale.modelpool.api.Outcome;
import io.netty.handler.codec.http2.Http2Headers;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What a caller must know of a model's policy to act without a gateway. */
record ModelProfile(boolean isKnown, boolean critical, long deadlineNanos, String fallback) {
    /** The defaults of the pool file, which apply until a gateway has described the model. */
    static final ModelProfile UNKNOWN =
            new ModelProfile(false, false, Duration.ofSeconds(10).toNanos(), "");

    /** Reads the headers of a reply about a model's readiness. Returns null if they do not describe it. */
    static @Nullable ModelProfile findProfile(Http2Headers headers) {
        Long deadlineMicros = headers.getLong("modelpool-deadline-us");
        return deadlineMicros == null
                ? null
                : new ModelProfile(
                        true,
                        headers.contains("modelpool-priority", "critical"),
                        TimeUnit.MICROSECONDS.toNanos(deadlineMicros),
                        HeaderValues.decodeText(headers.get(Outcome.FALLBACK_HEADER)));
    }
}
