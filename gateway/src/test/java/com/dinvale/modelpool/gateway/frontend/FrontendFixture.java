package com.dinvale.modelpool.gateway.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ClientKey;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.TensorSpec;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.dinvale.modelpool.core.routing.CallHandle;
import com.dinvale.modelpool.core.routing.CallTrace;
import com.dinvale.modelpool.core.routing.InferenceCall;
import com.dinvale.modelpool.gateway.backend.InferenceBackend;
import com.dinvale.modelpool.transport.IoLoops;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.http.NodeEndpoints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.ReferenceCountUtil;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A front end before a scripted backend. Model "echo" returns its inputs, "hold" keeps them until released, "expand"
 * returns 4 MiB, and a model named after a {@link Reason} fails with it. Model "critical" echoes up to
 * 8 MiB. Each model has four upload permits.
 */
final class FrontendFixture implements InferenceBackend, AutoCloseable {
    static final String DIGEST = "sha256:" + "ab".repeat(32);
    /** Below the transfer timeout, so that the sweep cannot hide a call that was not closed. */
    static final Duration TIMEOUT = Duration.ofSeconds(25);

    private static final CallTrace TRACE = new CallTrace("worker-7", 2, 3000, 40_000_000);
    private static final ByteBuf LARGE_OUTPUTS = createLargeOutputs();

    final NodeLoop loop = new NodeLoop("frontend-test");
    final IoLoops ioLoops = IoLoops.startLoops(loop, 1, 2);
    final AtomicInteger cancelCount = new AtomicInteger();
    final AtomicInteger admissionCount = new AtomicInteger();
    final AtomicInteger announcedResultCount = new AtomicInteger();
    final AtomicInteger sentResultCount = new AtomicInteger();
    final Queue<Runnable> heldReplies = new ConcurrentLinkedQueue<>();
    final Set<Runnable> signatureWaits = ConcurrentHashMap.newKeySet();
    final FrontendState state;
    final Frontend frontend;
    volatile long lastTimeoutNanos;
    volatile String lastVersion;
    volatile boolean lastBulk;
    volatile boolean leaseValid = true;
    volatile boolean impaired;
    volatile boolean degraded;
    volatile boolean ready = true;
    volatile boolean overQuota;
    /** False for a worker of release 0.4.0. */
    volatile boolean awaitsCredits = true;

    volatile boolean failingAttempts;
    volatile boolean holdsEveryModel;
    volatile boolean holdsSignatureWaits;
    /** Ends each wait for a signature, in a later event. */
    volatile Failure signatureRefusal;
    /** If set, what threads other than the routing loop read, as just before that loop applies a newer policy. */
    volatile PolicySnapshot policyOnIoThreads;

    private volatile PolicySnapshot policy = PolicySnapshot.NONE;
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    FrontendFixture() {
        this(KeyMode.OPTIONAL, Security.LOOPBACK, Duration.ZERO);
    }

    FrontendFixture(KeyMode keyMode, Security security, Duration maxConnectionAge) {
        setClientKeys();
        Address anyPort = new Address("127.0.0.1", 0);
        Frontend.Settings settings = new Frontend.Settings(anyPort, anyPort, keyMode, maxConnectionAge);
        Transport transport = new Transport(loop, security, ioLoops);
        state = new FrontendState(transport, this, keyMode, maxConnectionAge);
        // On a busy machine, a test's own client can stall for seconds.
        FrontendTuning tuning = FrontendTuning.DEFAULT;
        state.tuning = new FrontendTuning(
                tuning.sweepPeriodNanos(),
                tuning.transferTimeoutNanos(),
                tuning.idleTimeoutNanos(),
                TIMEOUT.toNanos(),
                tuning.drainGraceNanos(),
                0);
        frontend = new Frontend(
                transport, state, settings, new NodeEndpoints(Security.LOOPBACK, () -> true, this::bindMeters));
    }

    private void bindMeters(io.micrometer.core.instrument.MeterRegistry registry) {
        frontend.bindTo(registry);
    }

