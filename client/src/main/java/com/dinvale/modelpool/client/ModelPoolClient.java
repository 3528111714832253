package com.dinvale.modelpool.client;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Reason;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A client of a pool's gateways. Every call ends by its timeout in exactly one {@link InferenceReply}, also when its
 * gateway dies or pauses, or in an {@link InvalidRequestException}. A request may be executed more than once.
 *
 * <p>Thread-safe. It has one I/O thread; create one for an application and share it.
 */
public final class ModelPoolClient implements AutoCloseable {
    /** Approximates the objects of a call. */
    private static final int CALL_OVERHEAD_BYTES = 1024;

    private static final long MAX_PENDING_BYTES = 256 << 20;
    /** The part of {@link #MAX_PENDING_BYTES} that only requests of up to {@link #SMALL_REQUEST_BYTES} may use. */
    private static final long SMALL_RESERVE_BYTES = 64 << 20;

    private static final int SMALL_REQUEST_BYTES = 64 << 10;
    private static final int MAX_REQUEST_BYTES = 64 << 20;
    private static final long FIRST_CONNECTION_SECONDS = 5;

    /** Compiled code outlives a client, so one complete warm-up serves the whole process. */
    private static volatile boolean warmedUp;

    private final EventLoopGroup loopGroup;
    private final EventLoop loop;
    private final GatewayGroup gateways;
    private final Executor callbackExecutor;
    private final AtomicLong pendingBytes = new AtomicLong();

    /** Starts to configure a client for the gRPC addresses of the gateways. */
    public static Builder builder(List<Address> gatewayAddresses) {
        return new Builder(gatewayAddresses);
    }

