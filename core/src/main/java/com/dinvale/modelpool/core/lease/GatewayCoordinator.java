package com.dinvale.modelpool.core.lease;

import static com.dinvale.modelpool.core.lease.LeaseThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.FenceProbe;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.LeaseReplyMessage;
import com.dinvale.modelpool.api.proto.LeaseRequestMessage;
import com.dinvale.modelpool.api.proto.PeerMessage;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.core.WorkerClockListener;
import com.dinvale.modelpool.core.quota.QuotaManager;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's side of coordination: its policy, approval lease and quotas, and the relay of the policy and the worker
 * directory between gateways. Messages may be lost, delayed, duplicated or reordered.
 *
 * <p>A gateway exchanges heartbeats with every peer, unless it is <em>quiet</em>: the leader renews its lease, it aggregates
 * no quota, and the hubs of a large pool reach all gateways. Two quiet gateways only keep their link in use.
 */
public final class GatewayCoordinator {

    /** The gateway around the coordinator. A message that cannot be sent is dropped. */
    public interface Host {
        void sendToLeader(LeaseRequestMessage message);

        void sendToPeer(String gatewayId, PeerMessage message);

        /** Whether the gateway needs the heartbeats of every peer, for a purpose other than its lease and quotas. */
        default boolean needsAllPeers() {
            return false;
        }

        /** The policy counts as applied when this returns. */
        void onPolicy(PolicySnapshot policy);

        void onWorkerDirectory(WorkerDirectory changes);

        /**
         * Writes the next incarnation's {@link StoredPolicy}. {@code onStored} runs once that incarnation cannot take an
         * earlier policy for resumable. The next call follows it.
         */
        void storePolicy(PolicySnapshot policy, boolean resumable, Runnable onStored);
    }

    private final GatewayMember self;
    private final String zone;
    private final long incarnation;
    private final Scheduler clock;
    private final Host host;
    private final Map<String, Peer> peers = new LinkedHashMap<>();
    private final Set<String> memberIds = new HashSet<>();
    /** The other gateways of the policy, and those that its last change of gateways removed. */
    private final Map<String, GatewayMember> listedPeers = new HashMap<>();

    private final GatewayPolicy policy;
    private final SilenceTracker silences = new SilenceTracker();

    private final long startNanos;
    private final ApprovalLease lease;
    private final QuotaManager quotas;
    private final WorkerAddressBook workers = new WorkerAddressBook();
    private final WorkerClocks workerClocks;
    private final Scheduler.Timer ticker;

    private FenceProbe lastProbe = FenceProbe.getDefaultInstance();
    private long fencedRevision;
    private long sequence;
    private int tickCount;
    private long lastHeardNanos;
    private long lastPeerNanos;
    private long recoveryEndNanos;
    private int relayRequestCount;
    private long nextPolicyRequestNanos;
    private long nextDirectoryRequestNanos;
    private long relayedPolicyCount;
    private boolean hasLeader;
    private long leaderTimeoutNanos;
    private boolean draining;
    private boolean quiet;
    /** 0 unless the gateway is leaving. */
    private long leaveDeadlineNanos;

    private @Nullable Runnable onLeft;

    /** {@code incarnation} is random, not 0, and new in every process. {@code socketId} is as in {@link GatewayMember}. */
    public GatewayCoordinator(
            String id,
            String zone,
            String linkAddress,
            long socketId,
            long incarnation,
            StoredPolicy stored,
            Scheduler scheduler,
            Host host) {
        self = GatewayMember.newBuilder()
                .setId(id)
                .setLinkAddress(linkAddress)
                .setStorageId(stored.storageId())
                .setSocketId(socketId)
                .build();
        this.zone = zone;
        this.incarnation = incarnation;
        this.host = host;
        clock = new ProcessClock(scheduler);
        startNanos = clock.getNanos();

        policy = new GatewayPolicy(stored, host, () -> reportToLeader(false));
        lease = new ApprovalLease(self, peers);
        workerClocks = new WorkerClocks(lease, clock, this::requestRenewal);
        quotas = new QuotaManager(id, clock, lease::getExpiryNanos, this::sendQuotaEntries);
        ticker = clock.scheduleRepeating(THRESHOLDS.heartbeatNanos(), this::onTick);
    }

