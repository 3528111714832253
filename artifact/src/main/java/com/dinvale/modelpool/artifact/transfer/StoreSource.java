package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.artifact.StoreErrors;
import com.dinvale.modelpool.artifact.store.StoreEndpoint;
import com.dinvale.modelpool.artifact.store.StoreRoutes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.*;
import io.netty.handler.codec.http.*;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One HTTP connection to the store, with one range request at a time. */
final class StoreSource extends ChunkSource {
    private static final int MIN_REQUEST_CHUNKS = 2;
    private static final int MAX_ERROR_BYTES = 4096;
    /** After this long without a reply on a reused connection, a new one finds out whether the store is still there. */
    private static final long REUSE_TIMEOUT_MILLIS = 1000;

    final StoreSelector.Store store;
    private final StoreEndpoint endpoint;
    private final URI contentUrl;
    /** Null if another source reads the manifest. */
    private final @Nullable URI manifestUrl;
    /** Null while the response in progress is the manifest. */
    private @Nullable ChunkManifest manifest;

    private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
    private boolean awaitingReply = true;
    /** The request whose response has not ended; null if there is none. */
    private @Nullable FullHttpRequest openRequest;
    /** The connection comes from an earlier fetch, and nothing has arrived on it since. */
    private boolean unconfirmed;

    private boolean keepAlive = true;
    private long receivedBytes;
    private int nextIndex;
    private int endIndex;

    StoreSource(Listener listener, StoreSelector.Store store, String digest, boolean readsManifest, int generation) {
        super(listener, generation);
        this.store = store;
        endpoint = store.endpoint;
        contentUrl = endpoint.getContentUrl(digest);
        manifestUrl = readsManifest ? endpoint.getManifestUrl(digest) : null;
    }

    boolean isReadingManifest() {
        return manifestUrl != null;
    }

    void connect() {
        Channel idle = store.idleConnections.takeChannel();
        if (idle == null) {
            openConnection();
            return;
        }
        unconfirmed = true;
        channel = idle;
        idle.pipeline().addLast(new ResponseHandler());
        // As with a new connection, the listener is not called during the call.
        idle.eventLoop().execute(() -> {
            if (!isClosed() && idle.equals(channel)) {
                onConnected(idle);
            }
        });
    }

    /** Repeats the open request on a new connection, because the store may have closed or lost the reused one. */
    private void replaceConnection(Channel reused) {
        unconfirmed = false;
        channel = null;
        awaitingReply = true;
        reused.close();
        openConnection();
    }

    private void openConnection() {
        watchConnection(endpoint.connect(
                contentUrl,
                opened -> opened.pipeline()
                        .addLast(
                                new HttpClientCodec(new HttpDecoderConfig().setMaxChunkSize(1 << 20), false, false),
                                new ResponseHandler())));
    }

    @Override
    void onConnected(Channel connected) {
        if (openRequest != null) {
            connected.writeAndFlush(openRequest);
        } else if (manifestUrl != null) {
            sendRequest(manifestUrl, null);
        } else {
            awaitingReply = false;
            listener.onReady();
        }
    }

