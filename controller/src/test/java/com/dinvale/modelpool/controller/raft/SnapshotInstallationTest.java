package com.dinvale.modelpool.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.dinvale.modelpool.api.StateFiles;
import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.api.proto.WorkerAddress;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.transport.Security;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test acts as the leader of one real follower. */
class SnapshotInstallationTest {
    private static final UUID GROUP_ID = UUID.randomUUID();
    private static final ControllerState STATE = ControllerState.newBuilder()
            .setFormatVersion(ReplicatedState.FORMAT_VERSION)
            .build();

    @TempDir
    Path directory;

    @Test
    void snapshotThatArrivesWhileThePreviousOneLoadsIsAppliedToo() throws Exception {
        GroupStorage storage = GroupStorage.resolveStorage(
                directory,
                GroupOrigin.newBuilder()
                        .setState(STATE)
                        .setGroup(RaftGroupSpec.newBuilder()
                                .setGroupId(GROUP_ID.toString())
                                .addMembers(ControllerMember.newBuilder().setId("leader"))
                                .addMembers(ControllerMember.newBuilder().setId("follower")))
                        .build());
        storage.writeOrigin();
        try (PeerNetwork network = new PeerNetwork(Security.LOOPBACK)) {
            RaftMember member = new RaftMember("follower", storage, network, new DiskMonitor(directory), false);
            for (long index = 200; index <= 1000; index += 200) {
                long lastIndex = index;
                for (PeerRequest request : List.of(createRequest(index - 100), createRequest(index))) {
                    // A leader repeats a request that fails.
                    waitUntil("an installation", () -> catchThrowable(() -> member.serveRaftRequest(request)) == null);
                }
                waitUntil("applied index " + index, () -> member.getAppliedIndex() == lastIndex);
            }
            assertThat(member.getFailure()).isEmpty();
            // Not in a finally block: a server that has skipped a snapshot never closes.
            member.close();
        }
    }

    /** The many empty messages take longer to parse than to write. */
    private PeerRequest createRequest(long index) throws Exception {
        Path file = directory.resolve("snapshot");
        StateFiles.writeMessage(
                file,
                STATE.toBuilder()
                        .addAllWorkers(Collections.nCopies(500_000, WorkerAddress.getDefaultInstance()))
                        .build());
        byte[] content = Files.readAllBytes(file);
        InstallSnapshotRequestProto request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(ByteString.copyFromUtf8("leader"))
                        .setReplyId(ByteString.copyFromUtf8("follower"))
                        .setRaftGroupId(RaftGroupIdProto.newBuilder()
                                .setId(RaftGroupId.valueOf(GROUP_ID).toByteString())))
                .setLeaderTerm(1)
                .setSnapshotChunk(InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
                        .setRequestId("request-" + index)
                        .setTermIndex(TermIndex.valueOf(1, index).toProto())
                        .setDone(true)
                        .addFileChunks(FileChunkProto.newBuilder()
                                .setFilename("sm/snapshot.1_" + index)
                                .setFileDigest(ByteString.copyFrom(
                                        MessageDigest.getInstance("MD5").digest(content)))
                                .setData(ByteString.copyFrom(content))
                                .setDone(true)))
                .build();
        return PeerRequest.newBuilder()
                .setKind(PeerRequest.Kind.INSTALL_SNAPSHOT)
                .setBody(com.google.protobuf.ByteString.copyFrom(request.toByteArray()))
                .build();
    }

    private static void waitUntil(String description, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("wait for %s", description)
                    .isLessThan(Duration.ofSeconds(45));
            LockSupport.parkNanos(100_000);
        }
    }
}
