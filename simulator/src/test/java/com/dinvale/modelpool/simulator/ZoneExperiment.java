package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.Environment.MILLISECOND;
import static com.dinvale.modelpool.simulator.Environment.SECOND;
import static com.dinvale.modelpool.simulator.WorkerNode.MODEL_BYTES;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.core.routing.CallHandle;
import com.dinvale.modelpool.core.routing.CallTrace;
import com.dinvale.modelpool.core.routing.InferenceCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The pool, the traffic and the faults of the scenario {@code month-end-zones}, in virtual time. {@link #main} prints its
 * timeline for a scale and a seed. Each zone has one gateway, and callers that repeat a request at another zone's when
 * theirs is silent.
 */
final class ZoneExperiment {
    static final String RECEIPT = "receipt";
    static final String INVOICE = "invoice";
    static final String SMALL = "small";
    private static final int ZONE_COUNT = 3;
    private static final long CALLER_SILENCE_NANOS = 25 * MILLISECOND;

    /** What became of one group's requests that were sent within one second. */
    static final class Second {
        final List<Long> resultNanos = new ArrayList<>();
        final Map<Reason, Integer> failureCounts = new EnumMap<>(Reason.class);
        int requestCount;
        int dispatchCount;
        int crossingCount;

        /** A request without a result counts as infinitely late. */
        double computeP99Millis() {
            int index = Math.ceilDiv(requestCount * 99, 100) - 1;
            return index >= resultNanos.size()
                    ? Double.POSITIVE_INFINITY
                    : (double) resultNanos.stream().sorted().toList().get(index) / MILLISECOND;
        }
    }

    final World world;
    private final double scale;
    private final Map<String, Map<Long, Second>> secondsByGroup = new HashMap<>();
    private final Map<String, ModelPolicy> models = new TreeMap<>();
    private long originNanos;
    private double invoiceRate = 500;
    /** The zone whose callers have moved to the others; -1 for none. */
    private int abandonedZone = -1;

    /** The zone that is stopped or cut off now; -1 for none. */
    private int silentZone = -1;

    private long silenceStartNanos;

    /** Starts the pool, and runs it under its usual load until second 0. */
    ZoneExperiment(double scale, long seed) {
        this.scale = scale;
        world = new World(seed, PlantedBug.NONE, null);
        world.addNodes(ZONE_COUNT, (int) Math.round(400 * scale));
        for (WorkerNode worker : world.workers) {
            worker.spec = worker.spec.toBuilder()
                    .setZone("zone-" + getZoneIndex(worker))
                    .setMachineId(worker.id)
                    .setMachineCpuCount(2)
                    .setMemoryBytes(12 * MODEL_BYTES)
                    .setCacheBytes(48 * MODEL_BYTES)
                    .setMaxModels(3)
                    .build();
        }
        for (GatewayNode gateway : world.gateways) {
            gateway.zone = "zone-" + getZoneIndex(gateway);
            gateway.onDispatch = (model, worker) -> {
                Second second = getSecond(model, world.getNanos());
                second.dispatchCount++;
                second.crossingCount += worker.spec.getZone().equals(gateway.zone) ? 0 : 1;
            };
        }
        world.nodes.forEach(Node::startProcess);
        world.log.startElections();
        world.time.advanceBy(2 * SECOND);
        createPool();
        world.time.advanceBy(6 * SECOND);
        originNanos = world.getNanos() + 10 * SECOND;
        startTraffic();
        advanceTo(0);
    }

    private void createPool() {
        Operator operator = new Operator(world);
        addModel(
                operator.createModel(RECEIPT, 3600 * scale, 900 * scale)
                        .setPriority(Priority.CRITICAL)
                        .setDeadlineNanos(180 * MILLISECOND)
                        .setMemoryBytes(2 * MODEL_BYTES)
                        .setReserveSlots(160 * scale)
                        .setReserveReplicas(scaleCount(160))
                        .setStandbyReplicas(0),
                30);
        addModel(
                operator.createModel(INVOICE, 5500 * scale, 1375 * scale)
                        .setPriority(Priority.BULK)
                        .setDeadlineNanos(2 * SECOND)
                        .setMemoryBytes(8 * MODEL_BYTES)
                        .setReserveSlots(70 * scale)
                        .setReserveReplicas(scaleCount(40))
                        .setStandbyReplicas(0),
                100);
        for (int index = 0; index < scaleCount(60); index++) {
            addModel(
                    operator.createModel(SMALL + "-" + index + "-", 1600 * scale, 400 * scale)
                            .setReserveSlots(0.5)
                            .setReserveReplicas(2)
                            .setStandbyReplicas(15),
                    20);
        }
        operator.applyPool(List.copyOf(models.values()));
    }

    private int scaleCount(int count) {
        return (int) Math.ceil(count * scale - 1e-9);
    }

    private void addModel(ModelPolicy.Builder model, long serviceMillis) {
        models.put(model.getName(), model.build());
        world.timingsByModel.put(model.getName(), new World.Timing(serviceMillis * MILLISECOND, 3 * SECOND));
    }

    private void startTraffic() {
        scheduleRequests(RECEIPT, () -> 3000);
        scheduleRequests(INVOICE, () -> invoiceRate);
        double[] weights = IntStream.rangeClosed(1, scaleCount(60))
                .mapToDouble(rank -> Math.pow(rank, -1.1))
                .toArray();
        double total = Arrays.stream(weights).sum();
        IntStream.range(0, weights.length)
                .forEach(index -> scheduleRequests(SMALL + "-" + index + "-", () -> 1500 * weights[index] / total));
    }

    private void scheduleRequests(String model, DoubleSupplier fullRate) {
        world.time.schedule((long) (world.random.nextExponential() / (scale * fullRate.getAsDouble()) * SECOND), () -> {
            sendRequest(model);
            scheduleRequests(model, fullRate);
        });
    }

    private void sendRequest(String model) {
        Request request = new Request(model);
        request.second.requestCount++;
        int zoneIndex = drawZoneIndex(abandonedZone);
        if (isSilent(zoneIndex)) {
            request.sendAttempt(drawZoneIndex(zoneIndex), false);
        } else {
            request.sendAttempt(zoneIndex, false);
            request.watchGateway(zoneIndex);
        }
    }

    private boolean isSilent(int zoneIndex) {
        return zoneIndex == silentZone && world.getNanos() - silenceStartNanos >= CALLER_SILENCE_NANOS;
    }

    private final class Request {
        final String model;
        final long sentNanos = world.getNanos();
        final long deadlineNanos;
        final Second second;
        boolean ended;

        Request(String model) {
            this.model = model;
            deadlineNanos = Objects.requireNonNull(models.get(model)).getDeadlineNanos();
            second = getSecond(model, sentNanos);
        }

        /** Sends a duplicate once the gateway has been silent for an eighth of the deadline, as the proxy does. */
        void watchGateway(int zoneIndex) {
            world.time.schedule(Math.max(CALLER_SILENCE_NANOS, deadlineNanos / 8), () -> {
                if (!ended && isSilent(zoneIndex)) {
                    sendAttempt(drawZoneIndex(zoneIndex), true);
                } else if (!ended && world.getNanos() - sentNanos < deadlineNanos) {
                    watchGateway(zoneIndex);
                }
            });
        }

        void sendAttempt(int zoneIndex, boolean duplicate) {
            GatewayNode gateway = world.gateways.get(zoneIndex);
            NodeProcess process = Objects.requireNonNull(gateway.getProcess());
            long timeoutNanos = sentNanos + deadlineNanos - world.getNanos();
            process.deliverMessage(() -> {
                if (!ended) {
                    gateway.getRouter()
                            .startCall(new Attempt(this, zoneIndex, duplicate, process.getNanos(), timeoutNanos));
                }
            });
        }
    }

    private final class Attempt implements InferenceCall<String> {
        private final Request request;
        private final int zoneIndex;
        private final boolean duplicate;
        private final long arrivalNanos;
        private final long timeoutNanos;

        Attempt(Request request, int zoneIndex, boolean duplicate, long arrivalNanos, long timeoutNanos) {
            this.request = request;
            this.zoneIndex = zoneIndex;
            this.duplicate = duplicate;
            this.arrivalNanos = arrivalNanos;
            this.timeoutNanos = timeoutNanos;
        }

        @Override
        public String getModelName() {
            return request.model;
        }

        @Override
        public String getModelVersion() {
            return "";
        }

        @Override
        public boolean isDuplicate() {
            return duplicate;
        }

        @Override
        public long getArrivalNanos() {
            return arrivalNanos;
        }

        @Override
        public long getTimeoutNanos() {
            return timeoutNanos;
        }

        @Override
        public void onAdmitted(CallHandle<String> handle) {
            handle.submitInputs("input");
        }

        @Override
        public void onResult(String digest, String outputs, CallTrace trace) {
            long latencyNanos = world.getNanos() - request.sentNanos;
            if (!request.ended && zoneIndex != silentZone && latencyNanos <= request.deadlineNanos) {
                request.ended = true;
                request.second.resultNanos.add(latencyNanos);
            }
        }

        @Override
        public void onFailure(Failure failure, CallTrace trace) {
            if (!request.ended && zoneIndex != silentZone) {
                request.ended = !duplicate && failure.reason().getOutcome() == Outcome.OVERLOAD;
                request.second.failureCounts.merge(failure.reason(), 1, Integer::sum);
            }
        }
    }

    private int drawZoneIndex(int excludedIndex) {
        return excludedIndex < 0
                ? world.random.nextInt(ZONE_COUNT)
                : (excludedIndex + 1 + world.random.nextInt(ZONE_COUNT - 1)) % ZONE_COUNT;
    }

    /** Every role has a multiple of three nodes before the workers, so its nodes go to the zones in turn. */
    private static int getZoneIndex(Node node) {
        return node.index % ZONE_COUNT;
    }

    private Second getSecond(String model, long nanos) {
        return secondsByGroup
                .computeIfAbsent(model.startsWith(SMALL) ? SMALL : model, _ -> new HashMap<>())
                .computeIfAbsent(Math.floorDiv(nanos - originNanos, SECOND), _ -> new Second());
    }

    /** Returns the seconds from {@code fromSecond} up to, and without, {@code toSecond}. */
    List<Second> listSeconds(String group, int fromSecond, int toSecond) {
        return IntStream.range(fromSecond, toSecond)
                .mapToObj(second -> getSecond(group, originNanos + second * SECOND))
                .toList();
    }

    /** Returns the share of the dispatches that crossed zones, each weighted by the size of its group's requests. */
    double computeCrossingShare(int fromSecond, int toSecond) {
        double crossingBytes = 0;
        double totalBytes = 0;
        for (String group : List.of(RECEIPT, INVOICE, SMALL)) {
            int requestBytes = group.equals(SMALL) ? 512 : 2048;
            for (Second second : listSeconds(group, fromSecond, toSecond)) {
                crossingBytes += requestBytes * second.crossingCount;
                totalBytes += requestBytes * second.dispatchCount;
            }
        }
        return crossingBytes / totalBytes;
    }

    double computeGoodput(String group, int fromSecond, int toSecond) {
        return listSeconds(group, fromSecond, toSecond).stream()
                .mapToInt(second -> second.resultNanos.size())
                .average()
                .orElseThrow();
    }

    /** Returns the invoices per second that the other zones' slots allow beside the other models. */
    double computeInvoiceBound() {
        long workerCount = world.workers.stream()
                .filter(worker -> getZoneIndex(worker) != abandonedZone)
                .count();
        return (2 * workerCount - scaleCount(160) - 30 * scale) / 0.1;
    }

    void advanceTo(int second) {
        world.time.advanceBy(originNanos + second * SECOND - world.getNanos());
    }

    void startSurge() {
        invoiceRate = 6000;
    }

    private List<Node> listLeaderZone() {
        int zoneIndex = getZoneIndex(Objects.requireNonNull(world.log.getLeader()).process.node);
        return world.nodes.stream()
                .filter(node -> getZoneIndex(node) == zoneIndex)
                .toList();
    }

    private void startSilence(List<Node> nodes) {
        silentZone = getZoneIndex(nodes.getFirst());
        silenceStartNanos = world.getNanos();
    }

    /** Stops the nodes of the leader's zone together, for a quarter of the time until {@code endSecond}. */
    void stallLeaderZone(int endSecond) {
        List<Node> nodes = listLeaderZone();
        long endNanos = originNanos + endSecond * SECOND;
        while (endNanos - world.getNanos() > 300 * MILLISECOND) {
            long stallNanos = world.random.nextLong(20 * MILLISECOND, 300 * MILLISECOND);
            startSilence(nodes);
            nodes.forEach(node -> node.setPaused(true));
            world.time.advanceBy(stallNanos);
            silentZone = -1;
            nodes.forEach(node -> node.setPaused(false));
            world.time.advanceBy(
                    Math.min((long) (480 * MILLISECOND * world.random.nextExponential()), endNanos - world.getNanos()));
        }
        advanceTo(endSecond);
    }

    /** Cuts the leader's zone off until {@code endSecond}, when its gateway and its workers return with empty disks. */
    void cutLeaderZone(int endSecond) {
        List<Node> nodes = listLeaderZone();
        abandonedZone = getZoneIndex(nodes.getFirst());
        startSilence(nodes);
        changeBlocks(nodes, 1);
        advanceTo(endSecond);
        nodes.forEach(Node::killProcess);
        silentZone = -1;
        changeBlocks(nodes, -1);
        world.gateways.get(abandonedZone).replaceDisk(Policy.getDefaultInstance());
        world.workers.stream().filter(nodes::contains).forEach(WorkerNode::wipeDisk);
    }

    /** Starts the nodes that {@link #cutLeaderZone} has stopped. Their callers return 3 s later. */
    void restartZone() {
        world.nodes.forEach(Node::startProcess);
        world.time.schedule(3 * SECOND, () -> abandonedZone = -1);
    }

    private void changeBlocks(List<Node> nodes, int change) {
        for (Node other : world.nodes) {
            if (getZoneIndex(other) != abandonedZone) {
                nodes.forEach(node -> world.network.changeBlock(node, other, change));
                nodes.forEach(node -> world.network.changeBlock(other, node, change));
            }
        }
    }

    /** Returns the ready replicas of a group in each zone. */
    private List<Long> countReplicas(String group) {
        return IntStream.range(0, ZONE_COUNT)
                .mapToObj(zoneIndex -> world.workers.stream()
                        .filter(worker -> getZoneIndex(worker) == zoneIndex)
                        .flatMap(worker -> Stream.ofNullable(worker.getCore()))
                        .flatMap(core -> core.listReplicas().stream())
                        .filter(replica ->
                                replica.getModel().startsWith(group) && replica.getState() == ReplicaState.READY)
                        .count())
                .toList();
    }

    /** Prints the second that has ended 2 s ago, whose requests all have their replies, and the replicas of now. */
    private void printSecond() {
        int index = (int) Math.floorDiv(world.getNanos() - originNanos, SECOND) - 3;
        StringBuilder line = new StringBuilder(String.format(Locale.ROOT, "%4d", index));
        for (String group : List.of(RECEIPT, INVOICE, SMALL)) {
            Second second = listSeconds(group, index, index + 1).getFirst();
            line.append(String.format(
                    Locale.ROOT,
                    " | %s %5d/%5d p99 %4.0f crossed %3.0f%% %s",
                    group,
                    second.resultNanos.size(),
                    second.requestCount,
                    Math.min(9999, second.computeP99Millis()),
                    100.0 * second.crossingCount / second.dispatchCount,
                    countReplicas(group)));
            line.append(second.failureCounts.isEmpty() ? "" : " " + second.failureCounts);
        }
        System.out.println(line);
    }

    public static void main(String[] arguments) {
        ZoneExperiment experiment = new ZoneExperiment(Double.parseDouble(arguments[0]), Long.parseLong(arguments[1]));
        experiment.world.time.scheduleRepeating(SECOND, experiment::printSecond);
        experiment.advanceTo(15);
        experiment.startSurge();
        experiment.advanceTo(35);
        experiment.stallLeaderZone(50);
        experiment.cutLeaderZone(85);
        double bound = experiment.computeInvoiceBound();
        experiment.restartZone();
        experiment.advanceTo(113);
        System.out.printf(
                Locale.ROOT,
                "crossed %.1f%% before the surge, %.1f%% in it, %.1f%% after the return; worst receipt p99 %.0f ms; "
                        + "invoices %.1f%% and %.1f%% of the bound%n",
                100 * experiment.computeCrossingShare(0, 15),
                100 * experiment.computeCrossingShare(15, 35),
                100 * experiment.computeCrossingShare(100, 110),
                experiment.listSeconds(RECEIPT, 0, 110).stream()
                        .mapToDouble(Second::computeP99Millis)
                        .max()
                        .orElseThrow(),
                100 * experiment.computeGoodput(INVOICE, 60, 63) / bound,
                100 * experiment.computeGoodput(INVOICE, 63, 83) / bound);
    }
}
