package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.WorkerNode.MODEL_BYTES;
import static com.dinvale.modelpool.simulator.World.MILLISECOND;
import static com.dinvale.modelpool.simulator.World.SECOND;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.core.placement.ClusterInspector;
import com.dinvale.modelpool.core.placement.ModelView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A run about placement: models of several sizes, mistaken changes, drains and faults. Afterwards every reserve must be
 * restored, the status must match the workers, and one more mistaken change must halt with its reserve intact.
 */
final class PlacementRun {
    private static final int WORKER_COUNT = 8;
    private static final String CRITICAL = Operator.CRITICAL_MODEL;
    private static final String LARGE = "large";
    private static final List<String> ON_DEMAND =
            IntStream.range(0, 24).mapToObj(index -> "tail-" + index + "-").toList();
    private static final List<String> RESERVED = List.of(CRITICAL, LARGE, "small-a", "small-b", "small-c");

    private final World world;
    private final Operator operator;
    private final FaultInjector faults;
    private String surgingModel = LARGE;
    private int digestCount;

    PlacementRun(World world, Operator operator, FaultInjector faults) {
        this.world = world;
        this.operator = operator;
        this.faults = faults;
    }

    void runPhases() {
        world.addNodes(2, WORKER_COUNT);
        boolean sharedMachine = world.drawChance(0.5);
        world.workers.forEach(worker -> worker.spec = worker.spec.toBuilder()
                .setZone("zone-" + worker.index % 2)
                .setMemoryBytes(4 * MODEL_BYTES)
                .setMaxModels(3)
                .setCacheBytes(12 * MODEL_BYTES)
                .setMachineId(sharedMachine ? "shared" : "")
                .setMachineCpuCount(2)
                .build());
        world.nodes.forEach(Node::startProcess);
        world.log.startElections();
        operator.applyPool(createPool());
        world.time.scheduleRepeating(100 * MILLISECOND, world.checker::checkPeriodically);
        world.time.scheduleRepeating(SECOND, this::checkViews);
        Scheduler.Timer traffic = world.time.scheduleRepeating(100 * MILLISECOND, this::sendTraffic);
        world.time.advanceBy(5 * SECOND);

        for (int step = 0; step < 24; step++) {
            applyRandomEvent();
            world.time.advanceBy(world.random.nextLong(2 * SECOND));
        }
        faults.endFaults();
        world.time.advanceBy(5 * SECOND);
        traffic.cancel();

        operator.submitChange(
                "uncordon", policy -> policy.toBuilder().clearCordonedWorkers().build());
        RESERVED.forEach(name -> operator.revokeDigests(name, _ -> {}));
        setReserve(CRITICAL, 2, 2);
        operator.changeModel(
                "repair",
                CRITICAL,
                model -> model.setPriority(Priority.CRITICAL).setMemoryBytes(MODEL_BYTES));
        checkRecovery();
        checkMistakenChange();
    }

    private List<ModelPolicy> createPool() {
        List<ModelPolicy> models = new ArrayList<>();
        for (String name : RESERVED) {
            ModelPolicy.Builder model =
                    operator.createModel(name, 200, 50).setReserveReplicas(2).setReserveSlots(0.5);
            if (name.equals(CRITICAL)) {
                model.setPriority(Priority.CRITICAL).setReserveSlots(2);
            } else if (name.equals(LARGE)) {
                model.setPriority(Priority.BULK)
                        .setMemoryBytes(4 * MODEL_BYTES)
                        .clearReserveReplicas()
                        .clearReserveSlots();
            }
            models.add(model.build());
        }
        ON_DEMAND.forEach(name -> models.add(operator.createModel(name, 50, 20)
                .setPrefetchDisabled(world.drawChance(0.5))
                .setStandbyReplicas(0)
                .build()));
        return models;
    }

    private void sendTraffic() {
        List<String> names = new ArrayList<>(Collections.nCopies(12, surgingModel));
        names.addAll(List.of(CRITICAL, world.selectRandom(RESERVED)));
        for (int count = world.drawChance(0.02) ? 20 : world.drawChance(0.3) ? 1 : 0; count > 0; count--) {
            names.add(world.selectRandom(ON_DEMAND));
        }
        names.forEach(name -> world.selectRandom(world.gateways).sendRequest(name));
    }

