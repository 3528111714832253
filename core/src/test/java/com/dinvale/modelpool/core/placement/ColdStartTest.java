package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.placement.SimulatedGateway.Reply;
import com.dinvale.modelpool.core.placement.state.PlacementEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests for models without a reserve, through production routers, in virtual time. */
class ColdStartTest {
    private static final long DEADLINE_NANOS = 6_000_000_000L;
    private static final long PROMPT_NANOS = 500_000_000;

    private final SimulatedPool pool = new SimulatedPool(1);

    private ModelPolicy.Builder createModel(String name) {
        return pool.createModel(name, Priority.STANDARD, 128, 20, 0, 0).setDeadlineNanos(DEADLINE_NANOS);
    }

    private void startPool(int workerCount, int maxModels, ModelPolicy.Builder... models) {
        pool.loadNanos = 2_050_000_000;
        pool.addGateways(4);
        pool.addWorkers(
                workerCount,
                SimulatedPool.createSpec(2, 3072, maxModels).toBuilder()
                        .setMachineId("shared")
                        .setMachineCpuCount(4)
                        .build());
        pool.addModels(models);
        pool.waitUntilSettled();
    }

    private Reply sendRequest(String model) {
        List<Reply> replies = new ArrayList<>();
        pool.gateways.get(pool.random.nextInt(4)).sendRequest(model, replies::add);
        pool.advanceUntil(() -> !replies.isEmpty());
        return replies.getFirst();
    }

