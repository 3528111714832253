package com.dinvale.modelpool.client;

import static com.dinvale.modelpool.api.pool.ModelSchema.MAX_REQUEST_BYTES;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataRequest;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataResponse;
import com.dinvale.modelpool.client.routing.BodyBuffer;
import com.dinvale.modelpool.client.routing.BufferBudget;
import com.dinvale.modelpool.client.routing.Connector;
import com.dinvale.modelpool.client.routing.GatewayRequest;
import com.dinvale.modelpool.client.routing.GatewayResponse;
import com.dinvale.modelpool.client.routing.GatewayRouter;
import com.dinvale.modelpool.client.routing.ReplyListener;
import com.dinvale.modelpool.client.routing.RouterSettings;
import com.dinvale.modelpool.client.routing.TlsContexts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A client of a pool's gateways. Every call ends by its timeout in exactly one {@link InferenceReply}, also when its
 * gateway dies or pauses, or in an {@link InvalidRequestException}. A request may be executed more than once.
 *
 * <p>Thread-safe. It has two I/O threads; create one for an application and share it.
 */
public final class ModelPoolClient implements AutoCloseable {
    private static final long MAX_BUFFER_BYTES = 256 << 20;

    /** Compiled code outlives a client, so one complete warm-up serves the whole process. */
    private static volatile boolean warmedUp;

    private final EventLoopGroup loopGroup;
    private final BufferBudget budget = new BufferBudget(MAX_BUFFER_BYTES);
    private final AtomicBoolean closing = new AtomicBoolean();
    private final GatewayRouter router;
    private final List<AsciiString> headerFields;
    private final Executor callbackExecutor;

    /** Starts to configure a client for the gRPC addresses of the gateways. */
    public static Builder builder(List<Address> gatewayAddresses) {
        return new Builder(gatewayAddresses);
    }

    @SuppressWarnings("StaticAssignmentInConstructor") // The flag is about the process.
    private ModelPoolClient(Builder builder) {
        loopGroup = new MultiThreadIoEventLoopGroup(
                2, new DefaultThreadFactory("modelpool-client", true), NioIoHandler.newFactory());
        callbackExecutor = builder.callbackExecutor;
        headerFields = WireFormat.createHeaderFields(builder.clientKey);
        RouterSettings settings = new RouterSettings(
                builder.addresses,
                builder.zone,
                new Connector(NioSocketChannel.class, builder.tlsContexts),
                budget,
                builder.discovery,
                builder.retryOverloads,
                /* enforceModelDeadlines= */ false,
                builder.detectorClock);
        router = new GatewayRouter(settings, loopGroup.next(), loopGroup.next(), List.of());
        WireFormat.decodeSamples();
        router.awaitFirstConnection();
        if (!warmedUp && builder.warmUpLimit.isPositive()) {
            warmedUp = warmUp(builder.warmUpLimit);
        }
    }

