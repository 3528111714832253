package com.dinvale.modelpool.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class PolicySnapshotTest {
    @Property(seed = "1")
    void differenceReproducesTheNewerSnapshot(
            @ForAll @Size(max = 5) Map<@IntRange(max = 6) Integer, @IntRange(max = 2) Integer> oldRates,
            @ForAll @Size(max = 5) Map<@IntRange(max = 6) Integer, @IntRange(max = 2) Integer> newRates) {
        PolicySnapshot base = createSnapshot("a", 1, oldRates);
        PolicySnapshot next = createSnapshot("a", 2, newRates);
        PolicySnapshot applied = base.applyUpdate(next.createUpdate(base));
        assertThat(applied.getRevision()).isEqualTo(2);
        assertThat(applied.getPolicy().getModelsList())
                .containsExactlyInAnyOrderElementsOf(next.getPolicy().getModelsList());
    }

    @Property(seed = "1", tries = 50)
    void differenceHasOnlyTheAddedRevokedIds(
            @ForAll boolean full, @ForAll @Size(max = 6) List<@LongRange(min = -4, max = 4) Long> addedIds) {
        Policy base = Policy.newBuilder()
                .setRevision(1)
                .addAllRevokedDigestIds(LongStream.range(0, full ? RevokedIds.MAX_COUNT : 4)
                        .boxed()
                        .toList())
                .build();
        Policy next = Policy.newBuilder()
                .setRevision(2)
                .addAllRevokedDigestIds(RevokedIds.appendIds(base, addedIds))
                .build();

        PolicyUpdate update = new PolicySnapshot(next).createUpdate(new PolicySnapshot(base));

        assertThat(update.getPolicy().getRevokedDigestIdsCount()).isLessThanOrEqualTo(addedIds.size());
        assertThat(next.getRevokedDigestIdsCount()).isLessThanOrEqualTo(RevokedIds.MAX_COUNT);
        assertThat(new PolicySnapshot(base).applyUpdate(update).getPolicy()).isEqualTo(next);
    }

    @Test
    void ignoresOlderRevisionsOtherClustersAndOtherBases() {
        PolicySnapshot current = createSnapshot("a", 5, Map.of(1, 1));
        assertThat(current.applyUpdate(createSnapshot("a", 4, Map.of()).createUpdate(PolicySnapshot.NONE)))
                .isSameAs(current);
        assertThat(current.applyUpdate(createSnapshot("b", 9, Map.of()).createUpdate(PolicySnapshot.NONE)))
                .isSameAs(current);
        assertThat(current.applyUpdate(createSnapshot("a", 7, Map.of()).createUpdate(createSnapshot("a", 6, Map.of()))))
                .isSameAs(current);
    }

    private static PolicySnapshot createSnapshot(String clusterId, long revision, Map<Integer, Integer> rates) {
        Policy.Builder policy = Policy.newBuilder().setClusterId(clusterId).setRevision(revision);
        rates.forEach((name, rate) -> policy.addModels(
                ModelPolicy.newBuilder().setName("model-" + name).setQuotaRate(rate)));
        return new PolicySnapshot(policy.build());
    }
}
