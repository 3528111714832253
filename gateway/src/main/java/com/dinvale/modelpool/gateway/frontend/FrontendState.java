package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.gateway.backend.CallLoops;
import com.dinvale.modelpool.gateway.backend.InferenceBackend;
import com.dinvale.modelpool.gateway.backend.ReplyCounts;
import com.dinvale.modelpool.gateway.frontend.TrafficClassifier.TrafficClass;
import com.dinvale.modelpool.gateway.telemetry.CallRecord;
import com.dinvale.modelpool.gateway.telemetry.UsageMeter;
import com.dinvale.modelpool.transport.IoLoops;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Transport;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the connections of one front end share, across its event loops. Thread-safe. */
final class FrontendState {
    static final int MAX_REST_CONNECTIONS = 8192;
    static final int MAX_GRPC_CONNECTIONS = 8192;

    /** Half of the streams of a gateway, which leaves one key enough for a stream on every connection. */
    static final int MAX_INFERENCE_STREAMS = 2 * MAX_GRPC_CONNECTIONS;

    /** One model's share of the buffers, the codec threads and the early admissions, and its replies. */
    static final class ModelAccount {
        final BufferBudget.Usage usage = new BufferBudget.Usage();
        final CodecThreads.TaskQueue codecTasks = new CodecThreads.TaskQueue();
        final UploadPermits uploadPermits = new UploadPermits();
        final ReplyCounts replyCounts = new ReplyCounts();

        /** What scrapes have taken from {@link #replyCounts}. Guarded by the account. */
        ReplyCounts.Totals takenReplies = ReplyCounts.Totals.NONE;

        /** When a reservation last failed; 0 if none has. */
        volatile long exhaustedNanos;

        /** After this time, no call uses the account. */
        volatile long expiryNanos;
    }

    final InferenceBackend backend;
    final KeyMode keyMode;
    final long maxConnectionAgeNanos;

    /** The loop to which the backend is confined. */
    final ConnectionLoop routingLoop;

    final CallLoops callLoops;
    final CodecThreads codecThreads;
    final BufferBudget budget = new BufferBudget();
    final BufferBudget.Usage metadataUsage = new BufferBudget.Usage();
    final KeyPermits streamPermits = new KeyPermits(MAX_INFERENCE_STREAMS);
    final Set<ClientConnection> connections = ConcurrentHashMap.newKeySet();
    final AtomicInteger restConnectionCount = new AtomicInteger();
    final AtomicInteger grpcConnectionCount = new AtomicInteger();
    final AtomicInteger openStreamCount = new AtomicInteger();
    final LongAdder bufferRefusalCount = new LongAdder();
    final LongAdder shedCount = new LongAdder();
    final LongAdder slowClientCount = new LongAdder();
    final LongAdder invalidRequestCount = new LongAdder();
    final LongAdder throttleCount = new LongAdder();
    final LongAdder handshakeCount = new LongAdder();
    final LongAdder abandonedHandshakeCount = new LongAdder();

    volatile FrontendTuning tuning = FrontendTuning.DEFAULT;
    volatile List<Consumer<CallRecord>> callListeners = List.of();
    volatile UsageMeter usage = new UsageMeter();
    volatile boolean draining;

    /** The backend's readiness at the last sweep. */
    volatile boolean readyAtSweep;

    private final Map<MetadataLimit.Kind, MetadataLimit> metadataLimits = new EnumMap<>(MetadataLimit.Kind.class);

    private final IoLoops ioLoops;
    private final Map<NodeLoop, ConnectionLoop> loops = new ConcurrentHashMap<>();
    final ModelAccounts accounts = new ModelAccounts();

    /** Confined to the routing loop. */
    private boolean started;

    FrontendState(Transport transport, InferenceBackend backend, KeyMode keyMode, Duration maxConnectionAge) {
        this.backend = backend;
        this.keyMode = keyMode;
        maxConnectionAgeNanos = maxConnectionAge.toNanos();
        ioLoops = transport.getIoLoops();
        callLoops = new CallLoops(transport.getLoop(), ioLoops.getBulkLoops().size());
        codecThreads = new CodecThreads(ioLoops.getBulkLoops().size());
        routingLoop = new ConnectionLoop(transport.getLoop(), transport.getLoop(), keyMode, throttleCount);
        loops.put(transport.getLoop(), routingLoop);
        for (MetadataLimit.Kind kind : MetadataLimit.Kind.values()) {
            metadataLimits.put(
                    kind, new MetadataLimit(new KeyPermits(kind.maxCallCount), new QueryQueue(transport.getLoop())));
        }
    }

