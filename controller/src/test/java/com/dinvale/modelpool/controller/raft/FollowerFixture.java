package com.dinvale.modelpool.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.StateFiles;
import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.transport.Security;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.MD5FileUtil;

/** One real follower, toward which a test acts as the leader and as a candidate. */
final class FollowerFixture implements AutoCloseable {
    static final ControllerState EMPTY_STATE = ControllerState.newBuilder()
            .setFormatVersion(ReplicatedState.FORMAT_VERSION)
            .build();
    private static final ByteString COMMAND = ByteString.copyFrom(StateCommand.newBuilder()
            .setFormatVersion(ReplicatedState.FORMAT_VERSION)
            .build()
            .toByteArray());
    private static final UUID GROUP_ID = UUID.randomUUID();

    final GroupStorage storage;
    /** Ratis's directory, which has {@code current} and {@code sm}. */
    final Path groupDirectory;

    RaftMember member;
    private final Path directory;
    private final PeerNetwork network = new PeerNetwork(Security.LOOPBACK);

    FollowerFixture(Path directory) throws IOException {
        this.directory = directory;
        storage = GroupStorage.resolveStorage(
                directory,
                GroupOrigin.newBuilder()
                        .setState(EMPTY_STATE)
                        .setGroup(RaftGroupSpec.newBuilder()
                                .setGroupId(GROUP_ID.toString())
                                .addAllMembers(Stream.of("leader", "follower", "candidate")
                                        .map(id -> ControllerMember.newBuilder()
                                                .setId(id)
                                                .build())
                                        .toList()))
                        .build());
        storage.writeOrigin();
        groupDirectory = storage.getRaftDirectory().resolve(GROUP_ID.toString());
        startMember();
    }

    void startMember() throws IOException {
        member = new RaftMember("follower", storage, network, new DiskMonitor(directory), false);
    }

    RaftServer.Division getDivision() throws ReflectiveOperationException {
        Field field = RaftMember.class.getDeclaredField("division");
        field.setAccessible(true);
        return (RaftServer.Division) field.get(member);
    }

    /** Returns whether the follower confirms the entry. The leader has committed nothing. */
    boolean appendEntry(long leaderTerm, long previousTerm, TermIndex entry) {
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader("leader"))
                .setLeaderTerm(leaderTerm)
                .setLeaderCommit(-1)
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(entry.getTerm())
                        .setIndex(entry.getIndex())
                        .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                                .setLogData(COMMAND)
                                .setClientId(ClientId.randomId().toByteString())));
        if (previousTerm > 0) {
            request.setPreviousLog(
                    TermIndex.valueOf(previousTerm, entry.getIndex() - 1).toProto());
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

    boolean requestVote(long term, TermIndex lastEntry) throws IOException {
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

    /** Writes a snapshot of {@code state} up to {@code end} into {@code outputDirectory}, and returns its file. */
    static Path writeSnapshot(Path outputDirectory, TermIndex end, ControllerState state) throws IOException {
        Path file =
                Files.createDirectories(outputDirectory).resolve("snapshot." + end.getTerm() + "_" + end.getIndex());
        StateFiles.writeMessage(file, state);
        return file;
    }

    InstallSnapshotRequestProto createInstallation(TermIndex end, ControllerState state) throws IOException {
        Path file = writeSnapshot(directory, end, state);
        byte[] content = Files.readAllBytes(file);
        return InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(createHeader("leader"))
                .setLeaderTerm(end.getTerm())
                .setSnapshotChunk(InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
                        .setRequestId("request-" + end.getIndex())
                        .setTermIndex(end.toProto())
                        .setDone(true)
                        .addFileChunks(FileChunkProto.newBuilder()
                                .setFilename("sm/" + file.getFileName())
                                .setFileDigest(
                                        ByteString.copyFrom(MD5FileUtil.newMD5().digest(content)))
                                .setData(ByteString.copyFrom(content))
                                .setDone(true)))
                .build();
    }

    /** Repeats a request that fails, as a leader does. */
    void installSnapshot(InstallSnapshotRequestProto request) {
        waitUntil(
                "an installation",
                () -> catchThrowable(() -> sendRequest(PeerRequest.Kind.INSTALL_SNAPSHOT, request)) == null);
    }

    private ByteBuffer sendRequest(PeerRequest.Kind kind, MessageLite message) {
        return member.serveRaftRequest(PeerRequest.newBuilder()
                        .setKind(kind)
                        .setBody(LinkRpc.encodeMessage(message))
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

    static void waitUntil(String description, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("wait for %s", description)
                    .isLessThan(Duration.ofSeconds(45));
            LockSupport.parkNanos(100_000);
        }
    }

    @Override
    public void close() throws IOException {
        member.close();
        network.close();
    }
}
