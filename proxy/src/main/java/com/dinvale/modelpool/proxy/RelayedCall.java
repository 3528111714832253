package com.dinvale.modelpool.proxy;

import static com.dinvale.modelpool.api.pool.ModelSchema.MAX_REQUEST_BYTES;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.client.routing.BodyBuffer;
import com.dinvale.modelpool.client.routing.BufferBudget;
import com.dinvale.modelpool.client.routing.GatewayRequest;
import com.dinvale.modelpool.client.routing.GatewayResponse;
import com.dinvale.modelpool.client.routing.GatewayRouter;
import com.dinvale.modelpool.client.routing.PartialCall;
import com.dinvale.modelpool.client.routing.ReplyListener;
import com.dinvale.modelpool.transport.http.Http2Exchange;
import io.netty.buffer.ByteBuf;
import io.netty.util.AsciiString;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One request of a caller, on either protocol. Its body is kept until the reply, so that it can be sent again. Confined
 * to the thread of its {@link CallerChannel}, apart from the callbacks of the router.
 */
final class RelayedCall implements ReplyListener {
    private static final AsciiString GRPC_LIVE_PATH = AsciiString.cached("/inference.GRPCInferenceService/ServerLive");

    /** A gateway's limit. */
    private static final int MAX_BODY_BYTES = MAX_REQUEST_BYTES + RequestHead.GRPC_PREFIX_BYTES;
    /** A gateway's limit of 8 KiB, less space for the headers that the proxy adds or replaces. */
    private static final int MAX_HEADER_BYTES = 7680;

    /** A call with larger headers needs its reservation before its body names its model. */
    private static final int MAX_UNRESERVED_HEADER_BYTES = 1024;

    /** A gateway ends the wait for a load at the model's deadline, which is at most one hour. */
    private static final long LOAD_WAIT_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(61);

    private static final long FIRST_UPLOAD_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** More than the first window of a gateway that is refusing uploads, which therefore takes it all only after admission. */
    private static final int HEAD_BYTES = 4 << 10;

    private final CallerChannel caller;
    private final GatewayRouter router;
    private final CallHeaders headers;
    private final OpenRequest owner;
    private final long arrivalNanos;
    private final RequestHead head = new RequestHead();
    /** Null before its first bytes, and once it is no longer being received. */
    private @Nullable BodyBuffer body;

    private @Nullable Future<?> uploadTimer;

    private @Nullable Runnable cancelAction;
    private @Nullable PartialCall partialCall;

    /** Whether the caller may send the rest of the body only after a gateway has accepted its head. */
    private boolean headFirst;

    private boolean large;
    /** The model to which the call's heap is charged; null without a reservation. */
    private @Nullable String chargedModel;

    private boolean uploading;
    private boolean critical;
    private boolean ended;

    /** {@code owner} gets one reply unless the call is cancelled first, perhaps already during {@link #start}. */
    RelayedCall(OpenRequest owner, CallHeaders headers) {
        caller = owner.caller;
        this.headers = headers;
        this.owner = owner;
        arrivalNanos = caller.arrivalTimes.getArrivalNanos();
        router = caller.context.router();
    }

    void start() {
        CompletableFuture<GatewayResponse> local = headers.grpcInference || !headers.restModelName.isEmpty()
                ? null
                : caller.context.endpoints().answerCall(headers.path.toString(), caller.channel);
        if (local != null) {
            local.thenAccept(this::onResponse);
            return;
        }
        uploading = true;
        headFirst = headers.grpcInference && caller.isRefusingUploads() && owner.exchange instanceof Http2Exchange;
        if (!headers.restModelName.isEmpty()) {
            head.setModelName(headers.restModelName);
            selectShard();
        }
        Failure invalid = checkHeaders(caller.context, headers);
        if (invalid != null) {
            refuseCall(
                    invalid,
                    invalid.reason() == Reason.TOO_LARGE
                            ? 431
                            : invalid.reason().getHttpStatus());
            return;
        }
        // Stalled calls can fill the share of those without a name, so a new one may first read its name in this
        // iteration.
        boolean mayAwaitName = headers.grpcInference && headers.headerBytes <= MAX_UNRESERVED_HEADER_BYTES;
        if ((mayAwaitName || reserveHeap()) && checkBodySize(headers.announcedBytes)) {
            caller.watchUpload(this);
        }
    }