    public PolicySnapshot getPolicy() {
        return policy.getApplied();
    }

    /** Returns the applied policy, or without one the policy from the disk. */
    public PolicySnapshot getNewestPolicy() {
        return policy.getNewest();
    }

    /** Whether this process has the last policy that its previous incarnation stored, or has caught up since. */
    public boolean isResumed() {
        return policy.isResumable();
    }

    public QuotaManager getQuotas() {
        return quotas;
    }

    /** Whether this gateway may admit a request or write a result at this instant. */
    public boolean hasLease() {
        long nowNanos = clock.getNanos();
        return lease.isValid(nowNanos) && quotas.hasStarted(nowNanos);
    }

    /**
     * Returns the receiver of the worker's clock in each message of one link. {@code startNanos} is from its replica table.
     * {@code onRoutable} runs once that clock can check the lease: at once for a known process, else after the next renewal.
     */
    public WorkerClockListener createClockListener(String workerId, long startNanos, Runnable onRoutable) {
        return workerClocks.createListener(workerId, startNanos, onRoutable);
    }

    private void requestRenewal() {
        lease.renewByMajority(clock.getNanos());
        reportToLeader(true);
    }

    /** Whether this process knows every fenced revision that it, or an earlier one with its id, has helped to fence. */
    public boolean isCaughtUp() {
        return lease.isCaughtUp();
    }

    /** Whether a leader has granted this process a lease, so that its policy does not depend on the age of its disk. */
    public boolean isConfirmedByLeader() {
        return lease.isConfirmedByLeader();
    }

    /**
     * Whether this gateway hears neither the leader nor a peer, or did not within {@code recoveryNanos}, or has just resumed from a pause
     * of a second or more.
     */
    public boolean isImpaired() {
        long nowNanos = clock.getNanos();
        return nowNanos - lastHeardNanos > THRESHOLDS.isolationNanos()
                || nowNanos < recoveryEndNanos
                || quotas.isReadingBacklog(nowNanos);
    }

    /** Whether this gateway has peers and hears none of them, so that it can borrow no quota. */
    public boolean isCutOffFromPeers() {
        return !memberIds.isEmpty() && clock.getNanos() - lastPeerNanos > THRESHOLDS.isolationNanos();
    }

    /** Whether this gateway has peers, and hears neither them nor the leader. Their heartbeats show that sooner than renewals. */
    public boolean isIsolated() {
        boolean hadPeers = lastHeardNanos - lastPeerNanos < THRESHOLDS.isolationNanos();
        return !memberIds.isEmpty()
                && clock.getNanos() - lastHeardNanos
                        > (hadPeers ? 2 * THRESHOLDS.heartbeatNanos() : THRESHOLDS.isolationNanos());
    }

    /** Whether the latest message of a peer in contact passes {@code filter}. */
    public boolean hasPeer(Predicate<PeerMessage> filter) {
        return peers.values().stream().anyMatch(peer -> filter.test(peer.latest) && isInContact(peer));
    }

    private void recordContact(long nowNanos) {
        if (lastHeardNanos != 0 && nowNanos - lastHeardNanos > THRESHOLDS.isolationNanos()) {
            recoveryEndNanos = nowNanos + THRESHOLDS.recoveryNanos();
        }
        lastHeardNanos = nowNanos;
    }

    /** Returns how many policies came from another gateway instead of the leader. */
    public long getRelayedPolicyCount() {
        return relayedPolicyCount;
    }

    /** Whether {@code peer} has echoed a message that this gateway sent within {@code silenceNanos}. */
    private boolean isInContact(Peer peer) {
        return clock.getNanos() - peer.echoNanos < THRESHOLDS.silenceNanos();
    }

    /** Whether messages pass in both directions. Between quiet gateways, a message and its echo each wait for their turn. */
    public boolean isLinkWorking(String gatewayId) {
        Peer peer = peers.get(gatewayId);
        return peer != null
                && clock.getNanos() - peer.echoNanos
                        < THRESHOLDS.silenceNanos()
                                + (peer.isIdle() ? 2L * peers.size() * THRESHOLDS.heartbeatNanos() : 0);
    }