    private void applyRandomEvent() {
        String name = world.selectRandom(world.drawChance(0.7) ? RESERVED : ON_DEMAND.subList(0, 3));
        WorkerNode worker = world.selectRandom(world.workers);
        switch (world.random.nextInt(15)) {
            case 0, 1 -> operator.changeModel("roll out", name, model -> activateDigest(model, drawDefect()));
            case 2 ->
                operator.changeModel("canary", name, model -> {
                    String digest = approveDigest(model, drawDefect());
                    return model.setCanaryDigest(digest).setCanaryPercent(30);
                });
            case 3 -> RESERVED.forEach(other -> operator.changeModel("end canary", other, this::endCanary));
            case 4 -> {
                long bytes = MODEL_BYTES * world.selectRandom(List.of(1, 2, 4)) / 2;
                operator.changeModel("set memory", CRITICAL, model -> model.setMemoryBytes(bytes));
            }
            case 5 -> setReserve(CRITICAL, world.random.nextInt(1, 7), world.random.nextInt(1, 5));
            case 6 -> setReserve(LARGE, 1, world.random.nextInt(1, 4));
            case 7 ->
                operator.changeModel(
                        "set limits",
                        name,
                        model -> name.equals(CRITICAL)
                                ? model.setPriority(world.selectRandom(List.of(Priority.CRITICAL, Priority.STANDARD)))
                                : model.setMaxReplicas(3));
            case 8 -> drainWorker(worker);
            case 9 -> faults.terminateWorker(worker);
            case 10 -> surgingModel = name;
            case 11 -> faults.injectStoreOutage();
            case 12 -> removeModelAndLostWorkers();
            default -> faults.injectRandomFault();
        }
    }

    private Defect drawDefect() {
        return world.drawChance(0.4) ? Defect.NONE : world.selectRandom(List.of(Defect.values()));
    }

    private String approveDigest(ModelPolicy.Builder model, Defect defect) {
        String digest = model.getName() + ".v" + ++digestCount + defect;
        model.addApprovedBuilder().setDigest(digest).setSizeBytes(MODEL_BYTES);
        return digest;
    }

    private ModelPolicy.Builder activateDigest(ModelPolicy.Builder model, Defect defect) {
        String digest = approveDigest(model, defect);
        return model.setPreviousDigest(model.getActiveDigest()).setActiveDigest(digest);
    }

    private ModelPolicy.Builder endCanary(ModelPolicy.Builder model) {
        if (!model.getCanaryDigest().isEmpty() && world.drawChance(0.5)) {
            model.setPreviousDigest(model.getActiveDigest()).setActiveDigest(model.getCanaryDigest());
        }
        return model.clearCanaryDigest();
    }

    private void setReserve(String name, double slots, int replicaCount) {
        operator.changeModel(
                "set reserve", name, model -> model.setReserveSlots(slots).setReserveReplicas(replicaCount));
    }

    private void drainWorker(WorkerNode worker) {
        ClusterInspector inspector = findInspector();
        if (inspector != null && inspector.findBrokenReserve(Set.of(worker.id)) == null) {
            operator.submitChange(
                    "drain " + worker.id,
                    policy -> policy.toBuilder()
                            .clearCordonedWorkers()
                            .addCordonedWorkers(worker.id)
                            .build());
        }
    }

    private void removeModelAndLostWorkers() {
        String name = world.selectRandom(ON_DEMAND);
        operator.submitChange(
                "prune " + name,
                policy -> policy.toBuilder()
                        .clearModels()
                        .addAllModels(policy.getModelsList().stream()
                                .filter(model -> !model.getName().equals(name))
                                .toList())
                        .build());
        Leader leader = world.log.getLeader();
        if (leader != null) {
            leader.process.deliverMessage(() -> leader.getCore()
                    .getPlanner()
                    .createInspector()
                    .listLostWorkers(0)
                    .forEach(leader.getCore()::removeWorker));
        }
    }

    private @Nullable ClusterInspector findInspector() {
        Leader leader = world.log.getLeader();
        return leader == null ? null : leader.getCore().getPlanner().createInspector();
    }