    private void assertRefusedAtOnce(String model, String cause) {
        Reply reply = sendRequest(model);
        assertThat(reply.status()).isEqualTo("MODEL_LOADING");
        assertThat(reply.latencyNanos()).isZero();
        assertThat(reply.message()).contains(cause);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void suddenDemandWaitsForItsLoadsWithoutARefusal(int initialReplicaCount) {
        startPool(40, 3, createModel("model").setStandbyReplicas(initialReplicaCount));

        SimulatedClient client = new SimulatedClient(pool, Map.of("model", 600.0));
        pool.advanceSeconds(15);

        assertThat(client.replies).hasSizeGreaterThan(8000);
        assertThat(client.computeSuccessRatio()).isEqualTo(1);
    }

    @Test
    void overloadThatNoLoadRelievesKeepsNoStandingQueue() {
        startPool(2, 3, createModel("model"));
        SimulatedClient client = new SimulatedClient(pool, Map.of("model", 600.0));
        pool.advanceSeconds(15);

        client.replies.clear();
        pool.advanceSeconds(5);

        assertThat(client.replies).allMatch(reply -> reply.latencyNanos() < PROMPT_NANOS);
        assertThat(client.computeSuccessRatio()).isBetween(0.3, 0.37);
    }

    @Test
    void modelWithoutCapacityIsRefusedUntilAWorkerJoins() {
        startPool(1, 1, createModel("pinned").setReserveReplicas(1), createModel("cold"));

        Reply first = sendRequest("cold");
        assertThat(first.status()).isEqualTo("MODEL_LOADING");
        assertThat(first.latencyNanos()).isLessThan(PROMPT_NANOS);
        assertRefusedAtOnce("cold", "no worker has room");

        pool.addWorkers(1, SimulatedPool.createSpec(2, 3072, 1));
        pool.advanceSeconds(0.3);
        assertThat(sendRequest("cold").status()).isEqualTo("OK");
    }

    @ParameterizedTest
    @CsvSource({"no worker, MODEL_LOADING", "load, MODEL_FAILED", "fetch, MODEL_FAILED"})
    void firstRequestEndsOnceTheFailureIsKnown(String failure, String expectedStatus) {
        startPool(failure.equals("no worker") ? 0 : 3, 3, createModel("cold"));
        pool.loadNanos = 500_000_000;
        (failure.equals("fetch") ? pool.unfetchableDigests : pool.unloadableDigests).add("cold.0");

        Reply first = sendRequest("cold");

        assertThat(first.status()).isEqualTo(expectedStatus);
        assertThat(first.latencyNanos()).isLessThan(3 * pool.loadNanos + PROMPT_NANOS);
    }

    @Test
    void modelWhoseLoadsFailIsRefusedUntilOneSucceeds() {
        startPool(4, 3, createModel("cold"));
        pool.unloadableDigests.add("cold.0");
        SimulatedClient client = new SimulatedClient(pool, Map.of("cold", 5.0));
        pool.advanceSeconds(7);

        client.replies.clear();
        pool.advanceSeconds(40);
        assertThat(client.replies).hasSizeGreaterThan(150).allMatch(reply -> reply.latencyNanos() == 0);
        assertRefusedAtOnce("cold", "loads keep failing");

        pool.unloadableDigests.clear();
        pool.advanceSeconds(20);
        assertThat(sendRequest("cold").status()).isEqualTo("OK");
    }

    @Test
    void brokenArtifactIsNotReportedAsMissingCapacity() {
        startPool(1, 3, createModel("cold"));
        pool.unloadableDigests.add("cold.0");

        for (int index = 0; index < 20; index++) {
            assertThat(sendRequest("cold").message()).contains("loads keep failing");
            pool.advanceSeconds(0.3);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 32})
    void loadsThatHangBlockNoOtherModel(int hangingCount) {
        List<String> names = IntStream.rangeClosed(0, hangingCount)
                .mapToObj(index -> "model-" + index)
                .toList();
        startPool(4, 8, names.stream().map(this::createModel).toArray(ModelPolicy.Builder[]::new));
        for (String name : names.subList(1, names.size())) {
            pool.hangingDigests.add(name + ".0");
            pool.gateways.getFirst().sendRequest(name, _ -> {});
        }
        pool.advanceSeconds(12);

        assertThat(pool.loadCount).isEqualTo(hangingCount);
        assertThat(sendRequest("model-0").status()).isEqualTo("OK");
    }

    /** The first case lacks capacity for the loads, and the second also the CPU time to start them. */
    @ParameterizedTest
    @ValueSource(doubles = {40, 5})
    void requestsBeyondThePoolsCapacityAreServedOrRefusedAtOnce(double startRate) {
        List<String> names =
                IntStream.range(0, 1200).mapToObj(index -> "model-" + index).toList();
        startPool(
                32,
                3,
                names.stream()
                        .map(name -> createModel(name).setDeadlineNanos(10_000_000_000L))
                        .toArray(ModelPolicy.Builder[]::new));
        pool.loadNanos = 1_500_000_000;
        pool.startRate = startRate;
        SimulatedClient client = new SimulatedClient(pool, pool.drawZipfRates(names, 150, 1.1));
        for (int period = 0; period < 4; period++) {
            pool.advanceSeconds(15);
            client.setRates(pool.drawZipfRates(names, 150, 1.1));
        }

        assertThat(client.replies)
                .filteredOn(reply -> !reply.isSuccess() && reply.latencyNanos() > 100_000_000)
                .hasSizeLessThan(client.replies.size() / 200);
        assertThat(client.computeSuccessRatio()).isGreaterThan(0.6);
    }

    @Test
    void storeOutageRefusesOnlyModelsThatNoWorkerHasOnDisk() {
        pool.getCachingWorkers("cached.0").add("worker-0");
        startPool(4, 3, createModel("a"), createModel("b"), createModel("c"), createModel("d"), createModel("cached"));
        pool.storeDown = true;
        sendRequest("a");
        sendRequest("b");
        pool.advanceSeconds(5);

        Reply first = sendRequest("c");
        assertThat(first.status()).isEqualTo("MODEL_LOADING");
        assertThat(first.latencyNanos()).isLessThan(PROMPT_NANOS);
        assertRefusedAtOnce("c", "reads from the store fail");
        assertThat(sendRequest("cached").status()).isEqualTo("OK");

        pool.storeDown = false;
        pool.advanceSeconds(40);
        assertThat(sendRequest("d").status()).isEqualTo("OK");
    }

    @Test
    void blockExpiresWithoutALeader() {
        startPool(1, 1, createModel("pinned").setReserveReplicas(1), createModel("cold"));
        sendRequest("cold");
        assertRefusedAtOnce("cold", "no worker has room");

        pool.updateModel("pinned", model -> model.setReserveReplicas(0));
        pool.replaceLeader(0.1);
        pool.advanceSeconds(4);

        assertThat(sendRequest("cold").status()).isEqualTo("OK");
    }

    @Test
    void busyModelScalesOutAheadOfSingleRequestsForOthers() {
        List<String> names =
                IntStream.range(0, 1000).mapToObj(index -> "model-" + index).toList();
        startPool(100, 8, names.stream().map(this::createModel).toArray(ModelPolicy.Builder[]::new));
        pool.startRate = 20;
        new SimulatedClient(pool, names.stream().collect(Collectors.toMap(name -> name, _ -> 0.04)));
        pool.advanceSeconds(5);

        SimulatedClient busyClient = new SimulatedClient(pool, Map.of("model-0", 600.0));
        pool.advanceSeconds(12);

        assertThat(busyClient.computeSuccessRatio()).isGreaterThan(0.95);
    }

    @Test
    void loadsFinishOnAMachineThatCannotKeepUpWithTheMisses() {
        List<String> names =
                IntStream.range(0, 400).mapToObj(index -> "model-" + index).toList();
        startPool(30, 3, names.stream().map(this::createModel).toArray(ModelPolicy.Builder[]::new));
        pool.startRate = 3;
        new SimulatedClient(pool, names.stream().collect(Collectors.toMap(name -> name, unused -> 0.05)));
        pool.advanceSeconds(30);

        SimulatedClient busyClient = new SimulatedClient(pool, Map.of("model-0", 20.0));
        pool.advanceSeconds(30);

        assertThat(busyClient.computeSuccessRatio()).isGreaterThan(0.9);
        // Ten seeds give 162 to 167 of 184 loads; searches for models whose requests were all refused would leave 159.
        assertThat(pool.listEvents())
                .filteredOn(event -> event.kind() == PlacementEvent.Kind.READY)
                .hasSizeGreaterThan((int) (0.875 * pool.loadCount));
    }
}