    public void startDrain() {
        draining = true;
        quotas.startDrain();
        reportToLeader(false);
    }

    /**
     * Asks the leader to remove this drained gateway, and runs {@code callback} once that is fenced or cannot be expected.
     * Until then the gateway still votes, so its exit leaves no dead member in the others' quorums.
     */
    public void leavePool(Runnable callback) {
        draining = true;
        leaveDeadlineNanos = clock.getNanos() + THRESHOLDS.leaveNanos();
        onLeft = callback;
        reportToLeader(false);
        checkRemoval(clock.getNanos());
    }

    private void checkRemoval(long nowNanos) {
        Runnable callback = onLeft;
        if (callback != null
                && (nowNanos >= leaveDeadlineNanos
                        || !(hasLeader || lease.isGrantValid(nowNanos))
                        || isRetainedAsSecondMember()
                        || RevocationFence.listUnfencedMembers(getPolicy().getSettings(), fencedRevision).stream()
                                .noneMatch(member -> GatewayMembers.isSameGateway(member, self)))) {
            onLeft = null;
            callback.run();
        }
    }

    /** The leader does not shrink the set to one gateway at once, so this one waits only until its share has passed on. */
    private boolean isRetainedAsSecondMember() {
        Policy applied = getPolicy().getSettings();
        List<GatewayMember> voters = GatewayMembers.listVoters(applied.getGatewaysList());
        return voters.size() == 2
                && !RevocationFence.isGatewayChangePending(applied, fencedRevision)
                && voters.stream()
                        .allMatch(member ->
                                member.getQuotaSuspended() == member.getId().equals(self.getId()));
    }

    public void close() {
        ticker.cancel();
    }

    /** Ignores the peers until a leader sends a policy, {@link #onLeaderLost} is called, or {@code resumeNanos} have passed. */
    public void awaitLeader() {
        leaderTimeoutNanos = clock.getNanos() + THRESHOLDS.resumeNanos();
    }

    public void onLeaderConnected() {
        hasLeader = true;
        reportToLeader(true);
    }

    /** Stops serving until a leader grants a lease, because the applied policy lacks changes that the controllers have lost. */
    public void suspendLease() {
        lease.suspendUntilGrant();
    }

    public void onLeaderLost() {
        hasLeader = false;
        leaderTimeoutNanos = 0;
    }

    public void onLeaderMessage(ControllerMessage message) {
        recordContact(quotas.expireShares());
        switch (message.getBodyCase()) {
            case POLICY_UPDATE -> applyPolicy(message.getPolicyUpdate());
            case WORKER_DIRECTORY -> applyDirectory(message.getWorkerDirectory());
            case LEASE -> onLeaseReply(message.getLease());
            default -> {}
        }
    }

    private void onLeaseReply(LeaseReplyMessage reply) {
        raiseFencedRevision(reply.getFencedRevision());
        if (reply.hasGrant() && reply.getGrant().getIncarnation() == incarnation) {
            lease.onGrant(reply.getGrant());
            silences.onGrant(reply.getGrant());
            workerClocks.releasePendingLinks();
        }
        if (reply.hasProbe()) {
            lastProbe = reply.getProbe();
            reportToLeader(false);
        }
    }

    /**
     * Returns whether the sender of {@code message} is a peer. A process that the policy does not list may belong to a copy
     * of this cluster, or use the id of a running gateway. If a forced restore has dropped the sender's changes, this
     * gateway's disk may be from such a copy, so only a leader replaces them. Without a policy, this applies the one from
     * the disk first.
     */
    public boolean admitPeer(PeerMessage message) {
        // The first policy decides the cluster, and the peers may still belong to one that a restore has replaced.
        if (getPolicy().getRevision() == 0 && (hasLeader || clock.getNanos() < leaderTimeoutNanos)) {
            return false;
        }
        String clusterId = policy.getNewest().getSettings().getClusterId();
        if (message.getGatewayId().equals(self.getId())
                || (!clusterId.isEmpty()
                        && !message.getClusterId().isEmpty()
                        && !clusterId.equals(message.getClusterId()))) {
            return false;
        }
        if (getPolicy().getRevision() == 0 && !clusterId.isEmpty()) {
            policy.applyStored();
            onPolicyApplied();
        }
        GatewayMember member = listedPeers.get(message.getGatewayId());
        return getPolicy().getRevision() == 0
                || (member != null
                        && GatewayMembers.matchesSender(member, message)
                        && !PolicyLineage.hasDroppedVersion(getPolicy().getSettings(), Peer.getVersion(message)));
    }

