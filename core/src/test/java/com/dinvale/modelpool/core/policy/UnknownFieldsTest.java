package com.dinvale.modelpool.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.UnknownFields;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.api.proto.TenantPolicy;
import com.dinvale.modelpool.api.proto.UsageCheckpoint;
import com.dinvale.modelpool.core.usage.UsageLedger;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnknownFieldSet;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The data of a later release after a downgrade. */
class UnknownFieldsTest {
    private static final UnknownFieldSet LATER_FIELD = createField(999);

    private final ReplicatedState state = ReplicatedState.parseState(ControllerState.newBuilder()
            .setFormatVersion(ReplicatedState.FORMAT_VERSION)
            .setUnknownFields(LATER_FIELD)
            .setPolicy(Policy.newBuilder()
                    .setRevision(5)
                    .setUnknownFields(LATER_FIELD)
                    .addTenants(TenantPolicy.newBuilder().setName("acme").setUnknownFields(LATER_FIELD))
                    .addModels(ModelPolicy.newBuilder()
                            .setName("triage")
                            .setActiveDigest("kept")
                            .setUnknownFields(LATER_FIELD)
                            .addApproved(createArtifact("revoked").setUnknownFields(createField(998)))
                            .addApproved(createArtifact("kept").setUnknownFields(LATER_FIELD))))
            .build());

    private static UnknownFieldSet createField(int number) {
        return UnknownFieldSet.newBuilder()
                .addField(
                        number, UnknownFieldSet.Field.newBuilder().addVarint(7).build())
                .build();
    }

    private static ApprovedArtifact.Builder createArtifact(String digest) {
        return ApprovedArtifact.newBuilder().setDigest(digest);
    }

    /** Returns the snapshot file after a change that, as a pool file does, builds the model and the tenants anew. */
    private ControllerState applyPoolFile() throws IOException {
        ModelPolicy model = ModelPolicy.newBuilder()
                .setName("triage")
                .setActiveDigest("kept")
                .setQuotaRate(2)
                .addApproved(createArtifact("kept"))
                .addApproved(createArtifact("added"))
                .build();
        PolicySnapshot next = state.policy()
                .changeModels(List.of(model), List.of())
                .replaceSettings(state.policy().getSettings().toBuilder()
                        .setRevision(6)
                        .clearTenants()
                        .addTenants(TenantPolicy.newBuilder().setName("added"))
                        .addTenants(TenantPolicy.newBuilder().setName("acme").setWeight(2)));
        StateCommand.Builder command = StateCommand.newBuilder().setPolicyUpdate(next.createUpdate(state.policy()));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        state.applyCommand(state.completeCommand(command).build()).writeSnapshot(1, output);
        output.flush();
        return ControllerState.parseFrom(bytes.toByteArray());
    }

    @Test
    void changeKeepsTheFieldsOfEveryEntryThatItKeeps() throws IOException {
        ControllerState changed = applyPoolFile();
        // As a gateway reads its file.
        Policy policy = PolicySnapshot.readPolicy(
                        CodedInputStream.newInstance(changed.getPolicy().toByteArray()))
                .toPolicy();

        assertThat(changed.getUnknownFields()).isEqualTo(LATER_FIELD);
        assertThat(policy.getUnknownFields()).isEqualTo(LATER_FIELD);
        assertThat(policy.getModels(0).getQuotaRate()).isEqualTo(2);
        assertThat(policy.getModels(0).getUnknownFields()).isEqualTo(LATER_FIELD);
        assertThat(policy.getModels(0).getApprovedList())
                .containsExactly(
                        createArtifact("kept").setUnknownFields(LATER_FIELD).build(),
                        createArtifact("added").build());
        assertThat(policy.getTenantsList())
                .containsExactly(
                        TenantPolicy.newBuilder().setName("added").build(),
                        TenantPolicy.newBuilder()
                                .setName("acme")
                                .setWeight(2)
                                .setUnknownFields(LATER_FIELD)
                                .build());
    }

    @Test
    void reservedFieldOfAnEarlierReleaseIsDropped() {
        RolloutRecord previous =
                RolloutRecord.newBuilder().setUnknownFields(createField(11)).build();

        assertThat(UnknownFields.copyFields(previous, RolloutRecord.getDefaultInstance()))
                .isEqualTo(RolloutRecord.getDefaultInstance());
    }

    @Test
    void logEntryWithAnUnknownInstructionIsRefused() {
        StateCommand.Builder command = StateCommand.newBuilder()
                .setFormatVersion(ReplicatedState.FORMAT_VERSION)
                .setPolicyUpdate(state.policy().createEmptyUpdate());
        StateCommand laterCommand =
                command.clone().setUnknownFields(LATER_FIELD).build();
        command.getPolicyUpdateBuilder().setUnknownFields(LATER_FIELD);

        assertThatThrownBy(() -> state.applyEntry(laterCommand, 1))
                .hasMessageContaining("StateCommand has the fields [999]");
        assertThatThrownBy(() -> state.applyEntry(command.build(), 1))
                .hasMessageContaining("PolicyUpdate has the fields [999]");
    }

    @Test
    void usageTotalsKeepTheirFields() {
        UsageCheckpoint stored = UsageCheckpoint.newBuilder()
                .setClusterId("cluster")
                .setUnknownFields(LATER_FIELD)
                .build();

        assertThat(new UsageLedger("cluster", 1, stored, 0).createCheckpoint().getUnknownFields())
                .isEqualTo(LATER_FIELD);
    }
}
