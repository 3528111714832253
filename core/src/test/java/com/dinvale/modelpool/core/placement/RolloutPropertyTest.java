package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.RolloutFixture.FIRST;
import static com.dinvale.modelpool.core.placement.RolloutFixture.MODEL;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionProgress;
import com.dinvale.modelpool.core.placement.SimulatedGateway.Reply;
import com.dinvale.modelpool.core.placement.SimulatedWorker.Behavior;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Good and bad versions under random commands and faults. The checks use what clients and the operator see, and what the
 * test knows about each digest. The system property {@code rollout.seeds} raises the number of runs.
 */
class RolloutPropertyTest {
    private enum Kind {
        GOOD,
        SLOW,
        BLOCKING,
        FAILING,
        CRASHING,
        REJECTING,
        INCOMPATIBLE,
        UNLOADABLE
    }

    static LongStream listSeeds() {
        return LongStream.concat(LongStream.of(143, 333, 502), LongStream.range(0, Long.getLong("rollout.seeds", 60)));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noBadVersionGetsIntoService(long seed) {
        Run run = new Run(seed);
        for (int step = 0; step < 25; step++) {
            run.applyRandomEvent("d" + step);
            run.advanceAndCheck(run.random.nextInt(1, 80));
        }
        run.advanceAndCheck(600);
        run.checkEnd();
    }

    private static final class Run {
        final Random random;
        private final RolloutFixture fixture;
        private final SimulatedPool pool;
        private final Map<String, Kind> kindsByDigest = new HashMap<>();
        private final List<String> events = new ArrayList<>();
        /** The digests that have completed and were neither undone nor revoked; the latest last. */
        private final SequencedSet<String> proven = new LinkedHashSet<>(List.of(FIRST));
        /** The last complete digest, and those that have passed a canary stage or were returned to since. */
        private final Set<String> serving = new HashSet<>(List.of(FIRST));
        /** The greatest share of the requests that each digest may get, from the time in the key. */
        private final NavigableMap<Long, Map<String, Double>> sharesByNanos = new TreeMap<>();

        private final Map<String, Double> expectedCanaryCounts = new HashMap<>();
        private final Map<String, Integer> canaryCounts = new HashMap<>();
        private String finalPhase = "complete";
        private ReplicaVersion activeVersion;

        Run(long seed) {
            fixture = new RolloutFixture(seed * 7919 + 1);
            pool = fixture.pool;
            random = pool.random;
            pool.hedging = random.nextInt(3) > 0;
            fixture.startModel(random.nextInt(7, 11), 4, random.nextInt(5), 60);
            activeVersion = getActiveVersion();
            sharesByNanos.put(Long.MIN_VALUE, Map.of(FIRST, 1.0));
            events.add("seed " + seed + ", reserve " + fixture.getPolicy().getReserveReplicas());
        }

        private ReplicaVersion getActiveVersion() {
            return RolloutRecords.createVersion(fixture.getPolicy(), getActiveDigest());
        }

        private String getActiveDigest() {
            return fixture.getPolicy().getActiveDigest();
        }

        private Kind getKind(String digest) {
            return kindsByDigest.getOrDefault(digest, Kind.GOOD);
        }

        private String createDigest(String name) {
            Kind kind =
                    random.nextBoolean() ? Kind.GOOD : List.of(Kind.values()).get(random.nextInt(Kind.values().length));
            String digest = name + "-" + kind;
            kindsByDigest.put(digest, kind);
            switch (kind) {
                case INCOMPATIBLE ->
                    pool.signaturesByDigest.put(digest, RolloutFixture.createSignature("x", "renamed"));
                case UNLOADABLE -> pool.unloadableDigests.add(digest);
                default -> fixture.behaviorsByDigest.put(digest, Behavior.valueOf(kind.name()));
            }
            return digest;
        }

        void applyRandomEvent(String name) {
            SimulatedWorker worker =
                    List.copyOf(pool.workersById.values()).get(random.nextInt(pool.workersById.size()));
            String canary = fixture.getPolicy().getCanaryDigest();
            int choice = random.nextInt(worker.isRunning() ? 13 : 9);
            switch (choice) {
                case 0, 1 -> fixture.startRollout(createDigest(name));
                case 2 -> fixture.holdCanary(createDigest(name), random.nextInt(20));
                case 3 -> fixture.startRollout(canary.isEmpty() ? getActiveDigest() : canary);
                case 4 -> fixture.abortCanary();
                case 5 -> undoRollout();
                case 6 -> revokeDigest();
                case 7 -> fixture.editModel("apply", model -> model.setMemoryBytes(model.getMemoryBytes() + 1));
                case 8 -> pool.replaceLeader(random.nextDouble(0.1, 2));
                case 9 -> pool.restartWorker(worker, random.nextDouble(5));
                case 10 -> worker.pause(random.nextLong(5_000_000_000L));
                case 11 -> worker.connect(random.nextLong(20_000_000_000L));
                default -> {
                    if (pool.workersById.values().stream().allMatch(SimulatedWorker::isRunning)) {
                        fixture.restartCluster();
                    }
                }
            }
            events.add("%.1f s: event %d, active %s, canary %s"
                    .formatted(
                            pool.scheduler.getNanos() / 1e9,
                            choice,
                            getActiveDigest(),
                            fixture.getPolicy().getCanaryDigest()));
        }

        private void undoRollout() {
            String left = getActiveDigest();
            fixture.undoRollout();
            ReplicaVersion result = getActiveVersion();
            if (!left.equals(getActiveDigest()) && proven.stream().anyMatch(digest -> !digest.equals(left))) {
                checkReturn(left);
            }
            fixture.undoRollout();
            assertThat(getActiveVersion()).as("a repeated undo; %s", events).isEqualTo(result);
        }

        /** Keeps a proven digest approved, because any version takes over if there is none. */
        private void revokeDigest() {
            List<String> digests = ModelSchema.listDigests(fixture.getPolicy());
            String active = getActiveDigest();
            String digest = random.nextBoolean() ? active : digests.get(random.nextInt(digests.size()));
            boolean acceptsSignature = getKind(active) == Kind.INCOMPATIBLE && digest.equals(proven.getLast());
            if (!acceptsSignature && proven.stream().anyMatch(other -> !other.equals(digest))) {
                fixture.revokeDigest(digest);
                if (digest.equals(active)) {
                    checkReturn(digest);
                }
                proven.remove(digest);
                serving.add(proven.getLast());
            }
        }

        private void checkReturn(String left) {
            proven.remove(left);
            assertThat(getActiveDigest())
                    .as("the return from %s; %s", left, events)
                    .isEqualTo(proven.getLast());
            serving.add(getActiveDigest());
        }

        void advanceAndCheck(int stepCount) {
            for (int step = 0; step < stepCount; step++) {
                checkState();
                List<Reply> replies = fixture.collectReplies(0.1);
                checkState();
                replies.forEach(this::checkReply);
            }
        }

        private void checkState() {
            String active = getActiveDigest();
            String phase = fixture.getRollout().phase();
            finalPhase = getActiveVersion().equals(activeVersion) ? finalPhase : "";
            activeVersion = getActiveVersion();
            // The first load of a version that replaces no other is no decision, and each leader sees it anew.
            RolloutRecord record = fixture.getRecord();
            boolean firstLoad = !record.hasStable() && record.getActive().getStage() != VersionProgress.Stage.COMPLETE;
            if (!finalPhase.isEmpty() && !firstLoad) {
                assertThat(phase).as("a decision lasts; %s", events).isEqualTo(finalPhase);
            }
            if (phase.equals("complete") || phase.equals("halted")) {
                finalPhase = phase;
            }
            if (phase.equals("complete")) {
                proven.addLast(active);
                serving.clear();
            }
            if (phase.equals("complete") || phase.equals("rolling")) {
                assertThat(getKind(active))
                        .as("the kind of a %s version; %s", phase, events)
                        .isEqualTo(Kind.GOOD);
                serving.add(active);
            }
            if (phase.equals("halted")) {
                assertThat(getKind(active))
                        .as("%s; %s", fixture.getRollout(), events)
                        .isNotEqualTo(Kind.GOOD);
            }
            Map<String, Double> shares = new HashMap<>(Map.of(
                    active,
                    0.25,
                    fixture.getPolicy().getCanaryDigest(),
                    fixture.getPolicy().getCanaryPercent() / 100));
            serving.forEach(digest -> shares.put(digest, 1.0));
            sharesByNanos
                    .getOrDefault(pool.scheduler.getNanos(), Map.of())
                    .forEach((digest, share) -> shares.merge(digest, share, Math::max));
            sharesByNanos.put(pool.scheduler.getNanos(), shares);
            for (SimulatedGateway gateway : pool.gateways) {
                assertThat(gateway.router.findSignature(MODEL, ""))
                        .as("the metadata; %s", events)
                        .isEqualTo(RolloutFixture.SIGNATURE);
            }
        }

        private void checkReply(Reply reply) {
            Map<String, Double> shares = new HashMap<>();
            sharesByNanos
                    .tailMap(sharesByNanos.floorKey(reply.arrivalNanos()))
                    .values()
                    .forEach(other -> other.forEach((digest, share) -> shares.merge(digest, share, Math::max)));
            shares.forEach((digest, share) -> expectedCanaryCounts.merge(digest, share < 1 ? share : 0, Double::sum));
            assertThat(reply.status()).as("%s; %s", reply, events).isNotEqualTo("BAD_REQUEST");
            double share = shares.getOrDefault(reply.digest(), 0.0);
            if (reply.isSuccess() && share < 1) {
                assertThat(getKind(reply.digest())).as("%s; %s", reply, events).isEqualTo(Kind.GOOD);
                assertThat(share).as("the share of %s; %s", reply, events).isPositive();
                double expectedCount = expectedCanaryCounts.getOrDefault(reply.digest(), 0.0);
                assertThat((double) canaryCounts.merge(reply.digest(), 1, Integer::sum))
                        .as("the results of %s; %s", reply, events)
                        .isLessThan(expectedCount + 5 * Math.sqrt(expectedCount) + 5);
            }
        }

        /** The workers have capacity for every version, so no rollout may be blocked. */
        void checkEnd() {
            assertThat(fixture.getRollout().phase())
                    .as("%s; %s", fixture.getRollout(), events)
                    .isEqualTo(getKind(getActiveDigest()) == Kind.GOOD ? "complete" : "halted");
            assertThat(pool.isReserveSatisfied(MODEL))
                    .as("the reserve; %s", events)
                    .isTrue();
            assertThat(pool.listPinned(MODEL))
                    .as("%s", events)
                    .allMatch(replica -> replica.getDigest().equals(proven.getLast()));
            String canary = fixture.getPolicy().getCanaryDigest();
            List<Reply> replies = fixture.collectReplies(10);
            assertThat(replies)
                    .as("%s", events)
                    .filteredOn(Reply::isSuccess)
                    .hasSizeGreaterThan(replies.size() * 98 / 100)
                    .allMatch(reply -> reply.digest().equals(proven.getLast())
                            || reply.digest().equals(canary));
        }
    }
}