    /**
     * Returns the reply to a {@code message} that {@link #admitPeer} has refused, or null. Gateways that were removed by force can
     * get leases from controllers with an old log. The reply has the policy that has removed them, which ends those leases and
     * shows the rollback to those controllers. It confirms nothing.
     */
    public @Nullable PeerMessage createRemovalNotice(PeerMessage message) {
        Policy settings = getPolicy().getSettings();
        if (!message.getHasLease()
                || message.getAppliedRevision() >= Math.min(fencedRevision, settings.getRevision())
                || !message.getClusterId().equals(settings.getClusterId())
                || !PolicyLineage.hasAncestor(settings, Peer.getVersion(message))
                || !lease.isValid(clock.getNanos())) {
            return null;
        }
        return addIdentity(PeerMessage.newBuilder())
                .setPolicyUpdate(getPolicy().createUpdate(PolicySnapshot.NONE))
                .build();
    }

    public void onPeerMessage(PeerMessage message) {
        if (!admitPeer(message)) {
            return;
        }
        GatewayMember member = listedPeers.get(message.getGatewayId());
        long nowNanos = quotas.expireShares();
        recordContact(nowNanos);
        lastPeerNanos = nowNanos;
        silences.recordContact(
                member == null
                        ? new GatewayMembers.Key(
                                message.getGatewayId(), message.getLinkAddress(), message.getSocketId())
                        : GatewayMembers.getKey(member),
                nowNanos);
        long echoNanos = message.getEchoIncarnation() == incarnation ? message.getEchoNanos() : 0;
        Peer peer = peers.computeIfAbsent(message.getGatewayId(), Peer::new);
        boolean newIncarnation = peer.latest.getIncarnation() != message.getIncarnation();
        boolean woken = peer.isIdle() && !message.getQuiet();
        peer.quiet = message.getQuiet();
        // A policy is valid in whatever order it arrives.
        if (message.hasPolicyUpdate() && applyPolicy(message.getPolicyUpdate())) {
            relayedPolicyCount++;
        }
        if (!peer.acceptMessage(message, echoNanos, nowNanos)) {
            return;
        }
        if (newIncarnation) {
            quotas.onPeerRestarted(peer.id);
        }
        if (message.hasDirectory() && !hasLeader) {
            applyDirectory(workers.findChanges(message.getDirectory(), message.getHasLeader()));
        }
        if (getPolicy().getRevision() != 0) {
            raiseFencedRevision(message.getFencedRevision());
        }
        lease.onPeerMessage(peer, nowNanos);
        quotas.onPeerMessage(peer.id, message.getClockNanos(), echoNanos, message.getQuota());
        workerClocks.releasePendingLinks();
        if (newIncarnation || woken || message.getRequestsPolicy() || message.getRequestsDirectory()) {
            answerPeer(peer, message);
        }
    }

    private void answerPeer(Peer peer, PeerMessage request) {
        PeerMessage.Builder reply = PeerMessage.newBuilder();
        if (request.getRequestsPolicy()
                && request.getAppliedRevision() < getPolicy().getRevision()) {
            // A large update would stall both gateways. One that has a leader gets it from there.
            PolicyUpdate update = policy.createUpdate(request.getAppliedRevision(), !request.getHasLeader());
            if (update != null) {
                reply.setPolicyUpdate(update);
            }
        }
        if (request.getRequestsDirectory()) {
            reply.setDirectory(workers.createSnapshot());
        }
        sendToPeer(peer, reply);
    }

    private boolean applyPolicy(PolicyUpdate update) {
        return applyPolicy(getPolicy().applyUpdate(update), update.getSerializedSize());
    }

    /** Applies a leader's update of {@code updateBytes}, which another thread has turned into {@code next}, unless it is outdated. */
    public boolean applyPolicy(PolicySnapshot next, long updateBytes) {
        if (!policy.applyPolicy(next, updateBytes)) {
            return false;
        }
        onPolicyApplied();
        return true;
    }

