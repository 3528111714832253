package com.dinvale.modelpool.controller.admin;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SchemaCheckTest {
    private static final ModelPolicy PLAIN =
            ModelPolicy.newBuilder().setName("model").build();
    private static final ModelPolicy SELECTIVE =
            PLAIN.toBuilder().putWorkerSelector("spot", "false").build();

    @Test
    void newSettingWaitsForEveryController() {
        assertThatThrownBy(() -> checkChange(PLAIN, SELECTIVE, 1))
                .hasMessageContainingAll("models[model].worker_selector", "controller-2");
        assertThatCode(() -> checkChange(PLAIN, SELECTIVE, ModelSchema.VERSION)).doesNotThrowAnyException();
    }

    @Test
    void existingSettingBlocksNoChange() {
        assertThatCode(() -> checkChange(
                        SELECTIVE, SELECTIVE.toBuilder().setQuotaRate(5).build(), 0))
                .doesNotThrowAnyException();
    }

    private static void checkChange(ModelPolicy before, ModelPolicy after, int memberVersion) {
        SchemaCheck.checkMembers(
                new PolicySnapshot(Policy.newBuilder().addModels(before).build()),
                List.of(after),
                () -> Map.of("controller-2", memberVersion));
    }
}