    /** The leader never plans beyond a worker's size, and its views agree with one another. */
    private void checkViews() {
        ClusterInspector inspector = findInspector();
        if (inspector == null) {
            return;
        }
        int replicaCount = 0;
        for (ClusterInspector.WorkerView worker : inspector.listWorkers()) {
            List<ReplicaStatus> replicas = worker.replicas().stream()
                    .filter(replica -> replica.getState() != ReplicaState.DRAINING)
                    .toList();
            replicaCount += replicas.size();
            requireCondition(
                    replicas.size() <= worker.spec().getMaxModels()
                            && replicas.stream()
                                            .mapToLong(ReplicaStatus::getMemoryBytes)
                                            .sum()
                                    <= worker.spec().getMemoryBytes()
                            && worker.equals(inspector.findWorker(worker.id())),
                    () -> "the leader has planned too much for " + worker);
        }
        int viewCount = inspector.listModels(world.log.getState().policy().listModelNames().stream()).stream()
                .mapToInt(model -> model.replicas().ready() + model.replicas().loading())
                .sum();
        int summaryCount = inspector.createSummary().replicasByKind().values().stream()
                .mapToInt(Integer::intValue)
                .sum();
        requireCondition(
                summaryCount == replicaCount && viewCount <= replicaCount,
                () -> "the leader's counts of replicas differ: " + summaryCount + " in its metrics");
    }

    private List<ReplicaStatus> listReady(String name) {
        return world.workers.stream()
                .flatMap(worker -> Stream.ofNullable(worker.getCore()))
                .flatMap(core -> core.listReplicas().stream())
                .filter(replica -> replica.getModel().equals(name) && replica.getState() == ReplicaState.READY)
                .toList();
    }

    private boolean isReserveSatisfied(String name) {
        ModelPolicy model = Objects.requireNonNull(world.log.getState().policy().findModel(name));
        List<ReplicaStatus> pinned = listReady(name).stream()
                .filter(replica -> replica.getReplicaClass() == ReplicaClass.PINNED)
                .toList();
        return pinned.size() >= model.getReserveReplicas()
                && pinned.stream()
                                .mapToDouble(replica -> replica.getExclusiveSlots() + replica.getReservedShare())
                                .sum()
                        >= model.getReserveSlots() - 1e-5;
    }

    private ModelView describeModel(String name) {
        return Objects.requireNonNull(Objects.requireNonNull(findInspector()).findModel(name));
    }

    private void checkRecovery() {
        world.time.advanceBy(SECOND);
        waitUntil(
                () -> RESERVED.stream()
                                .allMatch(name -> isReserveSatisfied(name)
                                        && describeModel(name).replicas().ready()
                                                == listReady(name).size())
                        && describeModel(CRITICAL).rollout().phase().equals("complete"),
                () -> "a reserve or the status is wrong after the faults have ended: "
                        + RESERVED.stream()
                                .filter(name -> name.equals(CRITICAL) || !isReserveSatisfied(name))
                                .map(this::describeModel)
                                .toList());
    }

    private void checkMistakenChange() {
        world.time.scheduleRepeating(50 * MILLISECOND, () -> {
            world.selectRandom(world.gateways).sendRequest(CRITICAL);
            requireCondition(isReserveSatisfied(CRITICAL), () -> "a mistaken change has broken the reserve");
        });
        world.time.advanceBy(SECOND);
        Defect defect = world.selectRandom(List.of(Defect.UNLOADABLE, Defect.REJECTING, Defect.RENAMED_INPUT));
        operator.changeModel("roll out", CRITICAL, model -> activateDigest(model, defect));
        waitUntil(
                () -> describeModel(CRITICAL).rollout().blocked()
                        || (describeModel(CRITICAL).rollout().phase().equals("halted")
                                && listReady(CRITICAL).stream()
                                        .allMatch(replica -> Defect.parseDigest(replica.getDigest()) == Defect.NONE)),
                () -> "a digest that is " + defect + " has not halted: " + describeModel(CRITICAL));
    }

    private void waitUntil(BooleanSupplier condition, Supplier<String> violation) {
        for (int step = 0; findInspector() == null || !condition.getAsBoolean(); step++) {
            requireCondition(step < 60, violation);
            world.time.advanceBy(SECOND);
        }
    }

    private static void requireCondition(boolean condition, Supplier<String> violation) {
        if (!condition) {
            throw new ViolationException("P6", violation.get());
        }
    }
}