    boolean warmUp(Duration timeLimit) {
        return ClientWarmUp.runWarmUp(
                request -> startAsyncCall(request, WireFormat.HEALTH_PATH, Thread::startVirtualThread),
                timeLimit,
                System::nanoTime);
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

    /** Returns a model's versions and tensors, for which the pool may first load it; empty if no gateway gives them in time. */
    public Optional<ModelMetadataResponse> fetchMetadata(String model, Duration timeout) {
        byte[] request =
                ModelMetadataRequest.newBuilder().setName(model).build().toByteArray();
        ByteBuf body = Unpooled.buffer().writeByte(0).writeInt(request.length).writeBytes(request);
        CompletableFuture<Optional<ModelMetadataResponse>> reply = new CompletableFuture<>();
        router.startCall(
                new GatewayRequest(
                        "",
                        HttpMethod.POST.asciiName(),
                        WireFormat.METADATA_PATH,
                        headerFields,
                        body,
                        System.nanoTime(),
                        timeout.toNanos()),
                new ReplyListener() {
                    @Override
                    public void onResponse(GatewayResponse response) {
                        reply.complete(WireFormat.decodeMetadata(response));
                    }

                    @Override
                    public void onFailure(Failure failure) {
                        reply.complete(Optional.empty());
                    }
                });
        return reply.join();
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
        // Direct memory may be confined to the caller's thread.
        ByteBuf message = callerWaits
                        && tensorBytes > BufferBudget.MAX_SMALL_BYTES
                        && request.inputs().stream()
                                .noneMatch(input -> input.getData().isDirect())
                ? encoded
                : copyMessage(encoded);
        BodyBuffer body = new BodyBuffer(budget, router.isCritical(request.model()));
        if (!body.tryWrapRequest(message)) {
            message.release();
            return CompletableFuture.completedFuture(new InferenceReply.Overload(
                    router.createFailure(Reason.NO_CAPACITY, request.model(), budget.describeExhaustion())));
        }
        CompletableFuture<InferenceReply> reply = new CompletableFuture<>();
        GatewayRequest routed = new GatewayRequest(
                request.model(),
                HttpMethod.POST.asciiName(),
                path,
                WireFormat.appendRequestFields(headerFields, request),
                body,
                startNanos,
                request.timeout().toNanos());
        try {
            Runnable cancelCall = router.startCall(routed, new ReplyDecoder(router, request.model(), reply));
            reply.whenComplete((value, error) -> {
                if (reply.isCancelled()) {
                    cancelCall.run();
                }
            });
        } catch (RejectedExecutionException e) {
            body.release();
            throw new IllegalStateException("the client is closed", e);
        }
        return reply;
    }

    /** A pooled array is in the processor's caches and needs no zeroing. Direct memory may have a low limit. */
    private static ByteBuf copyMessage(ByteBuf encoded) {
        int messageBytes = encoded.readableBytes();
        ByteBuf copy = ByteBufAllocator.DEFAULT.heapBuffer(messageBytes).writerIndex(messageBytes);
        // The copy's own methods would first merge the parts into yet another array.
        encoded.readBytes(copy.array(), copy.arrayOffset(), messageBytes);
        return copy;
    }

    /** Ends the calls in progress without a result, and closes the connections. */
    @Override
    public void close() {
        if (closing.compareAndSet(false, true)) {
            router.close();
            loopGroup.shutdownGracefully(0, 2, TimeUnit.SECONDS);
        }
        if (!router.getLoop(true).inEventLoop() && !router.getLoop(false).inEventLoop()) {
            loopGroup.terminationFuture().awaitUninterruptibly();
        }
    }

    /** The settings of a client. */
    public static final class Builder {
        private final List<Address> addresses;
        private @Nullable Supplier<SslContext> tlsContexts;
        private @Nullable String clientKey;
        private String zone = "";
        private boolean retryOverloads = true;
        private boolean discovery = true;
        private Executor callbackExecutor = Thread::startVirtualThread;
        private Duration warmUpLimit = ClientWarmUp.DEFAULT_TIME_LIMIT;
        private LongSupplier detectorClock = System::nanoTime;

        private Builder(List<Address> addresses) {
            if (addresses.isEmpty()) {
                throw new InvalidInputException("a client needs at least one gateway address");
            }
            this.addresses = List.copyOf(addresses);
        }

        /** Uses TLS, and trusts the certificate authorities in the PEM file {@code authorityFile}. */
        public Builder useTls(Path authorityFile) {
            tlsContexts = TlsContexts.trustAuthorityFile(authorityFile);
            return this;
        }

        public Builder useTls(SSLContext context) {
            SslContext wrapped = TlsContexts.wrapContext(context);
            tlsContexts = () -> wrapped;
            return this;
        }

        Builder setDetectorClock(LongSupplier clock) {
            detectorClock = clock;
            return this;
        }

        public Builder setClientKey(String key) {
            if (!key.strip().matches("[\\x21-\\x7e]{1,4096}")) {
                throw new InvalidInputException("a client key has 1 to 4096 printable ASCII characters");
            }
            clientKey = key.strip();
            return this;
        }

        /** Makes the client prefer the gateways that have this {@code --zone}. It has no effect without discovery. */
        public Builder setZone(String zone) {
            this.zone = zone;
            return this;
        }

        /** Sets whether the client also uses the gateways that the given ones name. Default: true. */
        public Builder setDiscovery(boolean discovery) {
            this.discovery = discovery;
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
         * first calls are slow. Default: 10 s.
         */
        public Builder setWarmupLimit(Duration limit) {
            warmUpLimit = limit;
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
