package com.dinvale.modelpool.core.lease;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.FenceProbe;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.GatewaySpec;
import com.dinvale.modelpool.api.proto.LeaseRequestMessage;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.core.VirtualScheduler;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The only gateway is silent, and may be renewing its own lease behind a partition. Another process reports under its id. */
class DuplicateGatewayIdTest implements PolicyLog {
    private static final long SECOND = 1_000_000_000;
    private static final long REVOKING_REVISION = 5;

    private final VirtualScheduler clock = new VirtualScheduler();
    private FenceProbe lastProbe = FenceProbe.getDefaultInstance();
    private final LeaseAuthority authority =
            new LeaseAuthority(this, clock, (_, reply) -> lastProbe = reply.hasProbe() ? reply.getProbe() : lastProbe);
    private Policy policy = Policy.newBuilder()
            .setRevision(REVOKING_REVISION)
            .addGateways(GatewayMember.newBuilder()
                    .setId("gateway")
                    .setLinkAddress("first:1")
                    .setStorageId(1)
                    .setSocketId(1))
            .build();
    private long fencedRevision;
    private boolean leading = true;

    private void runProcess(String linkAddress, long storageId, long socketId) {
        clock.scheduleRepeating(
                SECOND / 10,
                () -> authority.onReport(
                        "gateway",
                        LeaseRequestMessage.newBuilder()
                                .setIncarnation(2)
                                .setLinkAddress(linkAddress)
                                .setStorageId(storageId)
                                .setSocketId(socketId)
                                .setAppliedRevision(policy.getRevision())
                                .setProbe(lastProbe)
                                .build()));
        clock.advanceBy(60 * SECOND);
    }

    @Test
    void processWithAnotherAddressAndDiskCountsOnlyAfterAForcedRemoval() {
        runProcess("second:1", 2, 2);
        assertThat(fencedRevision).isZero();

        updatePolicy("", authority.createForcedRemoval(List.of("gateway")), _ -> {});
        assertThat(policy.getGatewaysList()).noneMatch(GatewayMember::getDeclaredStopped);
        clock.advanceBy(SECOND);

        assertThat(fencedRevision).isGreaterThan(REVOKING_REVISION);
    }

    @ParameterizedTest
    @CsvSource({
        "second:1, 2, 2, true",
        "first:1, 2, 2, true",
        "second:1, 1, 2, false",
        "first:1, 2, 1, false",
        "first:1, 0, 0, false"
    })
    void onlyADeferredSuccessorPreventsAForcedRemoval(
            String linkAddress, long storageId, long socketId, boolean expectedRemovable) {
        clock.advanceBy(10 * SECOND);

        authority.onDeferredHello(NodeHello.newBuilder()
                .setNodeId("gateway")
                .setGateway(GatewaySpec.newBuilder()
                        .setLinkAddress(linkAddress)
                        .setStorageId(storageId)
                        .setSocketId(socketId))
                .build());

        assertThat(authority.findGateway("gateway").orElseThrow().isRemovable()).isEqualTo(expectedRemovable);
    }

    @Test
    void processThatMovedWithItsDiskCounts() {
        runProcess("second:1", 1, 2);

        assertThat(fencedRevision).isGreaterThan(REVOKING_REVISION);
    }

    @ParameterizedTest
    @CsvSource({"gateway, 1, true", "gateway, 2, false", "'', 1, false"})
    void processWithAnotherIdCountsOnlyIfItHasTakenOverTheDirectory(
            String formerId, long storageId, boolean expectedFence) {
        clock.scheduleRepeating(
                SECOND / 10,
                () -> authority.onReport(
                        "renamed",
                        LeaseRequestMessage.newBuilder()
                                .setIncarnation(2)
                                .setFormerId(formerId)
                                .setLinkAddress("second:1")
                                .setStorageId(storageId)
                                .setSocketId(2)
                                .setAppliedRevision(policy.getRevision())
                                .setProbe(lastProbe)
                                .build()));

        clock.advanceBy(10 * SECOND);

        assertThat(fencedRevision > REVOKING_REVISION).isEqualTo(expectedFence);
        assertThat(GatewayMembers.listVoters(policy.getGatewaysList()))
                .extracting(GatewayMember::getId)
                .containsExactly(expectedFence ? "renamed" : "gateway");
    }

    @Test
    void renamedProcessCountsAlthoughTheFormerIdReturnsWithAnEmptyDirectory() {
        clock.scheduleRepeating(
                SECOND / 10,
                () -> authority.onReport(
                        "renamed",
                        LeaseRequestMessage.newBuilder()
                                .setIncarnation(3)
                                .setFormerId("gateway")
                                .setLinkAddress("second:1")
                                .setStorageId(1)
                                .setSocketId(2)
                                .setAppliedRevision(policy.getRevision())
                                .setProbe(lastProbe)
                                .build()));

        runProcess("first:1", 2, -1);

        assertThat(fencedRevision).isGreaterThan(REVOKING_REVISION);
    }

    @Test
    void processWithTheSameSocketAndAnEmptyDiskCounts() {
        runProcess("first:1", 2, 1);

        assertThat(fencedRevision).isGreaterThan(REVOKING_REVISION);
    }

    @Test
    void processThatAdvertisesTheSameAddressFromAnotherMachineDoesNotCount() {
        runProcess("first:1", 2, 2);

        assertThat(fencedRevision)
                .as("fenced beside a process that may still serve")
                .isZero();
    }

    @Test
    @ExpectedFailure(journal = "duplicate-gateway-id.md", message = "fenced beside the original")
    void blockLevelCloneOfTheDiskDoesNotCount() {
        runProcess("first:1", 1, 2);

        assertThat(fencedRevision).as("fenced beside the original").isZero();
    }

    /** The process has started from a disk that lacks its promise to a recovery, which has deposed this leader. */
    @ParameterizedTest
    @CsvSource({"true", "false"})
    void restartedProcessConfirmsAChangeOnlyToALeaderThatCanGrantALease(boolean leadershipConfirmed) {
        leading = leadershipConfirmed;
        fencedRevision = REVOKING_REVISION;
        AtomicBoolean acknowledged = new AtomicBoolean();
        authority.awaitAcknowledgement(REVOKING_REVISION + 1, () -> acknowledged.set(true));

        authority.onReport(
                "gateway",
                LeaseRequestMessage.newBuilder()
                        .setIncarnation(2)
                        .setLinkAddress("first:1")
                        .setAppliedRevision(REVOKING_REVISION + 1)
                        .setRenewalNanos(1)
                        .build());

        assertThat(acknowledged.get()).isEqualTo(leadershipConfirmed);
    }

    @Override
    public long getTerm() {
        return 1;
    }

    @Override
    public Policy getPolicy() {
        return policy;
    }

    @Override
    public long getLastRevokingRevision() {
        return REVOKING_REVISION;
    }

    @Override
    public long getFencedRevision() {
        return fencedRevision;
    }

    @Override
    public void confirmLeadership(Consumer<Boolean> callback) {
        callback.accept(leading);
    }

    @Override
    public void updatePolicy(String summary, UnaryOperator<Policy> change, Consumer<Boolean> callback) {
        policy = change.apply(policy).toBuilder()
                .setRevision(policy.getRevision() + 1)
                .build();
        callback.accept(true);
    }

    @Override
    public void commitFencedRevision(long revision, Consumer<Boolean> callback) {
        fencedRevision = revision;
        callback.accept(true);
    }
}
