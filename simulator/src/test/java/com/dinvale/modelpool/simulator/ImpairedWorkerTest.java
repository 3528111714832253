package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.Environment.MILLISECOND;
import static com.dinvale.modelpool.simulator.Environment.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.core.placement.ClusterInspector.WorkerView;
import com.dinvale.modelpool.core.placement.Planner;
import com.dinvale.modelpool.core.placement.state.EventLog;
import com.dinvale.modelpool.core.placement.state.PlacementEvent;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gray faults in a pool of nine workers in three zones, with six models that each get 10 requests/s. */
class ImpairedWorkerTest {
    private static final List<String> MODELS =
            IntStream.range(0, 6).mapToObj(index -> "model-" + index).toList();

    private final World world = new World(1, PlantedBug.NONE, null);
    private final Operator operator = new Operator(world);
    private boolean faultEnded;

    private void startPool(int gatewayCount, int replicaCount) {
        world.addNodes(gatewayCount, 9);
        for (int index = 0; index < 9; index++) {
            WorkerNode worker = world.workers.get(index);
            worker.spec = worker.spec.toBuilder()
                    .setZone("zone-" + index % 3)
                    .setMaxModels(4)
                    .setMemoryBytes(4 * WorkerNode.MODEL_BYTES)
                    .build();
        }
        world.nodes.forEach(Node::startProcess);
        world.log.startElections();
        world.time.advanceBy(2 * SECOND);
        operator.applyPool(MODELS.stream()
                .map(name -> operator.createModel(name, 100, 50)
                        .setReserveReplicas(replicaCount)
                        .setReserveSlots(0.25)
                        .setStandbyReplicas(0)
                        .build())
                .toList());
        world.time.advanceBy(5 * SECOND);
        world.time.scheduleRepeating(
                100 * MILLISECOND,
                () -> MODELS.forEach(model -> world.selectRandom(world.gateways).sendRequest(model)));
        world.time.advanceBy(3 * SECOND);
    }

    private Planner getPlanner() {
        return Objects.requireNonNull(world.log.getLeader()).getCore().getPlanner();
    }

    private WorkerView describeWorker(WorkerNode worker) {
        return Objects.requireNonNull(getPlanner().createInspector().findWorker(worker.id));
    }

    private WorkerNode findHolder() {
        return world.workers.stream()
                .filter(worker -> !describeWorker(worker).replicas().isEmpty())
                .findFirst()
                .orElseThrow();
    }

    private List<String> listImpairments() {
        EventLog events = getPlanner().getEvents();
        return LongStream.rangeClosed(events.getFirstSequence(), events.getLastSequence())
                .mapToObj(events::getEvent)
                .filter(event -> event.cause().equals("impaired"))
                .map(PlacementEvent::worker)
                .toList();
    }

    private void changeBlocks(List<? extends Node> side, List<? extends Node> others, int change) {
        side.forEach(node -> others.forEach(other -> world.network.changeBlock(other, node, change)));
    }

    /** Alternates {@code faultNanos} of the fault with {@code restNanos} without it, until {@link #faultEnded}. */
    private void repeatFault(Runnable start, Runnable end, long faultNanos, long restNanos) {
        if (!faultEnded) {
            start.run();
            world.time.schedule(faultNanos, end);
            world.time.schedule(faultNanos + restNanos, () -> repeatFault(start, end, faultNanos, restNanos));
        }
    }

    private void flapLinks(List<? extends Node> side, List<? extends Node> others, long faultNanos, long restNanos) {
        repeatFault(() -> changeBlocks(side, others, 1), () -> changeBlocks(side, others, -1), faultNanos, restNanos);
    }

    private double measureResultShare(long durationNanos) {
        long requestCount = world.checker.requestCount;
        long resultCount = world.checker.resultCount;
        world.time.advanceBy(durationNanos);
        return (double) (world.checker.resultCount - resultCount) / (world.checker.requestCount - requestCount);
    }

