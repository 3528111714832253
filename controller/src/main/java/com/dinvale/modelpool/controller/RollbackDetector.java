package com.dinvale.modelpool.controller;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.SESSIONS;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyVersion;
import com.dinvale.modelpool.controller.service.LeaderContext;
import com.dinvale.modelpool.core.lease.GatewayMembers;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices when a majority of the controllers has returned with old disks: a node then holds a policy that the leader's
 * history lacks. That leader must stop, or it would bring back revoked digests. Lives for one term, and is confined to the
 * event loop.
 *
 * <p>A registered gateway proves a rollback, unless its epoch is late enough to be that of a restored copy of the cluster.
 * Any other node may come from such a copy too. These stop the leader only while they keep dialing, and either no majority
 * of the gateways has confirmed the history, or a leader of this history created their revision, or a provisional restore has
 * dropped it, or they have the directory of a registered gateway.
 *
 * <p>No gateway gets a session until the history is verified, because those with a lost change may be absent. A majority of
 * the controllers that has kept running verifies it. So does a majority of the gateways that have kept their state, which
 * includes one of the half that confirmed any change. Once every gateway has answered or is declared stopped, no further
 * evidence can arrive.
 */
final class RollbackDetector {

    private static final Logger LOG = LoggerFactory.getLogger(RollbackDetector.class);

    private final LeaderContext context;
    private final Runnable rollbackHandler;
    private final Runnable missingWitnessHandler;
    private final Set<String> confirmedIds = new HashSet<>();
    /** Those of {@link #confirmedIds} that cannot have forgotten a change. */
    private final Set<String> statefulIds = new HashSet<>();

    /** Gateways that had no state when the history was accepted for lack of evidence. They know only this leader's. */
    private final Set<String> dependentIds = new HashSet<>();

    private final Set<String> reportedIds = new HashSet<>();
    private final CompletableFuture<Void> firstCheck = new CompletableFuture<>();
    private final CompletableFuture<Void> verification = new CompletableFuture<>();
    private final CompletableFuture<Void> verdict = new CompletableFuture<>();
    private boolean verificationOverdue;
    private boolean suspicionProven;
    private String cause = "";
    private String suspectedCause = "";
    private Scheduler.Timer suspicionTimer = () -> {};

    /** {@code missingWitnessHandler} runs before a history is accepted of which no gateway has kept any part. */
    RollbackDetector(LeaderContext context, Runnable rollbackHandler, Runnable missingWitnessHandler) {
        this.missingWitnessHandler = missingWitnessHandler;
        this.context = context;
        this.rollbackHandler = rollbackHandler;
        Policy policy = context.getPolicy().getSettings();
        long timeoutNanos = policy.getGatewaysCount() + policy.getPreviousGatewaysCount() == 0
                ? 0
                : SESSIONS.gatewayConnectTimeout().toNanos();
        context.getScheduler().schedule(timeoutNanos, () -> {
            firstCheck.complete(null);
            checkGateways();
        });
        context.getScheduler().schedule(SESSIONS.policyCollectionTimeout().toNanos(), () -> {
            verificationOverdue = true;
            verdict.complete(null);
            findWaitCause().ifPresent(waitCause -> LOG.warn("{}", waitCause));
        });
    }

    /** Completes once the leader may give gateways its policy and leases. */
    CompletableFuture<Void> awaitVerification() {
        return verification;
    }

    void markVerified() {
        verification.complete(null);
        verdict.complete(null);
    }

    /** Completes once the history is verified, or {@link #getCause} or {@link #findWaitCause} can say why it is not. */
    CompletableFuture<Void> awaitVerdict() {
        return verdict;
    }

    /** Verifies the history, if the gateways' answers so far suffice. */
    void checkGateways() {
        if (!verification.isDone()
                && getCause().isEmpty()
                && (isConfirmedByMajority()
                        || (firstCheck.isDone() && listAbsentIds().isEmpty()))) {
            if (!isConfirmedByMajority()) {
                listVoters().stream()
                        .map(GatewayMember::getId)
                        .filter(id -> !statefulIds.contains(id))
                        .forEach(dependentIds::add);
            }
            if (statefulIds.isEmpty()) {
                missingWitnessHandler.run();
            }
            markVerified();
        }
    }

