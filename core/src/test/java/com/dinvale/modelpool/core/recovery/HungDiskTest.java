package com.dinvale.modelpool.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.EpochPromise;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.MemberStatus.Phase;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three controllers without a leader, of which one runs, one has restarted, and one is faulty. */
class HungDiskTest {
    private static final RaftGroupSpec GROUP = RaftGroupSpec.newBuilder()
            .setGroupId("group")
            .addAllMembers(Stream.of("running", "restarted", "faulty")
                    .map(id -> ControllerMember.newBuilder().setId(id).build())
                    .toList())
            .build();

    @Test
    @ExpectedFailure(journal = "hung-disk-blocks-restart.md", message = "recovery beside a hung disk")
    void memberWithAHungDiskBlocksNoRecovery() {
        MemberStatus running = createStatus("running", Phase.RUNNING).build();
        MemberStatus restarted = createStatus("restarted", Phase.WAITING).build();
        MemberStatus faulty = createStatus("faulty", Phase.RUNNING)
                .setStorageFailure("a write has not ended")
                .build();
        assertThat(beginsRecovery(Map.of("running", running, "restarted", restarted)))
                .as("recovery without the third member")
                .isTrue();

        assertThat(beginsRecovery(Map.of("running", running, "restarted", restarted, "faulty", faulty)))
                .as("recovery beside a hung disk")
                .isTrue();
    }

    private static MemberStatus.Builder createStatus(String id, Phase phase) {
        return MemberStatus.newBuilder()
                .setId(id)
                .setGroup(GROUP)
                .setPhase(phase)
                .setLastTerm(1)
                .setPromise(EpochPromise.getDefaultInstance());
    }

    /** Returns whether the restarted member starts without a barrier, or any member begins a witness recovery. */
    private static boolean beginsRecovery(Map<String, MemberStatus> statuses) {
        return RecoveryRule.decideStart("restarted", GROUP, Set.of(), statuses).action() == RecoveryRule.Action.START
                || statuses.keySet().stream()
                        .map(id -> new WitnessRecovery.Observation(
                                id, statuses, ControllerState::getDefaultInstance, List.of(), () -> "next", 0, 0))
                        .map(WitnessRecovery.INITIAL::advanceRecovery)
                        .anyMatch(step -> step.next().phase() != WitnessRecovery.Phase.IDLE);
    }
}
