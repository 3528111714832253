package com.dinvale.modelpool.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ClientKey;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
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
        assertThat(applied.listModels()).containsExactlyInAnyOrderElementsOf(next.listModels());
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
        List<Long> ids = Stream.concat(base.getRevokedDigestIdsList().stream(), addedIds.stream())
                .toList();
        Policy next = Policy.newBuilder()
                .setRevision(2)
                .addAllRevokedDigestIds(ids.subList(Math.max(0, ids.size() - RevokedIds.MAX_COUNT), ids.size()))
                .build();

        PolicyUpdate update = new PolicySnapshot(next).createUpdate(new PolicySnapshot(base));

        assertThat(new PolicySnapshot(base)
                        .applyUpdate(update)
                        .findRevokedId(Set.of(-1L, -9L))
                        .isPresent())
                .isEqualTo(addedIds.contains(-1L));
        assertThat(new PolicySnapshot(base)
                        .applyUpdate(update)
                        .findRevokedId(Set.of(0L))
                        .isPresent())
                .isEqualTo(next.getRevokedDigestIdsList().contains(0L));
        assertThat(update.getPolicy().getRevokedDigestIdsCount()).isLessThanOrEqualTo(addedIds.size());

        assertThat(new PolicySnapshot(base).applyUpdate(update).toPolicy()).isEqualTo(next);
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
            List<String> removedNames = Stream.generate(() -> createName(random.nextInt(40)))
                    .limit(random.nextInt(6))
                    .filter(name ->
                            changed.stream().noneMatch(model -> model.getName().equals(name)))
                    .toList();
            removedNames.forEach(expected::remove);
            changed.forEach(model -> expected.put(model.getName(), model));

            PolicySnapshot next = snapshots.getLast().changeModels(changed, removedNames);

            assertThat(next.listModels()).containsExactlyElementsOf(expected.values());
            PolicySnapshot base = snapshots.get(random.nextInt(snapshots.size()));
            ModelChanges changes = next.compareModels(base);
            assertThat(changes.changed())
                    .isEqualTo(expected.values().stream()
                            .filter(model -> !base.listModels().contains(model))
                            .toList());
            assertThat(changes.removed())
                    .isEqualTo(base.listModels().stream()
                            .filter(model -> !expected.containsKey(model.getName()))
                            .toList());
            ModelChanges unrelated = new PolicySnapshot(next.toPolicy()).compareModels(base);
            assertThat(unrelated.changed()).isEqualTo(changes.changed());
            assertThat(unrelated.removed()).isEqualTo(changes.removed());
            assertThat(next.getSizeBytes()).isEqualTo(next.toPolicy().getSerializedSize());
            assertThat(next.listReservedModels())
                    .isEqualTo(expected.values().stream()
                            .filter(PolicySnapshot::hasReserve)
                            .toList());
            assertThat(next.listModelPage(name -> name.compareTo("B") > 0, 3))
                    .isEqualTo(expected.keySet().stream()
                            .filter(name -> name.compareTo("B") > 0)
                            .sorted()
                            .limit(3)
                            .map(expected::get)
                            .toList());
            for (int index = 0; index < 40; index++) {
                assertThat(next.findModel(createName(index))).isEqualTo(expected.get(createName(index)));
            }
            if (random.nextInt(4) == 0) {
                assertThat(next.listApprovingModels("digest-1"))
                        .containsExactlyInAnyOrderElementsOf(expected.keySet().stream()
                                .filter(name -> next.findApproval(name, "digest-1") != null)
                                .toList());
            }
            snapshots.add(next);
        }
    }

    /** Each four of these names have the same hash code. */
    private static String createName(int index) {
        return (index % 2 == 0 ? "Aa" : "BB") + (index % 4 < 2 ? "Aa" : "BB") + index / 4;
    }

    private static ClientKey createKey(int index) {
        return ClientKey.newBuilder()
                .setName("key-" + index)
                .setKeySha256(ByteString.copyFromUtf8("hash-" + index))
                .build();
    }

    @Property(seed = "1", tries = 2)
    void differenceRepeatsOnlyTheKeysThatTheLastReleaseExpects(@ForAll boolean manyKeys) {
        int keyCount = PolicySnapshot.MAX_REPEATED_KEYS + (manyKeys ? 1 : 0);
        Policy.Builder policy = Policy.newBuilder().setRevision(1);
        IntStream.range(0, keyCount).forEach(index -> policy.addClientKeys(createKey(index)));
        policy.addTenantsBuilder().setName("tenant");
        PolicySnapshot base = new PolicySnapshot(policy.build());
        PolicySnapshot next = base.changeKeys(List.of(createKey(-1)), List.of("key-7"))
                .replaceSettings(base.getSettings().toBuilder().setRevision(2).addCordonedWorkers("worker"));

        PolicyUpdate update = next.createUpdate(base);
        PolicySnapshot applied = new PolicySnapshot(policy.build()).applyUpdate(update);

        assertThat(update.getPolicy().getClientKeysCount()).isEqualTo(manyKeys ? 1 : keyCount);
        assertThat(update.getPolicy().getTenantsList()).isEmpty();
        for (PolicyUpdate compact : List.of(
                next.createUpdate(base, false), next.createSplitUpdate(base).head())) {
            assertThat(compact.getPolicy().getClientKeysList()).containsExactly(createKey(-1));
            assertThat(base.applyUpdate(compact).toPolicy()).isEqualTo(next.toPolicy());
        }
        assertThat(applied.toPolicy()).isEqualTo(next.toPolicy());
        assertThat(applied.findKeyByHash(createKey(7).getKeySha256())).isNull();
        assertThat(applied.findKeyByHash(createKey(-1).getKeySha256())).isEqualTo(createKey(-1));
        assertThat(applied.applyUpdate(applied.createEmptyUpdate()).toPolicy())
                .isEqualTo(next.toPolicy().toBuilder().setRevision(3).build());
    }

    @Test
    void splitUpdateGivesTheSameSnapshotAsAWholeOne() throws IOException {
        PolicySnapshot base = createSnapshot("a", 1, Map.of(1, 1, 2, 1));
        PolicySnapshot next = base.changeModels(
                        IntStream.range(0, 300)
                                .mapToObj(index -> createModel(index, index))
                                .toList(),
                        List.of("model-1"))
                .replaceSettings(base.getSettings().toBuilder().setRevision(2));

        for (PolicySnapshot receiver : List.of(base, PolicySnapshot.NONE)) {
            PolicySnapshot.SplitUpdate update = next.createSplitUpdate(receiver);
            assertThat(next.hasLargeUpdate(receiver)).isTrue();
            assertThat(receiver.applySplitUpdate(update.head(), update.models().newCodedInput())
                            .toPolicy())
                    .isEqualTo(next.toPolicy());
            assertThat(next.applySplitUpdate(update.head(), update.models().newCodedInput()))
                    .isSameAs(next);
        }
        assertThat(next.applyUpdate(next.createEmptyUpdate()).hasLargeUpdate(next))
                .isFalse();
    }

    @Test
    void streamedPolicyIsAnOrdinaryMessage() throws IOException {
        Policy policy = Policy.newBuilder()
                .setClusterId("a")
                .setRevision(3)
                .addModels(createModel(9, 1))
                .addModels(createModel(2, 3))
                .addClientKeys(createKey(1))
                .addRevokedDigestIds(5)
                .addRevokedDigestIds(4)
                .addCordonedWorkers("worker")
                .build();
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);

        new PolicySnapshot(policy).writePolicy(output);
        output.flush();

        assertThat(Policy.parseFrom(bytes.toByteString())).isEqualTo(policy);
        assertThat(PolicySnapshot.readPolicy(policy.toByteString().newCodedInput())
                        .toPolicy())
                .isEqualTo(policy);
    }

    private static ModelPolicy createModel(int nameIndex, int digestIndex) {
        return ModelPolicy.newBuilder()
                .setName(createName(nameIndex))
                .setReserveReplicas(digestIndex / 3)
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
