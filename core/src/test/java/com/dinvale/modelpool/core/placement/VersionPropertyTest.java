package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.RolloutFixture.FIRST;
import static com.dinvale.modelpool.core.placement.RolloutFixture.MODEL;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.ProcessSharing;
import com.dinvale.modelpool.api.pool.ModelVersions;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.placement.SimulatedGateway.Reply;
import com.dinvale.modelpool.core.placement.SimulatedWorker.Behavior;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random deployments that change every setting of a version, among halts, undos, revocations and changes of the reserve. After
 * each, the workers' processes must have the settings that the test expects. {@code version.seeds} raises the number of runs.
 */
class VersionPropertyTest {
    private static final String LABEL = "stable";

    /** {@code memoryBytes} is 0 if the memory is derived. */
    private record Version(String digest, long memoryBytes, int maxBatchSize, int threadCount) {
        static Version fromPolicy(ModelPolicy model) {
            return new Version(
                    model.getActiveDigest(),
                    model.getMemoryDerived() ? 0 : model.getMemoryBytes(),
                    model.getMaxBatchSize(),
                    model.getThreads());
        }

        ModelPolicy.Builder applySettings(ModelPolicy.Builder model) {
            return model.setActiveDigest(digest)
                    .setMemoryDerived(memoryBytes == 0)
                    .setMemoryBytes(memoryBytes)
                    .setMaxBatchSize(maxBatchSize)
                    .setThreads(threadCount);
        }
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("version.seeds", 25));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyHaltAndUndoLeavesTheEarlierVersionWhole(long seed) {
        Run run = new Run(seed);
        for (int step = 1; step <= 14; step++) {
            run.applyRandomOperation(step);
            run.checkServingVersions();
        }
    }

    private static final class Run {
        private final RolloutFixture fixture;
        private final SimulatedPool pool;
        private final Random random;
        private final List<Version> proven = new ArrayList<>(List.of(new Version(FIRST, 0, 0, 0)));
        private final List<String> operations = new ArrayList<>();
        private @Nullable Version canary;
        private boolean halted;
        private boolean undone;
        private long highestNumber;

        Run(long seed) {
            fixture = new RolloutFixture(seed);
            pool = fixture.pool;
            random = new Random(seed * 7919 + 1);
            pool.addGateways(2);
            pool.addWorkers(6, SimulatedPool.createSpec(4, 3072, 4));
            pool.addModels(pool.createModel(MODEL, Priority.STANDARD, 1, 5, 0, 0)
                    .setRuntime("onnx")
                    .setMemoryDerived(true)
                    .setMemoryBytes(ProcessSharing.estimateSessionBytes(1 << 20))
                    .putVersionLabels(LABEL, FIRST)
                    .setDeadlineNanos(5_000_000_000L));
            fixture.requestedVersion = random.nextBoolean() ? LABEL : "";
            fixture.rate = 20;
            operations.add("seed " + seed + ", requests for '" + fixture.requestedVersion + "'");
            fixture.waitForPhase("complete");
            pool.advanceSeconds(5);
        }

        void applyRandomOperation(int step) {
            int choice = random.nextInt(9);
            operations.add("operation " + choice);
            switch (choice) {
                case 0, 1 -> deployVersion(step, false);
                case 2, 3 -> deployVersion(step, true);
                case 4, 5 -> {
                    int replicaCount = fixture.getPolicy().getReserveReplicas() > 0 ? 0 : random.nextInt(1, 3);
                    fixture.editModel("set reserve", model -> model.setReserveReplicas(replicaCount));
                }
                case 6 -> undoRollout();
                case 7 -> revokeActiveDigest();
                default -> toggleCanary(step);
            }
            if (random.nextInt(4) == 0) {
                pool.replaceLeader(0.1);
            }
            pool.advanceSeconds(1);
            fixture.waitForPhase(halted ? "halted" : "complete");
            pool.advanceSeconds(10);
        }

        private void deployVersion(int number, boolean failing) {
            Version version = new Version(
                    "d" + number,
                    random.nextBoolean() ? 0 : (300L + number) << 20,
                    random.nextBoolean() ? 0 : 1 + number,
                    random.nextInt(3) > 0 ? 0 : 2);
            operations.add(version.toString());
            if (failing && random.nextBoolean()) {
                pool.unloadableDigests.add(version.digest());
            } else if (failing) {
                fixture.behaviorsByDigest.put(version.digest(), Behavior.REJECTING);
            }
            pool.signaturesByDigest.put(version.digest(), RolloutFixture.SIGNATURE);
            fixture.editModel(
                    "deploy",
                    model -> version.applySettings(model)
                            .addApproved(ApprovedArtifact.newBuilder()
                                    .setDigest(version.digest())
                                    .setSizeBytes(1000L * number))
                            .putVersionLabels(LABEL, version.digest())
                            .putVersionLabels(Integer.toString(number), version.digest()));
            highestNumber = number;
            halted = failing;
            undone = false;
            if (!failing) {
                proven.add(version);
            }
        }

        private void undoRollout() {
            if (!undone && (halted || proven.size() > 1)) {
                fixture.undoRollout();
                recordReturn();
            } else if (undone) {
                fixture.undoRollout();
            }
        }

        private void revokeActiveDigest() {
            if (halted || proven.size() > 1) {
                fixture.revokeDigest(fixture.getPolicy().getActiveDigest());
                recordReturn();
            }
        }

        private void recordReturn() {
            if (!halted) {
                proven.removeLast();
            }
            halted = false;
            undone = true;
        }

        private void toggleCanary(int step) {
            if (canary != null) {
                fixture.abortCanary();
                canary = null;
                return;
            }
            Version active = Version.fromPolicy(fixture.getPolicy());
            canary = new Version("c" + step, active.memoryBytes(), active.maxBatchSize(), active.threadCount());
            fixture.holdCanary(canary.digest(), 10);
        }

        void checkServingVersions() {
            Version expected = proven.getLast();
            List<ModelPolicy> processes = pool.workersById.values().stream()
                    .flatMap(worker -> worker.listProcessModels().stream())
                    .toList();
            assertThat(processes.stream().map(Version::fromPolicy))
                    .as("%s", operations)
                    .containsOnly(canary == null ? new Version[] {expected} : new Version[] {expected, canary});
            assertThat(processes)
                    .as("the memory limits; %s", operations)
                    .allMatch(model -> ProcessSharing.getMemoryLimitBytes(model) > ProcessSharing.WORKING_BYTES);
            if (!halted) {
                assertThat(Version.fromPolicy(fixture.getPolicy()))
                        .as("the entry; %s", operations)
                        .isEqualTo(expected);
            }
            assertThat(ModelVersions.getHighestNumber(fixture.getPolicy())).isEqualTo(highestNumber);
            assertThat(pool.isReserveSatisfied(MODEL)).as("%s", operations).isTrue();
            List<Reply> replies = fixture.collectReplies(3);
            assertThat(replies).as("%s", operations).isNotEmpty().allMatch(Reply::isSuccess);
            String canaryDigest = canary != null && fixture.requestedVersion.isEmpty() ? canary.digest() : "";
            assertThat(replies)
                    .as("%s", operations)
                    .extracting(Reply::digest)
                    .isSubsetOf(expected.digest(), canaryDigest);
        }
    }
}