    private void onPolicyApplied() {
        PolicySnapshot next = getPolicy();
        listedPeers.clear();
        GatewayMembers.listCurrentAndPrevious(next.getSettings())
                .forEach(member -> listedPeers.putIfAbsent(member.getId(), member));
        peers.values().removeIf(peer -> {
            GatewayMember member = listedPeers.get(peer.id);
            return member == null || !GatewayMembers.matchesSender(member, peer.latest);
        });
        silences.onPolicy(next.getSettings(), clock.getNanos());
        memberIds.clear();
        for (GatewayMember member : next.getSettings().getGatewaysList()) {
            if (!member.getId().equals(self.getId())) {
                memberIds.add(member.getId());
                peers.computeIfAbsent(member.getId(), Peer::new);
            }
        }
        quotas.onPolicy(next, lease.isConfirmedByLeader());
        lease.onPolicy(next.getSettings(), clock.getNanos());
        host.onPolicy(next);
        workerClocks.releasePendingLinks();
        if (!lease.isValid(clock.getNanos())) {
            reportToLeader(true);
        }
    }

    private void applyDirectory(WorkerDirectory changes) {
        if (changes.getAddedCount() + changes.getRemovedWorkerIdsCount() > 0) {
            workers.applyChanges(changes);
            changes.getRemovedWorkerIdsList().forEach(workerClocks::removeWorker);
            host.onWorkerDirectory(changes);
        }
    }

    private void raiseFencedRevision(long revision) {
        if (revision > fencedRevision) {
            fencedRevision = revision;
            quotas.onFencedRevision(revision);
        }
    }

    private long computeMinServingRevision() {
        long minRevision = getPolicy().getRevision();
        for (GatewayMember member :
                RevocationFence.listUnfencedMembers(getPolicy().getSettings(), fencedRevision)) {
            if (!member.getId().equals(self.getId())) {
                Peer peer = peers.get(member.getId());
                minRevision = Math.min(minRevision, peer == null ? 0 : peer.latest.getAppliedRevision());
            }
        }
        return Math.max(minRevision, fencedRevision);
    }

    private void onTick() {
        long nowNanos = clock.getNanos();
        quotas.onTick();
        quotas.setMinServingRevision(computeMinServingRevision());
        if (policy.isResumable() && nowNanos - startNanos > THRESHOLDS.resumeNanos()) {
            lease.tryResume();
        }
        lease.renewByMajority(nowNanos);
        workerClocks.releasePendingLinks();
        if (lease.isCaughtUp()) {
            policy.markResumable();
        }
        checkRemoval(nowNanos);
        peers.values()
                .removeIf(peer ->
                        nowNanos - peer.lastHeardNanos > THRESHOLDS.retentionNanos() && !memberIds.contains(peer.id));
        quiet = hasLeader
                && lease.isGrantValid(nowNanos + LeaseTiming.LEASE_NANOS - THRESHOLDS.silenceNanos())
                && !draining
                && !quotas.needsAllPeers(nowNanos)
                && !host.needsAllPeers();
        if (tickCount++ % THRESHOLDS.heartbeatsPerRenewal() == 0) {
            reportToLeader(true);
        }
        Peer policySource = null;
        if (nowNanos >= nextPolicyRequestNanos) {
            policySource = selectPeer(
                    nowNanos,
                    latest -> latest.getAppliedRevision() > getPolicy().getRevision());
            nextPolicyRequestNanos = policySource == null ? 0 : nowNanos + THRESHOLDS.relayIntervalNanos();
        }
        Peer directorySource = null;
        if (!hasLeader && nowNanos >= nextDirectoryRequestNanos) {
            directorySource = selectPeer(
                    nowNanos,
                    latest -> latest.getDirectoryHash() != workers.getHash() && latest.getDirectoryHash() != 0);
            nextDirectoryRequestNanos = directorySource == null ? 0 : nowNanos + THRESHOLDS.relayIntervalNanos();
        }
        int index = 0;
        for (Peer peer : peers.values()) {
            boolean hasTurn = index++ == Math.floorMod(tickCount, peers.size());
            boolean isSource = peer.equals(policySource) || peer.equals(directorySource);
            if (!quiet || !peer.isIdle() || hasTurn || isSource) {
                sendToPeer(
                        peer,
                        PeerMessage.newBuilder()
                                .setRequestsPolicy(peer.equals(policySource))
                                .setRequestsDirectory(peer.equals(directorySource)));
            }
        }
    }