    private void sendRequest(URI url, @Nullable String range) {
        String target = url.getRawPath() + (url.getRawQuery() == null ? "" : "?" + url.getRawQuery());
        FullHttpRequest request =
                new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, target, Unpooled.EMPTY_BUFFER);
        request.headers().set(HttpHeaderNames.HOST, url.getRawAuthority());
        if (range != null) {
            request.headers().set(HttpHeaderNames.RANGE, range);
        }
        awaitingReply = true;
        openRequest = request;
        Channel connected = channel;
        if (connected == null) {
            return;
        }
        if (unconfirmed) {
            connected
                    .eventLoop()
                    .schedule(
                            () -> {
                                if (unconfirmed && !isClosed()) {
                                    replaceConnection(connected);
                                }
                            },
                            REUSE_TIMEOUT_MILLIS,
                            TimeUnit.MILLISECONDS);
        }
        connected.writeAndFlush(request);
    }

    @Override
    void releaseChannel(Channel connected) {
        if (openRequest != null || !keepAlive) {
            connected.close();
            return;
        }
        // The handler may be on the stack.
        connected.eventLoop().execute(() -> {
            if (connected.isActive()) {
                connected.pipeline().remove(ResponseHandler.class);
                buffer.release();
                buffer = Unpooled.EMPTY_BUFFER;
                store.idleConnections.offerChannel(connected);
            }
        });
    }

    @Override
    @Nullable
    String getPeerAddress() {
        return null;
    }

    @Override
    int getRequestCapacity(ChunkManifest known) {
        // Every connection gets a share of a small artifact.
        long rangeBytes = Math.clamp(
                known.getArtifact().getSizeBytes() / endpoint.getConnectionCount(),
                PeerChannel.BATCH_BYTES,
                endpoint.getRangeBytes());
        return awaitingReply || reserved ? 0 : Math.max(MIN_REQUEST_CHUNKS, (int) (rangeBytes / known.getChunkBytes()));
    }

    /** A longer range puts no more bytes in flight, because it has one connection too. */
    @Override
    int getWindowUse() {
        return Math.min(MIN_REQUEST_CHUNKS, assignedChunks.cardinality());
    }

    @Override
    boolean isAwaitingReply() {
        return awaitingReply;
    }

    @Override
    long getReceivedBytes() {
        return receivedBytes;
    }

    @Override
    void requestChunks(ChunkManifest known, int firstIndex, int count) {
        manifest = known;
        nextIndex = firstIndex;
        endIndex = firstIndex + count;
        sendRequest(
                contentUrl, "bytes=" + known.getChunkOffset(firstIndex) + "-" + (known.getChunkOffset(endIndex) - 1));
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<HttpObject> {
        private final StringBuilder errorBody = new StringBuilder();
        /** Set once a response is an error, whose body may say more. */
        private @Nullable HttpResponseStatus errorStatus;

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
            if (!context.channel().equals(channel)) {
                return;
            }
            silentNanos = 0;
            unconfirmed = false;
            if (part.decoderResult().isFailure()) {
                reportFailure(
                        "malformed HTTP response: "
                                + part.decoderResult().cause().getMessage(),
                        false);
            } else if (part instanceof HttpResponse response) {
                checkResponse(response);
            } else if (part instanceof HttpContent content && errorStatus != null) {
                errorBody.append(content.content().toString(StandardCharsets.UTF_8));
                if (part instanceof LastHttpContent || errorBody.length() >= MAX_ERROR_BYTES) {
                    reportError(errorStatus);
                }
            } else if (part instanceof HttpContent content && !isClosed()) {
                if (part instanceof LastHttpContent) {
                    openRequest = null;
                }
                receivedBytes += content.content().readableBytes();
                readContent(context, content.content());
                if (part instanceof LastHttpContent && !isClosed()) {
                    finishResponse();
                }
            }
        }

        private void checkResponse(HttpResponse response) {
            int status = response.status().code();
            keepAlive = HttpUtil.isKeepAlive(response);
            long expectedBytes =
                    manifest == null ? 0 : manifest.getChunkOffset(endIndex) - manifest.getChunkOffset(nextIndex);
            if (status != 200 && status != 206) {
                errorStatus = response.status();
            } else if (manifest == null) {
                store.zone =
                        URLDecoder.decode(response.headers().get(StoreRoutes.ZONE_HEADER, ""), StandardCharsets.UTF_8);
                buffer = Unpooled.buffer(0, ChunkManifest.MAX_ENCODED_BYTES);
            } else if (HttpUtil.getContentLength(response, expectedBytes) != expectedBytes) {
                reportFailure(
                        "its copy is corrupt: a range of " + expectedBytes + " bytes has "
                                + HttpUtil.getContentLength(response),
                        true);
            }
        }

        private void reportError(HttpResponseStatus status) {
            String code = StoreErrors.findElement(errorBody.toString(), "Code");
            String details =
                    code.isEmpty() ? "" : ": " + code + ": " + StoreErrors.findElement(errorBody.toString(), "Message");
            reportFailure("HTTP status " + status + details, !StoreErrors.isTransient(status.code(), code));
        }

        private void readContent(ChannelHandlerContext context, ByteBuf content) {
            if (manifest == null) {
                buffer.writeBytes(content);
                return;
            }
            while (content.isReadable() && nextIndex < endIndex && !isClosed()) {
                if (!buffer.isWritable()) {
                    int length = manifest.getChunkLength(nextIndex);
                    buffer = context.alloc().directBuffer(length, length);
                }
                buffer.writeBytes(content, Math.min(content.readableBytes(), buffer.writableBytes()));
                if (!buffer.isWritable()) {
                    try {
                        listener.onChunk(StoreSource.this, nextIndex++, buffer);
                    } finally {
                        releaseBuffer();
                    }
                }
            }
        }

        private void finishResponse() {
            if (manifest == null) {
                listener.onManifest(StoreSource.this, ByteBufUtil.getBytes(buffer));
                releaseBuffer();
            } else if (nextIndex < endIndex) {
                reportFailure("a response ended within chunk " + nextIndex, false);
            }
            awaitingReply = false;
            listener.onReady();
        }

        private void releaseBuffer() {
            buffer.release();
            buffer = Unpooled.EMPTY_BUFFER;
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            handleLoss(context.channel(), cause.toString());
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (context.channel().equals(channel)) {
                releaseBuffer();
            }
            handleLoss(context.channel(), "the connection closed");
        }

        private void handleLoss(Channel lost, String cause) {
            if (!lost.equals(channel) || isClosed()) {
                return;
            }
            if (unconfirmed) {
                replaceConnection(lost);
            } else {
                keepAlive = false;
                reportFailure(cause, false);
            }
        }
    }
}