    @ParameterizedTest
    @CsvSource({"1, 1500, 100", "3, 1500, 100", "3, 1200, 1200", "3, 2000, 2000", "3, 3000, 3000"})
    void flappingZoneLosesItsReplicasAndReturnsOnceItWorks(int gatewayCount, long faultMillis, long restMillis) {
        startPool(gatewayCount, 1);
        String zone = findHolder().spec.getZone();
        List<WorkerNode> gray = world.workers.stream()
                .filter(worker -> worker.spec.getZone().equals(zone))
                .toList();
        flapLinks(gray, world.gateways, faultMillis * MILLISECOND, restMillis * MILLISECOND);
        world.time.advanceBy(10 * SECOND);

        assertThat(measureResultShare(40 * SECOND)).isGreaterThan(0.995);
        assertThat(listImpairments())
                .containsExactlyInAnyOrderElementsOf(
                        gray.stream().map(worker -> worker.id).toList());
        assertThat(gray).allMatch(worker -> describeWorker(worker).replicas().isEmpty());

        faultEnded = true;
        world.time.advanceBy(15 * SECOND);
        assertThat(world.workers).noneMatch(worker -> describeWorker(worker).impaired());
    }

    @ParameterizedTest
    @CsvSource({"1, 10", "1, 50", "3, 50"})
    void modelsOfAWorkerThatComputesSlowlyGetTheirResults(int replicaCount, int slowdownFactor) {
        startPool(3, replicaCount);
        findHolder().slowdownFactor = slowdownFactor;
        world.time.advanceBy(10 * SECOND);
        // One of six models that loses 1% of its results makes 0.17% of all.
        assertThat(measureResultShare(20 * SECOND)).isGreaterThan(0.9984);
    }

    @Test
    @ExpectedFailure(journal = "slow-worker-keeps-reserve.md", message = "pinned replicas of the slow worker")
    void workerThatComputesSlowlyLosesItsPinnedReplicas() {
        startPool(3, 1);
        WorkerNode slow = findHolder();

        slow.slowdownFactor = 50;
        world.time.advanceBy(30 * SECOND);

        assertThat(describeWorker(slow).replicas())
                .as("pinned replicas of the slow worker")
                .noneMatch(replica -> replica.getReplicaClass() == ReplicaClass.PINNED);
    }

    @Test
    void elasticReplicaForWhichNoOtherWorkerHasCapacityStaysThroughAnImpairment() {
        startPool(3, 1);
        String model = MODELS.getFirst();
        operator.changeModel("raise", model, policy -> policy.setQuotaRate(1000).setQuotaBurst(250));
        world.time.scheduleRepeating(
                2 * MILLISECOND, () -> world.selectRandom(world.gateways).sendRequest(model));
        world.time.advanceBy(4 * SECOND);
        assertThat(listHolders(model, ReplicaState.READY)).hasSize(9);

        WorkerNode gray = world.workers.stream()
                .filter(worker -> describeWorker(worker).replicas().stream()
                        .noneMatch(replica -> replica.getReplicaClass() == ReplicaClass.PINNED))
                .findFirst()
                .orElseThrow();
        repeatFault(() -> gray.setPaused(true), () -> gray.setPaused(false), 400 * MILLISECOND, 200 * MILLISECOND);
        world.time.advanceBy(10 * SECOND);
        assertThat(listImpairments()).containsExactly(gray.id);
        faultEnded = true;
        for (int second = 0; second < 12; second++) {
            assertThat(listHolders(model, ReplicaState.READY)).hasSize(9);
            world.time.advanceBy(SECOND);
        }
        assertThat(describeWorker(gray).impaired()).isFalse();
    }

    @Test
    void newLeaderGivesImpairedWorkersNoReplicas() {
        startPool(3, 3);
        List<WorkerNode> gray = world.workers.stream()
                .filter(worker -> worker.spec.getZone().equals("zone-0"))
                .toList();
        flapLinks(gray, world.gateways, 1200 * MILLISECOND, 1200 * MILLISECOND);
        world.time.advanceBy(15 * SECOND);
        assertThat(gray).allMatch(worker -> describeWorker(worker).replicas().isEmpty());

        Objects.requireNonNull(world.log.getLeader()).process.node.killProcess();
        for (int step = 0; step < 200; step++) {
            world.time.advanceBy(100 * MILLISECOND);
            assertThat(gray)
                    .allMatch(worker -> Objects.requireNonNull(worker.getCore())
                            .listReplicas()
                            .isEmpty());
        }

        faultEnded = true;
        world.time.advanceBy(15 * SECOND);
        assertThat(world.workers).noneMatch(worker -> describeWorker(worker).impaired());
    }

