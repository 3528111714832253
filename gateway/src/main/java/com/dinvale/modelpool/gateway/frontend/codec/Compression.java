package com.dinvale.modelpool.gateway.frontend.codec;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.IterativeGzipStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/** The values of {@code Content-Encoding} and {@code grpc-encoding}. */
public enum Compression {
    IDENTITY,
    GZIP,
    /** With the zlib wrapper. */
    DEFLATE;

    public static final String ACCEPTED_NAMES = "gzip,deflate";

    private static final int COPY_BYTES = 16 << 10;

    /** Returns null for an unknown {@code name}. */
    public static @Nullable Compression findByName(@Nullable CharSequence name) {
        return switch (name == null ? "" : name.toString().toLowerCase(Locale.ROOT)) {
            case "", "identity" -> IDENTITY;
            case "gzip", "x-gzip" -> GZIP;
            case "deflate" -> DEFLATE;
            default -> null;
        };
    }

    public static String describeUnknownName(@Nullable CharSequence name) {
        return "encoding '" + name + "' is not gzip, deflate or identity";
    }

    /** Appends the decompressed {@code source} to {@code target}. Returns false if it has more than {@code maxBytes}. */
    public boolean inflate(ByteBuf source, ByteBuf target, int maxBytes) {
        InputStream compressed = new ByteBufInputStream(source.duplicate());
        try (InputStream input =
                this == GZIP ? new IterativeGzipStream(compressed, 4096) : new InflaterInputStream(compressed)) {
            byte[] chunk = new byte[Math.min(COPY_BYTES, maxBytes)];
            for (int remaining = maxBytes; remaining > 0; ) {
                int byteCount = input.read(chunk, 0, Math.min(chunk.length, remaining));
                if (byteCount < 0) {
                    return true;
                }
                target.writeBytes(chunk, 0, byteCount);
                remaining -= byteCount;
            }
            return input.read() < 0;
        } catch (IOException e) {
            throw new InvalidInputException(
                    "the body is not valid " + name().toLowerCase(Locale.ROOT) + " data: "
                            + ErrorMessages.describeError(e),
                    e);
        }
    }
}
