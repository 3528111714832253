package com.dinvale.modelpool.controller;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.ADMIN;
import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.controller.admin.AdminException;
import com.dinvale.modelpool.controller.admin.Commands;
import com.dinvale.modelpool.controller.admin.RouteTable;
import com.dinvale.modelpool.controller.admin.StateWriter;
import com.dinvale.modelpool.controller.admin.WriteMode;
import com.dinvale.modelpool.controller.fence.FenceService;
import com.dinvale.modelpool.controller.raft.Futures;
import com.dinvale.modelpool.controller.raft.RaftMember;
import com.dinvale.modelpool.controller.service.LeaderContext;
import com.dinvale.modelpool.controller.service.LeaderService;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.transport.NodeLoop;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** This controller's leadership for one Raft term: its writes, reads, sessions and services. Confined to the
 * event loop, except for {@link StateWriter}. */
final class LeaderTerm implements LeaderContext, StateWriter {

    private final String leaderId;
    private final RaftMember member;
    private final long raftTerm;
    private final long segmentId = new SecureRandom().nextLong();
    private final NodeLoop loop;
    private final ControllerMetrics metrics;
    private final RouteTable routes = new RouteTable();
    private final List<LeaderService> services = new ArrayList<>();
    private final SessionRegistry sessions;
    private final WriteQueue writes;
    private final Set<Consumer<Throwable>> failureHandlers = new LinkedHashSet<>();
    private Function<Long, CompletableFuture<Void>> fence = _ -> new CompletableFuture<>();
    private Supplier<Optional<String>> gatewayWaitCause = Optional::empty;
    private volatile ReplicatedState state;

    private boolean closed;

    LeaderTerm(
            String leaderId,
            String linkAddress,
            RaftMember member,
            long raftTerm,
            NodeLoop loop,
            ControllerMetrics metrics) {
        this.leaderId = leaderId;
        this.member = member;
        this.raftTerm = raftTerm;
        this.loop = loop;
        this.metrics = metrics;
        state = member.getState();
        sessions = new SessionRegistry(
                this, linkAddress, services, new PolicyPublisher(state.policy(), member.getRecentPolicies()));
        writes = new WriteQueue(
                new WriteQueue.Log() {
                    @Override
                    public ReplicatedState getState() {
                        return state;
                    }

                    @Override
                    public void checkWritable() {
                        LeaderTerm.this.checkWritable();
                    }

                    @Override
                    public CompletableFuture<?> commitCommand(StateCommand command) {
                        return LeaderTerm.this.commitCommand(command);
                    }
                },
                loop,
                Thread::startVirtualThread);
        sessions.getRollbackDetector().awaitFirstCheck().whenCompleteAsync((_, _) -> writes.start(), loop);
    }

    void startServices(FenceService fenceService, List<LeaderService> otherServices) {
        fence = fenceService::awaitAcknowledgement;
        gatewayWaitCause = fenceService::findWaitCause;
        services.add(fenceService);
        services.addAll(otherServices);
        services.forEach(service -> service.registerRoutes(routes));
        sessions.notifyServices(service -> service.onPolicy(state.policy()));
        sessions.getRollbackDetector().awaitVerification().thenRun(() -> member.markVerified(raftTerm));
        confirmHistory();
    }

    /** Asks the members until they, or the gateways, have verified the history. */
    private void confirmHistory() {
        RollbackDetector detector = sessions.getRollbackDetector();
        if (!closed && !detector.awaitVerification().isDone()) {
            trackOperation(member.confirmHistory(raftTerm)).whenComplete((_, failure) -> {
                if (failure == null) {
                    detector.markVerified();
                } else {
                    loop.schedule(RAFT.runningPeriod().toNanos(), this::confirmHistory);
                }
            });
        }
    }

    SessionRegistry getSessions() {
        return sessions;
    }

    RouteTable getRoutes() {
        return routes;
    }

