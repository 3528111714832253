package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.proto.StoreUpload;
import com.dinvale.modelpool.artifact.FileSlices;
import com.dinvale.modelpool.core.transfer.FetchPriority;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The upload of a cached artifact that the bundled stores have lost. It has the priority of a prefetch, because no replica
 * waits for it. The store checks the digest. Confined to the transfer loop.
 */
final class StoreRepair extends SimpleChannelInboundHandler<HttpObject> implements ChunkSender {
    private static final int SLICE_BYTES = 256 << 10;
    /** A store closes a connection that has been idle for as long. */
    private static final long IDLE_TIMEOUT_NANOS = 60_000_000_000L;

    private static final Logger LOG = LoggerFactory.getLogger(StoreRepair.class);

    private final PeerServer server;
    private final StoreSelector.Store store;
    private final StoreUpload upload;
    private final FileChannel file;
    private final Runnable endCallback;
    private @Nullable Channel channel;
    private long offset;
    private long idleNanos;
    private boolean writing;
    private boolean ended;

    /** Takes ownership of {@code file}. */
    StoreRepair(
            PeerServer server, StoreSelector.Store store, StoreUpload upload, FileChannel file, Runnable endCallback) {
        this.server = server;
        this.store = store;
        this.upload = upload;
        this.file = file;
        this.endCallback = endCallback;
    }

    /** Sends the request's head at once, because its grant expires. */
    void connect() {
        URI url = store.endpoint.getContentUrl(upload.getArtifact().getDigest());
        HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.PUT, url.getRawPath());
        request.headers()
                .set(HttpHeaderNames.HOST, url.getRawAuthority())
                .set(HttpHeaderNames.AUTHORIZATION, "Bearer " + upload.getGrant())
                .set(HttpHeaderNames.CONTENT_LENGTH, upload.getArtifact().getSizeBytes());
        store.endpoint
                .connect(url, opened -> opened.pipeline().addLast(new HttpClientCodec(), this))
                .whenComplete((connected, cause) -> {
                    if (cause != null) {
                        endRepair("cannot connect: " + cause.getMessage());
                    } else if (!ended) {
                        channel = connected;
                        connected.writeAndFlush(request);
                        server.addSender(this, connected);
                        server.sendChunks();
                    }
                });
    }

    @Override
    public FetchPriority getPriority() {
        return FetchPriority.PREFETCH;
    }

    @Override
    public boolean isSending() {
        return writing;
    }

    @Override
    public boolean hasSendableChunk() {
        return !writing && !ended && offset < upload.getArtifact().getSizeBytes();
    }

    @Override
    public int sendChunk() {
        if (channel == null) {
            throw new IllegalStateException("the connection is not open");
        }
        int length = (int) Math.min(SLICE_BYTES, upload.getArtifact().getSizeBytes() - offset);
        try {
            Object slice = FileSlices.createMessage(channel, file, offset, length);
            offset += length;
            writing = true;
            channel.writeAndFlush(slice)
                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
                    .addListener(_ -> {
                        writing = false;
                        idleNanos = 0;
                        server.sendChunks();
                    });
        } catch (IOException e) {
            endRepair(e.toString());
        }
        return length;
    }

    @Override
    public void onTick(long elapsedNanos) {
        idleNanos += elapsedNanos;
        if (idleNanos > IDLE_TIMEOUT_NANOS) {
            endRepair("no progress for " + IDLE_TIMEOUT_NANOS / 1_000_000_000 + " s");
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (part instanceof HttpResponse response) {
            endRepair(response.status().code() == 200 ? null : "HTTP status " + response.status());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        endRepair(cause.toString());
        context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        endRepair("the connection closed");
    }

    private void endRepair(@Nullable String failure) {
        if (ended) {
            return;
        }
        ended = true;
        server.removeSender(this);
        String digest = upload.getArtifact().getDigest();
        if (failure == null) {
            LOG.info("uploaded {}, which the store had lost", digest);
        } else {
            LOG.warn("cannot upload {}, which the store has lost: {}", digest, failure);
            store.avoidStore();
        }
        if (channel != null) {
            channel.close();
        }
        try {
            file.close();
        } catch (IOException e) {
            LOG.debug("cannot close a cached file", e);
        }
        endCallback.run();
    }
}
