package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.ForwardedCall;
import com.dinvale.modelpool.api.proto.ForwardedReply;
import com.dinvale.modelpool.controller.raft.MemberSupervisor;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.transport.http.HttpCall;
import com.dinvale.modelpool.transport.http.HttpHandler;
import com.dinvale.modelpool.transport.http.HttpReply;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The controller's HTTP port. Paths under {@code /v1/} need a token, and all but the local routes go to the leader. */
public final class AdminServer implements HttpHandler {
    private static final String BEARER = "Bearer ";
    /** A larger body is read only after its token has been checked. */
    private static final int MAX_UNVERIFIED_BODY_BYTES = 64 << 10;

    private final RootToken rootToken;
    private final HttpHandler endpoints;
    private final RouteTable localRoutes;
    private final LeaderForwarder forwarder;
    private final MemberSupervisor supervisor;
    private final Executor executor;
    private final IntConsumer statusCounter;

    public AdminServer(
            RootToken rootToken,
            HttpHandler endpoints,
            RouteTable localRoutes,
            LeaderForwarder forwarder,
            MemberSupervisor supervisor,
            Executor executor,
            IntConsumer statusCounter) {
        this.rootToken = rootToken;
        this.endpoints = endpoints;
        this.localRoutes = localRoutes;
        this.forwarder = forwarder;
        this.supervisor = supervisor;
        this.executor = executor;
        this.statusCounter = statusCounter;
    }

    @Override
    public CompletableFuture<Optional<FullHttpResponse>> checkHead(HttpRequest head) {
        ByteString hash = findTokenHash(head.headers());
        boolean largeBody = HttpUtil.isTransferEncodingChunked(head)
                || HttpUtil.getContentLength(head, 0L) > MAX_UNVERIFIED_BODY_BYTES;
        if (hash == null && (largeBody || head.uri().startsWith("/v1/"))) {
            return CompletableFuture.completedFuture(
                    createRefusal(new AdminException(401, "the header 'Authorization: Bearer TOKEN' is required")));
        }
        if (hash == null || !largeBody) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return CompletableFuture.runAsync(
                        () -> {
                            if (!rootToken.matchesHash(hash)) {
                                checkNamedToken(hash, "/v1/store");
                            }
                        },
                        executor)
                .handle((_, failure) -> failure == null ? Optional.empty() : createRefusal(failure));
    }

    private Optional<FullHttpResponse> createRefusal(Throwable failure) {
        return Optional.of(createResponse(Replies.convertFailure(failure)));
    }

    @Override
    public CompletableFuture<FullHttpResponse> handleCall(HttpCall call) {
        ByteString hash = findTokenHash(call.headers());
        if (hash == null || !call.uri().rawPath().startsWith("/v1/")) {
            return endpoints.handleCall(call);
        }
        return CompletableFuture.supplyAsync(() -> runCall(call, hash), executor)
                .exceptionally(Replies::convertFailure)
                .thenApply(this::createResponse);
    }

    private ForwardedReply runCall(HttpCall call, ByteString tokenHash) {
        try {
            call.uri().path();
            call.uri().parameters();
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("malformed URI: " + e.getMessage(), e);
        }
        ForwardedCall.Builder builder = ForwardedCall.newBuilder()
                .setMethod(call.method().name())
                .setUri(call.uri().uri())
                .setArrivalNanos(call.arrivalNanos())
                .setIfMatch(String.join(",", call.headers().getAll(HttpHeaderNames.IF_MATCH)))
                .setBody(UnsafeByteOperations.unsafeWrap(call.body()));
        if (call.headers().contains(HttpHeaderNames.IF_MATCH)
                && builder.getIfMatch().isBlank()) {
            throw new InvalidInputException("If-Match is empty; expected a revision");
        }

        ForwardedCall forwarded = (rootToken.matchesHash(tokenHash)
                        ? builder.setRootToken(true)
                        : builder.setTokenSha256(tokenHash))
                .build();
        if (localRoutes.findRoute(forwarded.getMethod(), call.uri()) != null) {
            return runLocalRoute(forwarded);
        }
        return forwardCall(forwarded);
    }

    private ForwardedReply forwardCall(ForwardedCall call) {
        ForwardedReply reply = forwarder.forwardCall(call);
        if (reply.getStatus() == 401 && !rootToken.isUsable()) {
            throw new AdminException(
                    503,
                    "nothing has changed; the bearer token is not a named token, and this controller cannot read its --admin-token-file; see its log");
        }
        if (reply.getStatus() == 0) {
            String cause = supervisor.getNotReadyCause();
            throw new AdminException(
                    503,
                    "no leader has taken the request, so nothing has changed: "
                            + (cause.isEmpty() ? "the leader does not answer" : cause)
                            + (call.getRootToken()
                                    ? ""
                                    : "; this controller has not caught up with a leader, so it can check only the token of its --admin-token-file"));
        }
        return reply;
    }

    /** Only the root token may replace the cluster's state, and no token that is limited to some models may read it. */
    private ForwardedReply runLocalRoute(ForwardedCall call) {
        if (!call.getRootToken()) {
            checkNamedToken(call.getTokenSha256(), "/v1/gateways");
            if (!call.getMethod().equals("GET")) {
                throw new AdminException(403, "this call needs the token of the controller's --admin-token-file");
            }
        }
        return forwarder
                .getLocalEndpoint()
                .runRoute(localRoutes, call, Author.ROOT)
                .join();
    }

    /** Throws unless the leader lets the token read {@code path}: this controller's own state may lack a creation or a revocation. */
    private void checkNamedToken(ByteString tokenHash, String path) {
        ForwardedReply reply = forwardCall(ForwardedCall.newBuilder()
                .setMethod("GET")
                .setUri(path)
                .setTokenSha256(tokenHash)
                .build());
        if (reply.getStatus() == 403) {
            throw new AdminException(403, "the token is limited to some models, and this call concerns the whole pool");
        }
        if (reply.getStatus() != 200) {
            throw Replies.parseFailure(reply);
        }
    }

    private FullHttpResponse createResponse(ForwardedReply reply) {
        statusCounter.accept(reply.getStatus());
        FullHttpResponse response = HttpReply.createResponse(
                reply.getStatus(), HttpReply.JSON, reply.getBody().toByteArray());
        if (reply.getStatus() == 401) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        return response;
    }

    private static @Nullable ByteString findTokenHash(HttpHeaders headers) {
        String value = headers.get(HttpHeaderNames.AUTHORIZATION, "");
        return value.regionMatches(true, 0, BEARER, 0, BEARER.length())
                ? RootToken.hashSecret(value.substring(BEARER.length()).strip())
                : null;
    }
}
