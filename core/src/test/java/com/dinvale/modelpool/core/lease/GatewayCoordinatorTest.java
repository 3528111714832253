package com.dinvale.modelpool.core.lease;

import static com.dinvale.modelpool.core.WorkerClockListener.UNKNOWN_DELAY;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.LeaseGrant;
import com.dinvale.modelpool.api.proto.LeaseReplyMessage;
import com.dinvale.modelpool.api.proto.LeaseRequestMessage;
import com.dinvale.modelpool.api.proto.PeerMessage;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.core.VirtualScheduler;
import com.dinvale.modelpool.core.WorkerClockListener;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which policies and confirmations gateway {@code a} of three accepts. */
class GatewayCoordinatorTest implements GatewayCoordinator.Host {
    private static final long SECOND = 1_000_000_000;
    private static final long INCARNATION = 11;
    private static final Policy COMMON = createSuccessor(
            Policy.newBuilder()
                    .setClusterId("cluster")
                    .addAllGateways(Stream.of("a", "b", "c")
                            .map(id -> GatewayMember.newBuilder()
                                    .setId(id)
                                    .setLinkAddress(id + ":1")
                                    .setStorageId(1)
                                    .setSocketId(1)
                                    .build())
                            .toList())
                    .build(),
            1);

    private final VirtualScheduler clock = new VirtualScheduler();
    private final Queue<Runnable> pendingWrites = new ArrayDeque<>();
    private LeaseRequestMessage lastReport = LeaseRequestMessage.getDefaultInstance();
    private long lastClockNanos;
    private long sequence;

    private static Policy createSuccessor(Policy policy, long segmentId) {
        return PolicyLineage.extendLineage(policy.toBuilder().setRevision(policy.getRevision() + 1), segmentId, false)
                .build();
    }

    private GatewayCoordinator startGateway(Policy stored) {
        return new GatewayCoordinator(
                "a", "", "a:1", 1, INCARNATION, new StoredPolicy(1, new PolicySnapshot(stored), false), clock, this);
    }

    private static void sendFromLeader(GatewayCoordinator gateway, Policy policy) {
        gateway.onLeaderMessage(ControllerMessage.newBuilder()
                .setPolicyUpdate(PolicyUpdate.newBuilder().setPolicy(policy))
                .build());
    }

    /** Returns a gateway that has applied {@code policy}, and lacks only a confirmation to serve. */
    private GatewayCoordinator startWithPolicy(Policy policy) {
        GatewayCoordinator gateway = startGateway(Policy.getDefaultInstance());
        sendFromLeader(gateway, policy);
        clock.advanceBy(3 * SECOND);
        return gateway;
    }

    private PeerMessage.Builder createConfirmation(Policy policy) {
        return PeerMessage.newBuilder()
                .setGatewayId("b")
                .setLinkAddress("b:1")
                .setClusterId(policy.getClusterId())
                .setIncarnation(12)
                .setSequence(++sequence)
                .setEchoIncarnation(INCARNATION)
                .setEchoNanos(lastClockNanos)
                .setAppliedRevision(policy.getRevision())
                .setSegmentId(PolicyLineage.getVersion(policy).getSegmentId())
                .setCaughtUp(true)
                .setHasLease(true)
                .setPolicyUpdate(PolicyUpdate.newBuilder().setPolicy(policy));
    }

    @ParameterizedTest
    @CsvSource({
        "b, b:1, 2, 0, true",
        "b, b:1, 2, 1, true",
        "b, b:1, 2, 2, false",
        "b, moved:1, 1, 2, true",
        "b, copy:1, 2, 0, false",
        "b, copy:1, 2, 2, false",
        "scratch, copy:1, 2, 2, false"
    })
    void onlyAListedProcessRelaysAPolicyOrConfirmsALease(
            String id, String address, long storageId, long socketId, boolean expected) {
        GatewayCoordinator gateway = startWithPolicy(COMMON);
        Policy next = createSuccessor(COMMON, 2);

        gateway.onPeerMessage(createConfirmation(next)
                .setGatewayId(id)
                .setLinkAddress(address)
                .setStorageId(storageId)
                .setSocketId(socketId)
                .build());

        assertThat(gateway.getPolicy().toPolicy()).isEqualTo(expected ? next : COMMON);
        assertThat(gateway.hasLease()).isEqualTo(expected);
    }

    @Test
    void processWithOnlyTheIdAndAddressOfAMemberHasNoLease() {
        Policy.Builder other = COMMON.toBuilder();
        other.getGatewaysBuilder(0).setStorageId(2).setSocketId(2);
        GatewayCoordinator gateway = startWithPolicy(other.build());

        gateway.onPeerMessage(createConfirmation(other.build()).build());

        assertThat(gateway.hasLease()).isFalse();
    }