    @SuppressWarnings("StaticAssignmentInConstructor") // The flag is about the process.
    private ModelPoolClient(Builder builder) {
        loopGroup = new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("modelpool-client", true), NioIoHandler.newFactory());
        loop = loopGroup.next();
        callbackExecutor = builder.callbackExecutor;
        gateways = new GatewayGroup(loop, builder.retryOverloads);
        SslContext tlsContext = builder.tlsContext;
        String clientKey = builder.clientKey;
        loop.execute(() -> gateways.connect(builder.addresses, tlsContext, clientKey));
        WireFormat.decodeSamples();
        gateways.getFirstConnection()
                .completeOnTimeout(null, FIRST_CONNECTION_SECONDS, TimeUnit.SECONDS)
                .join();
        if (!warmedUp && builder.warmupLimit.isPositive()) {
            warmedUp = warmUp(builder.warmupLimit);
        }
    }

    boolean warmUp(Duration timeLimit) {
        return ClientWarmup.runWarmup(
                request -> startAsyncCall(request, WireFormat.HEALTH_PATH, Thread::startVirtualThread), timeLimit);
    }

    /** Sends {@code request} and waits for its reply. An interrupt cancels the call. */
    @SuppressWarnings("UnusedException") // The new exception has the same failure, and the caller's stack.
    public InferenceReply infer(InferenceRequest request) throws InterruptedException {
        CompletableFuture<InferenceReply> reply = startCall(request, WireFormat.INFER_PATH, /* callerWaits= */ true);
        try {
            return reply.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof InvalidRequestException invalid
                    ? new InvalidRequestException(invalid.getFailure())
                    : new CompletionException(e.getCause());
        } finally {
            reply.cancel(false);
        }
    }

    /** Sends {@code request}. The future completes on the callback executor; cancelling it cancels the call. */
    public CompletableFuture<InferenceReply> inferAsync(InferenceRequest request) {
        return startAsyncCall(request, WireFormat.INFER_PATH, callbackExecutor);
    }

    private CompletableFuture<InferenceReply> startAsyncCall(
            InferenceRequest request, AsciiString path, Executor executor) {
        CompletableFuture<InferenceReply> reply = startCall(request, path, /* callerWaits= */ false);
        CompletableFuture<InferenceReply> delivered = reply.whenCompleteAsync((value, error) -> {}, executor);
        delivered.whenComplete((value, error) -> reply.cancel(false));
        return delivered;
    }

    private CompletableFuture<InferenceReply> startCall(
            InferenceRequest request, AsciiString path, boolean callerWaits) {
        long startNanos = System.nanoTime();
        long tensorBytes = request.inputs().stream()
                .mapToLong(input -> input.getByteCount())
                .sum();
        if (tensorBytes > MAX_REQUEST_BYTES) {
            return CompletableFuture.failedFuture(new InvalidRequestException(Failure.createInvalid(
                    Reason.TOO_LARGE,
                    "model '" + request.model() + "': the inputs have " + tensorBytes + " bytes; the limit is "
                            + MAX_REQUEST_BYTES)));
        }
        ByteBuf encoded = WireFormat.encodeRequest(request);
        // A caller that does not wait may reuse the buffers of its tensors at once.
        ByteBuf message = callerWaits && tensorBytes > SMALL_REQUEST_BYTES
                ? encoded
                : Unpooled.wrappedBuffer(ByteBufUtil.getBytes(encoded));
        long callBytes = (long) message.readableBytes() + CALL_OVERHEAD_BYTES;
        long limitBytes = MAX_PENDING_BYTES - (message.readableBytes() > SMALL_REQUEST_BYTES ? SMALL_RESERVE_BYTES : 0);
        boolean withinLimit = pendingBytes.addAndGet(callBytes) <= limitBytes;
        CompletableFuture<InferenceReply> reply = new CompletableFuture<>();
        reply.whenComplete((value, error) -> pendingBytes.addAndGet(-callBytes));
        try {
            loop.execute(() -> {
                ClientCall call = new ClientCall(gateways, request, path, message, startNanos, reply);
                if (!withinLimit) {
                    call.endWithoutResult("this client has more than " + limitBytes + " bytes of requests in progress");
                    return;
                }
                gateways.startCall(call);
                reply.whenComplete((value, error) -> {
                    if (reply.isCancelled()) {
                        loop.execute(call::release);
                    }
                });
            });
        } catch (RejectedExecutionException e) {
            reply.cancel(false);
            throw new IllegalStateException("the client is closed", e);
        }
        return reply;
    }

    /** Ends the calls in progress without a result, and closes the connections. */
    @Override
    public synchronized void close() {
        if (!loopGroup.isShuttingDown()) {
            loop.execute(gateways::close);
            var stopped = loopGroup.shutdownGracefully(0, 2, TimeUnit.SECONDS);
            if (!loop.inEventLoop()) {
                stopped.awaitUninterruptibly();
            }
        }
    }

    /** The settings of a client. */
    public static final class Builder {
        private final List<Address> addresses;
        private @Nullable SslContext tlsContext;
        private @Nullable String clientKey;
        private boolean retryOverloads = true;
        private Executor callbackExecutor = Thread::startVirtualThread;
        private Duration warmupLimit = Duration.ofSeconds(2);

        private Builder(List<Address> addresses) {
            if (addresses.isEmpty()) {
                throw new InvalidInputException("a client needs at least one gateway address");
            }
            this.addresses = List.copyOf(addresses);
        }

        /** Uses TLS, and trusts the certificate authorities in the PEM file {@code authorityFile}. */
        public Builder useTls(Path authorityFile) {
            tlsContext = TlsContexts.createContext(authorityFile);
            return this;
        }

        public Builder useTls(SSLContext context) {
            tlsContext = TlsContexts.wrapContext(context);
            return this;
        }

        public Builder setClientKey(String key) {
            if (!key.strip().matches("[\\x21-\\x7e]{1,4096}")) {
                throw new InvalidInputException("a client key has 1 to 4096 printable ASCII characters");
            }
            clientKey = key.strip();
            return this;
        }

        /** Sets whether an overload is retried after its pushback, if half of the timeout remains. Default: true. */
        public Builder setRetryOverloads(boolean retry) {
            retryOverloads = retry;
            return this;
        }

        /**
         * Sets where futures complete; by default on a new virtual thread. {@code Runnable::run} saves that step, but a
         * callback that blocks then delays every call.
         */
        public Builder setCallbackExecutor(Executor executor) {
            callbackExecutor = executor;
            return this;
        }

        /**
         * Sets how long the first client of a process may warm up on health calls; zero turns that off. Without it, the
         * first calls are slow. Default: 2 s.
         */
        public Builder setWarmupLimit(Duration limit) {
            warmupLimit = limit;
            return this;
        }

        /**
         * Waits until a gateway has answered, all have failed, or 5 s have passed, and then warms up. The client keeps
         * reconnecting to all gateways.
         */
        public ModelPoolClient build() {
            return new ModelPoolClient(this);
        }
    }
}