    /** Returns one of the peers in contact whose latest message passes {@code filter}, each in turn. */
    private @Nullable Peer selectPeer(long nowNanos, Predicate<PeerMessage> filter) {
        List<Peer> candidates = new ArrayList<>();
        for (Peer peer : peers.values()) {
            if (nowNanos - peer.echoNanos < THRESHOLDS.silenceNanos() && filter.test(peer.latest)) {
                candidates.add(peer);
            }
        }
        return candidates.isEmpty() ? null : candidates.get(Math.floorMod(relayRequestCount++, candidates.size()));
    }

    private void reportToLeader(boolean renew) {
        if (!hasLeader) {
            return;
        }
        long nowNanos = clock.getNanos();
        LeaseRequestMessage.Builder report = LeaseRequestMessage.newBuilder()
                .setIncarnation(incarnation)
                .setZone(zone)
                .setLinkAddress(self.getLinkAddress())
                .setStorageId(self.getStorageId())
                .setSocketId(self.getSocketId())
                .setAppliedRevision(policy.getStoredRevision())
                .setPolicyVersion(policy.getAppliedVersion())
                .addAllDisputedGatewayIds(silences.listDisputedIds())
                .putAllSilenceNanosByGatewayId(quiet ? Map.of() : silences.measureSilences(self.getId(), nowNanos))
                .setLeaving(leaveDeadlineNanos != 0)
                .setRenewalNanos(renew ? nowNanos : 0)
                .setProbe(lastProbe)
                .setDraining(draining);
        for (Peer peer : peers.values()) {
            if (nowNanos - peer.echoNanos > THRESHOLDS.silenceNanos()) {
                report.addSilentGatewayIds(peer.id);
            }
        }
        host.sendToLeader(report.build());
    }

    /** Sends every peer a heartbeat that also has the fields of {@code content}. */
    public void sendToPeers(PeerMessage content) {
        peers.values().forEach(peer -> sendToPeer(peer, content.toBuilder()));
    }

    private void sendQuotaEntries(String gatewayId) {
        Peer peer = peers.get(gatewayId);
        if (peer != null) {
            sendToPeer(peer, PeerMessage.newBuilder());
        }
    }

    /** Adds the identity of this process, and the version of its policy. */
    private PeerMessage.Builder addIdentity(PeerMessage.Builder message) {
        if (policy.getAppliedVersion().hasSegmentId()) {
            message.setSegmentId(policy.getAppliedVersion().getSegmentId());
        }
        return message.setGatewayId(self.getId())
                .setClusterId(policy.getAppliedVersion().getClusterId())
                .setLinkAddress(self.getLinkAddress())
                .setStorageId(self.getStorageId())
                .setSocketId(self.getSocketId())
                .setIncarnation(incarnation)
                .setAppliedRevision(getPolicy().getRevision());
    }

    private void sendToPeer(Peer peer, PeerMessage.Builder message) {
        long nowNanos = clock.getNanos();
        quiet &= !quotas.needsAllPeers(nowNanos);
        peer.toldQuiet = quiet;
        host.sendToPeer(
                peer.id,
                addIdentity(message)
                        .setResumed(policy.isResumable())
                        .setSequence(++sequence)
                        .setClockNanos(nowNanos)
                        .setEchoIncarnation(peer.latest.getIncarnation())
                        .setEchoNanos(peer.latest.getClockNanos())
                        .setFencedRevision(fencedRevision)
                        .setCaughtUp(lease.isCaughtUp())
                        .setHasLease(lease.isValid(nowNanos))
                        .setHasLeader(hasLeader)
                        .setQuiet(quiet)
                        .setDirectoryHash(workers.getHash())
                        .setQuota(quotas.takeBatch(peer.id))
                        .build());
    }
}
