package com.dinvale.modelpool.artifact.store;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.artifact.FileSlices;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.http.HttpCall;
import com.dinvale.modelpool.transport.http.HttpReply;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.*;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One HTTP/1.1 connection to the store. A virtual thread answers its requests in order and does the disk work; the
 * channel is read only when that thread has run out of input, which bounds the queue between them.
 */
final class StoreConnection extends ChannelInboundHandlerAdapter {
    private static final int IDLE_TIMEOUT_SECONDS = 60;

    private static final Pattern RANGE = Pattern.compile("bytes=(\\d{1,18})-(\\d{0,18})");
    private static final Object CLOSED = new Object();
    private static final Object READ_COMPLETE = new Object();
    private static final Logger LOG = LoggerFactory.getLogger(StoreConnection.class);

    private final BlockingQueue<Object> input = new LinkedBlockingQueue<>();
    private final StoreRoutes routes;
    private final Channel channel;

    StoreConnection(StoreRoutes routes, Channel channel) {
        this.routes = routes;
        this.channel = channel;
        channel.config().setAutoRead(false);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        context.read();
        Thread.ofVirtual().name("store-connection").start(this::serveRequests);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        input.add(message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        input.add(READ_COMPLETE);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        input.add(CLOSED);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("closing a store connection", cause);
        context.close();
    }

    private void serveRequests() {
        try {
            while (channel.isActive()) {
                HttpObject part = takePart();
                if (part instanceof HttpRequest request && !serveRequest(request)) {
                    break;
                }
                // What remains of the body of a refused request is discarded, so that its sender can read the refusal.
                ReferenceCountUtil.release(part);
            }
        } catch (IOException | InterruptedException e) {
            LOG.debug("closing a store connection", e);
        } finally {
            channel.close()
                    .addListener(
                            closed -> channel.eventLoop().execute(() -> input.forEach(ReferenceCountUtil::release)));
        }
    }

    private HttpObject takePart() throws ClosedChannelException, InterruptedException {
        Object message = input.poll(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        while (READ_COMPLETE.equals(message)) {
            if (input.isEmpty()) {
                channel.read();
            }
            message = input.poll(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
        if (message instanceof HttpObject part) {
            return part;
        }
        throw new ClosedChannelException();
    }

    /** Returns whether the connection stays open. */
    private boolean serveRequest(HttpRequest request) throws IOException, InterruptedException {
        FullHttpResponse response;
        try {
            response = routeRequest(request);
        } catch (NoSuchFileException e) {
            response = HttpReply.createError(404, request.uri() + " is not in the store");
        } catch (InvalidInputException | IllegalArgumentException e) {
            response = HttpReply.createError(400, String.valueOf(e.getMessage()));
        } catch (OperationFailedException e) {
            response = HttpReply.createError(503, String.valueOf(e.getMessage()));
        } catch (ClosedChannelException e) {
            throw e;
        } catch (IOException e) {
            LOG.error("{} {} failed: {}", request.method(), request.uri(), e.toString());
            response = HttpReply.createError(507, "the store's disk failed: " + e.getMessage());
        }
        if (response != null) {
            writeMessage(response);
        }
        return request.decoderResult().isSuccess() && HttpUtil.isKeepAlive(request);
    }

    /** Returns null if the response has been written. */
    private @Nullable FullHttpResponse routeRequest(HttpRequest request) throws IOException, InterruptedException {
        if (request.decoderResult().isFailure()) {
            throw new InvalidInputException(
                    "malformed HTTP request: " + request.decoderResult().cause().getMessage());
        }
        HttpCall call = new HttpCall(
                request.method(),
                new QueryStringDecoder(request.uri()),
                request.headers(),
                ByteBuffer.allocate(0),
                TlsCredentials.findPeerRole(channel));
        FullHttpResponse refusal = routes.checkAccess(call);
        if (refusal != null) {
            return refusal;
        }
        String digest = StoreRoutes.findContentDigest(call);
        if (digest != null && request.method().equals(HttpMethod.PUT)) {
            return receiveContent(digest, request, call);
        }
        if (digest != null && request.method().equals(HttpMethod.GET)) {
            return sendContent(digest, request.headers().get(HttpHeaderNames.RANGE));
        }
        return routes.handleCall(call);
    }

    private FullHttpResponse receiveContent(String digest, HttpRequest request, HttpCall call)
            throws IOException, InterruptedException {
        long sizeBytes = HttpUtil.getContentLength(request, 0L);
        if (sizeBytes <= 0) {
            return HttpReply.createError(411, "an upload needs a Content-Length of at least 1");
        }
        try (StoreDirectory.Upload upload = routes.getDirectory().startUpload(digest, sizeBytes)) {
            if (HttpUtil.is100ContinueExpected(request)) {
                writeMessage(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            }
            HttpContent part;
            do {
                part = (HttpContent) takePart();
                try {
                    upload.appendBytes(part.content().nioBuffer());
                } finally {
                    part.release();
                }
            } while (!(part instanceof LastHttpContent));
            return routes.finishPush(call, upload.commitPush());
        }
    }

    private @Nullable FullHttpResponse sendContent(String digest, @Nullable String rangeHeader)
            throws IOException, InterruptedException {
        try (FileChannel file = FileChannel.open(routes.getDirectory().getContentFile(digest))) {
            long start = 0;
            long end = file.size();
            HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
            if (rangeHeader != null) {
                Matcher range = RANGE.matcher(rangeHeader);
                start = range.matches() ? Long.parseLong(range.group(1)) : end;
                if (start < end && !range.group(2).isEmpty()) {
                    end = Math.min(end, Long.parseLong(range.group(2)) + 1);
                }
                if (start >= end) {
                    return HttpReply.createError(
                            416,
                            "range '" + rangeHeader + "' is not bytes=FIRST-[LAST] within " + file.size() + " bytes");
                }
                head.setStatus(HttpResponseStatus.PARTIAL_CONTENT)
                        .headers()
                        .set(HttpHeaderNames.CONTENT_RANGE, "bytes " + start + "-" + (end - 1) + "/" + file.size());
            }
            head.headers()
                    .set(HttpHeaderNames.CONTENT_TYPE, StoreRoutes.BINARY)
                    .set(HttpHeaderNames.CONTENT_LENGTH, end - start);
            channel.write(head);
            sendSlices(digest, file, start, end);
            writeMessage(LastHttpContent.EMPTY_LAST_CONTENT);
            return null;
        }
    }

    private void sendSlices(String digest, FileChannel file, long start, long end)
            throws ClosedChannelException, InterruptedException {
        LongAdder sentBytes = routes.getSentCounter(digest);
        int sliceBytes = routes.getSliceBytes();
        for (long offset = start; offset < end; offset += sliceBytes) {
            int length = (int) Math.min(sliceBytes, end - offset);
            TimeUnit.NANOSECONDS.sleep(routes.reserveBytes(length));
            sentBytes.add(length);
            writeMessage(createSlice(digest, file, offset, length));
        }
    }

    private Object createSlice(String digest, FileChannel file, long offset, int length) throws ClosedChannelException {
        try {
            return FileSlices.createMessage(channel, file, offset, length);
        } catch (IOException e) {
            // The response head has been sent, so closing the connection is the only way to report this.
            LOG.error("cannot read {}: {}", digest, e.toString());
            throw (ClosedChannelException) new ClosedChannelException().initCause(e);
        }
    }

    private void writeMessage(Object message) throws ClosedChannelException, InterruptedException {
        ChannelFuture written = channel.writeAndFlush(message);
        if (!written.await(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS) || !written.isSuccess()) {
            throw new ClosedChannelException();
        }
    }
}