    /** Returns null if a call with {@code headers} may be relayed. */
    static @Nullable Failure checkHeaders(ProxyContext context, CallHeaders headers) {
        if (headers.error != null) {
            return Failure.createInvalid(Reason.BAD_REQUEST, headers.error);
        }
        if (headers.headerBytes > MAX_HEADER_BYTES) {
            return Failure.createInvalid(
                    Reason.TOO_LARGE,
                    "the headers have " + headers.headerBytes + " bytes; the limit is " + MAX_HEADER_BYTES);
        }
        return context.keysRequired() && !headers.hasBearerKey() && !headers.path.equals(GRPC_LIVE_PATH)
                ? Failure.createInvalid(
                        Reason.UNAUTHENTICATED, "this proxy needs a client key, as 'Authorization: Bearer KEY'")
                : null;
    }

    /** Ends the call and returns false if it does not fit. Until a gRPC body names its model, that may be critical. */
    private boolean reserveHeap() {
        releaseHeap();
        if (!caller.context
                .heapBudget()
                .tryReserve(head.modelName, critical || head.modelName.isEmpty(), getHeapBytes())) {
            refuseCall(Reason.NO_CAPACITY, "this proxy's limit on calls in progress is reached");
            return false;
        }
        chargedModel = head.modelName;
        return true;
    }

    private long getHeapBytes() {
        return RequestHeapBudget.estimateHeapBytes(headers);
    }

    private void releaseHeap() {
        if (chargedModel != null) {
            caller.context.heapBudget().release(chargedModel, getHeapBytes());
            chargedModel = null;
        }
    }

    private void selectShard() {
        critical = router.isCritical(head.modelName);
        caller.followShard(critical, arrivalNanos);
    }

    private boolean checkBodySize(long bodyBytes) {
        if (bodyBytes > MAX_BODY_BYTES) {
            refuseCall(
                    Reason.TOO_LARGE,
                    "the body has at least " + bodyBytes + " bytes; the limit is " + MAX_REQUEST_BYTES);
        }
        return bodyBytes <= MAX_BODY_BYTES;
    }

    /** Copies {@code data}. */
    void appendBody(ByteBuf data) {
        if (!uploading || !checkBodySize((body == null ? 0L : body.readableBytes()) + data.readableBytes())) {
            return;
        }
        if (headers.grpcInference && body == null) {
            // Protobuf libraries write the model's name first, so the buffers of critical models are open to its call.
            head.readGrpc(data.slice(), headers.encoding);
            if (!head.modelName.isEmpty()) {
                selectShard();
            }
            if (!reserveHeap()) {
                return;
            }
            readLength(data);
        }
        if (body == null) {
            body = new BodyBuffer(caller.context.budget(), critical);
        }
        if (!body.tryAppendRequest(data)) {
            refuseCall(Reason.NO_CAPACITY, caller.context.budget().describeExhaustion());
        } else if (headFirst && partialCall == null && body.readableBytes() >= HEAD_BYTES) {
            relayHead(body);
        }
    }

    /** Decides from the {@code firstData} of a gRPC message whether its head goes first. */
    private void readLength(ByteBuf firstData) {
        long messageBytes = firstData.readableBytes() < RequestHead.GRPC_PREFIX_BYTES
                ? 0
                : firstData.getUnsignedInt(firstData.readerIndex() + 1);
        large = messageBytes > BufferBudget.MAX_SMALL_BYTES && !critical && !head.modelName.isEmpty();
        if (headFirst && large) {
            owner.exchange.holdBody();
        } else if (headFirst) {
            headFirst = false;
            owner.exchange.allowBody(/* critical= */ false);
        }
    }

    boolean isHeadFirst() {
        return headFirst;
    }

    private void relayHead(BodyBuffer received) {
        BodyBuffer headCopy = new BodyBuffer(caller.context.budget(), critical);
        if (!headCopy.tryAppendRequest(received.slice(0, HEAD_BYTES))) {
            headCopy.release();
            refuseCall(Reason.NO_CAPACITY, caller.context.budget().describeExhaustion());
            return;
        }
        partialCall = router.startPartialCall(createRequest(headCopy), this);
        cancelAction = partialCall::cancel;
    }

    @Override
    public void onHeadAccepted() {
        caller.execute(() -> owner.exchange.allowBody(/* critical= */ false));
    }

    void finishBody() {
        if (!uploading) {
            return;
        }
        // If the head cannot be read, the end of the connection releases the body.
        body = body != null ? body : new BodyBuffer(caller.context.budget(), critical);
        BodyBuffer received = body;
        if (headers.grpcInference && received.numComponents() > 1) {
            head.readGrpc(received, headers.encoding);
        } else if (!headers.grpc && !head.modelName.isEmpty() && headers.hasJsonPart()) {
            head.readJson(received, headers.encoding);
        }
        if (!head.modelName.equals(chargedModel)) {
            selectShard();
            if (!reserveHeap()) {
                return;
            }
        }
        body = null;
        endUpload();
        if (partialCall != null) {
            partialCall.completeBody(received);
        } else {
            cancelAction = router.startCall(createRequest(received), this);
        }
    }

