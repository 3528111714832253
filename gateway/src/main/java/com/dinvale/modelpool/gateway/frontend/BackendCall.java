package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.core.routing.CallHandle;
import com.dinvale.modelpool.core.routing.CallTrace;
import com.dinvale.modelpool.core.routing.InferenceCall;
import com.dinvale.modelpool.gateway.frontend.codec.RequestCodec;
import io.netty.buffer.ByteBuf;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One admission of a {@link FrontendCall}, and the only part of it that runs on the routing loop. It passes events
 * between that loop and the connection's, directly if they are the same.
 */
final class BackendCall implements InferenceCall<ByteBuf> {
    private final FrontendCall call;
    private final ClientConnection connection;
    private final FrontendState state;
    private final String modelName;
    private final String modelVersion;
    private final long arrivalNanos;
    private final @Nullable String clientKey;
    /** The revision under which the connection's loop has accepted {@link #clientKey}. */
    private final long checkedRevision;

    private final boolean duplicate;
    private final boolean needsSignature;
    private volatile long timeoutNanos;

    // Confined to the routing loop.
    private @Nullable CallHandle<ByteBuf> handle;
    private @Nullable ModelPolicy model;
    private @Nullable UploadPermits permits;
    private boolean holdsPermit;
    private boolean admitted;

    BackendCall(
            FrontendCall call,
            ClientConnection connection,
            RequestCodec codec,
            RequestHeaders headers,
            long arrivalNanos,
            long checkedRevision,
            boolean repeated) {
        this.call = call;
        this.checkedRevision = checkedRevision;
        this.connection = connection;
        this.arrivalNanos = arrivalNanos;
        state = connection.state;
        modelName = codec.getModelName();
        modelVersion = codec.getModelVersion();
        clientKey = headers.clientKey();
        duplicate = headers.duplicate() || repeated;
        needsSignature = codec.needsSignature();
        timeoutNanos = call.getTimeoutNanos();
    }

    /** Starts admission; if it is {@code early}, the body is not complete. */
    void start(boolean early) {
        if (state.routingLoop.isCurrentThread()) {
            requestAdmission(early);
        } else {
            state.routingLoop.loop.execute(() -> requestAdmission(early));
        }
    }

    private void requestAdmission(boolean early) {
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
                : state.routingLoop.clientKeys.checkAccess(policy, clientKey, modelName);
        if (denial != null) {
            state.invalidRequestCount.increment();
            onFailure(
                    Objects.requireNonNullElse(state.checkLease(policy.getRevision(), modelName), denial),
                    CallTrace.NONE);
            return;
        }
        model = policy.findModel(modelName);
        if (model != null) {
            permits = state.getAccount(model).uploadPermits;
            holdsPermit = early && permits.tryAcquire(model, getGatewayCount(), connection.getNanos());
            if (early && !holdsPermit) {
                refuseOrDefer(permits.findRecentRefusal(connection.getNanos()));
                return;
            }
        }
        handle = state.backend.startCall(this);
    }

    private void refuseOrDefer(@Nullable Failure recentRefusal) {
        if (recentRefusal == null) {
            connection.execute(() -> call.onDeferred(this));
        } else {
            state.backend.recordRefusal(modelName, recentRefusal.reason());
            deliverFailure(recentRefusal, CallTrace.NONE);
        }
    }

    private int getGatewayCount() {
        return Math.max(1, state.backend.getPolicy().getPolicy().getGatewaysCount());
    }

    /** Applies the {@code timeout} parameter, which an early admission did not know. */
    void limitTimeout(long limitNanos) {
        timeoutNanos = Math.min(getTimeoutNanos(), limitNanos);
    }

    /** Takes ownership of {@code inputs}. */
    void submitInputs(ByteBuf inputs) {
        if (state.routingLoop.isCurrentThread()) {
            releasePermit(false);
            Objects.requireNonNull(handle).submitInputs(inputs);
        } else {
            state.routingLoop.loop.execute(() -> submitInputs(inputs));
        }
    }

    /** Ends the call with {@code failure}, which the front end has decided; if that is null, the caller has gone. */
    void end(@Nullable Failure failure) {
        if (!state.routingLoop.isCurrentThread()) {
            state.routingLoop.loop.execute(() -> end(failure));
            return;
        }
        releasePermit(failure == null || failure.reason().getOutcome() != Outcome.INVALID);
        if (handle != null && failure != null) {
            handle.rejectInputs(failure);
        } else if (handle != null) {
            handle.cancel();
        }
    }

    private void releasePermit(boolean bodyMissing) {
        if (holdsPermit && permits != null && model != null) {
            holdsPermit = false;
            if (bodyMissing && admitted) {
                permits.withhold(model, getGatewayCount(), connection.getNanos());
            } else {
                permits.release();
            }
        }
    }

    @Override
    public void onAdmitted(CallHandle<ByteBuf> admittedHandle) {
        handle = admittedHandle;
        admitted = true;
        ModelSignature signature =
                needsSignature ? state.backend.findSignature(modelName, Metadata.toDigest(modelVersion)) : null;
        if (connection.isAccessible()) {
            call.onAdmitted(this, signature);
        } else {
            connection.execute(() -> call.onAdmitted(this, signature));
        }
    }

    @Override
    public void onResult(String digest, ByteBuf outputs, CallTrace trace) {
        ByteBuf retained = outputs.retainedSlice();
        if (connection.isAccessible()) {
            call.onResult(digest, retained, trace);
        } else {
            connection.execute(() -> call.onResult(digest, retained, trace));
        }
    }

    @Override
    public void onFailure(Failure failure, CallTrace trace) {
        releasePermit(true);
        // A duplicate gets only spare tokens, so its refusal says nothing about first attempts.
        if (permits != null && !duplicate && failure.reason() == Reason.QUOTA_EXCEEDED) {
            permits.recordQuotaRefusal(failure, connection.getNanos());
        }
        deliverFailure(failure, trace);
    }

    private void deliverFailure(Failure failure, CallTrace trace) {
        if (connection.isAccessible()) {
            call.onFailure(this, failure, trace);
        } else {
            connection.execute(() -> call.onFailure(this, failure, trace));
        }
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
    public String getCallerName() {
        return state.routingLoop.clientKeys.findKeyName(state.backend.getPolicy(), clientKey);
    }

    @Override
    public boolean isDuplicate() {
        return duplicate;
    }
}
