package com.dinvale.modelpool.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.proto.AdminToken;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.controller.admin.Commands;
import com.dinvale.modelpool.controller.admin.WriteMode;
import com.dinvale.modelpool.controller.fence.FenceService;
import com.dinvale.modelpool.controller.raft.EpochOperations;
import com.dinvale.modelpool.controller.raft.MemberSupervisor;
import com.dinvale.modelpool.controller.raft.PeerNetwork;
import com.dinvale.modelpool.controller.raft.RaftMember;
import com.dinvale.modelpool.controller.service.LeaderContext;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.google.protobuf.ByteString;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Writes that overlap the end of their term, or the revocation of their token. */
@Timeout(90)
class LeaderTermTest {
    private final NodeLoop loop = new NodeLoop("controller");
    private final PeerNetwork network = new PeerNetwork(Security.LOOPBACK);
    private MemberSupervisor supervisor;
    private RaftMember member;
    private LeaderTerm term;

    @BeforeEach
    void electOnlyMember(@TempDir Path directory) {
        supervisor = new MemberSupervisor(
                MemberStatus.newBuilder().setId("only").build(),
                directory,
                Map.of("only", new Address("127.0.0.1", 1)),
                network,
                new NodeObserver(loop));
        supervisor.start();
        new EpochOperations(supervisor)
                .bootstrapCluster(
                        Commands.createHistoryEntry(Author.ROOT, "bootstrap").build());
        member = supervisor.findMember();
        waitUntil(() -> member.getLeadingTerm() != 0);
        term = new LeaderTerm(
                "only",
                "127.0.0.1:1",
                member,
                member.getLeadingTerm(),
                loop,
                new ControllerMetrics(supervisor, () -> null));
    }

    @AfterEach
    void stopMember() {
        supervisor.close();
        loop.close();
        network.close();
    }

    @Test
    void changeOfMembersSucceedsAlthoughItEndsTheTerm() {
        RaftGroupSpec successor = member.getGroup().toBuilder()
                .setGroupId(UUID.randomUUID().toString())
                .setEpoch(1)
                .build();

        CompletableFuture<ReplicatedState> write =
                commitAndEndTerm(StateCommand.newBuilder().setSuccessor(successor));

        assertThat(write.join().message().getSuccessor()).isEqualTo(successor);
    }

    @Test
    void otherWriteFailsWithTheTerm() {
        CompletableFuture<ReplicatedState> write =
                commitAndEndTerm(StateCommand.newBuilder().setFencedRevision(1));

        assertThatThrownBy(write::join).hasMessageContaining("only is no longer the leader");
    }

    @Test
    void changeThatWaitsBehindTheRevocationOfItsTokenFails() {
        Author author = new Author("ada", ByteString.copyFromUtf8("first"));
        commitCommand(Author.ROOT, addToken(author.name(), author.tokenSha256()))
                .join();

        // A new token of the same name does not help the old one.
        commitCommand(
                Author.ROOT,
                addToken(author.name(), ByteString.copyFromUtf8("second")).addRemovedTokens(author.name()));
        CompletableFuture<?> write =
                commitCommand(author, StateCommand.newBuilder().setFencedRevision(1));

        assertThatThrownBy(write::join).hasCauseInstanceOf(Author.RevokedException.class);
        assertThat(member.getState().message().getFencedRevision()).isZero();
    }

    @Test
    void acknowledgementThatIsAwaitedOnAnotherThreadReachesTheFenceOnTheLoop() {
        CompletableFuture<Thread> otherThread = new CompletableFuture<>();
        LeaderContext context = (LeaderContext) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {LeaderContext.class}, (_, method, arguments) -> {
                    if (!loop.isCurrentThread()) {
                        otherThread.complete(Thread.currentThread());
                    }
                    return method.invoke(term, arguments);
                });
        loop.callAndWait(() -> {
            term.startServices(new FenceService(context), List.of());
            return true;
        });

        term.commitAndAcknowledge(Author.ROOT, WriteMode.PIPELINED, _ -> null).join();
        term.awaitAcknowledgement(1).join();

        assertThat(otherThread).isNotDone();
    }

    private static StateCommand.Builder addToken(String name, ByteString tokenSha256) {
        return StateCommand.newBuilder()
                .addAddedTokens(AdminToken.newBuilder()
                        .setName(name)
                        .setTokenSha256(tokenSha256)
                        .setMayChange(true));
    }

    private CompletableFuture<ReplicatedState> commitCommand(Author author, StateCommand.Builder command) {
        return loop.callAndWait(() -> term.commitChange(author, _ -> command));
    }

    private CompletableFuture<ReplicatedState> commitAndEndTerm(StateCommand.Builder command) {
        return loop.callAndWait(() -> term.commitChange(Author.ROOT, previous -> {
            // Queued before the reply, which therefore waits for the end of the term.
            loop.execute(() -> {
                waitUntil(() -> !member.getState().equals(previous));
                term.endTerm("");
            });
            return command;
        }));
    }

    private static void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            LockSupport.parkNanos(1_000_000);
        }
    }
}
