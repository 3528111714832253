package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.ForwardedCall;
import com.dinvale.modelpool.api.proto.ForwardedReply;
import com.dinvale.modelpool.controller.raft.MemberSupervisor;
import com.dinvale.modelpool.controller.raft.RaftMember;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ReplicatedState;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The controller's HTTP port. Paths under {@code /v1/} need a token, and all but the local routes go to the leader. */
public final class AdminServer implements HttpHandler {
    private static final String BEARER = "Bearer ";
    /** The limit for a token that this controller does not know; it may be new, so the leader validates it. */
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
    public @Nullable FullHttpResponse checkHead(HttpRequest head) {
        ByteString hash = findTokenHash(head.headers());
        boolean largeBody = HttpUtil.isTransferEncodingChunked(head)
                || HttpUtil.getContentLength(head, 0L) > MAX_UNVERIFIED_BODY_BYTES;
        if (hash == null && (largeBody || head.uri().startsWith("/v1/"))) {
            return createRefusal(new AdminException(401, "the header 'Authorization: Bearer TOKEN' is required"));
        }
        if (hash != null
                && largeBody
                && !rootToken.matchesHash(hash)
                && LeaderEndpoint.findToken(hash, findLocalState()) == null) {
            return createRefusal(createUnknownTokenFailure());
        }
        return null;
    }

    private FullHttpResponse createRefusal(AdminException failure) {
        return createResponse(Replies.convertFailure(failure));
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
                .setIfMatch(String.join(",", call.headers().getAll(HttpHeaderNames.IF_MATCH)))
                .setBody(UnsafeByteOperations.unsafeWrap(call.body()));
        if (call.headers().contains(HttpHeaderNames.IF_MATCH)
                && builder.getIfMatch().isBlank()) {
            throw new InvalidInputException("If-Match is empty; expected a revision");
        }
        rootToken.reloadToken();
        ForwardedCall forwarded = (rootToken.matchesHash(tokenHash)
                        ? builder.setRootToken(true)
                        : builder.setTokenSha256(tokenHash))
                .build();
        if (localRoutes.findRoute(forwarded.getMethod(), call.uri()) != null) {
            return runLocalRoute(forwarded);
        }
        ForwardedReply reply = forwarder.forwardCall(forwarded);
        if (reply.getStatus() == 0) {
            authorizeLocally(forwarded);
            String cause = supervisor.getNotReadyCause();
            throw new AdminException(
                    503,
                    "no leader has taken the request, so nothing has changed: "
                            + (cause.isEmpty() ? "the leader does not answer" : cause));
        }
        return reply;
    }

    /** Without a quorum a named token may be stale, so it is not enough to replace the cluster's state. */
    private ForwardedReply runLocalRoute(ForwardedCall call) {
        Author author = authorizeLocally(call);
        if (!call.getRootToken() && !call.getMethod().equals("GET")) {
            throw new AdminException(403, "this call needs the token of the controller's --admin-token-file");
        }
        return forwarder.getLocalEndpoint().runRoute(localRoutes, call, author).join();
    }

    private Author authorizeLocally(ForwardedCall call) {
        if (!call.getRootToken() && LeaderEndpoint.findToken(call.getTokenSha256(), findLocalState()) == null) {
            throw createUnknownTokenFailure();
        }
        return LeaderEndpoint.authorizeCall(call, findLocalState());
    }

    /** A controller that has not caught up may lack a valid token, and 401 would keep the caller from trying again. */
    private AdminException createUnknownTokenFailure() {
        return supervisor.getNotReadyCause().isEmpty()
                ? new AdminException(401, LeaderEndpoint.UNKNOWN_TOKEN)
                : new AdminException(
                        503,
                        "nothing has changed; this controller has not caught up with a leader, so it can check only the token of its --admin-token-file");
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

    private @Nullable ReplicatedState findLocalState() {
        RaftMember member = supervisor.findMember();
        return member == null ? null : member.getState();
    }

    private static @Nullable ByteString findTokenHash(HttpHeaders headers) {
        String value = headers.get(HttpHeaderNames.AUTHORIZATION, "");
        return value.regionMatches(true, 0, BEARER, 0, BEARER.length())
                ? RootToken.hashSecret(value.substring(BEARER.length()).strip())
                : null;
    }
}
