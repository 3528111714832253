package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import com.dinvale.modelpool.http2.Http2Endpoint;
import com.dinvale.modelpool.transport.http.Http1ServerConnection;
import com.dinvale.modelpool.transport.http.Http2Exchange;
import com.dinvale.modelpool.transport.http.Http2ServerConnection;
import com.dinvale.modelpool.transport.http.HttpHandler;
import com.dinvale.modelpool.transport.http.HttpHead;
import com.dinvale.modelpool.transport.http.HttpService;
import com.dinvale.modelpool.transport.http.InferenceStream;
import com.dinvale.modelpool.transport.http.ServerConnection;
import com.dinvale.modelpool.transport.http.ServerExchange;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Starts the calls of one connection: REST on HTTP/1.1, and on HTTP/2 REST below {@code /v2} and otherwise gRPC. */
final class FrontendService implements HttpService {
    /** No request header is forwarded or written back unencoded, so checking each character would protect nothing. */
    private static final Http2Endpoint.Settings HTTP2_SETTINGS = new Http2Endpoint.Settings(
            Http2ServerConnection.MAX_STREAMS, Http2CodecUtil.DEFAULT_WINDOW_SIZE, 8192, /* validatesHeaders= */ false);

    private static final Http2Headers UNSUPPORTED_MEDIA_TYPE = RestReplies.encodeFailure(
                    Failure.createInvalid(Reason.BAD_REQUEST, ""),
                    HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE.code(),
                    List.of())
            .headers;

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

    /** No other connection can take the last fifth of these. */
    private static final int MAX_STREAMS_WITH_CRITICAL = MAX_STREAMS_WITH_GUARANTEED / 4 * 5;

    /** Beyond this many streams, one that is refused at a limit does not wait for the end of its upload. */
    private static final int MAX_LINGERING_STREAMS = MAX_STREAMS / 2 * 3;

    /**
     * Up to this many streams, the key of a {@code ModelInfer} call is checked at its first bytes, so that a denial names its
     * model. Beyond, it is checked at the headers, which bounds the streams that callers without a key can hold.
     */
    private static final int MAX_UNCHECKED_STREAMS = MAX_STREAMS / 4;

    private static final int CRITICAL_FIRST_WINDOW_BYTES = 256 << 10;

    /** Enough to name a model. It is all that a refused upload costs its sender and this gateway. */
    private static final int OVERLOAD_FIRST_WINDOW_BYTES = 2 << 10;

    private static final long REFUSAL_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ServerConnection connection;
    private final ClientConnection client;
    private final FrontendState state;
    private final RestApi restApi;
    private long refusalMemoryEndNanos = System.nanoTime() - REFUSAL_MEMORY_NANOS;

    /** {@code endpoints} gets the requests that are not for a model or for server metadata, without their headers. */
    static void install(AcceptedConnection accepted, HttpHandler endpoints, boolean http2) {
        new FrontendService(accepted, endpoints, http2).connection.install();
    }

    private FrontendService(AcceptedConnection accepted, HttpHandler endpoints, boolean http2) {
        state = accepted.state();
        connection = http2
                ? new Http2ServerConnection(accepted.channel(), this, HTTP2_SETTINGS, state.openStreamCount)
                : new Http1ServerConnection(accepted.channel(), this, Http1ServerConnection.MAX_LINE_BYTES);
        client = new ClientConnection(accepted, connection, http2);
        restApi = new RestApi(client, endpoints);
    }

    @Override
    public void execute(Runnable task) {
        client.execute(task);
    }

    @Override
    public void scheduleRead(Runnable task) {
        client.scheduleRead(task);
    }

    @Override
    public void setBlocked(boolean blocked) {
        client.setBlocked(blocked);
    }

    @Override
    public void onDataDiscarded() {
        client.recordRefusalRead(true);
    }

    @Override
    public void onCallCancelled() {
        client.recordRefusalRead(true);
    }

    @Override
    public void runAfterCancellations(Runnable task) {
        client.runAfterBackendEvents(task);
    }

    @Override
    public void onReadComplete() {
        if (connection instanceof Http2ServerConnection http2) {
            http2.setFirstWindow(selectFirstWindowBytes());
        }
        client.finishRead();
    }

    /** The round trip for a window saves the upload of a refused body, so it is skipped while there are no refusals. */
    private int selectFirstWindowBytes() {
        long nowNanos = client.arrivalTimes.getArrivalNanos();
        if (client.overloaded) {
            refusalMemoryEndNanos = nowNanos + REFUSAL_MEMORY_NANOS;
        }
        boolean refusing = nowNanos - refusalMemoryEndNanos <= 0;
        if (refusing && client.hasBulkUploads()) {
            return OVERLOAD_FIRST_WINDOW_BYTES;
        }
        return client.hasCriticalUploads() && !refusing
                ? CRITICAL_FIRST_WINDOW_BYTES
                : HTTP2_SETTINGS.streamWindowBytes();
    }