    private GatewayRequest createRequest(ByteBuf content) {
        long timeoutNanos = Math.min(headers.timeoutNanos, head.timeoutNanos);
        return new GatewayRequest(
                head.modelName,
                headers.method,
                headers.path,
                headers.fields,
                content,
                arrivalNanos,
                headers.awaitsLoad() ? Math.min(timeoutNanos, LOAD_WAIT_TIMEOUT_NANOS) : timeoutNanos);
    }

    /** Refuses the call at its deadline. The body may yet name a shorter one, so the checks recur at growing intervals. */
    void checkUpload() {
        if (!uploading || (chargedModel == null && !reserveHeap())) {
            return;
        }
        long timeoutNanos = Math.min(
                Math.min(OpenRequest.TRANSFER_TIMEOUT.toNanos(), router.getDeadlineNanos(head.modelName)),
                Math.min(headers.timeoutNanos, head.timeoutNanos));
        long ageNanos = System.nanoTime() - arrivalNanos;
        if (ageNanos >= timeoutNanos) {
            refuseCall(Reason.NO_CAPACITY, "the body did not arrive within " + timeoutNanos / 1_000_000 + " ms");
            return;
        }
        long delayNanos = Math.min(timeoutNanos - ageNanos, Math.max(ageNanos, FIRST_UPLOAD_CHECK_NANOS));
        uploadTimer = caller.channel
                .eventLoop()
                .schedule(() -> caller.runOnChannel(this::onUploadTimer), delayNanos, TimeUnit.NANOSECONDS);
    }

    private void onUploadTimer() {
        if (uploading) {
            refreshProfile();
            checkUpload();
        }
    }

    boolean isUploading() {
        return uploading;
    }

    void refuseUpload(Failure failure) {
        abortUpload();
        onFailure(failure);
    }

    /** Ends a call of which at most the head has been relayed. */
    private void refuseCall(Failure failure, int httpStatus) {
        abortUpload();
        if (failure.reason() == Reason.NO_CAPACITY) {
            refreshProfile();
        }
        GatewayResponse response = LocalReplies.encodeFailure(failure, headers.grpc);
        if (!headers.grpc) {
            response.headers().status(Integer.toString(httpStatus));
        }
        onResponse(response);
    }

    void refuseCall(Reason reason, String detail) {
        refuseCall(router.createFailure(reason, head.modelName, detail), reason.getHttpStatus());
    }

    /** A call that an outdated deadline or priority refuses is never relayed, which is what refreshes those otherwise. */
    private void refreshProfile() {
        if (!head.modelName.isEmpty()) {
            router.refreshProfile(head.modelName, headers.fields);
        }
    }

    @Override
    public void onFailure(Failure failure) {
        onResponse(LocalReplies.encodeFailure(failure, headers.grpc));
    }

    @Override
    public void onResponse(GatewayResponse response) {
        if (!caller.isAccessible()) {
            caller.execute(() -> onResponse(response));
        } else if (ended) {
            response.body().release();
        } else if (uploading
                && response.getLastHeaders().contains(Outcome.OUTCOME_HEADER, Outcome.FALLBACK.getHeaderValue())) {
            // A gateway has had only the head, so the call has not run.
            response.body().release();
            refuseCall(Reason.NO_CAPACITY, "the body did not arrive before the call ended");
        } else {
            ended = true;
            endUpload();
            releaseHeap();
            if (large
                    && response.getLastHeaders().contains(Outcome.OUTCOME_HEADER, Outcome.OVERLOAD.getHeaderValue())) {
                caller.recordUploadRefusal();
            }
            owner.finishCall(response);
        }
    }

    /** The caller has gone. Does nothing after the reply. */
    void cancel() {
        releaseHeap();
        endUpload();
        if (!ended && cancelAction != null) {
            cancelAction.run();
        }
        ended = true;
    }

    private void abortUpload() {
        if (uploading && partialCall != null) {
            partialCall.cancel();
        }
        endUpload();
    }

    private void endUpload() {
        if (!uploading) {
            return;
        }
        uploading = false;
        caller.forgetUpload(this);
        if (uploadTimer != null) {
            uploadTimer.cancel(false);
            uploadTimer = null;
        }
        if (body != null) {
            body.release();
            body = null;
        }
    }
}
