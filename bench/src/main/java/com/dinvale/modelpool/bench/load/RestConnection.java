package com.dinvale.modelpool.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.bench.Json;
import com.dinvale.modelpool.bench.history.ReplyCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * An HTTP/1.1 connection that carries one JSON inference request at a time. A reply may arrive before the body is sent; the
 * rest then follows, so that the connection stays usable.
 */
final class RestConnection extends Connection {
    private static final int MAX_REPLY_BYTES = 1 << 20;
    private static final byte[] BODY_END = "\"]}]}".getBytes(US_ASCII);

    private final String fixedHeaders;
    private @Nullable Call call;
    private ByteBuf unsent = Unpooled.EMPTY_BUFFER;

    RestConnection(NettySender.Pool pool, EventLoop loop, Address address, @Nullable String authorization) {
        super(pool, loop);
        fixedHeaders = "/infer HTTP/1.1\r\nHost: " + address
                + (authorization == null ? "" : "\r\nAuthorization: " + authorization)
                + "\r\nContent-Type: application/json\r\nContent-Length: ";
    }

    @Override
    void addHandlers(ChannelPipeline pipeline) {
        pipeline.addLast(new HttpResponseDecoder(), new HttpObjectAggregator(MAX_REPLY_BYTES), this);
    }

    @Override
    int countFreeStreams() {
        return isIdle() && !unsent.isReadable() ? 1 : 0;
    }

    @Override
    boolean isIdle() {
        return call == null;
    }

    @Override
    Collection<Call> removeCalls() {
        List<Call> calls = call == null ? List.of() : List.of(call);
        call = null;
        return calls;
    }

    @Override
    void writeCall(Call newCall) {
        call = newCall;
        newCall.canceller = () -> {
            call = null;
            retire();
        };
        // Model names, ids and payloads contain nothing that needs escaping.
        ByteBuf payload = newCall.service.createPayload(newCall);
        String bodyStart = "{\"id\":\"" + newCall.requestId
                + "\",\"inputs\":[{\"name\":\"input\",\"datatype\":\"BYTES\",\"shape\":[1],\"data\":[\"";
        String head = "POST /v2/models/" + newCall.modelName + fixedHeaders
                + (bodyStart.length() + payload.readableBytes() + BODY_END.length)
                + (newCall.tenant > 0 ? "\r\n" + TENANT_HEADER + ": " + newCall.formatTenant() : "") + "\r\n\r\n"
                + bodyStart;
        unsent = Unpooled.wrappedBuffer(
                Unpooled.wrappedBuffer(head.getBytes(US_ASCII)), payload, Unpooled.wrappedBuffer(BODY_END));
        scheduleFlush();
    }

    @Override
    boolean writeBodies(int maxBytes) {
        int length = Math.min(maxBytes, unsent.readableBytes());
        if (length > 0) {
            getOutput(length).writeBytes(unsent, length);
            if (countFreeStreams() > 0) {
                releaseStream();
            }
        }
        return unsent.isReadable();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        FullHttpResponse response = (FullHttpResponse) message;
        try {
            Call answered = call;
            if (response.decoderResult().isFailure()) {
                context.close();
            } else if (answered != null) {
                call = null;
                if (HttpUtil.isKeepAlive(response)) {
                    releaseStream();
                } else {
                    retire();
                }
                completeCall(answered, response);
            } else if (HttpUtil.isKeepAlive(response) && context.channel().isActive()) {
                recordDuplicate();
            }
        } finally {
            response.release();
        }
    }

    private static void completeCall(Call answered, FullHttpResponse response) {
        HttpHeaders headers = response.headers();
        if (response.status().code() != 200) {
            answered.complete(classifyFailure(
                    response.status().code(),
                    Reason::getHttpStatus,
                    headers.get(OUTCOME_HEADER),
                    headers.get(REASON_HEADER),
                    headers.contains(HttpHeaderNames.RETRY_AFTER)));
            return;
        }
        try {
            JsonNode body = Json.MAPPER.readTree(ByteBufUtil.getBytes(response.content()));
            boolean sameId = body.path("id").asString(answered.requestId).equals(answered.requestId);
            answered.recordTimes(name -> body.path("parameters").path(name).asLong(0));
            answered.service.completeWithAnswer(
                    answered,
                    body.path("model_version").asString(""),
                    sameId ? body.path("outputs").path(0).path("data").path(0).asString("") : "");
        } catch (JacksonException e) {
            answered.complete(ReplyCode.MALFORMED_REPLY);
        }
    }
}
