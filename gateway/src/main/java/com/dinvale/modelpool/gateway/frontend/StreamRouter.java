package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import com.dinvale.modelpool.gateway.frontend.codec.JsonCodec;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Starts the call that the headers of a new HTTP/2 stream ask for: REST below {@code /v2}, and otherwise gRPC. */
final class StreamRouter {
    private static final AsciiString INFER_PATH = AsciiString.cached(GrpcMethod.SERVICE_PATH + "ModelInfer");
    private static final AsciiString REST_PREFIX = AsciiString.cached("/v2");
    private static final List<HttpMethod> REST_METHODS = List.of(HttpMethod.POST, HttpMethod.GET, HttpMethod.HEAD);
    /** Bounds the model name that a stream holds before it has a reservation. */
    private static final int MAX_REST_PATH_LENGTH = 512;

    /** Beyond this many streams on all connections, each connection still gets {@link #GUARANTEED_STREAMS}. */
    private static final int MAX_STREAMS = 32768;

    private static final int GUARANTEED_STREAMS = 16;
    /** Bounds the heap that the guaranteed streams take. */
    private static final int MAX_STREAMS_WITH_GUARANTEED = 2 * MAX_STREAMS;

    private final Http2ServerConnection connection;
    private final FrontendState state;
    private final RestApi restApi;

    StreamRouter(Http2ServerConnection connection, RestApi restApi) {
        this.connection = connection;
        this.restApi = restApi;
        state = connection.getClient().state;
    }

    void startCall(Http2Stream stream, Http2Headers headers) {
        AsciiString path = AsciiString.of(Objects.requireNonNullElse(headers.path(), AsciiString.EMPTY_STRING));
        boolean rest = path.startsWith(REST_PREFIX);
        CharSequence contentType = headers.get(HttpHeaderNames.CONTENT_TYPE);
        if (!rest && (contentType == null || !AsciiString.of(contentType).startsWith(GrpcHeaders.CONTENT_TYPE))) {
            writeHeadersOnly(
                    stream,
                    ReadOnlyHttp2Headers.serverHeaders(false, HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE.codeAsText()));
            return;
        }
        int streamLimit = connection.connection().numActiveStreams() > GUARANTEED_STREAMS
                ? MAX_STREAMS
                : MAX_STREAMS_WITH_GUARANTEED;
        if (state.openStreamCount.get() > streamLimit) {
            state.bufferRefusalCount.increment();
            connection.getClient().recordRefusalRead(true);
            Failure refusal =
                    state.createFailure(Reason.NO_CAPACITY, "", "this gateway has " + streamLimit + " open streams");
            if (rest) {
                connection.writeRestFailure(stream, refusal);
            } else {
                connection.writeGrpcFailure(stream, refusal);
            }
            return;
        }
        try {
            if (rest) {
                startRestCall(stream, path, headers);
            } else {
                startGrpcCall(stream, path, headers);
            }
        } catch (InvalidInputException e) {
            if (rest || e instanceof HttpStatusException) {
                connection.writeRestFailure(stream, restApi.encodeInvalidRequest(e));
            } else {
                connection.writeGrpcFailure(stream, state.recordInvalidRequest(e));
            }
        }
    }

    private void startGrpcCall(Http2Stream stream, AsciiString path, Http2Headers headers) {
        if (!HttpMethod.POST.asciiName().contentEquals(headers.method())) {
            throw HttpStatusException.createMethodNotAllowed("POST", "gRPC takes POST");
        }
        CharSequence encodingName = headers.get(GrpcHeaders.ENCODING);
        Compression encoding = Compression.findByName(encodingName);
        if (encoding == null) {
            writeHeadersOnly(stream, GrpcHeaders.createUnimplemented(Compression.describeUnknownName(encodingName)));
            return;
        }
        RequestHeaders parsed = RequestHeaders.parseHttp2(headers);
        if (INFER_PATH.equals(path)) {
            connection.setCall(stream, new GrpcCall(connection, stream, parsed, encoding));
            return;
        }
        GrpcMethod method = GrpcMethod.findByPath(path.toString());
        if (method == null) {
            writeHeadersOnly(
                    stream,
                    GrpcHeaders.createUnimplemented("method " + path + " is not part of the Open Inference Protocol"));
        } else {
            connection.setCall(stream, new GrpcMetadataCall(connection, stream, method, parsed.clientKey(), encoding));
        }
    }

    private void startRestCall(Http2Stream stream, AsciiString path, Http2Headers headers) {
        if (path.length() > MAX_REST_PATH_LENGTH) {
            throw HttpStatusException.createUriTooLong(path.length(), MAX_REST_PATH_LENGTH);
        }
        HttpMethod method = parseMethod(headers.method());
        RequestHeaders parsed = RequestHeaders.parseHttp2(headers);
        JsonCodec codec = restApi.createCodec(method, path.toString(), headers.get(RestApi.JSON_LENGTH_NAME));
        if (codec == null) {
            var call = new Http2RestMetadataCall(connection, stream, method.equals(HttpMethod.HEAD));
            connection.setCall(stream, call);
            restApi.answerRequest(method, path.toString(), parsed.clientKey(), call::writeReply);
            return;
        }
        Compression compression = RestApi.parseContentEncoding(headers.get(HttpHeaderNames.CONTENT_ENCODING));
        long bodyBytes = headers.getLong(HttpHeaderNames.CONTENT_LENGTH, RequestBody.UNKNOWN_LENGTH);
        var call = new Http2RestCall(connection, stream, codec, parsed);
        connection.setCall(stream, call);
        if (bodyBytes >= 0) {
            call.upload.setLength(bodyBytes);
        }
        call.startBody(bodyBytes < 0 ? RequestBody.UNKNOWN_LENGTH : bodyBytes, compression);
    }

    private static HttpMethod parseMethod(@Nullable CharSequence name) {
        for (HttpMethod method : REST_METHODS) {
            if (method.asciiName().contentEquals(name)) {
                return method;
            }
        }
        throw HttpStatusException.createMethodNotAllowed("POST, GET, HEAD", "the method is not one of " + REST_METHODS);
    }

    private void writeHeadersOnly(Http2Stream stream, Http2Headers headers) {
        connection.writeReply(stream, headers, Unpooled.EMPTY_BUFFER, null);
    }
}
