package com.dinvale.modelpool.transport.http;

import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.concurrent.CompletableFuture;

/** A response whose content is only the first chunk of its body. A gateway's REST port sends the others on demand. */
public final class StreamedResponse extends DefaultFullHttpResponse {
    /** The further chunks of a body. */
    public interface ChunkSource {
        /** Completes with an empty array at the end. Is called again only after its result has completed. */
        CompletableFuture<byte[]> readChunk();
    }

    private final ChunkSource chunks;

    /** Takes ownership of {@code start}. */
    public StreamedResponse(FullHttpResponse start, ChunkSource chunks) {
        super(start.protocolVersion(), start.status(), start.content(), start.headers(), start.trailingHeaders());
        this.chunks = chunks;
    }

    public ChunkSource getChunks() {
        return chunks;
    }
}
