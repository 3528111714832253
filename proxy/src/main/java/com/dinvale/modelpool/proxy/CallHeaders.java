package com.dinvale.modelpool.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.HeaderValues;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.client.routing.GatewayRequest;
import com.dinvale.modelpool.client.routing.WireHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What the proxy reads from a request's headers. Immutable, so the calls of a connection that repeat them share it. */
final class CallHeaders {
    static final AsciiString GRPC_INFER_PATH = AsciiString.cached("/inference.GRPCInferenceService/ModelInfer");

    private static final AsciiString GRPC_ENCODING = AsciiString.cached("grpc-encoding");
    private static final AsciiString JSON_LENGTH = AsciiString.cached("inference-header-content-length");
    private static final Pattern ZERO = Pattern.compile("\\+?0+");
    private static final Pattern REST_INFER_PATH =
            Pattern.compile("/v2/models/([^/?]+)(?:/versions/[^/?]*)?/infer/?(?:\\?.*)?");

    private static final Pattern DESCRIPTION_PATH =
            Pattern.compile("/inference[.]GRPCInferenceService/Model(?:Metadata|Config)"
                    + "|/v2/models/[^/?]+(?:/versions/[^/?]*)?(?:/config)?/?(?:\\?.*)?");

    /** What HTTP/2 counts for each header beside its text. */
    private static final int HEADER_OVERHEAD_BYTES = 32;

    final Http2Headers source;
    final AsciiString method;
    final AsciiString path;
    final boolean grpc;
    final boolean grpcInference;

    /** The names and values that a gateway gets. */
    final List<AsciiString> fields = new ArrayList<>();

    final int headerBytes;
    final long timeoutNanos;
    final long announcedBytes;
    final @Nullable CharSequence encoding;

    /** The model of a REST inference request; otherwise empty. */
    final String restModelName;

    /** Why the request is invalid. */
    final @Nullable String error;

    /** {@code previous} belongs to an earlier request of the connection. */
    CallHeaders(Http2Headers source, @Nullable CallHeaders previous) {
        this.source = source;
        method = AsciiString.of(Objects.requireNonNullElse(source.method(), "GET"));
        path = AsciiString.of(Objects.requireNonNullElse(source.path(), "/"));
        grpc = AsciiString.of(source.get(HttpHeaderNames.CONTENT_TYPE, AsciiString.EMPTY_STRING))
                .startsWith(LocalReplies.GRPC_CONTENT_TYPE);
        grpcInference = grpc && path.equals(GRPC_INFER_PATH);
        announcedBytes = source.getLong(HttpHeaderNames.CONTENT_LENGTH, 0);
        encoding = source.get(grpc ? GRPC_ENCODING : HttpHeaderNames.CONTENT_ENCODING);
        int byteCount = 0;
        for (Map.Entry<CharSequence, CharSequence> header : source) {
            AsciiString name = AsciiString.of(header.getKey());
            byteCount += name.length() + header.getValue().length() + HEADER_OVERHEAD_BYTES;
            if (name.byteAt(0) != ':' && !name.equals(WireHeaders.TIMEOUT) && !name.equals(HttpHeaderNames.EXPECT)) {
                fields.add(name);
                fields.add(AsciiString.of(header.getValue()));
            }
        }
        headerBytes = byteCount;
        long parsedNanos = GatewayRequest.NO_TIMEOUT;
        String modelName = "";
        String cause = null;
        try {
            parsedNanos = HeaderValues.parseTimeoutNanos(source.get(WireHeaders.TIMEOUT));
            modelName = grpc ? "" : findModelName(path, previous);
        } catch (InvalidInputException | IllegalArgumentException e) {
            cause = String.valueOf(e.getMessage());
        }
        timeoutNanos = parsedNanos;
        restModelName = modelName;
        error = cause;
    }

    private static String findModelName(AsciiString path, @Nullable CallHeaders previous) {
        if (previous != null && !previous.restModelName.isEmpty() && previous.path.equals(path)) {
            return previous.restModelName;
        }
        Matcher matcher = REST_INFER_PATH.matcher(path);
        return matcher.matches() ? URLDecoder.decode(matcher.group(1), UTF_8) : "";
    }

    /** Whether the call asks for a model's tensors, for which a gateway may have to wait until a replica has loaded. */
    boolean awaitsLoad() {
        return !grpcInference
                && restModelName.isEmpty()
                && DESCRIPTION_PATH.matcher(path).matches();
    }

    boolean hasBearerKey() {
        return !HeaderValues.parseBearerKey(source.get(HttpHeaderNames.AUTHORIZATION, ""))
                .isEmpty();
    }

    /** Without a JSON part, the body is a tensor. A JSON part ends with its object, or the gateway refuses it. */
    boolean hasJsonPart() {
        CharSequence jsonLength = source.get(JSON_LENGTH);
        return jsonLength == null || !ZERO.matcher(jsonLength).matches();
    }
}
