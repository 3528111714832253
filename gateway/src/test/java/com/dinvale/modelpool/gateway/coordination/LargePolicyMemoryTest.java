package com.dinvale.modelpool.gateway.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.testing.ExpectedFailure;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A gateway's heap holds the largest policy twice, so it has no space for a further copy. */
class LargePolicyMemoryTest {
    private static final String JOURNAL = "large-policy-exhausts-gateways.md";
    private static final int MODEL_COUNT = 10_000;

    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    @Test
    @ExpectedFailure(journal = JOURNAL, message = "bytes allocated to store a change")
    void changeOfEveryModelIsStoredWithoutACopy(@TempDir Path directory) throws IOException {
        PolicyFormat format = new PolicyFormat(directory, Runnable::run);
        Path file = directory.resolve("policy");
        format.writePolicy(file, createPolicy(1, 5));
        PolicySnapshot next = createPolicy(2, 6);

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        format.writePolicy(file, next);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        assertThat(allocatedBytes).as("bytes allocated to store a change").isLessThan(next.getSizeBytes());
    }

    @Test
    @ExpectedFailure(journal = JOURNAL, message = "bytes allocated for the update of an empty peer")
    void wholePolicyIsSentWithoutACopy() {
        PolicySnapshot policy = createPolicy(1, 5);

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        int modelCount = policy.createUpdate(PolicySnapshot.NONE).getPolicy().getModelsCount();
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        assertThat(modelCount).isEqualTo(MODEL_COUNT);
        assertThat(allocatedBytes)
                .as("bytes allocated for the update of an empty peer")
                .isLessThan(policy.getSizeBytes());
    }

    private static PolicySnapshot createPolicy(long revision, double quotaRate) {
        Policy.Builder policy = Policy.newBuilder().setClusterId("cluster").setRevision(revision);
        for (int index = 0; index < MODEL_COUNT; index++) {
            ModelPolicy.Builder model =
                    policy.addModelsBuilder().setName("model-" + index).setQuotaRate(quotaRate);
            for (int version = 0; version < 5; version++) {
                model.addApprovedBuilder().setDigest("sha256:%064x".formatted(5 * index + version));
            }
        }
        return new PolicySnapshot(policy.build());
    }
}
