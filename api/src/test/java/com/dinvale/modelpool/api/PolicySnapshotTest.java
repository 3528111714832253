package com.dinvale.modelpool.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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

    @Property(seed = "1", tries = 200)
    void derivedSnapshotsAgreeWithAnOrderedMap(@ForAll long seed) {
        Random random = new Random(seed);
        Map<String, ModelPolicy> expected = new LinkedHashMap<>();
        List<PolicySnapshot> snapshots = new ArrayList<>(List.of(PolicySnapshot.NONE));
        for (int step = 0; step < 20; step++) {
            List<ModelPolicy> changed = Stream.generate(() -> createModel(random.nextInt(40), random.nextInt(4)))
                    .limit(random.nextInt(6))
                    .toList();
            List<String> removedNames = Stream.generate(() -> "model-" + random.nextInt(40))
                    .limit(random.nextInt(6))
                    .filter(name ->
                            changed.stream().noneMatch(model -> model.getName().equals(name)))
                    .toList();
            removedNames.forEach(expected::remove);
            changed.forEach(model -> expected.put(model.getName(), model));

            PolicySnapshot next = snapshots.getLast().changeModels(changed, removedNames);

            assertThat(next.getPolicy().getModelsList()).containsExactlyElementsOf(expected.values());
            PolicySnapshot base = snapshots.get(random.nextInt(snapshots.size()));
            ModelChanges changes = next.compareModels(base);
            assertThat(changes.changed())
                    .isEqualTo(expected.values().stream()
                            .filter(model -> !base.getPolicy().getModelsList().contains(model))
                            .toList());
            assertThat(changes.removed())
                    .isEqualTo(base.getPolicy().getModelsList().stream()
                            .filter(model -> !expected.containsKey(model.getName()))
                            .toList());
            assertThat(new PolicySnapshot(next.getPolicy()).compareModels(base)).isEqualTo(changes);
            if (random.nextInt(4) == 0) {
                assertThat(next.listApprovingModels("digest-1"))
                        .containsExactlyInAnyOrderElementsOf(expected.keySet().stream()
                                .filter(name -> next.findApproval(name, "digest-1") != null)
                                .toList());
            }
            snapshots.add(next);
        }
    }

    private static ModelPolicy createModel(int nameIndex, int digestIndex) {
        return ModelPolicy.newBuilder()
                .setName("model-" + nameIndex)
                .addApproved(ApprovedArtifact.newBuilder().setDigest("digest-" + digestIndex))
                .build();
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
