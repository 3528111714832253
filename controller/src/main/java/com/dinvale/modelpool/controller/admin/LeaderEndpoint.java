package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.proto.AdminToken;
import com.dinvale.modelpool.api.proto.ForwardedCall;
import com.dinvale.modelpool.api.proto.ForwardedReply;
import com.dinvale.modelpool.controller.raft.Futures;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.core.policy.TokenScopes;
import com.dinvale.modelpool.transport.NodeLoop;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Authorizes and runs admin calls on the leader. Thread-safe. */
public final class LeaderEndpoint {
    /** With these, a token is checked, and an operator finds the gateways that the verification waits for. */
    private static final Set<String> DIAGNOSTIC_PATHS =
            Set.of("/v1/gateways", "/v1/status", "/v1/utilization", "/v1/events", "/v1/store");

    private static final Set<String> WHOLE_POOL_PATHS = Set.of("/v1/pool", "/v1/snapshot");

    /** The replies with a larger policy are created one at a time, or concurrent callers would exhaust the heap. */
    private static final long MAX_UNPACED_POLICY_BYTES = 1 << 20;

    private static final Pattern MODEL_PATH = Pattern.compile("/v1/(?:pool/models|models|rollouts)/([^/]+)(?:/.*)?");

    /** The other calls for a token that is limited to some models. They show and change only those. */
    private static final Set<String> SCOPED_CALLS = Set.of(
            "GET /v1/pool",
            "PUT /v1/pool",
            "GET /v1/pool/models",
            "GET /v1/pool/revision",
            "GET /v1/models",
            "GET /v1/status",
            "GET /v1/revocations",
            "GET /v1/fence",
            "GET /v1/store",
            "POST /v1/store/grant");

    private final Executor loop;
    private final Executor executor;
    private final Supplier<@Nullable Leader> leaders;
    private final LargeQueryQueue largeQueries;

    /** Separate, so that {@code /v1/status} does not wait for them. */
    private final LargeQueryQueue wholePoolQueries;

    /** The routes and the state of the current term. */
    public record Leader(RouteTable routes, StateWriter writer) {}

    /** {@code leaders} is called on {@code loop}. Replies are serialized on {@code executor}. */
    public LeaderEndpoint(NodeLoop loop, Executor executor, Supplier<@Nullable Leader> leaders) {
        this.loop = loop;
        this.executor = executor;
        this.leaders = leaders;
        largeQueries = new LargeQueryQueue(loop, loop);
        wholePoolQueries = new LargeQueryQueue(loop, loop);
    }

    public CompletableFuture<ByteString> handleForwarded(ByteString body) {
        ForwardedCall call = Futures.parseBody(ForwardedCall.parser(), body);
        return call.getReadsClock()
                ? CompletableFuture.completedFuture(ForwardedReply.newBuilder()
                        .setClockNanos(System.nanoTime())
                        .build()
                        .toByteString())
                : handleCall(call).thenApply(ForwardedReply::toByteString);
    }

    /** The reply has status 0 if this controller does not lead and has done nothing. */
    CompletableFuture<ForwardedReply> handleCall(ForwardedCall call) {
        return CompletableFuture.completedFuture(call)
                .thenComposeAsync(
                        _ -> {
                            Leader leader = leaders.get();
                            if (leader == null) {
                                return CompletableFuture.completedFuture(ForwardedReply.getDefaultInstance());
                            }
                            // A deposed leader would accept a revoked token, and report a stale state.
                            return (needsVerifiedHistory(call)
                                            ? leader.writer().readVerifiedState()
                                            : leader.writer().readState())
                                    .handle((state, failure) -> failure != null
                                            ? CompletableFuture.completedFuture(convertReadFailure(failure))
                                            : runRoute(leader.routes(), call, authorizeCall(call, state)))
                                    .thenCompose(reply -> reply);
                        },
                        loop)
                .exceptionally(Replies::convertFailure);
    }

    /** Returns whether {@code call} relies on the policy without an acknowledgement, which the gateways would withhold. */
    private static boolean needsVerifiedHistory(ForwardedCall call) {
        String path = new QueryStringDecoder(call.getUri()).path();
        return call.getMethod().equals("GET")
                ? !DIAGNOSTIC_PATHS.contains(path)
                : (path.equals("/v1/members") || path.startsWith("/v1/artifacts/"));
    }

    /** Any failure but a refusal means that the term has ended, so the next leader may take the call. */
    private static ForwardedReply convertReadFailure(Throwable failure) {
        return Futures.unwrapFailure(failure) instanceof AdminException
                ? Replies.convertFailure(failure)
                : ForwardedReply.getDefaultInstance();
    }

    /** Returns the holder of the call's token, or throws. */
    private static Author authorizeCall(ForwardedCall call, ReplicatedState state) {
        if (call.getRootToken()) {
            return Author.ROOT;
        }
        AdminToken token = state.findToken(call.getTokenSha256());
        if (token == null) {
            throw new AdminException(401, "the bearer token is not valid");
        }
        if (!token.getMayChange()
                && !token.getScope().getMayChange()
                && !call.getMethod().equals("GET")) {
            throw new AdminException(
                    403,
                    "token '" + token.getName() + "' may only view; " + call.getMethod()
                            + " needs one with the role change");
        }
        return new Author(token.getName(), token.getTokenSha256(), token.getScope());
    }

    /** A new route is closed to a token that is limited to some models, unless its path names one model. */
    static void checkScope(Author author, String method, String path) {
        Matcher modelPath = MODEL_PATH.matcher(path);
        if (modelPath.matches()) {
            TokenScopes.checkName(author, modelPath.group(1));
        } else if (author.isScoped() && !SCOPED_CALLS.contains(method + " " + path)) {
            throw new TokenScopes.ForbiddenException(
                    author, "is limited to some models, and " + method + " " + path + " concerns the whole pool");
        }
    }

    CompletableFuture<ForwardedReply> runRoute(RouteTable routes, ForwardedCall call, Author author) {
        QueryStringDecoder uri = new QueryStringDecoder(call.getUri());
        RouteTable.Match match = routes.findRoute(call.getMethod(), uri);
        if (match == null) {
            Set<String> methods = routes.findMethods(uri);
            throw new AdminException(
                    methods.isEmpty() ? 404 : 405,
                    "no endpoint for " + call.getMethod() + " " + uri.rawPath()
                            + (methods.isEmpty() ? "" : "; its methods are " + methods));
        }
        checkScope(author, call.getMethod(), uri.path());
        AdminRequest request = new AdminRequest(
                author,
                match.parameters(),
                call.getIfMatch(),
                call.getBody().asReadOnlyByteBuffer(),
                call.hasArrivalNanos() ? call.getArrivalNanos() : System.nanoTime());
        Supplier<CompletableFuture<ForwardedReply>> task = () ->
                match.handler().handleRequest(request).thenApplyAsync(body -> Replies.createReply(200, body), executor);
        Leader leader =
                WHOLE_POOL_PATHS.contains(uri.path()) && call.getMethod().equals("GET") ? leaders.get() : null;
        if (leader != null && leader.writer().getState().policy().getSizeBytes() > MAX_UNPACED_POLICY_BYTES) {
            return wholePoolQueries.submitQuery(List.of(match, author.scope()), task);
        }
        return match.large() ? largeQueries.submitQuery(List.of(match, author.scope()), task) : task.get();
    }
}
