package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.Isolation;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.placement.SimulatedGateway.Reply;
import com.dinvale.modelpool.core.routing.Router;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Models with quick loads and one replica each, through production routers, in virtual time. */
class OnDemandLoadTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long LOAD_NANOS = 100 * MILLISECOND;

    private final SimulatedPool pool = new SimulatedPool(1);

    private ModelPolicy.Builder createModel(String name) {
        return pool.createModel(name, Priority.STANDARD, 1, 5, 0, 0).setDeadlineNanos(5000 * MILLISECOND);
    }

    private static List<String> listNames(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
    }

    private void addModels(List<String> names, UnaryOperator<ModelPolicy.Builder> change) {
        pool.addModels(names.stream().map(this::createModel).map(change).toArray(ModelPolicy.Builder[]::new));
    }

    private void startPool(int workerCount, WorkerSpec spec, List<String> names) {
        pool.loadNanos = LOAD_NANOS;
        pool.excerptNames = Set.of();
        pool.addGateways(2);
        pool.addWorkers(workerCount, spec);
        addModels(names, model -> model);
        pool.waitUntilSettled();
    }

    private void startPool(int workerCount, int maxModels, List<String> names) {
        startPool(workerCount, SimulatedPool.createSpec(2, 3072, maxModels), names);
    }

    private Reply sendRequest(String model) {
        List<Reply> replies = new ArrayList<>();
        pool.gateways.getFirst().sendRequest(model, replies::add);
        pool.advanceUntil(() -> !replies.isEmpty());
        return replies.getFirst();
    }

    /** Requests each of {@code names} once, at {@code rate} per second. */
    private List<Reply> startScan(List<String> names, double rate) {
        List<Reply> replies = new ArrayList<>();
        for (int index = 0; index < names.size(); index++) {
            String name = names.get(index);
            pool.scheduler.schedule(
                    (long) (index * 1e9 / rate), () -> pool.gateways.getFirst().sendRequest(name, replies::add));
        }
        return replies;
    }

    private SimulatedClient startClient(List<String> names, double rate) {
        return new SimulatedClient(
                pool, names.stream().collect(Collectors.toMap(name -> name, _ -> rate, Double::sum, TreeMap::new)));
    }

    @Test
    void loadWaitsForNeitherAReportNorARound() {
        List<String> names = listNames("model-", 20);
        startPool(4, 8, names);

        List<Reply> replies = startScan(names, 31);
        pool.advanceSeconds(2);

        // The rest is the execution, the fetch and the messages.
        assertThat(replies)
                .hasSize(20)
                .allMatch(reply -> reply.isSuccess() && reply.latencyNanos() < LOAD_NANOS + 9 * MILLISECOND);
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "8, 1", "8, 10", "4, 50"})
    void clientThatCallsModelsInTurnIsNeverRefused(int modelCount, int requestCount) {
        List<String> names = listNames("model-", modelCount);
        startPool(1, 2, names);

        for (int index = 0; index < 3 * modelCount * requestCount; index++) {
            assertThat(sendRequest(names.get(index / requestCount % modelCount)).status())
                    .isEqualTo("OK");
        }
    }

    @Test
    void modelsThatLoadForLongerThanTheirDeadlineKeepTheirReplicas() {
        List<String> names = listNames("model-", 6);
        startPool(1, 3, List.of());
        addModels(names, model -> model.setDeadlineNanos(LOAD_NANOS / 2));

        List<Reply> replies = startScan(
                IntStream.range(0, 120).mapToObj(index -> names.get(index % 6)).toList(), 4);
        pool.advanceSeconds(30);

        assertThat(replies).filteredOn(Reply::isSuccess).hasSizeGreaterThan(50);
        assertThat(pool.evictionCount).isLessThan(6);
    }

    /** Keeping 8 of the 16 models would serve half of the requests. Models take turns only where that serves more. */
    @ParameterizedTest
    @CsvSource({"100, 3, 0.9, 1300", "100, 20, 0.47, 160", "1000, 20, 0.47, 30", "3000, 3, 0.47, 50"})
    void equallyBusyModelsDoNotThrash(long loadMillis, double rate, double minSuccessRatio, int maxEvictionCount) {
        List<String> names = listNames("model-", 16);
        startPool(4, 2, names);
        pool.loadNanos = loadMillis * MILLISECOND;

        SimulatedClient client = startClient(names, rate);
        pool.advanceSeconds(60);

        assertThat(client.computeSuccessRatio()).isGreaterThan(minSuccessRatio);
        assertThat(pool.evictionCount).isLessThan(maxEvictionCount);
        assertThat(client.replies)
                .filteredOn(reply -> !reply.isSuccess() && reply.latencyNanos() > 500 * MILLISECOND)
                .hasSizeLessThan(client.replies.size() / 20);
    }

    @Test
    @ExpectedFailure(journal = "full-pool-refuses-late.md", message = "requests that have ended as DEADLINE")
    void poolThatIsFullOfBusyModelsRefusesWhatItCannotLoad() {
        List<String> names = listNames("model-", 16);
        startPool(4, 2, names);
        pool.loadNanos = 1000 * MILLISECOND;

        SimulatedClient client = startClient(names, 3);
        pool.advanceSeconds(60);

        assertThat(client.computeSuccessRatio()).isGreaterThan(0.45);
        assertThat(client.replies.stream()
                        .filter(reply -> reply.status().equals("DEADLINE"))
                        .count())
                .as("requests that have ended as DEADLINE")
                .isLessThan(client.replies.size() / 100);
    }

    @Test
    void coldRequestBesideBusyReplicasEndsLongBeforeItsDeadline() {
        startPool(1, 2, List.of("busy-0", "busy-1", "cold"));
        startClient(listNames("busy-", 2), 50);
        pool.advanceSeconds(10);

        Reply reply = sendRequest("cold");

        assertThat(reply.message()).contains("no worker has room");
        assertThat(reply.latencyNanos()).isLessThan(250 * MILLISECOND);
        assertThat(pool.evictionCount).isZero();
    }

    @Test
    void scanFlushesNoBusyModel() {
        List<String> busyNames = listNames("busy-", 24);
        List<String> scanNames = listNames("scan-", 1500);
        startPool(4, 8, scanNames);
        addModels(busyNames, model -> model);
        SimulatedClient client = startClient(busyNames, 3);
        pool.advanceSeconds(20);
        client.replies.clear();

        List<Reply> replies = startScan(scanNames, 100);
        pool.advanceSeconds(20);

        assertThat(client.replies).allMatch(reply -> reply.isSuccess() && reply.latencyNanos() < LOAD_NANOS);
        // The free positions serve the scan in turn. The other requests are refused at once.
        assertThat(replies).hasSize(1500).allMatch(reply -> reply.isSuccess() || reply.latencyNanos() < LOAD_NANOS);
        assertThat(replies).filteredOn(Reply::isSuccess).hasSizeGreaterThan(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scanDelaysNeitherASurgeNorAReserve(boolean reserved) {
        List<String> scanNames = listNames("scan-", 3000);
        startPool(
                20,
                SimulatedPool.createSpec(2, 3072, 3).toBuilder()
                        .setMachineId("shared")
                        .setMachineCpuCount(8)
                        .build(),
                scanNames);
        pool.startRate = 80;
        pool.addModels(pool.createModel("surging", Priority.BULK, 1, 100, 0, 0));
        List<Reply> replies = startScan(scanNames, 300);
        pool.advanceSeconds(5);

        if (reserved) {
            pool.updateModel("surging", model -> model.setReserveReplicas(10));
        } else {
            pool.ratesByModel.put("surging", 300.0);
        }
        double seconds = pool.advanceUntil(() -> pool.listReady("surging").size() >= 10);
        replies.clear();
        pool.advanceSeconds(3);

        assertThat(seconds).isLessThan(0.6);
        assertThat(pool.listReady("surging")).hasSizeGreaterThanOrEqualTo(10);
        assertThat(replies).filteredOn(Reply::isSuccess).hasSizeGreaterThan(100);
    }

    @Test
    void evictedModelLoadsAgainWhereItsArtifactIs() {
        List<String> names = listNames("model-", 60);
        startPool(10, 2, names);
        startScan(names, 10);
        pool.advanceSeconds(15);
        int fetchCount = pool.fetchingLoadCount;
        int loadCount = pool.loadCount;

        startScan(names, 1);
        pool.advanceSeconds(62);

        assertThat(pool.loadCount - loadCount).isGreaterThanOrEqualTo(40);
        assertThat(pool.fetchingLoadCount).isEqualTo(fetchCount);
    }

    @Test
    void firstReplicaIsInTheZoneOfItsRequest() {
        List<String> names = listNames("model-", 10);
        pool.addWorkers(
                3,
                SimulatedPool.createSpec(2, 3072, 8).toBuilder().setZone("near").build());
        startPool(
                6,
                SimulatedPool.createSpec(2, 3072, 8).toBuilder().setZone("far").build(),
                names);
        pool.updatePolicy(policy -> policy.getGatewaysBuilder(0).setZone("near"));

        startScan(names, 10);
        pool.advanceSeconds(2);

        assertThat(names)
                .flatMap(pool::listHolders)
                .hasSize(10)
                .allMatch(worker -> worker.spec.getZone().equals("near"));
    }

    @Test
    void victimIsTheReplicaThatLoadsFastest() {
        startPool(1, 2, List.of("slow", "fast", "cold"));
        pool.loadNanos = 2000 * MILLISECOND;
        sendRequest("slow");
        pool.loadNanos = LOAD_NANOS;
        sendRequest("fast");
        pool.advanceSeconds(10);

        sendRequest("cold");

        assertThat(pool.listReady("slow")).hasSize(1);
    }

    @Test
    void victimIsTheReplicaThatIsUsedLeastOften() {
        startPool(1, 2, List.of("frequent", "rare", "cold"));
        for (int index = 0; index < 10; index++) {
            sendRequest("frequent");
            pool.advanceSeconds(10);
        }
        sendRequest("rare");
        pool.advanceSeconds(10);

        sendRequest("cold");

        assertThat(pool.listReady("frequent")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"crash", "pause", "partition", "pause with the leader"})
    void lossOfTheOnlyReplicaCostsAReload(String fault) {
        List<String> names = listNames("model-", 12);
        startPool(3, 16, names);
        SimulatedClient client = startClient(names, 10);
        pool.advanceSeconds(5);
        SimulatedWorker worker = pool.listHolders("model-0").getFirst();

        switch (fault) {
            case "crash" -> worker.kill();
            case "partition" -> pool.gateways.getFirst().partitionedWorkers.add(worker.id);
            default -> worker.pause(60_000 * MILLISECOND);
        }
        if (fault.endsWith("leader")) {
            pool.replaceLeader(0.1);
        }
        pool.advanceSeconds(10);

        assertThat(client.replies).allMatch(reply -> reply.isSuccess() && reply.latencyNanos() < 1500 * MILLISECOND);
    }

    @Test
    void shortPauseOfTheOnlyReplicaCostsNoLoad() {
        startPool(3, 16, List.of("model"));
        SimulatedClient client = startClient(List.of("model"), 10);
        pool.advanceSeconds(5);

        pool.listHolders("model").getFirst().pause(500 * MILLISECOND);
        pool.advanceSeconds(5);

        assertThat(client.computeSuccessRatio()).isEqualTo(1);
        assertThat(pool.loadCount).isEqualTo(1);
    }

    @Test
    void newLeaderLoadsAColdModelBeforeItKnowsEveryWorker() {
        startPool(10, 4, List.of("model"));
        pool.workersById.values().stream().limit(4).forEach(worker -> worker.pause(60_000 * MILLISECOND));
        pool.replaceLeader(0.1);

        Reply reply = sendRequest("model");

        assertThat(pool.planner.isDiscovering()).isTrue();
        assertThat(reply.status()).isEqualTo("OK");
    }

    @Test
    void sharedReplicasHaveALimitOfTheirOwnAndNeedNoRouteUntilTheyAreRequested() {
        List<String> names = listNames("shared-", 30);
        startPool(
                1,
                SimulatedPool.createSpec(2, 3072, 1).toBuilder()
                        .setMaxSharedReplicas(20)
                        .build(),
                List.of("own"));
        addModels(
                names,
                model -> model.setRuntime("onnx")
                        .setIsolation(Isolation.ISOLATION_SHARED)
                        .setDeadlineNanos(5 * LOAD_NANOS));
        pool.loadNanos = 20 * LOAD_NANOS;
        sendRequest("own");
        pool.loadNanos = LOAD_NANOS;

        List<Reply> replies = startScan(names, 10);
        pool.advanceSeconds(5);

        assertThat(replies).hasSize(30).allMatch(Reply::isSuccess);
        assertThat(pool.rejections).isEmpty();
        assertThat(pool.evictionCount).isEqualTo(10);
        assertThat(pool.listReady("own")).hasSize(1);
        assertThat(pool.planner.createInspector().listWorkers().getFirst().replicas())
                .filteredOn(replica -> replica.getShared())
                .hasSize(20);
        Router<String> unused = pool.gateways.getLast().router;
        assertThat(unused.summarizeModels(names)).isEmpty();
        assertThat(names).filteredOn(name -> unused.isModelReady(name, "")).hasSize(20);
    }

    @Test
    void loadSendsOnlyItsOwnReplicasToTheLeaderAndTheGateways() {
        List<String> names = listNames("model-", 60);
        startPool(1, 40, names);
        startScan(names.subList(0, 50), 20);
        pool.advanceSeconds(20);
        int listedCount = pool.listedReplicaCount;

        assertThat(sendRequest("model-59").status()).isEqualTo("OK");
        pool.advanceSeconds(10);

        assertThat(pool.listedReplicaCount - listedCount).isBetween(1, 15);
    }

    @Test
    void requestsThatAreLateInTransitAddNoReplica() {
        startPool(20, 2, List.of("model"));
        pool.updateModel("model", model -> model.setDeadlineNanos(200 * MILLISECOND));
        SimulatedClient client = startClient(List.of("model"), 400);
        pool.advanceSeconds(10);
        int loadCount = pool.loadCount;

        pool.gateways.getFirst().transitNanos = 98 * MILLISECOND;
        pool.advanceSeconds(15);

        assertThat(client.computeSuccessRatio()).isLessThan(0.9);
        assertThat(pool.loadCount).isEqualTo(loadCount);
    }

    @Test
    void metadataCallLoadsAModelThatHasNeverHadAReplica() {
        ModelSignature signature = RolloutFixture.createSignature("x", "y");
        pool.signaturesByDigest.put("model.0", signature);
        pool.unloadableDigests.add("broken.0");
        startPool(1, 2, List.of("model", "broken"));
        Router<String> router = pool.gateways.getFirst().router;
        Map<String, String> outcomes = new HashMap<>();

        for (String name : List.of("model", "broken")) {
            router.awaitSignature(name, "", failure -> outcomes.put(name, failure == null ? "OK" : failure.message()));
        }
        pool.advanceSeconds(2);

        assertThat(outcomes.get("model")).isEqualTo("OK");
        assertThat(router.findSignature("model", "")).isEqualTo(signature);
        assertThat(outcomes.get("broken")).contains("MODEL_LOADING", "loads keep failing");
    }

    @Test
    void cancelledMetadataCallStopsWaiting() {
        startPool(1, 2, List.of("model"));
        Router<String> router = pool.gateways.getFirst().router;
        List<String> endedCalls = new ArrayList<>();

        router.awaitSignature("model", "", _ -> endedCalls.add("cancelled")).run();
        router.awaitSignature("model", "", _ -> endedCalls.add("open"));

        assertThat(router.summarizeModels(List.of("model")).getFirst().waitingCount())
                .isEqualTo(1);
        pool.advanceSeconds(11);
        assertThat(endedCalls).containsExactly("open");
    }

    @Test
    void scanOfThePoolRetainsABoundedNumberOfRoutes() {
        List<String> names = listNames("model-", 10_000);
        startPool(1, 2, names);
        Router<String> router = pool.gateways.getFirst().router;

        assertThat(names).noneMatch(name -> router.isModelReady(name, ""));
        assertThat(router.summarizeModels(names)).isEmpty();

        pool.gateways.getFirst().sendRequest("model-0", _ -> {});

        names.forEach(name -> router.recordRefusal(name, Caller.ANONYMOUS, Reason.QUOTA_EXCEEDED));

        assertThat(router.summarizeModels(names)).hasSizeBetween(8000, 8192);
        assertThat(router.summarizeModels(List.of("model-0"))).hasSize(1);
    }

    @Test
    void metadataCallEndsWithoutALeader() {
        startPool(1, 2, List.of("model"));
        pool.gateways.getFirst().leaderUnreachable = true;
        List<String> messages = new ArrayList<>();

        pool.gateways.getFirst().router.awaitSignature("model", "", failure -> messages.add(String.valueOf(failure)));
        pool.advanceSeconds(11);

        assertThat(messages).singleElement().asString().contains("MODEL_LOADING");
    }
}