    @Test
    void gatewayInsideAGrayZoneDoesNotHideTheImpairmentOfItsWorkers() {
        startPool(2, 1);
        String zone = findHolder().spec.getZone();
        Map<Boolean, List<WorkerNode>> workers = world.workers.stream()
                .collect(Collectors.partitioningBy(
                        worker -> worker.spec.getZone().equals(zone)));
        flapLinks(workers.get(false), world.gateways.subList(0, 1), SECOND, 200 * MILLISECOND);
        flapLinks(workers.get(true), world.gateways.subList(1, 2), SECOND, 200 * MILLISECOND);
        world.time.advanceBy(10 * SECOND);
        assertThat(listImpairments())
                .containsExactlyInAnyOrderElementsOf(
                        workers.get(true).stream().map(worker -> worker.id).toList());
    }

    @Test
    void pinnedReplicaThatCannotBeFetchedInTimeMoves() {
        startPool(3, 1);
        world.workers.forEach(worker -> worker.fetchDelayNanos = 1000 * SECOND);
        operator.submitChange(
                "add",
                policy -> policy.toBuilder()
                        .addModels(operator.createModel("added", 1, 1)
                                .setReserveReplicas(1)
                                .setStandbyReplicas(0)
                                .setPrefetchDisabled(true))
                        .build());
        world.time.advanceBy(SECOND);
        List<String> slowHolders = listHolders("added", ReplicaState.FETCHING);
        assertThat(slowHolders).hasSize(1);
        world.workers.forEach(worker -> worker.fetchDelayNanos = 0);

        world.time.advanceBy(8 * SECOND);
        assertThat(listHolders("added", ReplicaState.READY)).hasSize(1).doesNotContainAnyElementsOf(slowHolders);
        assertThat(listHolders("added", ReplicaState.FETCHING)).isEmpty();
    }

    @Test
    void fetchThatIsSlowEverywhereLosesNoProgress() {
        startPool(3, 1);
        world.workers.forEach(worker -> worker.fetchDelayNanos = 20 * SECOND);
        operator.submitChange(
                "add",
                policy -> policy.toBuilder()
                        .addModels(operator.createModel("added", 1, 1)
                                .setReserveReplicas(1)
                                .setStandbyReplicas(0)
                                .setPrefetchDisabled(true))
                        .build());
        world.time.advanceBy(19 * SECOND);
        assertThat(listHolders("added", ReplicaState.FETCHING)).hasSize(2);
        world.time.advanceBy(3 * SECOND);
        assertThat(listHolders("added", ReplicaState.READY)).hasSize(1);
    }

    private List<String> listHolders(String model, ReplicaState state) {
        return world.workers.stream()
                .filter(worker -> describeWorker(worker).replicas().stream()
                        .anyMatch(replica -> replica.getModel().equals(model) && replica.getState() == state))
                .map(worker -> worker.id)
                .toList();
    }

    @Test
    void throttledWorkerLosesItsReplicas() {
        startPool(3, 1);
        WorkerNode gray = findHolder();
        repeatFault(() -> gray.setPaused(true), () -> gray.setPaused(false), 500 * MILLISECOND, 20 * MILLISECOND);
        world.time.advanceBy(10 * SECOND);

        assertThat(measureResultShare(10 * SECOND)).isGreaterThan(0.995);
        assertThat(listImpairments()).containsExactly(gray.id);
        assertThat(describeWorker(gray).replicas()).isEmpty();
    }

