package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.gateway.InferenceBackend;
import com.dinvale.modelpool.transport.NodeLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** What the connections of one {@link Frontend} share. Confined to the event loop. */
final class FrontendState {
    static final int MAX_REST_CONNECTIONS = 8192;
    static final int MAX_GRPC_CONNECTIONS = 2048;
    /** How long a client may take to send one request or to read one reply. */
    private static final long TRANSFER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(15);

    /** One model's share of the buffers and the codec threads. */
    static final class ModelAccount {
        final BufferBudget.Usage usage = new BufferBudget.Usage();
        final CodecThreads.TaskQueue codecTasks = new CodecThreads.TaskQueue();
        /** Whether a reservation has failed since the last sweep. */
        boolean exhausted;
    }

    final NodeLoop loop;
    final InferenceBackend backend;
    final ClientKeys clientKeys;
    final CodecThreads codecThreads;
    final ReadScheduler readScheduler;
    final RestReplies restReplies = new RestReplies();
    final GrpcHeaders grpcHeaders = new GrpcHeaders();
    final BufferBudget budget = new BufferBudget();
    final BufferBudget.Usage metadataUsage = new BufferBudget.Usage();
    final Set<ClientConnection> connections = new HashSet<>();
    private final Map<String, ModelAccount> accounts = new HashMap<>();

    /** Replaces a timeout while the resource that it protects is exhausted. */
    long shortageTimeoutNanos = TimeUnit.SECONDS.toNanos(1);

    private boolean started;

    boolean draining;
    int openCallCount;
    int openStreamCount;
    int grpcConnectionCount;
    long bufferRefusalCount;
    long slowClientCount;
    long invalidRequestCount;

    FrontendState(NodeLoop loop, InferenceBackend backend, boolean keysRequired) {
        this.loop = loop;
        this.backend = backend;
        clientKeys = new ClientKeys(backend, keysRequired);
        codecThreads = new CodecThreads(loop);
        readScheduler = new ReadScheduler(loop);
    }

    /** Whether the gateway has never been ready. Until it is, a call would be slow, or miss replicas that exist. */
    boolean isStarting() {
        started = started || draining || backend.isReady();
        return !started;
    }

    /** Names that the policy does not have share one account. */
    ModelAccount getAccount(String modelName) {
        ModelAccount account = accounts.get(modelName);
        return account != null
                ? account
                : accounts.computeIfAbsent(
                        backend.getPolicy().findModel(modelName) == null ? "" : modelName, name -> new ModelAccount());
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

    /** Counts a malformed request, and returns its failure. */
    Failure recordInvalidRequest(InvalidInputException cause) {
        invalidRequestCount++;
        return Failure.createInvalid(Reason.BAD_REQUEST, String.valueOf(cause.getMessage()));
    }

    long getTransferTimeoutNanos(boolean shortage) {
        return shortage ? shortageTimeoutNanos : TRANSFER_TIMEOUT_NANOS;
    }

    long getIdleTimeoutNanos(boolean grpc) {
        boolean shortage = grpc
                ? grpcConnectionCount > MAX_GRPC_CONNECTIONS * 7 / 8
                : connections.size() - grpcConnectionCount > MAX_REST_CONNECTIONS * 7 / 8;
        return shortage ? shortageTimeoutNanos : IDLE_TIMEOUT_NANOS;
    }

    /** Ends the calls and connections that have timed out. One periodic sweep spares each request a timer. */
    void sweepConnections() {
        long nowNanos = loop.getNanos();
        for (ClientConnection connection : List.copyOf(connections)) {
            connection.checkTimeouts(nowNanos);
        }
        accounts.values().forEach(account -> account.exhausted = false);
        accounts.values()
                .removeIf(account -> account.usage.getTotalBytes() == 0 && account.codecTasks.getLength() == 0);
    }
}
