package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.pool.ModelVersions;
import com.dinvale.modelpool.api.proto.ChildCall;
import com.dinvale.modelpool.api.proto.ChildCredit;
import com.dinvale.modelpool.api.proto.ChildResult;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The calls that one attempt makes to other models. Each is an ordinary call of this gateway, on behalf of the parent's
 * sender and within the parent's deadline. A model process thus needs no credential (journal/pipelines.md).
 */
final class ChildCalls<P> {
    /** A larger result waits on its worker for a buffer, unless it fits that of its inputs. */
    private static final int MIN_RESULT_CREDIT_BYTES = 32 << 10;

    private final Call<P> parent;
    private final ModelRoute<P> route;
    private final WorkerSession<P> session;
    private final long attemptId;
    private final CallOrigin origin;
    private final LongConsumer idleListener;
    private final Map<Integer, Child> children = new LinkedHashMap<>();
    private int nextCallId;
    private long resultBytes;

    /** {@code idleListener} gets the size of the results that were sent since its last call, whenever no call is left. */
    ChildCalls(
            Call<P> parent,
            ModelRoute<P> route,
            WorkerSession<P> session,
            long attemptId,
            String digest,
            LongConsumer idleListener) {
        this.parent = parent;
        this.route = route;
        this.session = session;
        this.attemptId = attemptId;
        this.idleListener = idleListener;
        origin = new CallOrigin(parent.getOrigin(), route.model.getPolicy(), digest);
    }

    /** Returns whether {@code message} begins a call, and is not the one that brings its inputs later. */
    boolean isNewCall(ChildCall message) {
        return message.getCallId() >= nextCallId;
    }

    /** {@code inputs} is valid only during this call, and empty if they are yet to come. */
    void onMessage(ChildCall message, P inputs) {
        boolean hasInputs = route.host.getPayloadBytes(inputs) > 0;
        Child child = children.get(message.getCallId());
        if (isNewCall(message)) {
            nextCallId = message.getCallId() + 1;
            child = new Child(message, hasInputs ? route.host.retainPayload(inputs) : null);
            children.put(message.getCallId(), child);
            child.startCall();
        } else if (child != null && child.handle != null && hasInputs) {
            child.handle.submitInputs(route.host.retainPayload(inputs));
        }
    }

    void cancelCalls() {
        for (Child child : List.copyOf(children.values())) {
            child.releaseResources();
            if (child.handle != null) {
                child.handle.cancel();
            }
        }
    }

    private final class Child implements InferenceCall<P> {
        private final ChildCall message;
        private final long arrivalNanos = route.model.gateway.scheduler.getNanos();
        private final long timeoutNanos = parent.getRemainingNanos(arrivalNanos);
        private final Caller caller;
        private final boolean critical;

        /** Small inputs, until admission. */
        private @Nullable P attachedInputs;

        private @Nullable CallHandle<P> handle;
        private @Nullable Runnable claimRelease;

        /** The size of the largest result for which a buffer is claimed. */
        private int claimedBytes;

        Child(ChildCall message, @Nullable P attachedInputs) {
            this.message = message;
            this.attachedInputs = attachedInputs;
            ModelPolicy model = route.model.gateway.getPolicy().findModel(message.getModel());
            Priority priority = model == null ? Priority.BULK : model.getPriority();
            critical = priority == Priority.CRITICAL && !origin.lowersPriority(priority);
            Caller sender = parent.caller.getCaller();
            caller = origin.lowersPriority(priority)
                    ? new Caller(sender.keyName(), sender.keyTenant(), sender.tenant(), true)
                    : sender;
        }

        void startCall() {
            Failure refusal = findRefusal();
            if (refusal != null) {
                onFailure(refusal, CallTrace.NONE);
            } else {
                handle = route.callStarter.apply(this);
            }
        }

