package com.dinvale.modelpool.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The entry after a revocation of the active digest {@code d3}. */
class RolloutStateTest {
    private static ObjectNode createVersion(String digest, int maxBatchSize) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("digest", digest)
                .put("runtime", "python")
                .put("memory_bytes", 512)
                .put("memory_derived", false)
                .put("max_batch_size", maxBatchSize);
    }

    @ParameterizedTest
    @CsvSource({"d1, d2, d2, 16", "d1, unproven, d1, 0", "other, unproven, unproven, 0", "other, held, held, 8"})
    void takeoverHasOnlyItsOwnBatching(
            String firstDigest, String secondDigest, String expectedDigest, int expectedSize) {
        ObjectNode reply = JsonNodeFactory.instance.objectNode();
        reply.putArray("proven_versions")
                .add(createVersion("d1", 0))
                .add(createVersion("d2", 16))
                .add(createVersion("d3", 32));
        reply.set("takeover_version", createVersion("d2", 16));
        reply.set("canary_version", createVersion("held", 8));
        ModelPolicy.Builder model =
                ModelPolicy.newBuilder().setActiveDigest("d3").setMaxBatchSize(32);
        model.addApprovedBuilder().setDigest(firstDigest);
        model.addApprovedBuilder().setDigest(secondDigest);

        assertThat(new RolloutState(reply).activateTakeover(model.build()))
                .extracting(ModelPolicy::getActiveDigest, ModelPolicy::getMaxBatchSize)
                .containsExactly(expectedDigest, expectedSize);
    }
}
