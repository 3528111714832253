package com.dinvale.modelpool.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.GatewaySpec;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyVersion;
import com.dinvale.modelpool.controller.service.LeaderContext;
import com.dinvale.modelpool.core.VirtualScheduler;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RollbackDetectorTest {
    private static final long SECOND = 1_000_000_000;
    private static final long COPIED_STORAGE_ID = 2;
    private static final GatewayMember MEMBER = GatewayMember.newBuilder()
            .setId("registered")
            .setLinkAddress("registered:1")
            .build();

    private final VirtualScheduler clock = new VirtualScheduler();
    private boolean witnessMissing;

    private RollbackDetector createDetector(Policy.Builder policy) {
        PolicySnapshot snapshot = new PolicySnapshot(policy.setRevision(5).build());
        Object context = Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LeaderContext.class},
                (_, method, _) -> switch (method.getName()) {
                    case "getPolicy" -> snapshot;
                    case "getScheduler" -> clock;
                    case "readLinearizable" -> CompletableFuture.completedFuture(snapshot);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        return new RollbackDetector((LeaderContext) context, () -> {}, () -> witnessMissing = true);
    }

    private static void sendHello(RollbackDetector detector, String gatewayId, long revision) {
        sendHello(detector, gatewayId, revision, true);
    }

    private static Policy.Builder createPolicy(String... gatewayIds) {
        Policy.Builder policy = Policy.newBuilder();
        Stream.of(gatewayIds)
                .forEach(id -> policy.addGatewaysBuilder().setId(id).setLinkAddress(id + ":1"));
        return policy;
    }

    private static void sendHello(RollbackDetector detector, String gatewayId, long revision, boolean resumed) {
        detector.recordHello(
                NodeHello.newBuilder()
                        .setNodeId(gatewayId)
                        .setResumed(resumed)
                        .setGateway(GatewaySpec.getDefaultInstance())
                        .build(),
                PolicyVersion.newBuilder().setRevision(revision).build());
    }

    @Test
    void onlyAMajorityThatKeptItsStateVerifiesTheHistory() {
        RollbackDetector detector = createDetector(createPolicy("a", "b", "c", "d", "e"));
        sendHello(detector, "a", 5);
        sendHello(detector, "b", 4);
        sendHello(detector, "c", 5, false);
        clock.advanceBy(60 * SECOND);
        assertThat(detector.awaitVerification()).isNotDone();
        assertThat(detector.findWaitCause().orElseThrow()).contains("[d, e]", "gateways remove");

        sendHello(detector, "d", 5);

        assertThat(detector.awaitVerification()).isDone();
    }

    @Test
    void gatewaysWithEmptyDisksVerifyTheHistoryOnceNoneIsAbsent() {
        Policy.Builder policy = createPolicy("a", "b", "stopped");
        policy.getGatewaysBuilder(2).setDeclaredStopped(true);
        RollbackDetector detector = createDetector(policy);
        sendHello(detector, "a", 0, false);
        clock.advanceBy(3 * SECOND);
        assertThat(detector.awaitVerification()).isNotDone();

        sendHello(detector, "b", 0, false);

        assertThat(detector.awaitVerification()).isDone();
    }

    @Test
    void gatewayWithAnEmptyDiskOverrulesNoOtherNode() {
        RollbackDetector detector = createDetector(createPolicy("a"));
        sendHello(detector, "a", 0, false);
        sendHello(detector, "unregistered", 6);

        clock.advanceBy(3 * SECOND);

        assertThat(detector.awaitVerification()).isNotDone();
        assertThat(detector.getCause()).contains("unregistered has revision 6");
    }

    @Test
    void gatewayThatHadAnEmptyDiskOverrulesNoNodeThatConnectsLater() {
        RollbackDetector detector = createDetector(createPolicy("a"));
        sendHello(detector, "a", 0, false);
        clock.advanceBy(15 * SECOND);
        assertThat(detector.awaitVerification()).isDone();

        sendHello(detector, "unregistered", 6);
        sendHello(detector, "a", 5);

        assertThat(detector.getCause()).contains("unregistered has revision 6");
    }

    @ParameterizedTest
    @CsvSource({"7, true", "8, false"})
    void majorityOverrulesNoLostRevisionOfAKnownLeader(long segmentId, boolean expectedRollback) {
        RollbackDetector detector = createDetector(PolicyLineage.extendLineage(createPolicy("a"), 7, false));
        sendHello(detector, "a", 5);

        detector.recordHello(
                NodeHello.newBuilder().setNodeId("worker").build(),
                PolicyVersion.newBuilder()
                        .setRevision(6)
                        .setSegmentId(segmentId)
                        .build());

        assertThat(detector.getCause().contains("worker has revision 6")).isEqualTo(expectedRollback);
        PolicyVersion.Builder version = PolicyVersion.newBuilder().setSegmentId(7);
        assertThat(detector.isOutdated(version.setRevision(5).build())).isEqualTo(expectedRollback);
        assertThat(detector.isOutdated(version.setRevision(6).build())).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"true, 8, true", "true, 7, false", "false, 8, false"})
    void onlyGatewaysWithTheirDisksOverruleAVersionAndOnlyOneOfAnUnknownLeader(
            boolean resumed, long segmentId, boolean expectedOverruled) {
        RollbackDetector detector = createDetector(PolicyLineage.extendLineage(createPolicy("a"), 7, false));
        sendHello(detector, "a", resumed ? 5 : 0, resumed);
        clock.advanceBy(3 * SECOND);

        assertThat(detector.isOverruled(PolicyVersion.newBuilder()
                        .setRevision(6)
                        .setSegmentId(segmentId)
                        .build()))
                .isEqualTo(expectedOverruled);
    }

    @Test
    void registeredGatewayFromARestoredCopyStopsNoLeader() {
        RollbackDetector detector = createDetector(createPolicy("a", "b", "c"));
        Stream.of("a", "b", "c").forEach(id -> sendHello(detector, id, 5));

        sendRegisteredHello(detector, "c", 2L << 40, COPIED_STORAGE_ID);

        assertThat(detector.getCause()).isEmpty();
    }

    @Test
    void halfOfTheGatewaysInALaterEpochStopTheLeaderThatTheyHadConfirmed() {
        RollbackDetector detector = createDetector(createPolicy("a", "b", "c"));
        Stream.of("a", "b", "c").forEach(id -> sendHello(detector, id, 5));

        Stream.of("b", "c").forEach(id -> sendRegisteredHello(detector, id, 2L << 40, COPIED_STORAGE_ID));

        assertThat(detector.getCause()).contains("have lost changes");
    }

    @ParameterizedTest
    @CsvSource({"6", "1099511627776"})
    void oneRegisteredGatewayProvesARollbackWithinAnEpochOrOfAChangeOfMembers(long revision) {
        RollbackDetector detector = createDetector(createPolicy("a", "b", "c"));
        Stream.of("a", "b").forEach(id -> sendHello(detector, id, 5));

        sendRegisteredHello(detector, "c", revision);

        assertThat(detector.getCause()).contains("c has revision " + revision);
    }

    private static void sendRegisteredHello(RollbackDetector detector, String gatewayId, long revision) {
        sendRegisteredHello(detector, gatewayId, revision, 0);
    }

    private static void sendRegisteredHello(
            RollbackDetector detector, String gatewayId, long revision, long storageId) {
        detector.recordHello(
                NodeHello.newBuilder()
                        .setNodeId(gatewayId)
                        .setGateway(GatewaySpec.newBuilder()
                                .setLinkAddress(gatewayId + ":1")
                                .setStorageId(storageId))
                        .build(),
                PolicyVersion.newBuilder().setRevision(revision).setSegmentId(7).build());
    }

    /** The late gateway's revision is of the leader with segment 7, which the restored history may know or not. */
    @ParameterizedTest
    @CsvSource({"7, true", "6, true", "7, false"})
    void gatewayThatMissedAForcedRestoreRevealsTheChangeThatItDropped(long knownSegmentId, boolean provisional) {
        Policy.Builder policy = PolicyLineage.extendLineage(createPolicy("a").setRevision(1), knownSegmentId, false);
        PolicyLineage.extendLineage(PolicyLineage.skipToRevision(policy, 5), 8, true)
                .getLineageBuilderList()
                .getLast()
                .setProvisional(provisional);
        RollbackDetector detector = createDetector(policy);
        sendHello(detector, "a", 5);

        sendRegisteredHello(detector, "late", 3);

        assertThat(detector.getCause().contains("a forced restore has dropped")).isEqualTo(provisional);
        clock.advanceBy(8 * SECOND);
        assertThat(detector.getCause()).as("cause once that gateway is gone").isEmpty();
    }

    /** The later epoch has removed a and b by force, and c shows it to the old controllers. */
    @Test
    void removedGatewaysOverruleNoGatewayOfARealRecovery() {
        RollbackDetector detector = createDetector(createPolicy("a", "b", "c"));
        Stream.of("a", "b").forEach(id -> sendHello(detector, id, 5));

        sendRegisteredHello(detector, "c", 2L << 40);

        assertThat(detector.getCause()).as("cause after a real recovery").isNotEmpty();
        clock.advanceBy(8 * SECOND);
        assertThat(detector.getCause()).as("cause once that gateway is gone").isEmpty();
    }

    @Test
    void gatewayWithItsOwnDiskVerifiesTheHistoryUnderANewId() {
        RollbackDetector detector = createDetector(
                Policy.newBuilder().addGateways(MEMBER.toBuilder().setStorageId(1)));

        detector.recordHello(
                NodeHello.newBuilder()
                        .setNodeId("renamed")
                        .setResumed(true)
                        .setGateway(GatewaySpec.newBuilder().setStorageId(1))
                        .build(),
                PolicyVersion.newBuilder().setRevision(5).build());
        clock.advanceBy(60 * SECOND);

        assertThat(detector.awaitVerification())
                .as("verification by a renamed gateway")
                .isDone();
    }

    @Test
    void gatewayWithTheDiskOfAnotherVoterCountsOnce() {
        Policy.Builder policy = createPolicy("a", "b", "c");
        policy.getGatewaysBuilder(1).setStorageId(1);
        RollbackDetector detector = createDetector(policy);

        detector.recordHello(
                NodeHello.newBuilder()
                        .setNodeId("a")
                        .setResumed(true)
                        .setGateway(GatewaySpec.newBuilder().setStorageId(1))
                        .build(),
                PolicyVersion.newBuilder().setRevision(5).build());
        clock.advanceBy(60 * SECOND);

        assertThat(detector.awaitVerification()).isNotDone();
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, true"})
    void historyThatNoGatewayHasKeptMayBeOfACopy(boolean resumed, boolean expectedMissing) {
        RollbackDetector detector = createDetector(createPolicy("a"));

        sendHello(detector, "a", resumed ? 5 : 0, resumed);
        clock.advanceBy(3 * SECOND);

        assertThat(detector.awaitVerification()).isDone();
        assertThat(witnessMissing).isEqualTo(expectedMissing);
    }

    @Test
    void gatewayThatOnlyABackupListsIsNotAwaited() {
        RollbackDetector detector = createDetector(
                Policy.newBuilder().addGateways(MEMBER.toBuilder().clearLinkAddress()));

        clock.advanceBy(3 * SECOND);

        assertThat(detector.awaitVerification()).isDone();
    }

    @Test
    void leaderWaitsForGatewaysAlthoughAllHadLeft() {
        RollbackDetector detector = createDetector(Policy.newBuilder().addPreviousGateways(MEMBER));

        clock.advanceBy(SECOND);

        assertThat(detector.awaitFirstCheck()).isNotDone();
    }

    @Test
    void unregisteredGatewayStopsTheLeaderUntilAMajorityConfirms() {
        RollbackDetector detector = createDetector(Policy.newBuilder().addGateways(MEMBER));
        sendHello(detector, "stray", 6);
        clock.advanceBy(3 * SECOND);
        assertThat(detector.getCause()).contains("stray has revision 6");

        sendHello(detector, "registered", 5);

        assertThat(detector.getCause()).isEmpty();
    }
}