        private @Nullable Failure findRefusal() {
            if (origin.depth > CallOrigin.MAX_DEPTH) {
                return Failure.createInvalid(
                        Reason.TOO_LARGE,
                        "calls between models are nested more than " + CallOrigin.MAX_DEPTH + " deep");
            }
            ModelPolicy model = route.model.gateway.getPolicy().findModel(message.getModel());
            if (model != null
                    && origin.closesCycle(model.getName(), ModelVersions.resolveVersion(model, message.getVersion()))) {
                // Waiting requests could take every interpreter that their own calls need
                // (journal/bugs/pipeline-calls-itself.md).
                return Failure.createInvalid(
                        Reason.BAD_REQUEST,
                        "model '" + model.getName()
                                + "' is called while it waits for this call; a model may call itself only with another version");
            }
            if (!origin.tryTakeAttempt()) {
                return Failure.createInvalid(
                        Reason.TOO_LARGE,
                        "the request has used its " + CallOrigin.MAX_ATTEMPT_COUNT + " attempts on other models");
            }
            return checkAccess(message.getModel(), message.getInputBytes());
        }

        @Override
        public String getModelName() {
            return message.getModel();
        }

        @Override
        public String getModelVersion() {
            return message.getVersion();
        }

        @Override
        public Caller getCaller() {
            return caller;
        }

        @Override
        public CallOrigin getOrigin() {
            return origin;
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
        public @Nullable Failure checkAccess(String modelName, int inputBytes) {
            return parent.caller.checkAccess(modelName, inputBytes);
        }

        @Override
        public Runnable claimBuffer(String modelName, int byteCount, boolean forCritical, Runnable onGranted) {
            return parent.caller.claimBuffer(modelName, byteCount, forCritical, onGranted);
        }

        @Override
        public void onAdmitted(CallHandle<P> admitted) {
            handle = admitted;
            P inputs = attachedInputs;
            attachedInputs = null;
            if (inputs != null) {
                admitted.submitInputs(inputs);
                return;
            }
            replaceClaim(
                    message.getInputBytes(),
                    () -> session.sendMessage(GatewayMessage.newBuilder()
                            .setChildCredit(ChildCredit.newBuilder()
                                    .setAttemptId(attemptId)
                                    .setCallId(message.getCallId())
                                    .setModel(route.model.name))));
        }

        private void replaceClaim(int byteCount, Runnable onGranted) {
            releaseClaim();
            claimedBytes = byteCount;
            claimRelease = claimBuffer(message.getModel(), byteCount, critical, () -> {
                if (children.containsKey(message.getCallId()) && claimedBytes == byteCount) {
                    onGranted.run();
                }
            });
        }

        private void releaseClaim() {
            if (claimRelease != null) {
                claimRelease.run();
                claimRelease = null;
            }
        }

        @Override
        public int getResultCreditBytes() {
            return Math.max(MIN_RESULT_CREDIT_BYTES, claimedBytes);
        }

        @Override
        public void onResultReady(int byteCount) {
            CallHandle<P> admitted = handle;
            if (admitted != null && byteCount > claimedBytes) {
                if (claimedBytes > 0) {
                    // Inputs that kept their buffers could keep all results waiting.
                    admitted.releaseInputs();
                }
                replaceClaim(byteCount, () -> admitted.grantResultCredit(byteCount));
            }
        }

        @Override
        public void onResult(String digest, P outputs, CallTrace trace) {
            resultBytes += route.host.getPayloadBytes(outputs);
            Runnable release = claimRelease;
            claimRelease = null;
            if (release == null) {
                session.sendMessage(createResult(""), outputs);
            } else {
                // The result stays in memory for as long as the parent's worker does not read it.
                route.host.lendPayload(outputs, lent -> session.sendMessage(createResult(""), lent), release);
            }
            finishCall();
        }

        @Override
        public void onFailure(Failure failure, CallTrace trace) {
            session.sendMessage(createResult(failure.message()));
            finishCall();
        }

        private GatewayMessage.Builder createResult(String failure) {
            return GatewayMessage.newBuilder()
                    .setChildResult(ChildResult.newBuilder()
                            .setAttemptId(attemptId)
                            .setCallId(message.getCallId())
                            .setModel(route.model.name)
                            .setFailure(failure));
        }

        private void finishCall() {
            releaseResources();
            if (children.isEmpty()) {
                idleListener.accept(resultBytes);
                resultBytes = 0;
            }
        }

        void releaseResources() {
            children.remove(message.getCallId());
            releaseClaim();
            if (attachedInputs != null) {
                route.host.releasePayload(attachedInputs);
                attachedInputs = null;
            }
        }
    }
}