    @Test
    void peerOfAnotherHistoryNeitherConfirmsNorRelays() {
        Policy own = createSuccessor(COMMON, 1);
        Policy reused = createSuccessor(COMMON, 2);
        GatewayCoordinator gateway = startWithPolicy(own);

        gateway.onPeerMessage(createConfirmation(reused).build());
        gateway.onPeerMessage(createConfirmation(createSuccessor(reused, 2)).build());

        assertThat(gateway.hasLease()).isFalse();
        assertThat(gateway.getPolicy().toPolicy()).isEqualTo(own);
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, false"})
    void gatewayWithARestoredPolicyIgnoresAPeerWhoseChangeThatLacks(boolean changedSinceBackup, boolean expected) {
        Policy.Builder restored = PolicyLineage.skipToRevision(COMMON.toBuilder(), 2L << 40);
        GatewayCoordinator gateway =
                startWithPolicy(PolicyLineage.extendLineage(restored, 7, true).build());
        PeerMessage message = createConfirmation(changedSinceBackup ? createSuccessor(COMMON, 1) : COMMON)
                .build();

        gateway.onPeerMessage(message);

        assertThat(gateway.admitPeer(message)).isEqualTo(expected);
        assertThat(gateway.hasLease()).isEqualTo(expected);
    }

    @Test
    void confirmationCountsOnceItsRevisionIsApplied() {
        GatewayCoordinator gateway = startWithPolicy(COMMON);
        Policy next = createSuccessor(COMMON, 1);
        gateway.onPeerMessage(createConfirmation(next).clearPolicyUpdate().build());
        assertThat(gateway.hasLease()).isFalse();

        sendFromLeader(gateway, next);

        assertThat(gateway.hasLease()).isTrue();
    }

    @Test
    void restartedGatewayRefusesAnOlderOrDivergedPolicyButJoinsAnotherCluster() {
        Policy stored = createSuccessor(COMMON, 1);
        GatewayCoordinator gateway = startGateway(stored);

        sendFromLeader(gateway, COMMON);
        sendFromLeader(gateway, createSuccessor(createSuccessor(COMMON, 2), 2));
        assertThat(gateway.getPolicy().getRevision()).isZero();
        assertThat(gateway.getNewestPolicy().toPolicy()).isEqualTo(stored);

        sendFromLeader(gateway, COMMON.toBuilder().setClusterId("other").build());
        assertThat(gateway.getPolicy().getSettings().getClusterId()).isEqualTo("other");
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void startingGatewayPrefersTheLeaderToPeersOfAReplacedCluster(boolean hasDisk, boolean welcomed) {
        GatewayCoordinator gateway = startGateway(hasDisk ? COMMON : Policy.getDefaultInstance());
        gateway.awaitLeader();
        if (welcomed) {
            gateway.onLeaderConnected();
            clock.advanceBy(3 * SECOND);
        }

        gateway.onPeerMessage(createConfirmation(COMMON).build());
        sendFromLeader(gateway, COMMON.toBuilder().setClusterId("restored").build());

        assertThat(gateway.getPolicy().getSettings().getClusterId()).isEqualTo("restored");
    }

    @Test
    void startingGatewayUsesItsPeersIfNoLeaderAnswers() {
        GatewayCoordinator gateway = startGateway(Policy.getDefaultInstance());
        gateway.awaitLeader();
        clock.advanceBy(2 * SECOND);

        gateway.onPeerMessage(createConfirmation(COMMON).build());

        assertThat(gateway.getPolicy().toPolicy()).isEqualTo(COMMON);
    }

    @ParameterizedTest
    @CsvSource({"7, 7, false", "7, 8, true", "0, 0, true"})
    void onlyTheClockOfOneWorkerProcessIsComparedAcrossLinks(
            long firstStartNanos, long secondStartNanos, boolean expectedLease) {
        GatewayCoordinator gateway = startWithPolicy(COMMON);
        gateway.onPeerMessage(createConfirmation(COMMON).build());
        gateway.createClockListener("worker", firstStartNanos, () -> {}).checkLease(SECOND, UNKNOWN_DELAY);

        gateway.createClockListener("worker", secondStartNanos, () -> {}).checkLease(100 * SECOND, UNKNOWN_DELAY);

        assertThat(gateway.hasLease()).isEqualTo(expectedLease);
    }

    @Test
    void workerThatWasSilentBetweenTwoPausesShowsTheSecond() {
        GatewayCoordinator gateway = startWithPolicy(COMMON);
        WorkerClockListener busy = gateway.createClockListener("busy", 1, () -> {});
        WorkerClockListener silent = gateway.createClockListener("silent", 1, () -> {});
        busy.checkLease(SECOND, UNKNOWN_DELAY);
        silent.checkLease(SECOND, UNKNOWN_DELAY);
        gateway.onPeerMessage(createConfirmation(COMMON).build());
        assertThat(busy.checkLease(11 * SECOND, UNKNOWN_DELAY)).isTrue();
        clock.advanceBy(SECOND);
        gateway.onPeerMessage(createConfirmation(COMMON).build());
        assertThat(gateway.hasLease()).isTrue();

        silent.checkLease(22 * SECOND, UNKNOWN_DELAY);

        assertThat(gateway.hasLease()).isFalse();
    }

    @Test
    void newWorkerProcessesWaitOnlyForOneRoundTripToTheLeader() {
        GatewayCoordinator gateway = startWithPolicy(COMMON);
        gateway.onLeaderConnected();
        grantLastRenewal(gateway);
        List<String> routableIds = new ArrayList<>();
        for (String workerId : List.of("first", "second")) {
            clock.advanceBy(1000);
            gateway.createClockListener(workerId, 1, () -> routableIds.add(workerId));
        }
        assertThat(routableIds).isEmpty();

        grantLastRenewal(gateway);
        assertThat(routableIds).containsExactly("first");
        grantLastRenewal(gateway);
        assertThat(routableIds).containsExactly("first", "second");

        clock.advanceBy(1000);
        gateway.createClockListener("first", 1, () -> routableIds.add("first again"));
        assertThat(routableIds).endsWith("first again");
    }

    @Test
    void onlyALeaderRenewsTheLeaseOfAnOutdatedPolicy() {
        GatewayCoordinator gateway = startWithPolicy(COMMON);
        gateway.suspendLease();
        gateway.onPeerMessage(createConfirmation(COMMON).build());
        assertThat(gateway.hasLease()).isFalse();

        gateway.onLeaderConnected();
        grantLastRenewal(gateway);

        assertThat(gateway.hasLease()).isTrue();
    }

    private void grantLastRenewal(GatewayCoordinator gateway) {
        gateway.onLeaderMessage(ControllerMessage.newBuilder()
                .setLease(LeaseReplyMessage.newBuilder()
                        .setGrant(LeaseGrant.newBuilder()
                                .setIncarnation(INCARNATION)
                                .setRenewalNanos(lastReport.getRenewalNanos())))
                .build());
    }

    @Test
    void revisionIsAppliedAtOnceAndConfirmedOnceItIsStored() {
        GatewayCoordinator gateway = startWithPolicy(COMMON);
        gateway.onLeaderConnected();
        assertThat(gateway.getPolicy().toPolicy()).isEqualTo(COMMON);
        assertThat(lastReport.getAppliedRevision()).isZero();

        pendingWrites.remove().run();

        assertThat(lastReport.getAppliedRevision()).isEqualTo(COMMON.getRevision());
    }

    @ParameterizedTest
    @CsvSource({"1, true, true", "1, false, false", "9, true, false"})
    void removedGatewayThatServesAnEarlierPolicyOfThisHistoryGetsTheCurrentOne(
            long segmentId, boolean hasLease, boolean expectedNotice) {
        Policy current =
                createSuccessor(COMMON, 2).toBuilder().removeGateways(2).build();
        GatewayCoordinator gateway = startWithPolicy(current);
        gateway.onPeerMessage(createConfirmation(current)
                .setFencedRevision(current.getRevision())
                .build());
        PeerMessage message = createConfirmation(COMMON)
                .setGatewayId("c")
                .setSegmentId(segmentId)
                .setHasLease(hasLease)
                .build();

        PeerMessage notice = gateway.createRemovalNotice(message);

        assertThat(gateway.admitPeer(message)).isFalse();
        assertThat(notice != null).isEqualTo(expectedNotice);
        if (notice != null) {
            GatewayCoordinator removed = new GatewayCoordinator(
                    "c", "", "c:1", 1, INCARNATION, new StoredPolicy(1, new PolicySnapshot(COMMON), true), clock, this);
            removed.onPeerMessage(notice);
            assertThat(removed.getPolicy().toPolicy()).isEqualTo(current);
            assertThat(removed.isCaughtUp()).isFalse();
        }
    }

    @Override
    public void sendToLeader(LeaseRequestMessage message) {
        lastReport = message;
    }

    @Override
    public void sendToPeer(String gatewayId, PeerMessage message) {
        lastClockNanos = message.getClockNanos();
    }

    @Override
    public void onPolicy(PolicySnapshot policy) {}

    @Override
    public void onWorkerDirectory(WorkerDirectory changes) {}

    @Override
    public void storePolicy(PolicySnapshot policy, boolean resumable, Runnable onStored) {
        pendingWrites.add(onStored);
    }
}
