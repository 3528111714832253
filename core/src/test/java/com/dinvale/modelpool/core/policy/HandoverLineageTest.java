package com.dinvale.modelpool.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyVersion;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.api.proto.StateCommand;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandoverLineageTest {
    @ParameterizedTest
    @ValueSource(longs = {7, 8})
    void changeOfMembersIncludesNoRevisionThatItSkips(long leaderSegmentId) {
        ControllerState.Builder initial =
                ReplicatedState.createInitial("cluster", HistoryEntry.getDefaultInstance()).toBuilder();
        PolicyLineage.extendLineage(initial.getPolicyBuilder(), 7, false);
        ReplicatedState state = ReplicatedState.parseState(initial.build());
        PolicyVersion last = PolicyLineage.getVersion(initial.getPolicy());
        PolicyVersion lost =
                last.toBuilder().setRevision(last.getRevision() + 1).build();
        StateCommand.Builder handover =
                state.createHandover(RaftGroupSpec.newBuilder().setEpoch(1).build());
        PolicyLineage.extendLineage(handover.getPolicyUpdateBuilder().getPolicyBuilder(), leaderSegmentId, false);

        Policy successor = state.applyCommand(handover.build()).policy().toPolicy();

        assertThat(PolicyLineage.includesVersion(successor, lost)).isFalse();
        assertThat(PolicyLineage.includesVersion(successor, last)).isTrue();
        assertThat(PolicyLineage.includesVersion(successor, PolicyLineage.getVersion(successor)))
                .isTrue();
    }
}
