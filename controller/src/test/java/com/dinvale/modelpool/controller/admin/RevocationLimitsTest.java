package com.dinvale.modelpool.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ReserveCheck;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Neither the workers' capacity nor the policy's size blocks a revocation. */
class RevocationLimitsTest {
    private static final ApprovedArtifact LARGE =
            ApprovedArtifact.newBuilder().setDigest("large").build();
    private static final ApprovedArtifact SMALL =
            ApprovedArtifact.newBuilder().setDigest("small").build();
    private static final ModelPolicy BEFORE = ModelPolicy.newBuilder()
            .setName("model")
            .addApproved(LARGE)
            .addApproved(SMALL)
            .setActiveDigest("small")
            .setMemoryDerived(true)
            .setMemoryBytes(100)
            .setReserveReplicas(3)
            .build();
    private static final ModelPolicy ACTIVATED =
            BEFORE.toBuilder().setActiveDigest("large").setMemoryBytes(101).build();
    private static final ModelPolicy REVOKED =
            ACTIVATED.toBuilder().removeApproved(1).build();

    @Test
    void takeoverByALargerArtifactNeedsNoWorker() {
        assertThatCode(() -> checkReserves(BEFORE, REVOKED)).doesNotThrowAnyException();
        assertThatCode(() -> checkReserves(
                        BEFORE.toBuilder().setPreviousDigest("large").build(), ACTIVATED))
                .doesNotThrowAnyException();
    }

    @Test
    void returnToTheRuntimeAndMemoryOfAProvenVersionNeedsNoWorker() {
        ModelPolicy proven = ACTIVATED.toBuilder()
                .setRuntime("process")
                .setMemoryDerived(false)
                .build();
        ModelPolicy before = BEFORE.toBuilder()
                .setPreviousVersion(RolloutRecords.createVersion(proven, "large"))
                .build();

        assertThatCode(() -> checkReserves(before, proven)).doesNotThrowAnyException();
    }

    @Test
    void otherRisesStillNeedWorkers() {
        assertThatThrownBy(() -> checkReserves(BEFORE, ACTIVATED)).hasMessageContaining("replicas is 3");
        assertThatThrownBy(() -> checkReserves(
                        BEFORE, REVOKED.toBuilder().setReserveReplicas(4).build()))
                .hasMessageContaining("replicas is 4");
    }

    @Test
    void policyAtItsSizeLimitTakesRevocationsAndGateways() {
        Policy full = Policy.newBuilder()
                .setRevision(1)
                .addModels(BEFORE)
                .addCordonedWorkers("w".repeat(Commands.MAX_POLICY_BYTES))
                .build();
        PolicySnapshot current = new PolicySnapshot(full);
        Policy revoked = full.toBuilder()
                .setModels(0, REVOKED.toBuilder().setPreviousDigest("d".repeat(71)))
                .build();
        Policy registered = full.toBuilder()
                .addGateways(GatewayMember.newBuilder().setId("gateway"))
                .build();

        assertThat(Commands.createPolicyChange(current, new PolicySnapshot(revoked), Author.ROOT, "") != null)
                .isTrue();
        assertThat(Commands.createPolicyChange(current, new PolicySnapshot(registered), Author.SYSTEM, "") != null)
                .isTrue();
        assertThatThrownBy(() -> Commands.createPolicyChange(
                        current,
                        new PolicySnapshot(
                                full.toBuilder().addCordonedWorkers("other").build()),
                        Author.ROOT,
                        ""))
                .hasMessageContaining("the limit is");
    }

    private static void checkReserves(ModelPolicy before, ModelPolicy after) {
        ReserveCheck.checkReserves(
                new PolicySnapshot(Policy.newBuilder().addModels(before).build()), List.of(after), List.of());
    }
}