    MetadataLimit getMetadataLimit(MetadataLimit.Kind kind) {
        return Objects.requireNonNull(metadataLimits.get(kind));
    }

    ConnectionLoop getLoop(NodeLoop loop) {
        return loops.computeIfAbsent(
                loop, unused -> new ConnectionLoop(loop, routingLoop.loop, keyMode, throttleCount));
    }

    ConnectionLoop selectLoop(TrafficClass trafficClass) {
        return getLoop(
                switch (trafficClass) {
                    case LIGHT -> routingLoop.loop;
                    case LIGHT_CRITICAL -> callLoops.selectLoop(true);
                    case LIGHT_BULK -> callLoops.selectLoop(false);
                    case CRITICAL -> ioLoops.selectLoop(Priority.CRITICAL);
                    case BULK -> ioLoops.selectLoop(Priority.BULK);
                });
    }

    int countOpenCalls() {
        return connections.stream()
                .mapToInt(connection -> connection.openCallCount.get())
                .sum();
    }

    /**
     * Whether the gateway has never been ready. Until it is, a call would be slow, or miss replicas that exist. Called
     * on the routing loop.
     */
    boolean isStarting() {
        started = started || draining || backend.isReady();
        return !started;
    }

    ModelAccount getAccount(@Nullable ModelPolicy model) {
        return accounts.getAccount(model);
    }

    /** Creates an overload or a fallback that the front end itself has decided. */
    Failure createFailure(Reason reason, String modelName, String detail) {
        ModelPolicy model = backend.getPolicy().findModel(modelName);
        return new Failure(
                reason,
                reason + ": " + (modelName.isEmpty() ? "" : "model '" + modelName + "': ") + detail,
                model == null ? "" : model.getFallback(),
                reason.getOutcome() == Outcome.OVERLOAD
                        ? ThreadLocalRandom.current().nextInt(50, 150)
                        : 0);
    }

    Failure createDrainingFailure(String modelName) {
        return createFailure(Reason.DRAINING, modelName, "this gateway is shutting down; try another");
    }

    /** Returns null if an answer that follows from {@code revision} is still valid. Called on the routing loop. */
    @Nullable
    Failure checkLease(long revision, String modelName) {
        return backend.hasLease() && backend.getPolicy().getRevision() == revision
                ? null
                : createFailure(
                        Reason.POLICY_STALE,
                        modelName,
                        "this gateway cannot confirm that its models and client keys are current; try another");
    }

    /** Counts a malformed request, and returns its failure. */
    Failure recordInvalidRequest(InvalidInputException cause) {
        invalidRequestCount.increment();
        return Failure.createInvalid(Reason.BAD_REQUEST, String.valueOf(cause.getMessage()));
    }

    private boolean isConnectionShortage(boolean grpc) {
        return grpc
                ? grpcConnectionCount.get() > MAX_GRPC_CONNECTIONS * 7 / 8
                : restConnectionCount.get() > MAX_REST_CONNECTIONS * 7 / 8;
    }

    long getIdleTimeoutNanos(boolean grpc) {
        return isConnectionShortage(grpc) ? tuning.shortageTimeoutNanos() : tuning.idleTimeoutNanos();
    }

    /** Whether another caller needs the connection of an idle stream, or its permit from {@code share}. */
    boolean isStreamShortage(KeyPermits.@Nullable Share share, long nowNanos) {
        return isConnectionShortage(/* grpc= */ true)
                || (share != null && share.wasRefusedSince(nowNanos - tuning.shortageTimeoutNanos()));
    }

    /** Has every loop apply the timeouts of its connections. */
    void startSweep() {
        readyAtSweep = backend.isReady();
        callLoops.sampleUtilization();
        loops.values().forEach(ConnectionLoop::startSweep);
        accounts.sweepAccounts(backend.getPolicy(), routingLoop.loop.getNanos());
    }
}
