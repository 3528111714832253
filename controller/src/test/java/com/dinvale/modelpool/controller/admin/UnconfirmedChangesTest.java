package com.dinvale.modelpool.controller.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.proto.ClientKey;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The creation of a key whose first attempt is committed but not confirmed. */
class UnconfirmedChangesTest implements StateWriter {
    private ReplicatedState state =
            ReplicatedState.parseState(ReplicatedState.createInitial("cluster", HistoryEntry.getDefaultInstance()));
    private RouteTable routes;
    private boolean confirmed;
    private String body = "{\"name\":\"billing\",\"models\":[\"*\"]}";

    @BeforeEach
    void createKeyWithoutConfirmation() {
        beginTerm();
        assertThat(sendRequest("POST", "/v1/keys")).isCompletedExceptionally();
        confirmed = true;
    }

    @Test
    void repetitionMayOrderItsFieldsDifferently() {
        body = "{\"models\":[\"*\"], \"name\":\"billing\"}";

        assertRepetitionGivesTheSecret();
    }

    @Test
    void repetitionAfterARevocationCreatesAnotherKey() {
        sendRequest("DELETE", "/v1/keys/billing").join();

        assertRepetitionGivesTheSecret();
    }

    @Test
    void policyRecordsThatItsLastKeyWasRevoked() {
        sendRequest("DELETE", "/v1/keys/billing").join();

        assertThat(state.policy().listKeys()).isEmpty();
        assertThat(state.policy().getSettings().getHasRevokedClientKey()).isTrue();
    }

    @Test
    void secretThatWasShownIsNotReplacedUnderAnotherLeader() {
        assertRepetitionGivesTheSecret();
        beginTerm();

        assertThatThrownBy(() -> sendRequest("POST", "/v1/keys").join()).hasMessageContaining("there is already a key");
    }

    @Test
    void repetitionLeavesTheKeyOfAnotherRequest() {
        String firstBody = body;
        sendRequest("DELETE", "/v1/keys/billing").join();
        body = body.replace("*", "receipt");
        assertRepetitionGivesTheSecret();
        body = firstBody;

        assertThatThrownBy(() -> sendRequest("POST", "/v1/keys").join()).hasMessageContaining("there is already a key");
    }

    @Test
    void repetitionUnderAnotherLeaderGivesASecret() {
        beginTerm();

        assertRepetitionGivesTheSecret();
    }

    @Test
    void repetitionAfterAChangeOfMembersGivesASecret() {
        state = state.applyCommand(
                state.createHandover(RaftGroupSpec.newBuilder().setEpoch(2).build())
                        .build());
        beginTerm();

        assertRepetitionGivesTheSecret();
    }

    @Test
    void restoredStateMayPredateTheReplyAndSoKeepsTheSecret() {
        state = ReplicatedState.parseState(state.moveToEpoch(2, HistoryEntry.getDefaultInstance()));
        beginTerm();

        assertThatThrownBy(() -> sendRequest("POST", "/v1/keys").join()).hasMessageContaining("there is already a key");
    }

    private void assertRepetitionGivesTheSecret() {
        String secret = (String) ((Map<?, ?>) sendRequest("POST", "/v1/keys").join()).get("key");
        assertThat(state.policy().listKeys())
                .extracting(ClientKey::getKeySha256)
                .containsExactly(RootToken.hashSecret(secret));
    }

    private void beginTerm() {
        routes = new RouteTable();
        new CredentialRoutes(this, null, Map::of, Runnable::run, Runnable::run).registerRoutes(routes);
    }

    private CompletableFuture<?> sendRequest(String method, String path) {
        RouteTable.Match match = routes.findRoute(method, new QueryStringDecoder(path));
        return match.handler()
                .handleRequest(
                        new AdminRequest(Author.ROOT, match.parameters(), "", UTF_8.encode(body), System.nanoTime()));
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
        return readState().thenApply(decision).thenApply(command -> state = state.applyCommand(command.build()));
    }

    @Override
    public CompletableFuture<Void> awaitAcknowledgement(long revision) {
        return confirmed
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new AdminException(503, "not confirmed"));
    }
}