    @Test
    void probationDoublesAfterARelapse() {
        startPool(3, 3);
        WorkerNode gray = findHolder();
        for (int probationSeconds : List.of(8, 16)) {
            faultEnded = false;
            flapLinks(List.of(gray), world.gateways, SECOND, 100 * MILLISECOND);
            // The worker is empty after its first impairment, so another one's ejection has to start the probes.
            WorkerNode busiest = world.workers.stream()
                    .filter(worker -> !worker.equals(gray))
                    .max(Comparator.comparingLong(worker -> Objects.requireNonNull(worker.getCore())
                            .getEndpoint()
                            .getTotalServiceNanos()))
                    .orElseThrow();
            busiest.setPaused(true);
            world.time.advanceBy(SECOND);
            busiest.setPaused(false);
            world.time.advanceBy(5 * SECOND);
            faultEnded = true;
            world.time.advanceBy((probationSeconds - 1) * SECOND);
            assertThat(describeWorker(gray).impaired()).isTrue();
            world.time.advanceBy(3 * SECOND);
            assertThat(describeWorker(gray).impaired()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 1000, 2000, 3000, 8000})
    void singlePauseImpairsNoWorker(int pauseMillis) {
        startPool(3, 1);
        WorkerNode paused = findHolder();
        paused.setPaused(true);
        world.time.advanceBy(pauseMillis * MILLISECOND);
        paused.setPaused(false);
        world.time.advanceBy(20 * SECOND);
        assertThat(listImpairments()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 9, 1", "2, 9, 1", "3, 9, 2", "3, 3, 1"})
    void badGatewayImpairsNoWorker(int gatewayCount, int workerCount, int replicaCount) {
        startPool(gatewayCount, replicaCount);
        flapLinks(
                world.workers.subList(0, workerCount),
                world.gateways.subList(0, 1),
                1200 * MILLISECOND,
                200 * MILLISECOND);
        world.time.advanceBy(30 * SECOND);
        faultEnded = true;
        world.time.advanceBy(30 * SECOND);
        assertThat(listImpairments()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 9})
    void stallsOfMostWorkersImpairNoneAndShowAsFailingModels(int stalledCount) {
        startPool(3, 1);
        assertThat(getPlanner().getWorkers().getImpairments().listFailingModels())
                .isEmpty();
        flapLinks(world.workers.subList(0, stalledCount), world.gateways, 1500 * MILLISECOND, 200 * MILLISECOND);
        world.time.advanceBy(30 * SECOND);
        assertThat(getPlanner().getWorkers().getImpairments().listFailingModels())
                .isNotEmpty();

        faultEnded = true;
        world.time.advanceBy(30 * SECOND);
        assertThat(listImpairments()).isEmpty();
        assertThat(getPlanner().getWorkers().getImpairments().listFailingModels())
                .isEmpty();
    }

    @Test
    void occasionalRequestsThatFailEverywhereImpairNoWorker() {
        startPool(1, 1);
        operator.applyPool(List.of(operator.createModel("rare", 100, 50)
                .setReserveReplicas(5)
                .setStandbyReplicas(0)
                .build()));
        world.time.advanceBy(10 * SECOND);
        world.workers.forEach(worker -> worker.failing = true);
        world.time.scheduleRepeating(
                650 * MILLISECOND, () -> world.gateways.getFirst().sendRequest("rare"));
        world.time.advanceBy(30 * SECOND);

        assertThat(listImpairments()).isEmpty();
    }

    @Test
    void reserveThatFitsOnlyOnAnImpairedWorkerIsLoadedThere() {
        startPool(3, 1);
        WorkerNode gray = findHolder();
        gray.spec = gray.spec.toBuilder().putLabels("disk", "nvme").build();
        gray.killProcess();
        gray.startProcess();
        world.time.advanceBy(5 * SECOND);
        String model = MODELS.getFirst();
        operator.changeModel("select", model, policy -> policy.putWorkerSelector("disk", "nvme"));
        world.time.advanceBy(10 * SECOND);
        flapLinks(List.of(gray), world.gateways, 400 * MILLISECOND, 200 * MILLISECOND);
        world.time.advanceBy(15 * SECOND);
        assertThat(describeWorker(gray).impaired()).isTrue();

        gray.killProcess();
        gray.startProcess();
        world.time.advanceBy(10 * SECOND);

        assertThat(listHolders(model, ReplicaState.READY)).hasSize(1);
        assertThat(describeWorker(gray).impaired()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failingModelImpairsAWorkerOnlyIfItWorksOnOthers(boolean failsEverywhere) {
        startPool(3, 3);
        WorkerNode holder = findHolder();
        // Concurrent requests make every gateway use every replica.
        String model = describeWorker(holder).replicas().getFirst().getModel();
        world.time.scheduleRepeating(
                200 * MILLISECOND,
                () -> world.gateways.forEach(
                        gateway -> IntStream.range(0, 5).forEach(_ -> gateway.sendRequest(model))));
        (failsEverywhere ? world.workers : List.of(holder)).forEach(worker -> worker.failing = true);
        world.time.advanceBy(12 * SECOND);
        assertThat(listImpairments()).isEqualTo(failsEverywhere ? List.of() : List.of(holder.id));
    }
}
