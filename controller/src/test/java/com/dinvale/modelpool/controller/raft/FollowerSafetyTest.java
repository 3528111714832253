package com.dinvale.modelpool.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.transport.Security;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.AutoCloseableLock;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The test acts as the leader and as a candidate toward one real follower. */
@Timeout(60)
class FollowerSafetyTest {
    private static final UUID GROUP_ID = UUID.randomUUID();

    @TempDir
    Path directory;

    private final PeerNetwork network = new PeerNetwork(Security.LOOPBACK);
    private GroupStorage storage;
    private RaftMember member;

    @BeforeEach
    void startFollower() throws IOException {
        storage = GroupStorage.resolveStorage(
                directory,
                GroupOrigin.newBuilder()
                        .setState(ControllerState.newBuilder().setFormatVersion(ReplicatedState.FORMAT_VERSION))
                        .setGroup(RaftGroupSpec.newBuilder()
                                .setGroupId(GROUP_ID.toString())
                                .addAllMembers(Stream.of("leader", "follower", "candidate")
                                        .map(id -> ControllerMember.newBuilder()
                                                .setId(id)
                                                .build())
                                        .toList()))
                        .build());
        storage.writeOrigin();
        member = new RaftMember("follower", storage, network, new DiskMonitor(directory), false);
        assertThat(appendEntry(1, 0)).isTrue();
    }

    @AfterEach
    void stopFollower() throws IOException {
        member.close();
        network.close();
    }

    /** The read lock holds the append between its check of the term and its write, and lets this thread's vote pass. */
    @Test
    void followerNeverConfirmsAnEntryAndElectsACandidateWithoutIt() throws Exception {
        CompletableFuture<Boolean> appended;
        boolean voteGranted;
        try (AutoCloseableLock _ = getLog().readLock()) {
            appended = CompletableFuture.supplyAsync(() -> appendEntry(2, 1), Thread::startVirtualThread);
            while (member.createStatus().getCurrentTerm() < 2) {
                LockSupport.parkNanos(100_000);
            }
            voteGranted = requestVote(3, TermIndex.valueOf(1, 0));
        }

        assertThat(appended.get() && voteGranted)
                .as("both the entry is confirmed and the vote is granted")
                .isFalse();
        assertThat(requestVote(4, TermIndex.valueOf(2, 1))).isTrue();
    }

    @Test
    void followerConfirmsNothingInATermThatItHasNotStored() throws IOException {
        Files.createDirectories(
                storage.getRaftDirectory().resolve(GROUP_ID.toString()).resolve("current/raft-meta.tmp/obstacle"));

        assertThat(appendEntry(2, 1)).isFalse();
        assertThat(appendEntry(2, 1)).as("the repeated append").isFalse();
        assertThat(member.getFailure()).contains("term 2");
    }

    private RaftLogBase getLog() throws ReflectiveOperationException {
        Field field = RaftMember.class.getDeclaredField("division");
        field.setAccessible(true);
        return (RaftLogBase) ((RaftServer.Division) field.get(member)).getRaftLog();
    }

    /** Returns whether the follower confirms the entry. The previous one is of term 1. */
    private boolean appendEntry(long term, long index) {
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader("leader"))
                .setLeaderTerm(term)
                .setLeaderCommit(-1)
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(term)
                        .setIndex(index)
                        .setMetadataEntry(MetadataProto.getDefaultInstance()));
        if (index > 0) {
            request.setPreviousLog(TermIndex.valueOf(1, index - 1).toProto());
        }
        try {
            return AppendEntriesReplyProto.parseFrom(sendRequest(PeerRequest.Kind.APPEND_ENTRIES, request.build()))
                            .getResult()
                    == AppendEntriesReplyProto.AppendResult.SUCCESS;
        } catch (OperationFailedException e) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean requestVote(long term, TermIndex lastEntry) throws IOException {
        RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(createHeader("candidate"))
                .setCandidateTerm(term)
                .setCandidateLastEntry(lastEntry.toProto())
                .build();
        try {
            return RequestVoteReplyProto.parseFrom(sendRequest(PeerRequest.Kind.REQUEST_VOTE, request))
                    .getServerReply()
                    .getSuccess();
        } catch (OperationFailedException e) {
            return false;
        }
    }

    private ByteBuffer sendRequest(PeerRequest.Kind kind, MessageLite message) {
        return member.serveRaftRequest(PeerRequest.newBuilder()
                        .setKind(kind)
                        .setBody(com.google.protobuf.ByteString.copyFrom(message.toByteArray()))
                        .build())
                .asReadOnlyByteBuffer();
    }

    private static RaftRpcRequestProto.Builder createHeader(String senderId) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8(senderId))
                .setReplyId(ByteString.copyFromUtf8("follower"))
                .setRaftGroupId(RaftGroupIdProto.newBuilder()
                        .setId(RaftGroupId.valueOf(GROUP_ID).toByteString()));
    }
}
