package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.core.routing.CallHandle;
import com.dinvale.modelpool.core.routing.CallTrace;
import com.dinvale.modelpool.core.routing.InferenceCall;
import com.dinvale.modelpool.core.routing.Router;
import com.dinvale.modelpool.gateway.frontend.FrontendState.ModelAccount;
import com.dinvale.modelpool.gateway.frontend.codec.RequestCodec;
import com.dinvale.modelpool.transport.link.Link;
import io.netty.buffer.ByteBuf;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One admission of a {@link FrontendCall}, and the only part of it that runs on the routing loop. It passes events
 * between that loop and the connection's, directly if they are the same. All events pass through the loop
 * on which the call began, so they keep their order when the connection moves.
 */
final class BackendCall implements InferenceCall<ByteBuf>, Runnable {
    private final FrontendCall call;
    private final ClientConnection connection;
    private final ConnectionLoop origin;
    private final FrontendState state;
    private final String modelName;
    private final String modelVersion;
    private final long arrivalNanos;
    private final RequestHeaders headers;
    private final Caller caller;
    /** The revision under which the connection's loop has accepted the key in {@link #headers}. */
    private final long checkedRevision;

    private final boolean needsSignature;
    private final ModelAccount account;
    private final boolean early;

    /** The routing loop may see a lower value before {@link #submitInputs} passes it on. */
    private long timeoutNanos;

    private int resultCreditBytes;

    /** The inputs that come with {@link #start}, until admission. */
    private @Nullable ByteBuf attachedInputs;

    // Confined to the routing loop.
    private @Nullable CallHandle<ByteBuf> handle;
    private @Nullable ModelPolicy permitModel;
    private Runnable cancelSignatureWait = Router.NO_WAIT;
    private boolean admitted;

    /** If admission is {@code early}, the body is not complete. */
    BackendCall(
            FrontendCall call,
            ClientConnection connection,
            RequestCodec codec,
            RequestHeaders headers,
            Caller caller,
            long arrivalNanos,
            long checkedRevision,
            ModelAccount account,
            boolean early) {
        this.account = account;
        this.early = early;
        origin = connection.getLoop();
        this.call = call;
        this.checkedRevision = checkedRevision;
        this.connection = connection;
        this.arrivalNanos = arrivalNanos;
        state = connection.state;
        modelName = codec.getModelName();
        modelVersion = codec.getModelVersion();
        this.headers = headers;
        this.caller = caller;
        needsSignature = codec.needsSignature();
        timeoutNanos = call.getTimeoutNanos();
    }

    /** Starts admission. */
    void start() {
        runOnRoutingLoop(this);
    }

    /** Like {@link #start} and then {@link #submitInputs}, without a round trip between the loops. */
    void startWithInputs(ByteBuf inputs, int creditBytes) {
        attachedInputs = inputs;
        resultCreditBytes = creditBytes;
        start();
    }

    private void runOnRoutingLoop(Runnable task) {
        if (!origin.isCurrentThread()) {
            origin.loop.execute(() -> runOnRoutingLoop(task));
        } else if (origin.routing) {
            task.run();
        } else {
            origin.toRoutingLoop.execute(task);
        }
    }

    private void runOnConnection(Runnable task) {
        if (origin.routing) {
            connection.runInOrder(task);
        } else {
            origin.fromRoutingLoop.execute(new ConnectionTask(connection, task));
        }
    }

    // The events of every call are records, because the gateway's JVM options make each capturing lambda a call into
    // the JVM.
    private record ConnectionTask(ClientConnection connection, Runnable task) implements Runnable {
        @Override
        public void run() {
            connection.runInOrder(task);
        }
    }

    private record Admission(BackendCall source, @Nullable ModelSignature signature) implements Runnable {
        @Override
        public void run() {
            source.call.onAdmitted(source, signature);
        }
    }

    private record Inputs(BackendCall target, ByteBuf inputs) implements Runnable {
        @Override
        public void run() {
            target.releasePermit(false);
            if (target.handle != null) {
                target.handle.submitInputs(inputs);
            } else {
                inputs.release();
            }
        }
    }

    private record Result(FrontendCall call, String digest, ByteBuf outputs, CallTrace trace) implements Runnable {
        @Override
        public void run() {
            call.onResult(digest, outputs, trace);
        }
    }

    private record Refusal(
            BackendCall source, Failure failure, @Nullable CallTrace trace) implements Runnable {
        @Override
        public void run() {
            source.call.onFailure(source, failure, trace);
        }
    }

    /** Requests admission. */
    @Override
    public void run() {
        if (state.isStarting()) {
            onFailure(
                    state.createFailure(Reason.POLICY_STALE, modelName, "this gateway is not ready yet; try another"),
                    CallTrace.NONE);
            return;
        }
        // The backend checks its lease for this policy, so the key must be valid under this one too.
        PolicySnapshot policy = state.backend.getPolicy();
        Failure denial = policy.getRevision() == checkedRevision
                ? null
                : state.routingLoop.clientKeys.checkCall(policy, headers, modelName);
        if (denial != null) {
            state.invalidRequestCount.increment();
            onFailure(
                    Objects.requireNonNullElse(state.checkLease(policy.getRevision(), modelName), denial),
                    CallTrace.NONE);
            return;
        }
        ModelPolicy model = early ? policy.findModel(modelName) : null;
        if (model != null) {
            if (!account.uploadPermits.tryAcquire(model, getGatewayCount(), connection.getNanos())) {
                refuseOrDefer(account.uploadPermits.findRecentRefusal(caller, connection.getNanos()));
                return;
            }
            permitModel = model;
        }
        handle = state.backend.startCall(this);
    }

