package com.dinvale.modelpool.controller.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ForwardedReply;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.GatewayPoll;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.transport.NodeLoop;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;

/** The routes for the pool, credentials and artifacts on a state in memory. Its store has every digest, and it has one gateway. */
final class InMemoryLeader implements StateWriter, AutoCloseable {
    private final NodeLoop loop = new NodeLoop("leader");
    private RouteTable routes;
    private ReplicatedState state =
            ReplicatedState.parseState(ReplicatedState.createInitial("cluster", HistoryEntry.getDefaultInstance()));

    /** Whether the gateway confirms changes. Without that, they are committed and get 503. */
    boolean confirming = true;

    Author author = Author.ROOT;

    /** How long the next requests have taken to reach the leader. */
    Duration delay = Duration.ZERO;

    record Reply(int status, String body) {}

    InMemoryLeader() {
        changePolicy(
                        Author.SYSTEM,
                        "register",
                        policy -> policy.toBuilder()
                                .addGateways(GatewayMember.newBuilder().setId("gateway"))
                                .build())
                .join();
        beginTerm();
    }

    void beginTerm() {
        routes = new RouteTable();
        ArtifactLookup store = new ArtifactLookup(
                digests -> digests.stream()
                        .collect(Collectors.toMap(
                                digest -> digest,
                                digest -> ApprovedArtifact.newBuilder()
                                        .setDigest(digest)
                                        .setSizeBytes(1)
                                        .build())),
                _ -> Map.of(),
                Runnable::run);
        new PoolRoutes(this, store, (_, _) -> {}, Map::of, Runnable::run, System::nanoTime, Runnable::run)
                .registerRoutes(routes);
        StoreAccessRoutes storeRoutes =
                new StoreAccessRoutes(Map.of(), "cluster", null, Path.of("unused"), this, loop, Runnable::run);
        storeRoutes.registerRoutes(routes);
        new CredentialRoutes(this, storeRoutes, Map::of, Runnable::run, Runnable::run).registerRoutes(routes);
    }

    String saveBackup() {
        return JsonMapper.shared().writeValueAsString(new Backup(0, state).formatTree());
    }

    /** Loses the log, and begins an epoch from the gateway's policy and from {@code backup}, which may be null. */
    void forceRestore(ReplicatedState backup, boolean keepModels) {
        Policy policy = state.policy().toPolicy();
        GatewayPoll poll = new GatewayPoll(
                List.of(policy), List.of(new GatewayPoll.Answer("gateway", PolicyLineage.getVersion(policy), true)));
        state = ReplicatedState.parseState(new ForcedRestore(backup, poll, keepModels, false, false)
                .selectState(null, false)
                .state()
                .moveToEpoch(2, HistoryEntry.getDefaultInstance()));
        beginTerm();
    }

    /** The revocation of a token completes seconds after its commit. Every other request is complete on return. */
    CompletableFuture<Reply> startRequest(String method, String uri, String ifMatch, String body) {
        QueryStringDecoder decoded = new QueryStringDecoder(uri);
        RouteTable.Match match = routes.findRoute(method, decoded);
        AdminRequest request = new AdminRequest(
                author, match.parameters(), ifMatch, UTF_8.encode(body), System.nanoTime() - delay.toNanos());
        return CompletableFuture.runAsync(
                        () -> LeaderEndpoint.checkScope(author, method, decoded.path()), Runnable::run)
                .thenCompose(_ -> match.handler().handleRequest(request))
                .handle((result, failure) -> {
                    ForwardedReply reply =
                            failure == null ? Replies.createReply(200, result) : Replies.convertFailure(failure);
                    return new Reply(reply.getStatus(), reply.getBody().toStringUtf8());
                });
    }

    Reply sendRequest(String method, String uri, String ifMatch, String body) {
        return startRequest(method, uri, ifMatch, body).join();
    }

    @Override
    public ReplicatedState getState() {
        return state;
    }

    @Override
    public CompletableFuture<ReplicatedState> readState() {
        return CompletableFuture.completedFuture(state);
    }

    @Override
    public CompletableFuture<ReplicatedState> commitChange(
            Author author, WriteMode mode, Function<ReplicatedState, StateCommand.Builder> decision) {
        return readState().thenApply(decision).thenApply(command -> {
            state = command == null
                    ? state
                    : state.applyCommand(state.completeCommand(command).build());
            return state;
        });
    }

    @Override
    public CompletableFuture<Void> awaitAcknowledgement(long revision) {
        return confirming
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new AdminException(503, "not confirmed"));
    }

    @Override
    public void close() {
        loop.close();
    }
}
