package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import com.dinvale.modelpool.api.proto.PeerRequest;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.ExecutionException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/** Carries Ratis's messages over the {@link PeerNetwork}, which also serves while the Raft server is stopped. */
final class LinkRpc implements RaftServerRpc {

    private final PeerNetwork network;
    private final String groupId;
    private final DiskMonitor monitor;

    LinkRpc(PeerNetwork network, String groupId, DiskMonitor monitor) {
        this.monitor = monitor;
        this.network = network;
        this.groupId = groupId;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        long startNanos = System.nanoTime();
        ByteBuffer reply =
                sendRequest(PeerRequest.Kind.REQUEST_VOTE, request.getServerRequest(), request, RAFT.voteTimeout());
        if (System.nanoTime() - startNanos > RAFT.voteTimeout().toNanos()) {
            throw new IOException("the vote arrived after " + RAFT.voteTimeout());
        }
        // Ratis discards a vote whose last entry shows an empty log. RecoveryRule has already decided who may vote, and
        // may need that vote to reach a majority.
        return RequestVoteReplyProto.parseFrom(reply).toBuilder()
                .clearLastEntry()
                .build();
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        return AppendEntriesReplyProto.parseFrom(sendRequest(
                PeerRequest.Kind.APPEND_ENTRIES, request.getServerRequest(), request, RAFT.transferTimeout()));
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return InstallSnapshotReplyProto.parseFrom(sendRequest(
                PeerRequest.Kind.INSTALL_SNAPSHOT, request.getServerRequest(), request, RAFT.transferTimeout()));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(
                sendRequest(PeerRequest.Kind.START_ELECTION, request.getServerRequest(), request, RAFT.voteTimeout()));
    }

    private ByteBuffer sendRequest(
            PeerRequest.Kind kind, RaftRpcRequestProto header, MessageLite message, Duration timeout)
            throws IOException {
        // Without heartbeats the others elect a leader. Stepping down or closing the server would wait for the disk.
        if (monitor.isStalled()) {
            throw new IOException(kind + " is not sent, because the disk is stalled");
        }
        PeerRequest.Builder request =
                PeerRequest.newBuilder().setKind(kind).setGroupId(groupId).setBody(encodeMessage(message));
        try {
            return network.sendCall(header.getReplyId().toStringUtf8(), request, timeout)
                    .get()
                    .asReadOnlyByteBuffer();
        } catch (ExecutionException e) {
            throw new IOException(e.getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw (IOException) new InterruptedIOException("interrupted during " + kind).initCause(e);
        }
    }

    static ByteString encodeMessage(MessageLite message) {
        return UnsafeByteOperations.unsafeWrap(message.toByteArray());
    }

    @Override
    public RpcType getRpcType() {
        return new LinkRpcType();
    }

    /** Ratis only prints this address. */
    @Override
    public InetSocketAddress getInetSocketAddress() {
        return InetSocketAddress.createUnresolved("link", 0);
    }

    // The network owns the listener and the links, and dials again by itself.

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId serverId, Exception exception, boolean reconnect) {}

    @Override
    public void close() {}
}
