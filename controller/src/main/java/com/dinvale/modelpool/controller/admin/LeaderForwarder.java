package com.dinvale.modelpool.controller.admin;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.ADMIN;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ForwardedCall;
import com.dinvale.modelpool.api.proto.ForwardedReply;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.controller.raft.EpochOperations;
import com.dinvale.modelpool.controller.raft.Futures;
import com.dinvale.modelpool.controller.raft.MemberSupervisor;
import com.dinvale.modelpool.controller.raft.PeerNetwork;
import com.dinvale.modelpool.controller.raft.RaftMember;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Forwards an admin call to the leader, and retries during an election. A change is never sent twice. Blocks. */
public final class LeaderForwarder {
    private static final ForwardedCall CLOCK_QUERY = ForwardedCall.newBuilder()
            .setReadsClock(true)
            .setMethod("GET")
            .setUri("/v1/store")
            .setRootToken(true)
            .build();

    private final String selfId;
    private final MemberSupervisor supervisor;
    private final PeerNetwork network;
    private final LeaderEndpoint localEndpoint;

    public LeaderForwarder(
            String selfId, MemberSupervisor supervisor, PeerNetwork network, LeaderEndpoint localEndpoint) {
        this.selfId = selfId;
        this.supervisor = supervisor;
        this.network = network;
        this.localEndpoint = localEndpoint;
    }

    LeaderEndpoint getLocalEndpoint() {
        return localEndpoint;
    }

    /** The reply has status 0 if no leader has taken the call. */
    ForwardedReply forwardCall(ForwardedCall call) {
        ForwardedReply reply = sendToLeader(call, this::getLeaderId);
        OptionalLong successorEpoch = MemberRoutes.findSuccessorEpoch(call, reply);
        if (successorEpoch.isPresent()) {
            // The leader cannot wait for its successor, because the commit ends its term and may close its links.
            new EpochOperations(supervisor).awaitSuccessor(successorEpoch.getAsLong());
            if (!awaitFence()) {
                throw new OperationFailedException("epoch " + successorEpoch.getAsLong()
                        + " runs, but too few gateways have confirmed it; keep the previous members running, repeat the"
                        + " request, and see 'modelpool gateways'");
            }
        }
        return reply;
    }

    /** Returns whether the gateways confirm the newest revision. This controller need not be a member. */
    boolean awaitFence() {
        ForwardedCall call = ForwardedCall.newBuilder()
                .setMethod("GET")
                .setUri("/v1/fence")
                .setRootToken(true)
                .build();
        return sendToLeader(call, this::getLeaderIdAlsoIfStopped).getStatus() == 200;
    }

    private ForwardedReply sendToLeader(ForwardedCall call, Supplier<String> leaderIds) {
        long startNanos = System.nanoTime();
        do {
            String leaderId = leaderIds.get();
            try {
                ForwardedReply reply =
                        leaderId.isEmpty() ? ForwardedReply.getDefaultInstance() : sendCall(leaderId, call);
                if (reply.getStatus() != 0) {
                    return reply;
                }
            } catch (OperationFailedException e) {
                if (!(e instanceof PeerNetwork.NotSentException)
                        && !call.getMethod().equals("GET")) {
                    throw new OperationFailedException("the outcome is unknown: " + e.getMessage(), e);
                }
            }
            LockSupport.parkNanos(ADMIN.leaderPollPeriod().toNanos());
        } while (System.nanoTime() - startNanos < ADMIN.leaderTimeout().toNanos()
                && supervisor.getStatus().hasGroup());
        return ForwardedReply.getDefaultInstance();
    }

    private ForwardedReply sendCall(String leaderId, ForwardedCall call) {
        if (leaderId.equals(selfId)) {
            return localEndpoint.handleCall(call).join();
        }
        return sendToPeer(leaderId, call.getMethod().equals("GET") ? call : convertArrival(leaderId, call));
    }

    /** Expresses the call's arrival by the leader's clock, so that its age also includes any delay on its way there. */
    private ForwardedCall convertArrival(String leaderId, ForwardedCall call) {
        ForwardedReply reply;
        try {
            reply = sendToPeer(leaderId, CLOCK_QUERY);
        } catch (OperationFailedException e) {
            throw new PeerNetwork.NotSentException(String.valueOf(e.getMessage()));
        }
        long ageNanos = System.nanoTime() - call.getArrivalNanos();
        return reply.hasClockNanos()
                ? call.toBuilder()
                        .setArrivalNanos(reply.getClockNanos() - ageNanos)
                        .build()
                : call.toBuilder().clearArrivalNanos().build();
    }

    private ForwardedReply sendToPeer(String leaderId, ForwardedCall call) {
        CompletableFuture<ForwardedReply> reply = network.sendCall(
                        leaderId,
                        PeerRequest.newBuilder()
                                .setKind(PeerRequest.Kind.FORWARD_CALL)
                                .setBody(call.toByteString()),
                        ADMIN.forwardTimeout())
                .thenApply(body -> Futures.parseBody(ForwardedReply.parser(), body));
        for (int pollCount = 0;
                !reply.isDone();
                pollCount = leaderId.equals(getLeaderIdAlsoIfStopped()) ? 0 : pollCount + 1) {
            if (pollCount > ADMIN.pollsAfterLeaderChange()) {
                throw new OperationFailedException(leaderId + " lost its leadership without answering");
            }
            reply.handle((_, _) -> true)
                    .completeOnTimeout(false, ADMIN.leaderPollPeriod().toNanos(), TimeUnit.NANOSECONDS)
                    .join();
        }
        return Futures.awaitResult(reply);
    }

    /** A failure of this controller's own disk stops its member, which says nothing about the leader. */
    private String getLeaderIdAlsoIfStopped() {
        RaftMember member = supervisor.findMember();
        boolean stopped = member == null || !member.getFailure().isEmpty();
        return stopped ? supervisor.getPolledLeaderId() : getLeaderId();
    }

    private String getLeaderId() {
        RaftMember member = supervisor.findMember();
        return member == null ? "" : member.getLeaderId();
    }
}
