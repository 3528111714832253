package com.dinvale.modelpool.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Incarnation 1 of member a has reported its stop to b. */
class StopReportsTest {
    private static final ByteString FINGERPRINT = ByteString.copyFromUtf8("current");
    private static final RaftGroupSpec GROUP = RaftGroupSpec.newBuilder()
            .setGroupId("group")
            .addAllMembers(Stream.of("a", "b", "c")
                    .map(id -> ControllerMember.newBuilder().setId(id).build())
                    .toList())
            .build();

    private final StopReports reports = new StopReports();

    @BeforeEach
    void reportStop() {
        reports.recordCall("a", 1, 0);
        reports.recordStop("a", 1, FINGERPRINT);
    }

    @Test
    void onlyTheNextProcessWithTheSameDiskIsConfirmed() {
        reports.recordCall("a", 2, 0);
        assertThat(findWitnesses(2, FINGERPRINT)).containsExactly("b");
        assertThat(findWitnesses(2, ByteString.copyFromUtf8("old"))).isEmpty();

        reports.recordCall("a", 3, 0);

        assertThat(findWitnesses(3, FINGERPRINT)).isEmpty();
    }

    @Test
    void delayedReportIsIgnored() {
        reports.recordCall("a", 2, 0);
        reportStop();
        reports.recordCall("a", 3, 0);

        assertThat(findWitnesses(3, FINGERPRINT)).isEmpty();
    }

    @Test
    void recentCallOfAnotherMemberIsNoticed() {
        reports.recordCall("c", 1, 10);

        assertThat(reports.isCalledOnlyBy(List.of("a"), GROUP, 5)).isFalse();
        assertThat(reports.isCalledOnlyBy(List.of("a"), GROUP, 15)).isTrue();
    }

    @Test
    void groupOfThreeHasOneWitness() {
        assertThat(StopReports.selectWitnesses("a", GROUP, Map.of("b", createStatus("b"), "c", createStatus("c"))))
                .hasSize(1);
    }

    @Test
    void callOfAControllerThatIsNoMemberIsIgnored() {
        reports.recordCall("d", 1, 10);

        assertThat(reports.isCalledOnlyBy(List.of("a"), GROUP, 5)).isTrue();
    }

    @Test
    void stopAfterAFailedWriteNeedsTheWholeLogAndTheSameWitness() {
        MemberStatus witness = createStatus("b").toBuilder().setIncarnation(7).build();
        MemberStatus self = MemberStatus.newBuilder()
                .setId("a")
                .setGroup(GROUP)
                .setCurrentTerm(3)
                .setLastTerm(3)
                .setLastIndex(20)
                .build();
        Map<String, MemberStatus> others = Map.of("b", witness);
        FailureStop stop = new FailureStop(self, 20, others);

        assertThat(stop.findWitnesses(self, others)).containsExactly("b");
        assertThat(stop.findWitnesses(self.toBuilder().setLastIndex(19).build(), others))
                .isEmpty();
        assertThat(stop.findWitnesses(self.toBuilder().setLastTerm(2).build(), others))
                .isEmpty();
        assertThat(stop.findWitnesses(
                        self, Map.of("b", witness.toBuilder().setIncarnation(8).build())))
                .isEmpty();
    }

    private MemberStatus createStatus(String id) {
        return MemberStatus.newBuilder()
                .setId(id)
                .setGroup(GROUP)
                .setPhase(MemberStatus.Phase.RUNNING)
                .addAllStopReports(reports.listReports())
                .build();
    }

    private List<String> findWitnesses(long incarnation, ByteString fingerprint) {
        return StopReports.findWitnesses(
                MemberStatus.newBuilder()
                        .setId("a")
                        .setGroup(GROUP)
                        .setIncarnation(incarnation)
                        .build(),
                fingerprint,
                Map.of("b", createStatus("b")));
    }
}
