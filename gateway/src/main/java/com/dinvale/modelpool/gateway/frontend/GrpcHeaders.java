package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.HeaderValues;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import com.dinvale.modelpool.transport.http.Http2Exchange;
import com.dinvale.modelpool.transport.http.ServerExchange;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Parses and creates the headers and trailers of gRPC. Confined to one event loop. */
final class GrpcHeaders {
    /** The compression flag and the length that precede each message. */
    static final int PREFIX_BYTES = 5;

    static final AsciiString TIMEOUT = AsciiString.cached("grpc-timeout");
    static final AsciiString ENCODING = AsciiString.cached("grpc-encoding");
    private static final AsciiString PUSHBACK = AsciiString.cached("grpc-retry-pushback-ms");
    static final AsciiString CONTENT_TYPE = AsciiString.cached("application/grpc");
    private static final AsciiString ACCEPT_ENCODING = AsciiString.cached("grpc-accept-encoding");
    private static final AsciiString ACCEPTED_ENCODINGS = AsciiString.cached(Compression.ACCEPTED_NAMES);
    private static final AsciiString STATUS = AsciiString.cached("grpc-status");
    private static final AsciiString MESSAGE = AsciiString.cached("grpc-message");
    private static final AsciiString OK = HttpResponseStatus.OK.codeAsText();

    static final Http2Headers RESPONSE = ReadOnlyHttp2Headers.serverHeaders(
            false, OK, HttpHeaderNames.CONTENT_TYPE, CONTENT_TYPE, ACCEPT_ENCODING, ACCEPTED_ENCODINGS);
    static final Http2Headers SUCCESS = ReadOnlyHttp2Headers.trailers(false, STATUS, AsciiString.cached("0"));

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record EncodedFailure(Failure failure, AsciiString[] fields) {}

    /** A flood repeats one refusal, so the last one of each reason is kept in encoded form. */
    private final Map<Reason, EncodedFailure> lastFailures = new EnumMap<>(Reason.class);

    static Http2Headers createUnimplemented(String message) {
        return ReadOnlyHttp2Headers.serverHeaders(
                false,
                OK,
                HttpHeaderNames.CONTENT_TYPE,
                CONTENT_TYPE,
                ACCEPT_ENCODING,
                ACCEPTED_ENCODINGS,
                STATUS,
                AsciiString.of("12"),
                AsciiString.of(Outcome.OUTCOME_HEADER),
                AsciiString.of(Outcome.INVALID.getHeaderValue()),
                AsciiString.of(Outcome.REASON_HEADER),
                AsciiString.of(Reason.BAD_REQUEST.name()),
                MESSAGE,
                AsciiString.of(HeaderValues.encodeText(message)));
    }

    void writeFailure(ServerExchange exchange, Failure failure, RequestTrace trace) {
        boolean headersSent = exchange instanceof Http2Exchange stream && stream.isHeadersSent();
        exchange.writeReply(createFailure(failure, trace, headersSent), Unpooled.EMPTY_BUFFER, null);
    }

    /** Creates trailers; if {@code headersSent} is false, they also have the fields of the response headers. */
    private Http2Headers createFailure(Failure failure, RequestTrace trace, boolean headersSent) {
        EncodedFailure last = lastFailures.get(failure.reason());
        if (last == null
                || !last.failure().message().equals(failure.message())
                || last.failure().degraded() != failure.degraded()
                || !last.failure().fallback().equals(failure.fallback())) {
            last = new EncodedFailure(failure, encodeFailure(failure));
            lastFailures.put(failure.reason(), last);
        }
        AsciiString[] fields = last.fields();
        if (failure.reason().getOutcome() == Outcome.OVERLOAD) {
            fields = fields.clone();
            fields[fields.length - 1] = new AsciiString(Integer.toString(failure.retryAfterMillis()));
        }
        List<String> traceHeaders = trace.listHeaders();
        if (!traceHeaders.isEmpty()) {
            fields = Stream.concat(Arrays.stream(fields), traceHeaders.stream().map(AsciiString::of))
                    .toArray(AsciiString[]::new);
        }
        return headersSent
                ? ReadOnlyHttp2Headers.trailers(false, fields)
                : ReadOnlyHttp2Headers.serverHeaders(false, OK, fields);
    }

    private static AsciiString[] encodeFailure(Failure failure) {
        Reason reason = failure.reason();
        List<CharSequence> fields = new ArrayList<>(List.of(
                HttpHeaderNames.CONTENT_TYPE,
                CONTENT_TYPE,
                STATUS,
                Integer.toString(reason.getGrpcStatus()),
                MESSAGE,
                HeaderValues.encodeText(failure.message()),
                Outcome.OUTCOME_HEADER,
                reason.getOutcome().getHeaderValue(),
                Outcome.REASON_HEADER,
                reason.name()));
        if (!failure.fallback().isEmpty()) {
            fields.addAll(List.of(Outcome.FALLBACK_HEADER, HeaderValues.encodeText(failure.fallback())));
        }
        if (failure.degraded()) {
            fields.addAll(List.of(Outcome.DEGRADED_HEADER, "1"));
        }
        if (reason.getOutcome() == Outcome.OVERLOAD) {
            fields.addAll(List.of(PUSHBACK, ""));
        }
        return fields.stream().map(AsciiString::of).toArray(AsciiString[]::new);
    }
}
