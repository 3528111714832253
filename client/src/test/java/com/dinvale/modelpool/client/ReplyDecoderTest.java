package com.dinvale.modelpool.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.client.routing.GatewayResponse;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplyDecoderTest {
    @Test
    void completesTheReplyIfItsResultDoesNotFitTheHeap() {
        Http2Headers headers = new DefaultHttp2Headers() {
            @Override
            public boolean contains(CharSequence name, CharSequence value) {
                throw new InternalError("stands for OutOfMemoryError, which ends a test run");
            }
        };
        CompletableFuture<InferenceReply> reply = new CompletableFuture<>();
        new ReplyDecoder(null, "model", reply).onResponse(new GatewayResponse(headers, Unpooled.EMPTY_BUFFER, null));
        assertThat(reply).isCompletedExceptionally();
    }
}