    boolean isLeading() {
        return !closed && member.getLeadingTerm() == raftTerm;
    }

    /** Reads the applied state, which includes writes whose outcome was unknown. */
    void refreshState() {
        long previousRevision = state.policy().getRevision();
        state = member.getState();
        if (state.policy().getRevision() != previousRevision) {
            sessions.publishPolicy(state.policy());
        }
    }

    void endTerm(String nextLeaderAddress) {
        closed = true;
        sessions.notifyServices(LeaderService::close);
        sessions.redirectAll(nextLeaderAddress);
        List.copyOf(failureHandlers).forEach(handler -> handler.accept(createEndedFailure()));
    }

    private OperationFailedException createEndedFailure() {
        return new OperationFailedException(leaderId + " is no longer the leader");
    }

    /** A stage that follows one on the loop runs on the thread that attaches it, if the earlier one has already completed. */
    private <T> CompletableFuture<T> callOnLoop(Supplier<CompletableFuture<T>> call) {
        return CompletableFuture.supplyAsync(call, loop).thenCompose(result -> result);
    }

    /** Returns a future that completes on the loop with {@code operation}, or fails when the term ends. */
    private <T> CompletableFuture<T> trackOperation(CompletableFuture<T> operation) {
        if (closed) {
            return CompletableFuture.failedFuture(createEndedFailure());
        }
        CompletableFuture<T> tracked = new CompletableFuture<>();
        Consumer<Throwable> failureHandler = tracked::completeExceptionally;
        failureHandlers.add(failureHandler);
        tracked.whenComplete((_, _) -> failureHandlers.remove(failureHandler));
        operation.whenCompleteAsync(
                (result, failure) -> {
                    if (failure == null) {
                        tracked.complete(result);
                    } else {
                        tracked.completeExceptionally(Futures.unwrapFailure(failure));
                    }
                },
                loop);
        return tracked;
    }

    @Override
    public ReplicatedState getState() {
        return state;
    }

    @Override
    public CompletableFuture<ReplicatedState> readState() {
        if (!loop.isCurrentThread()) {
            return callOnLoop(this::readState);
        }
        RollbackDetector detector = sessions.getRollbackDetector();
        return trackOperation(detector.awaitFirstCheck())
                .thenCompose(_ -> readLog())
                .thenApply(confirmed -> {
                    if (!detector.getCause().isEmpty()) {
                        throw new AdminException(503, detector.getCause());
                    }
                    return confirmed;
                });
    }

    @Override
    public CompletableFuture<ReplicatedState> readVerifiedState() {
        if (!loop.isCurrentThread()) {
            return callOnLoop(this::readVerifiedState);
        }
        RollbackDetector detector = sessions.getRollbackDetector();
        return trackOperation(detector.awaitVerdict())
                .thenCompose(_ -> readState())
                .thenApply(confirmed -> {
                    detector.findWaitCause().ifPresent(cause -> {
                        throw new AdminException(503, "nothing has changed; " + cause);
                    });
                    return confirmed;
                });
    }

    /** A linearizable read of the log, which may itself have lost changes. */
    private CompletableFuture<ReplicatedState> readLog() {
        return trackOperation(member.confirmLeadership(raftTerm)).thenApply(_ -> {
            refreshState();
            if (state.message().hasSuccessor()) {
                throw createEndedFailure();
            }
            return state;
        });
    }

    @Override
    public CompletableFuture<ReplicatedState> commitChange(
            Author author, WriteMode mode, Function<ReplicatedState, StateCommand.@Nullable Builder> decision) {
        if (!loop.isCurrentThread()) {
            return callOnLoop(() -> commitChange(author, mode, decision));
        }
        return writes.submitWrite(mode, newest -> {
            author.checkToken(newest);
            StateCommand.Builder command = decision.apply(newest);
            if (command == null) {
                return null;
            }
            if (command.hasPolicyUpdate()) {
                PolicyLineage.extendLineage(command.getPolicyUpdateBuilder().getPolicyBuilder(), segmentId, false);
            }
            return newest.completeCommand(command).setTerm(raftTerm).build();
        });
    }