    private void refuseOrDefer(@Nullable Failure recentRefusal) {
        if (recentRefusal == null) {
            origin.fromRoutingLoop.execute(() -> connection.runInOrder(() -> call.onDeferred(this)));
        } else {
            state.backend.recordRefusal(modelName, caller, recentRefusal.reason());
            runOnConnection(new Refusal(this, recentRefusal, null));
        }
    }

    private int getGatewayCount() {
        return Math.max(1, state.backend.getPolicy().getSettings().getGatewaysCount());
    }

    /** Applies the {@code timeout} parameter, which an early admission did not know. */
    void limitTimeout(long limitNanos) {
        timeoutNanos = Math.min(getTimeoutNanos(), limitNanos);
    }

    /** Takes ownership of {@code inputs}. A result above {@code creditBytes} waits for {@link #grantResultCredit}. */
    void submitInputs(ByteBuf inputs, int creditBytes) {
        resultCreditBytes = creditBytes;
        runOnRoutingLoop(new Inputs(this, inputs));
    }

    void grantResultCredit(int resultBytes) {
        runOnRoutingLoop(() -> Objects.requireNonNull(handle).grantResultCredit(resultBytes));
    }

    void releaseInputs() {
        runOnRoutingLoop(() -> Objects.requireNonNull(handle).releaseInputs());
    }

    /** Ends the call with {@code failure}, which the front end has decided; if that is null, the caller has gone. */
    void endCall(@Nullable Failure failure) {
        runOnRoutingLoop(() -> {
            cancelSignatureWait.run();
            releaseAttachedInputs();
            releasePermit(failure == null || failure.reason().getOutcome() != Outcome.INVALID);
            if (handle != null && failure != null) {
                handle.rejectInputs(failure);
            } else if (handle != null) {
                handle.cancel();
            }
        });
    }

    private void releaseAttachedInputs() {
        if (attachedInputs != null) {
            attachedInputs.release();
            attachedInputs = null;
        }
    }

    private void releasePermit(boolean bodyMissing) {
        if (permitModel != null && bodyMissing && admitted) {
            account.uploadPermits.withhold(permitModel, getGatewayCount(), connection.getNanos());
        } else if (permitModel != null) {
            account.uploadPermits.release();
        }
        permitModel = null;
    }

    @Override
    public void onAdmitted(CallHandle<ByteBuf> admittedHandle) {
        handle = admittedHandle;
        admitted = true;
        ByteBuf inputs = attachedInputs;
        attachedInputs = null;
        if (inputs != null) {
            admittedHandle.submitInputs(inputs);
        } else if (needsSignature) {
            String digest = Metadata.resolveVersion(state, modelName, modelVersion);
            cancelSignatureWait = state.backend.awaitSignature(modelName, digest, refusal -> {
                if (refusal != null) {
                    admittedHandle.rejectInputs(refusal);
                } else {
                    runOnConnection(new Admission(this, state.backend.findSignature(modelName, digest)));
                }
            });
        } else {
            runOnConnection(new Admission(this, null));
        }
    }

    @Override
    public void onResultReady(int resultBytes) {
        runOnConnection(() -> call.onResultReady(this, resultBytes));
    }

    @Override
    public void onResult(String digest, ByteBuf outputs, CallTrace trace) {
        runOnConnection(new Result(
                call, digest, origin.routing ? outputs.slice().retain() : Link.retainPayload(outputs), trace));
    }

    @Override
    public void onFailure(Failure failure, CallTrace trace) {
        cancelSignatureWait.run();
        releaseAttachedInputs();
        releasePermit(true);
        // A duplicate gets only spare tokens, so its refusal says nothing about first attempts.
        if (!isDuplicate() && failure.reason() == Reason.QUOTA_EXCEEDED) {
            account.uploadPermits.recordQuotaRefusal(caller, failure, connection.getNanos());
        }
        runOnConnection(new Refusal(this, failure, admitted ? trace : null));
    }

    @Override
    public int getResultCreditBytes() {
        return resultCreditBytes;
    }

    @Override
    public String getModelName() {
        return modelName;
    }

    @Override
    public String getModelVersion() {
        return modelVersion;
    }

    @Override
    public long getArrivalNanos() {
        return arrivalNanos;
    }

    @Override
    public long getTimeoutNanos() {
        return timeoutNanos;
    }

    @Override
    public Caller getCaller() {
        return caller;
    }

    @Override
    public @Nullable Failure checkAccess(String childName, int inputBytes) {
        PolicySnapshot policy = state.backend.getPolicy();
        Failure denial = state.routingLoop.clientKeys.checkCall(policy, headers, childName);
        int maxBytes = FrontendCall.getMaxRequestBytes(policy.findModel(childName));
        return denial != null || inputBytes <= maxBytes
                ? denial
                : Failure.createInvalid(
                        Reason.TOO_LARGE, "the inputs have " + inputBytes + " bytes; the limit is " + maxBytes);
    }

    @Override
    public Runnable claimBuffer(String childName, int byteCount, boolean critical, Runnable onGranted) {
        Runnable grant = () -> state.routingLoop.loop.execute(onGranted);
        BufferBudget.Usage usage = state.getAccount(state.backend.getPolicy().findModel(childName)).usage;
        BufferBudget.Claim claim = state.budget.new Claim(usage, connection.usage, byteCount, critical, grant);
        if (claim.request()) {
            grant.run();
        }
        return claim::release;
    }

    @Override
    public boolean isDuplicate() {
        return headers.duplicate();
    }
}
