package com.dinvale.modelpool.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.PoolFile;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.PoolChange;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.transport.NodeLoop;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** An approval, a revocation and a deletion from the store that overlap. */
class ApprovalRaceTest implements StateWriter {
    private static final String OLD = "sha256:" + "a".repeat(64);
    private static final String NEW = "sha256:" + "b".repeat(64);

    private final NodeLoop loop = new NodeLoop("leader");
    private final AtomicLong clockNanos = new AtomicLong();
    private final RouteTable routes = new RouteTable();
    private final Set<String> storedDigests = new ConcurrentSkipListSet<>(Set.of(OLD, NEW));
    private final CompletableFuture<Boolean> lookupStarted = new CompletableFuture<>();
    private final CompletableFuture<Boolean> lookupReleased = new CompletableFuture<>();
    private volatile ReplicatedState state =
            ReplicatedState.parseState(ReplicatedState.createInitial("cluster", HistoryEntry.getDefaultInstance()));

    @BeforeEach
    void approveOldDigest() {
        Executor executor = Thread::startVirtualThread;
        new PoolRoutes(
                        this,
                        new ArtifactLookup(this::findArtifacts, _ -> Map.of(), executor),
                        (_, _) -> {},
                        Map::of,
                        loop,
                        clockNanos::get,
                        executor)
                .registerRoutes(routes);
        approveDigests(OLD).join();
    }

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    /** Returns a reapproval of both digests that has not looked {@link #OLD} up, and during which that was revoked. */
    private CompletableFuture<?> startOverlappedApproval() {
        CompletableFuture<?> approval = approveDigests(OLD, NEW);
        lookupStarted.join();
        approveDigests().join();
        return approval;
    }

    @Test
    void reapprovalOfADeletedArtifactIsRefused() {
        CompletableFuture<?> approval = startOverlappedApproval();
        storedDigests.remove(OLD);
        lookupReleased.complete(true);
        assertThatThrownBy(approval::join).hasMessageContaining(OLD + ", which is not in the store");
        assertThat(state.policy().findApproval("model", OLD)).isNull();
    }

    @Test
    void reapprovalOfAStoredArtifactSucceeds() {
        CompletableFuture<?> approval = startOverlappedApproval();
        lookupReleased.complete(true);
        approval.join();
        assertThat(state.policy().findApproval("model", OLD)).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void callThatWaitsForTheStoreRevertsNoLaterOne(boolean laterCallChangesThePool) {
        CompletableFuture<?> abandoned = approveDigests(NEW);
        lookupStarted.join();
        clockNanos.addAndGet(TimeUnit.SECONDS.toNanos(2));
        (laterCallChangesThePool ? approveDigests() : approveDigests(OLD)).join();
        Policy acknowledged = state.policy().toPolicy();

        lookupReleased.complete(true);

        assertThatThrownBy(abandoned::join).hasMessageContaining("nothing has changed");
        assertThat(state.policy().toPolicy()).isEqualTo(acknowledged);
        approveDigests(NEW).join();
        assertThat(state.policy().findApproval("model", NEW)).isNotNull();
    }

    @Test
    void lookupThatIsOlderThanItsProtectionApprovesNothing() {
        PoolChange change =
                new PoolChange(PoolFile.parseJson(formatPool(NEW)).models(), OptionalLong.empty(), false, false);
        ArtifactLookup.Result lookup =
                new ArtifactLookup.Result(Set.of(NEW), Map.of(NEW, ApprovedArtifact.getDefaultInstance()), 0);
        PolicySnapshot policy = state.policy();
        assertThat(lookup.collectArtifacts(change, policy, TimeUnit.MINUTES.toNanos(4)))
                .containsKey(NEW);
        assertThatThrownBy(() -> lookup.collectArtifacts(change, policy, TimeUnit.MINUTES.toNanos(6)))
                .hasMessageContaining("nothing has changed");
    }

    private Map<String, ApprovedArtifact> findArtifacts(List<String> digests) {
        if (digests.contains(NEW)) {
            lookupStarted.complete(true);
            lookupReleased.join();
        }
        return digests.stream()
                .filter(storedDigests::contains)
                .collect(Collectors.toMap(
                        digest -> digest,
                        digest -> ApprovedArtifact.newBuilder()
                                .setDigest(digest)
                                .setSizeBytes(1)
                                .build()));
    }

    private static byte[] formatPool(String... digests) {
        Map<String, Object> model =
                new HashMap<>(Map.of("name", "model", "approved_digests", digests, "quota", Map.of("rate", 1)));
        if (digests.length > 0) {
            model.put("active_digest", digests[0]);
        }
        return JsonMapper.shared().writeValueAsBytes(Map.of("models", List.of(model)));
    }

    private CompletableFuture<?> approveDigests(String... digests) {
        AdminRequest request = new AdminRequest(
                Author.ROOT, Map.of("reapprove", "true"), "", ByteBuffer.wrap(formatPool(digests)), clockNanos.get());
        RouteTable.Match match = Objects.requireNonNull(routes.findRoute("PUT", new QueryStringDecoder("/v1/pool")));
        return loop.callAndWait(() -> match.handler().handleRequest(request));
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
            Author author, WriteMode mode, Function<ReplicatedState, StateCommand.@Nullable Builder> decision) {
        return CompletableFuture.supplyAsync(
                () -> {
                    StateCommand.Builder command = decision.apply(state);
                    state = command == null ? state : state.applyCommand(command.build());
                    return state;
                },
                loop);
    }

    @Override
    public CompletableFuture<Void> awaitAcknowledgement(long revision) {
        return CompletableFuture.completedFuture(null);
    }
}