    @Override
    public void onWritten() {
        client.moveIfNeeded();
    }

    @Override
    public void refuseMalformed(ServerExchange exchange, int status, Failure failure) {
        state.invalidRequestCount.increment();
        MetadataReservation.writeFailure(client, exchange, RestReplies.encodeFailure(failure, status, List.of()));
    }

    @Override
    public void startRequest(ServerExchange exchange, HttpHead head) {
        try {
            if (exchange instanceof Http2Exchange stream) {
                startStream(stream, head);
            } else {
                restApi.startCall(exchange, head);
            }
        } catch (InvalidInputException e) {
            MetadataReservation.writeFailure(client, exchange, restApi.encodeInvalidRequest(e));
        }
    }

    private void startStream(Http2Exchange exchange, HttpHead head) {
        AsciiString path = AsciiString.of(head.getTarget());
        boolean rest = path.startsWith(REST_PREFIX);
        CharSequence contentType = head.findHeader(HttpHeaderNames.CONTENT_TYPE);
        if (!rest && (contentType == null || !AsciiString.of(contentType).startsWith(GrpcHeaders.CONTENT_TYPE))) {
            writeHeadersOnly(exchange, UNSUPPORTED_MEDIA_TYPE);
            return;
        }
        int streamLimit = client.isRecentlyCritical()
                ? MAX_STREAMS_WITH_CRITICAL
                : exchange.getConnection().countHeldStreams() > GUARANTEED_STREAMS
                        ? MAX_STREAMS
                        : MAX_STREAMS_WITH_GUARANTEED;
        if (exchange.getConnection().countServerStreams() > streamLimit) {
            state.bufferRefusalCount.increment();
            client.recordRefusalRead(true);
            Failure refusal =
                    state.createFailure(Reason.NO_CAPACITY, "", "this gateway has " + streamLimit + " open streams");
            if (rest) {
                MetadataReservation.writeFailure(
                        client, exchange, client.getLoop().restReplies.encodeFailure(refusal));
            } else {
                client.getLoop().grpcHeaders.writeFailure(exchange, refusal, RequestTrace.NONE);
            }
            if (exchange.getConnection().countServerStreams() > MAX_LINGERING_STREAMS) {
                exchange.closeIfReplied();
            }
        } else if (rest) {
            checkRestStream(path, head.getMethod());
            restApi.startCall(exchange, head);
        } else if (HttpMethod.POST.asciiName().contentEquals(head.getMethod())) {
            startGrpcCall(exchange, path, head);
        } else {
            throw HttpStatusException.createMethodNotAllowed("POST", "gRPC takes POST");
        }
    }

    private static void checkRestStream(AsciiString path, CharSequence methodName) {
        if (path.length() > MAX_REST_PATH_LENGTH) {
            throw HttpStatusException.createUriTooLong(path.length(), MAX_REST_PATH_LENGTH);
        }
        for (HttpMethod method : REST_METHODS) {
            if (method.asciiName().contentEquals(methodName)) {
                return;
            }
        }
        throw HttpStatusException.createMethodNotAllowed("POST, GET, HEAD", "the method is not one of " + REST_METHODS);
    }

    private void startGrpcCall(Http2Exchange exchange, AsciiString path, HttpHead head) {
        CharSequence encodingName = head.findHeader(GrpcHeaders.ENCODING);
        Compression encoding = Compression.findByName(encodingName);
        if (encoding == null) {
            writeHeadersOnly(exchange, GrpcHeaders.createUnimplemented(Compression.describeUnknownName(encodingName)));
            return;
        }
        RequestHeaders headers;
        try {
            headers = RequestHeaders.parseHead(head);
        } catch (InvalidInputException e) {
            client.getLoop().grpcHeaders.writeFailure(exchange, state.recordInvalidRequest(e), RequestTrace.NONE);
            return;
        }
        if (INFER_PATH.equals(path)) {
            if (exchange.getConnection().countServerStreams() <= MAX_UNCHECKED_STREAMS
                    || !DeniedGrpcCall.denyIfUnauthorized(client, exchange, headers)) {
                exchange.setListener(new GrpcCall(client, exchange, headers, encoding));
            }
            return;
        }
        if (InferenceStream.PATH.equals(path)) {
            if (!DeniedGrpcCall.denyIfUnauthorized(client, exchange, headers)) {
                GrpcStream.startStream(client, exchange, headers, encoding);
            }
            return;
        }
        GrpcMethod method = GrpcMethod.findByPath(path.toString());
        if (method == null) {
            writeHeadersOnly(
                    exchange,
                    GrpcHeaders.createUnimplemented("method " + path + " is not part of the Open Inference Protocol"));
        } else {
            new GrpcMetadataCall(client, exchange, method, headers.clientKey(), encoding).start();
        }
    }

    private static void writeHeadersOnly(ServerExchange exchange, Http2Headers headers) {
        exchange.writeReply(headers, Unpooled.EMPTY_BUFFER, null);
    }
}