    private void checkWritable() {
        if (closed) {
            throw createEndedFailure();
        }
        if (!sessions.getRollbackDetector().getCause().isEmpty()) {
            throw new OperationFailedException(sessions.getRollbackDetector().getCause());
        }
    }

    private CompletableFuture<?> commitCommand(StateCommand command) {
        long startNanos = loop.getNanos();
        return CompletableFuture.completedFuture(command)
                .thenCompose(_ -> {
                    checkWritable();
                    return trackOperation(member.commitCommand(command.toBuilder()));
                })
                .handle((_, failure) -> {
                    if (failure != null && !hasAppliedSuccessor(command)) {
                        throw new CompletionException(Futures.unwrapFailure(failure));
                    }
                    metrics.recordCommit(loop.getNanos() - startNanos);
                    refreshState();
                    return true;
                });
    }

    /** Applying a successor ends the term, which can happen before the loop has handled the reply to {@code command}. */
    private boolean hasAppliedSuccessor(StateCommand command) {
        return command.hasSuccessor()
                && command.getSuccessor().equals(member.getState().message().getSuccessor());
    }

    @Override
    public CompletableFuture<Void> awaitAcknowledgement(long revision) {
        if (!loop.isCurrentThread()) {
            return callOnLoop(() -> awaitAcknowledgement(revision));
        }
        CompletableFuture<Void> fenced = closed ? new CompletableFuture<>() : fence.apply(revision);
        CompletableFuture<Void> acknowledged = trackOperation(fenced);
        Scheduler.Timer timer = loop.schedule(
                ADMIN.fenceTimeout().toNanos(),
                () -> acknowledged.completeExceptionally(new AdminException(
                        503,
                        "revision " + revision
                                + " is committed, but too few gateways have confirmed it; repeat the request, and see 'modelpool gateways'"
                                + sessions.getRollbackDetector()
                                        .findWaitCause()
                                        .or(gatewayWaitCause)
                                        .map(cause -> "; " + cause)
                                        .orElse(""))));
        acknowledged.whenComplete((_, _) -> {
            timer.cancel();
            fenced.cancel(false);
        });
        return acknowledged;
    }

    @Override
    public long getTerm() {
        return member.getGroup().getEpoch() << ReplicatedState.EPOCH_SHIFT | raftTerm;
    }

    @Override
    public String getLeaderId() {
        return leaderId;
    }

    @Override
    public Executor getLoop() {
        return loop;
    }

    @Override
    public Scheduler getScheduler() {
        return loop;
    }

    @Override
    public PolicySnapshot getPolicy() {
        return state.policy();
    }

    @Override
    public CompletableFuture<PolicySnapshot> readLinearizable() {
        return readLog().thenApply(ReplicatedState::policy);
    }

    @Override
    public CompletableFuture<PolicySnapshot> updatePolicy(Author author, String summary, UnaryOperator<Policy> change) {
        return commitChange(
                        author,
                        newest -> Commands.createSettingsChange(
                                newest.policy(), change.apply(newest.policy().getSettings()), author, summary))
                .thenApply(ReplicatedState::policy);
    }

    @Override
    public long getLastRevokingRevision() {
        return state.message().getLastRevokingRevision();
    }

    @Override
    public Optional<String> findGatewayWaitCause() {
        return gatewayWaitCause.get();
    }

    @Override
    public long getFencedRevision() {
        return state.message().getFencedRevision();
    }

    @Override
    public CompletableFuture<Void> commitFencedRevision(long revision) {
        return commitChange(
                        Author.SYSTEM,
                        WriteMode.PIPELINED,
                        newest -> newest.message().getFencedRevision() >= revision
                                ? null
                                : StateCommand.newBuilder().setFencedRevision(revision))
                .thenAccept(_ -> {});
    }
}