    /** Returns why no gateway gets a session, once that has lasted longer than an ordinary start. */
    Optional<String> findWaitCause() {
        return verification.isDone() || !verificationOverdue || listAbsentIds().isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "the controllers have restarted, and neither show the pool nor give a gateway a lease until "
                                + listAbsentIds()
                                + " confirm that no change was lost; start those gateways, or if they are gone for good,"
                                + " run: modelpool gateways remove " + String.join(" ", listAbsentIds())
                                + " --force, and again if they stay listed");
    }

    /** A gateway without an address is known only from a backup, whose restore has accepted the loss of later changes. */
    private List<String> listAbsentIds() {
        return listVoters().stream()
                .filter(voter -> !voter.getLinkAddress().isEmpty())
                .filter(voter -> !voter.getDeclaredStopped() && !confirmedIds.contains(voter.getId()))
                .map(GatewayMember::getId)
                .toList();
    }

    private List<GatewayMember> listVoters() {
        return GatewayMembers.listVoters(context.getPolicy().getSettings().getGatewaysList());
    }

    /** Completes once a majority of the gateways has shown its revision, or has had time to. Writes wait for that. */
    CompletableFuture<Void> awaitFirstCheck() {
        return firstCheck;
    }

    /** Returns why this leader does nothing; empty unless a node shows a rollback. */
    String getCause() {
        return cause.isEmpty()
                        && !suspectedCause.isEmpty()
                        && (suspicionProven || (firstCheck.isDone() && !isConfirmedByMajority()))
                ? suspectedCause
                : cause;
    }

    /** Returns whether {@code version} is part of this history, and that has certainly lost changes. */
    boolean isOutdated(PolicyVersion version) {
        Policy policy = context.getPolicy().getSettings();
        return (!cause.isEmpty() || (suspicionProven && !suspectedCause.isEmpty()))
                && version.getClusterId().equals(policy.getClusterId())
                && version.hasSegmentId()
                && PolicyLineage.includesVersion(policy, version);
    }

    /** Returns whether the gateways prove that {@code version}, which this history lacks, is not one of its lost changes. */
    boolean isOverruled(PolicyVersion version) {
        return verification.isDone()
                && isConfirmedByMajority()
                && !PolicyLineage.hasSegmentOf(context.getPolicy().getSettings(), version);
    }

    private boolean isConfirmedByMajority() {
        List<GatewayMember> voters = listVoters();
        Set<String> ids = verification.isDone() ? confirmedIds : statefulIds;
        return 2
                        * voters.stream()
                                .filter(voter -> ids.contains(voter.getId()) && !dependentIds.contains(voter.getId()))
                                .count()
                > voters.size();
    }

    /** {@code version} is the newest policy that the node knows of this cluster. */
    void recordHello(NodeHello hello, PolicyVersion version) {
        if (!cause.isEmpty()) {
            return;
        }
        if (PolicyLineage.includesVersion(context.getPolicy().getSettings(), version)) {
            if (hello.hasGateway()) {
                recordConfirmation(hello, version);
            }
            return;
        }
        // The read fails if the version comes from a newer leader.
        context.readLinearizable().thenAccept(policy -> {
            if (cause.isEmpty() && !PolicyLineage.includesVersion(policy.getSettings(), version)) {
                recordRollback(hello, version, policy.getSettings());
            }
        });
    }

    private void recordConfirmation(NodeHello hello, PolicyVersion version) {
        // A gateway may have taken over the directory of one with another id. Its state then counts only for that one.
        long storageId = hello.getGateway().getStorageId();
        String directoryOwnerId = listVoters().stream()
                .filter(voter -> storageId != 0 && voter.getStorageId() == storageId)
                .map(GatewayMember::getId)
                .max(Comparator.comparing(hello.getNodeId()::equals))
                .orElse(hello.getNodeId());
        confirmedIds.add(hello.getNodeId());
        confirmedIds.add(directoryOwnerId);
        if (version.getRevision() != 0 && (hello.getCaughtUp() || hello.getResumed())) {
            statefulIds.add(directoryOwnerId);
        }
        if (isConfirmedByMajority()) {
            firstCheck.complete(null);
        }
        checkGateways();
    }

    private void recordRollback(NodeHello hello, PolicyVersion version, Policy policy) {
        boolean dropped = PolicyLineage.hasDroppedVersion(policy, version);
        String description = dropped
                ? describeDroppedRevision(hello.getNodeId(), version.getRevision())
                : describeRollback(hello.getNodeId(), version.getRevision(), policy.getRevision());
        Optional<GatewayMember> registration = policy.getGatewaysList().stream()
                .filter(member -> hello.hasGateway()
                        && member.getId().equals(hello.getNodeId())
                        && member.getLinkAddress().equals(hello.getGateway().getLinkAddress()))
                .findAny();
        if (registration.isPresent()) {
            confirmedIds.remove(hello.getNodeId());
            statefulIds.remove(hello.getNodeId());
        }
        // A restore skips an epoch. If that epoch is this cluster's own, half of the gateways will show it.
        boolean possibleCopy = version.getRevision() >> ReplicatedState.EPOCH_SHIFT
                > (policy.getRevision() >> ReplicatedState.EPOCH_SHIFT) + 1;
        boolean hasRegisteredDirectory = registration.isPresent()
                && registration.get().getStorageId() == hello.getGateway().getStorageId();
        boolean proven = dropped || hasRegisteredDirectory || PolicyLineage.hasSegmentOf(policy, version);
        if (registration.isPresent() && !dropped && !possibleCopy) {
            cause = description;
            verdict.complete(null);
        } else if (suspectedCause.isEmpty() || !suspicionProven || proven) {
            suspectedCause = description;
            suspicionProven = proven;
            suspicionTimer.cancel();
            suspicionTimer = context.getScheduler()
                    .schedule(SESSIONS.policyCollectionTimeout().toNanos(), () -> suspectedCause = "");
        }
        if (!getCause().isEmpty()) {
            if (reportedIds.add(hello.getNodeId())) {
                LOG.error("{}", description);
            }
            rollbackHandler.run();
            firstCheck.complete(null);
        }
    }

    private static String describeDroppedRevision(String nodeId, long revision) {
        return "the controllers have lost changes: " + nodeId + " has revision " + revision
                + ", which a forced restore has dropped in its absence, and which may have revoked a digest, key or token."
                + " To keep the present policy, restart the node with an empty --data-dir, and repeat those revocations."
                + " To continue with the node's policy instead, run: modelpool snapshot restore --force";
    }

    private static String describeRollback(String nodeId, long nodeRevision, long logRevision) {
        return "the controllers have lost changes: " + nodeId + " has revision " + nodeRevision
                + (nodeRevision > logRevision
                        ? ", and their log only " + logRevision
                        : ", and their log another policy under that number")
                + (nodeRevision >> ReplicatedState.EPOCH_SHIFT > logRevision >> ReplicatedState.EPOCH_SHIFT
                        ? "; if that later epoch is of a restored copy, restart the node with an empty"
                                + " --data-dir. Otherwise start its controllers. If this error persists, then"
                        : ";")
                + " to continue with the gateways' policy, run: modelpool snapshot restore --force";
    }
}