    void setClientKeys(ClientKey... keys) {
        Policy.Builder next =
                Policy.newBuilder().setRevision(policy.getRevision() + 1).addAllClientKeys(List.of(keys));
        for (String name : List.of("echo", "hold", "expand", "critical")) {
            next.addModels(ModelPolicy.newBuilder()
                    .setName(name)
                    .setFallback("manual-review")
                    .setQuotaRate(1)
                    .setQuotaBurst(8)
                    .setPriority(name.equals("critical") ? Priority.CRITICAL : Priority.STANDARD)
                    .setMaxRequestBytes(name.equals("critical") ? 8 << 20 : 0)
                    .addApproved(ApprovedArtifact.newBuilder().setDigest(DIGEST)));
        }
        policy = new PolicySnapshot(next.build());
    }

    void addModels(int modelCount) {
        Policy.Builder next = policy.toPolicy().toBuilder().setRevision(policy.getRevision() + 1);
        for (int index = 0; index < modelCount; index++) {
            next.addModelsBuilder()
                    .setName("model-" + index)
                    .setActiveDigest(DIGEST)
                    .addApproved(ApprovedArtifact.newBuilder().setDigest(DIGEST));
        }
        policy = new PolicySnapshot(next.build());
    }

    void setDeadline(Duration deadline) {
        Policy.Builder next = policy.toPolicy().toBuilder().setRevision(policy.getRevision() + 1);
        next.getModelsBuilderList().forEach(model -> model.setDeadlineNanos(deadline.toNanos()));
        policy = new PolicySnapshot(next.build());
    }

    HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + frontend.getHttpPort() + path))
                .timeout(TIMEOUT);
    }

    HttpResponse<String> send(HttpRequest.Builder request) {
        return http.sendAsync(
                        request.build(), HttpResponse.BodyHandlers.ofString(java.nio.charset.StandardCharsets.UTF_8))
                .join();
    }

    HttpResponse<byte[]> sendForBytes(HttpRequest.Builder request) {
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                .join();
    }

    HttpResponse<String> postJson(String model, String json) {
        return send(createRequest("/v2/models/" + model + "/infer").POST(HttpRequest.BodyPublishers.ofString(json)));
    }

    void waitUntil(String description, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!loop.callAndWait(condition::getAsBoolean)) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as(description)
                    .isLessThan(TIMEOUT);
            java.util.concurrent.locks.LockSupport.parkNanos(5_000_000);
        }
    }

    /** Runs {@code action} for each connection on its loop, and waits for that. */
    void visitConnections(Consumer<ClientConnection> action) {
        for (ClientConnection connection : state.connections) {
            CompletableFuture.runAsync(() -> action.accept(connection), connection)
                    .join();
        }
    }

    /** Applies the timeouts as if {@code offset} had passed. */
    void sweepAfter(Duration offset) {
        visitConnections(connection -> connection.sweep(System.nanoTime() + offset.toNanos()));
    }

    void releaseHeldCalls() {
        for (Runnable reply = heldReplies.poll(); reply != null; reply = heldReplies.poll()) {
            loop.execute(reply);
        }
    }

    void waitUntilIdle() {
        waitUntil(
                "no call, stream or reserved byte",
                () -> state.countOpenCalls() == 0
                        && state.openStreamCount.get() == 0
                        && state.budget.getReservedBytes() == 0
                        && countPermits() == 0);
    }

    int countPermits() {
        return state.streamPermits.getHeldCount()
                + Arrays.stream(MetadataLimit.Kind.values())
                        .mapToInt(kind -> state.getMetadataLimit(kind).permits().getHeldCount())
                        .sum();
    }

    @Override
    public CallHandle<ByteBuf> startCall(InferenceCall<ByteBuf> call) {
        lastTimeoutNanos = call.getTimeoutNanos();
        lastVersion = call.getModelVersion();
        lastBulk = call.getCaller().bulk();
        CallHandle<ByteBuf> handle = new CallHandle<ByteBuf>() {
            private boolean ended;
            private ByteBuf result;

            @Override
            public void grantResultCredit(int resultBytes) {
                loop.execute(this::sendResult);
            }

            private void sendResult() {
                if (!ended && result != null) {
                    ended = true;
                    sentResultCount.incrementAndGet();
                    call.onResult(DIGEST, result, TRACE);
                }
                ReferenceCountUtil.release(result);
                result = null;
            }

            @Override
            public void submitInputs(ByteBuf inputs) {
                lastTimeoutNanos = call.getTimeoutNanos();
                Runnable reply = () -> {
                    result = ended
                            ? null
                            : (call.getModelName().equals("expand") ? LARGE_OUTPUTS : inputs).retainedSlice();
                    inputs.release();
                    if (result != null && awaitsCredits && result.readableBytes() > call.getResultCreditBytes()) {
                        announcedResultCount.incrementAndGet();
                        call.onResultReady(result.readableBytes());
                    } else {
                        sendResult();
                    }
                };
                if (failingAttempts) {
                    inputs.release();
                    rejectInputs(new Failure(Reason.WORKER_LOST, "WORKER_LOST", "", 0));
                } else if (holdsEveryModel || call.getModelName().equals("hold")) {
                    heldReplies.add(reply);
                } else {
                    loop.execute(reply);
                }
            }

            @Override
            public void rejectInputs(Failure failure) {
                if (!ended) {
                    ended = true;
                    sendResult();
                    call.onFailure(failure, TRACE);
                }
            }

            @Override
            public void cancel() {
                cancelCount.addAndGet(ended ? 0 : 1);
                ended = true;
                sendResult();
            }
        };
        if (!leaseValid || overQuota) {
            Reason reason = overQuota ? Reason.QUOTA_EXCEEDED : Reason.POLICY_STALE;
            handle.rejectInputs(new Failure(reason, reason.name(), "", 3_600_000));
        } else if (policy.findModel(call.getModelName()) != null) {
            admissionCount.incrementAndGet();
            call.onAdmitted(handle);
        } else {
            Reason reason = Arrays.stream(Reason.values())
                    .filter(it -> it.name().equals(call.getModelName()))
                    .findAny()
                    .orElse(Reason.UNKNOWN_MODEL);
            handle.rejectInputs(new Failure(
                    reason,
                    reason + ": \"é\" 100%\r\n",
                    reason.getOutcome() == Outcome.INVALID ? "" : "manual-review",
                    1500));
        }
        return handle;
    }

    private static ByteBuf createLargeOutputs() {
        List<Tensor> outputs = List.of(Tensor.createBytes("output", new byte[4 << 20]));
        ByteBuffer encoded = ByteBuffer.allocate(TensorBatch.getEncodedSize(outputs));
        TensorBatch.encodeTensors(outputs, encoded);
        return Unpooled.wrappedBuffer(encoded.flip());
    }

    @Override
    public boolean hasLease() {
        return leaseValid;
    }

    @Override
    public boolean wasDegradedSince(long sinceNanos) {
        return degraded;
    }

    @Override
    public boolean isImpaired() {
        return impaired;
    }

    @Override
    public boolean isReady() {
        return ready;
    }

    @Override
    public PolicySnapshot getPolicy() {
        return policyOnIoThreads == null || state.routingLoop.isCurrentThread() ? policy : policyOnIoThreads;
    }

    @Override
    public boolean isModelReady(String modelName, String digest) {
        return modelName.equals("echo");
    }

    @Override
    public Runnable awaitSignature(String modelName, String digest, Consumer<Failure> onEnded) {
        Runnable end = () -> onEnded.accept(signatureRefusal);
        if (holdsSignatureWaits) {
            signatureWaits.add(end);
        } else {
            loop.execute(end);
        }
        return () -> signatureWaits.remove(end);
    }

    @Override
    public ModelSignature findSignature(String modelName, String digest) {
        TensorSpec tensor = TensorSpec.newBuilder()
                .setName("x")
                .setDatatype("INT16")
                .addShape(-1)
                .addShape(2)
                .build();
        return ModelSignature.newBuilder()
                .setPlatform("test")
                .addInputs(tensor)
                .addOutputs(tensor)
                .build();
    }

    @Override
    public void close() {
        releaseHeldCalls();
        http.shutdownNow();
        frontend.close();
        loop.close();
        ioLoops.close();
    }
}
