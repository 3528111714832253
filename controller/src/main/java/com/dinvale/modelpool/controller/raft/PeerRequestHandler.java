package com.dinvale.modelpool.controller.raft;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.EpochPromise;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Answers the other controllers' recovery and Raft requests, without blocking the caller. */
public final class PeerRequestHandler {
    private final MemberSupervisor supervisor;
    private final Executor diskExecutor = new ThreadPoolExecutor(
            3,
            3,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(32),
            Thread.ofPlatform().name("raft-request-", 0).daemon().factory());

    public PeerRequestHandler(MemberSupervisor supervisor) {
        this.supervisor = supervisor;
    }

    public CompletableFuture<ByteString> handleRequest(PeerRequest request) {
        supervisor
                .getStopReports()
                .recordCall(request.getCallerId(), request.getCallerIncarnation(), System.nanoTime());
        return switch (request.getKind()) {
            case GET_STATUS -> {
                supervisor
                        .getEpochTracker()
                        .recordCallerGroup(Futures.parseBody(RaftGroupSpec.parser(), request.getBody()));
                yield CompletableFuture.completedFuture(supervisor.getStatus().toByteString());
            }
            case REPORT_STOP -> {
                supervisor
                        .getStopReports()
                        .recordStop(request.getCallerId(), request.getCallerIncarnation(), request.getBody());
                yield CompletableFuture.completedFuture(ByteString.EMPTY);
            }
            case SUSPEND_MEMBER -> runBlocking(supervisor::suspendMember);
            case PROMISE_EPOCH ->
                CompletableFuture.supplyAsync(
                        () -> supervisor
                                .promiseEpoch(Futures.parseBody(EpochPromise.parser(), request.getBody()))
                                .toByteString(),
                        Thread::startVirtualThread);
            case RESUME_MEMBER -> runBlocking(supervisor::resumeMember);
            case OFFER_ORIGIN ->
                runBlocking(() -> supervisor.acceptOrigin(Futures.parseBody(GroupOrigin.parser(), request.getBody())));
            case GET_ORIGIN ->
                CompletableFuture.completedFuture(
                        supervisor.requireStorage().origin().toByteString());
            case GET_LOCAL_STATE ->
                CompletableFuture.supplyAsync(
                        () -> supervisor.requireStorage().readLastState().toByteString(), diskExecutor);
            case COMMIT_BARRIER ->
                requireMember(request)
                        .commitCommand(StateCommand.newBuilder())
                        .thenApply(index -> Int64Value.of(index).toByteString());
            case STEP_DOWN -> requireMember(request).transferLeadership(null).thenApply(_ -> ByteString.EMPTY);
            default -> {
                RaftMember member = requireMember(request);
                yield CompletableFuture.supplyAsync(() -> member.serveRaftRequest(request), diskExecutor);
            }
        };
    }

    private static CompletableFuture<ByteString> runBlocking(Runnable task) {
        return CompletableFuture.runAsync(task, Thread::startVirtualThread).thenApply(_ -> ByteString.EMPTY);
    }

    private RaftMember requireMember(PeerRequest request) {
        RaftMember member = supervisor.findMember();
        if (member == null || !member.getGroup().getGroupId().equals(request.getGroupId())) {
            throw new OperationFailedException("not running in group " + request.getGroupId());
        }
        return member;
    }
}
