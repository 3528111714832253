package com.dinvale.modelpool.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Policy;
import java.util.List;
import org.junit.jupiter.api.Test;

class PolicyLineageTest {
    private static final Policy UNSTAMPED = Policy.newBuilder().setRevision(5).build();
    private static final Policy COMMON = createSuccessor(UNSTAMPED, 1);

    private static Policy createSuccessor(Policy policy, long segmentId) {
        return PolicyLineage.extendLineage(policy.toBuilder().setRevision(policy.getRevision() + 1), segmentId, false)
                .build();
    }

    private static boolean includesPolicy(Policy policy, Policy other) {
        return PolicyLineage.includesVersion(policy, PolicyLineage.getVersion(other));
    }

    @Test
    void historyIncludesItsPredecessorsAndNoSuccessor() {
        Policy later = createSuccessor(createSuccessor(COMMON, 1), 2);

        assertThat(List.of(UNSTAMPED, COMMON, later)).allMatch(other -> includesPolicy(later, other));
        assertThat(includesPolicy(COMMON, later)).isFalse();
        assertThat(later.getLineageCount()).isEqualTo(2);
    }

    @Test
    void reusedRevisionIsAnotherVersion() {
        Policy lost = createSuccessor(COMMON, 1);
        Policy reused = createSuccessor(COMMON, 2);

        assertThat(List.of(reused, createSuccessor(reused, 2))).noneMatch(policy -> includesPolicy(policy, lost));
        assertThat(includesPolicy(lost, reused)).isFalse();
        assertThat(includesPolicy(
                        reused,
                        new PolicySnapshot(lost).createExcerpt(List.of()).getPolicy()))
                .isFalse();
    }

    @Test
    void forcedRestoreSupersedesLowerRevisionsButNoOtherRestoreOfItsEpoch() {
        Policy restored = PolicyLineage.extendLineage(COMMON.toBuilder().setRevision(2L << 40), 7, true)
                .build();
        Policy competing = PolicyLineage.extendLineage(COMMON.toBuilder().setRevision(2L << 40), 8, true)
                .build();

        assertThat(includesPolicy(createSuccessor(restored, 3), createSuccessor(COMMON, 2)))
                .isTrue();
        assertThat(includesPolicy(createSuccessor(restored, 3), competing)).isFalse();
    }

    @Test
    void lineageIsBoundedAndAcceptsAVersionThatIsOlderThanIt() {
        Policy policy = COMMON;
        for (int index = 0; index < 2 * PolicyLineage.MAX_SEGMENTS; index++) {
            policy = createSuccessor(policy, 10 + index);
        }

        assertThat(policy.getLineageCount()).isEqualTo(PolicyLineage.MAX_SEGMENTS);
        assertThat(includesPolicy(policy, COMMON)).isTrue();
    }
}
