package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.api.proto.Priority.BULK;
import static com.dinvale.modelpool.api.proto.Priority.CRITICAL;
import static com.dinvale.modelpool.api.proto.Priority.STANDARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.core.placement.ClusterInspector;
import com.dinvale.modelpool.core.placement.ModelView;
import com.dinvale.modelpool.simulator.ShortageRun.Shape;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole pools on hosts that lack CPU time, where messages, handshakes and process starts cost some too. */
class OverloadTest {
    private static ModelView describeModel(LoadedPool pool, String name) {
        return Objects.requireNonNull(pool.getPlanner().createInspector().findModel(name));
    }

    @ParameterizedTest
    @CsvSource({
        "MEDIUM, true, 0.25, false",
        "MEDIUM, true, 0.5, true",
        "MEDIUM, false, 0.5, false",
        "FEW_LARGE_WORKERS, true, 0.5, true",
        "FEW_LARGE_WORKERS, false, 0.5, true",
        "MANY_SMALL_WORKERS, true, 0.5, false",
        "FAST_MODEL, false, 0.5, false",
        "SLOW_MODEL, true, 0.5, false",
        "MANY_MODELS, true, 0.5, false"
    })
    void workIsShedInOrderAndTheRemainingCpuTimeIsUsed(Shape shape, boolean burn, double share, boolean competition) {
        ShortageRun run = new ShortageRun(shape, burn, 1);

        run.runShortage(share, competition);

        assertThat(run.getSuccessRatio("critical", 0, 20)).isGreaterThanOrEqualTo(0.999);
        assertThat(run.getSuccessRatio("reserved", 4, 14)).isGreaterThan(0.99);
        assertThat(run.getSuccessRatio("standard", 4, 14)).isGreaterThan(2 * run.getSuccessRatio("bulk", 4, 14));
        assertThat(run.pool.traffic.stream()
                        .mapToDouble(source -> source.getFallbackRatio(4, 20))
                        .average()
                        .orElseThrow())
                .isLessThan(0.01);
        assertThat(run.getResultShare()).isGreaterThan(0.85);
        assertThat(run.getRecoveryRatio()).isGreaterThan(0.95);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void goodputDoesNotFallWhenTheLoadRises(boolean burn) {
        double bestShare = 0;
        for (double load : new double[] {1, 5}) {
            LoadSweep.Point point = LoadSweep.measureLoad(burn, load, 1);
            assertThat(point.resultShare()).as("at load %s", load).isGreaterThan(Math.max(0.85, 0.95 * bestShare));
            assertThat(point.criticalRatio()).isGreaterThanOrEqualTo(0.999);
            bestShare = Math.max(bestShare, point.resultShare());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stallsOfAThirdOfTheWorkersShedNothing(boolean separateMachines) {
        ShortageRun run = new ShortageRun(Shape.MEDIUM, false, 1);
        if (separateMachines) {
            run.pool.separateMachines();
        }
        run.pool.startPool();
        IntStream.range(0, 8).forEach(index -> run.pool.startStalls(run.pool.world.workers.get(3 * index)));
        run.pool.runFor(12);

        assertThat(run.getSuccessRatio("critical", 0, 10)).isGreaterThanOrEqualTo(0.999);
        assertThat(run.pool.traffic).allMatch(source -> source.getFallbackRatio(0, 10) < 0.01);
        assertThat(run.getSuccessRatio("bulk", 0, 10)).isGreaterThan(0.95);
    }

    @ParameterizedTest
    @EnumSource(names = {"SHORT_BURSTS", "SLOW_WAKE_UPS", "BURSTS_AND_BACKGROUND_WORK"})
    void waitsThatSheddingCannotShortenShedLittle(NoisyHostRun.Noise noise) {
        NoisyHostRun run = new NoisyHostRun(noise, 1);

        // Without any limit, the bursts alone make up to 1.7% of the critical requests miss.
        assertThat(run.getSuccessRatio(CRITICAL)).isGreaterThan(0.98);
        assertThat(run.getSuccessRatio(STANDARD)).isGreaterThan(0.99);
        assertThat(run.getSuccessRatio(BULK)).isGreaterThan(0.8);
    }

    @Test
    void machinesThatLackCpuTimeDoNotLimitTheOthers() {
        ShortageRun run = new ShortageRun(Shape.MEDIUM, true, 1);
        run.pool.separateMachines();
        run.pool.startPool();
        IntStream.range(0, 6)
                .forEach(index -> Objects.requireNonNull(run.pool.world.workers.get(4 * index).cpus)
                        .setCpuCount(0.3));
        run.pool.runFor(12);

        assertThat(run.getSuccessRatio("critical", 0, 10)).isGreaterThanOrEqualTo(0.999);
        assertThat(run.getSuccessRatio("bulk", 5, 10)).isGreaterThan(0.95);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shortageHaltsNoRolloutAndImpairsNoWorker(boolean burn) {
        ShortageRun run = new ShortageRun(Shape.MEDIUM, burn, 1);
        LoadedPool pool = run.pool;
        pool.startPool();
        List<String> models = List.of("critical", "standard", "bulk");
        models.forEach(model -> pool.operator.changeModel("roll out", model, pool.operator::approveDigest));
        double neededCpus = pool.countNeededCpus();
        for (int round = 0; round < 6; round++) {
            pool.runFor(1);
            pool.setCpuCount(0.2 * neededCpus);
            pool.runFor(3);
            assertThat(pool.getPlanner().createInspector().listWorkers())
                    .noneMatch(ClusterInspector.WorkerView::impaired);
            pool.setCpuCount(96);
        }
        pool.runFor(10);

        assertThat(models)
                .map(model -> describeModel(pool, model).rollout())
                .allMatch(rollout -> !rollout.phase().equals("halted"));
    }

    @Test
    void coldLoadsDuringAShortageSpareTheCriticalModel() {
        LoadedPool pool = new LoadedPool(2, 24, 4, false, 1);
        Traffic critical = pool.addModel("critical", CRITICAL, 30, 180, 18, 240);
        pool.addModel("bulk", BULK, 25, 2000, 1, 1500);
        List<Traffic> cold = IntStream.range(0, 40)
                .mapToObj(index -> pool.addModel("cold-" + index + "-", STANDARD, 5, 5000, 0, 0))
                .toList();
        pool.startPool();
        pool.setCpuCount(0.6 * pool.countNeededCpus());
        pool.runFor(2);
        int bulkReplicaCount = describeModel(pool, "bulk").replicas().ready();

        cold.forEach(source -> source.setRate(2));
        pool.runFor(8);
        assertThat(describeModel(pool, "bulk").replicas().ready()).isLessThanOrEqualTo(bulkReplicaCount + 2);
        pool.setCpuCount(96);
        pool.runFor(5);

        assertThat(critical.getSuccessRatio(2, 14)).isGreaterThanOrEqualTo(0.999);
        assertThat(cold).allMatch(source -> source.getSuccessRatio(13, 14.5) == 1);
    }

    @Test
    @ExpectedFailure(journal = "loads-starve-in-shortage.md", message = "ready replicas of the cold model")
    void firstReplicaLoadsDuringALastingShortage() {
        LoadedPool pool = new LoadedPool(2, 24, 4, false, 1);
        pool.addModel("critical", CRITICAL, 30, 180, 18, 240);
        pool.addModel("bulk", BULK, 25, 2000, 1, 1500);
        Traffic cold = pool.addModel("cold", STANDARD, 5, 5000, 0, 0);
        pool.startPool();
        pool.setCpuCount(0.6 * pool.countNeededCpus());
        pool.runFor(2);

        cold.setRate(20);
        // Without a shortage, the load takes under 1 s.
        pool.runFor(5);

        assertThat(describeModel(pool, "cold").replicas().ready())
                .as("ready replicas of the cold model")
                .isPositive();
    }
}
