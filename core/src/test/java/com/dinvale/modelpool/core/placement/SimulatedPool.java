package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.pool.PoolDiff;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.DigestOutcomes;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.GatewaySpec;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.ModelDemand;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.api.proto.WorkerAddress;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.VirtualScheduler;
import com.dinvale.modelpool.core.leader.DemandBackoffRule;
import com.dinvale.modelpool.core.leader.LeaderCore;
import com.dinvale.modelpool.core.leader.LeaderHost;
import com.dinvale.modelpool.core.placement.state.EventLog;
import com.dinvale.modelpool.core.placement.state.PlacementEvent;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.core.rollout.RolloutProposal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link LeaderCore} with production workers and Poisson demand reports, in virtual time. */
final class SimulatedPool {
    static final double LINK_BYTES_PER_NANO = 1.25;
    private static final long REPORT_NANOS = 50_000_000;
    private static final long COMMIT_NANOS = 5_000_000;
    private static final int GATEWAY_COUNT = 4;

    final VirtualScheduler scheduler = new VirtualScheduler();
    final Random random;
    final Map<String, SimulatedWorker> workersById = new LinkedHashMap<>();
    final Map<String, SimulatedWorker> sessionsById = new LinkedHashMap<>();
    final List<SimulatedGateway> gateways = new ArrayList<>();
    final Set<String> unloadableDigests = new HashSet<>();
    final Set<String> unfetchableDigests = new HashSet<>();
    final Set<String> unfetchingWorkers = new HashSet<>();
    /** Each of their fetches times out. */
    final Set<String> stalledDiskWorkers = new HashSet<>();
    /** They fail every load. */
    final Set<String> faultyWorkers = new HashSet<>();

    final Set<String> failingDigests = new HashSet<>();
    /** Their models reject every request. */
    final Set<String> rejectingDigests = new HashSet<>();
    /** Their process starts, and then never becomes ready. */
    final Set<String> hangingDigests = new HashSet<>();

    final Map<String, ModelSignature> signaturesByDigest = new HashMap<>();
    /** Loads with another runtime or less memory fail. */
    Predicate<ModelPolicy> loadable = _ -> true;
    /** The share of the requests that every digest rejects. */
    double invalidRatio;

    final List<String> rejections = new ArrayList<>();
    final Map<String, Double> ratesByModel = new LinkedHashMap<>();
    private final Map<String, Long> serviceNanosByModel = new HashMap<>();
    private final Map<String, Set<String>> cachingWorkersByDigest = new LinkedHashMap<>();
    ReplicatedState state = ReplicatedState.parseState(ControllerState.newBuilder()
            .setFormatVersion(ReplicatedState.FORMAT_VERSION)
            .build());
    PolicySnapshot policy = PolicySnapshot.NONE;
    LeaderCore leader;
    Planner planner;
    long loadNanos = 3_050_000_000L;
    boolean storeDown;
    /** Whether those reports say that the gateways limit the attempts for lack of CPU time. */
    boolean cpuLimited;

    /** Whether the reports of {@link #ratesByModel} reach the leader. */
    boolean demandReported = true;
    /** Of the gateways that are added later. */
    boolean hedging = true;
    /** What a replica of each version does with a request. */
    Function<ReplicaVersion, SimulatedWorker.Behavior> behaviors = _ -> SimulatedWorker.Behavior.GOOD;

    /** Process starts per second that the workers' shared CPUs allow; they slow one another down. 0 is unlimited. */
    double startRate;

    /** Each worker has a spare process, and replaces it after 15 s. */
    boolean hasSpareProcesses;

    /** A worker's loads and requests take up to this many times as long as the fastest one's. */
    double maxSlowdown = 1;
    /** Requests take this many times as long on a worker that is loading a replica. */
    double loadingSlowdown = 1;
    /** A load takes this long for each byte, besides {@link #loadNanos}. */
    double loadNanosPerByte;

    /** The models in each worker's excerpt of the policy, besides those of its replicas; null for all. */
    @Nullable
    Set<String> excerptNames;

    int startingCount;
    int loadCount;
    /** The loads that found no artifact on disk. */
    int fetchingLoadCount;

    int prefetchCount;
    int evictionCount;
    /** The entries of all reports and replica tables that workers have sent. */
    int listedReplicaCount;

    Consumer<ControllerMessage> gatewayMessageListener = _ -> {};
    LongSupplier receiveLagNanos = () -> 0;
    LongSupplier queueDelayNanos = () -> 0;

    /** Runs each planning round. */
    Consumer<Runnable> roundRunner = Runnable::run;

    /** Runs the leader's handling of each message. */
    Consumer<Runnable> messageRunner = Runnable::run;

    /** The leader's clock is at least this value, so that a benchmark can let a round see its real duration. */
    LongSupplier minLeaderNanos = () -> Long.MIN_VALUE;

    /** Added to the leader's clock. Set it only together with {@link #replaceLeader}. */
    long leaderOffsetNanos;

    /** What the gateways name in their hello. With 0, the leader takes them for those of release 0.4.0. */
    int gatewaySchemaVersion;

    long term = 1;

    SimulatedPool(long seed) {
        random = new Random(seed);
        leader = createLeader();
        planner = leader.getPlanner();
        for (int index = 0; index < GATEWAY_COUNT; index++) {
            String gatewayId = "gateway-" + index;
            scheduler.schedule(
                    random.nextLong(REPORT_NANOS),
                    () -> scheduler.scheduleRepeating(REPORT_NANOS, () -> reportDemand(gatewayId)));
        }
    }

    static WorkerSpec createSpec(int slotCount, long memoryMebibytes, int maxModels) {
        return WorkerSpec.newBuilder()
                .setSlotCount(slotCount)
                .setMemoryBytes(memoryMebibytes << 20)
                .setMaxModels(maxModels)
                .setDistinguishesVersions(true)
                .setCacheBytes(4 * (memoryMebibytes << 20))
                .build();
    }

    /** Returns a model with the digest {@code name.0}, no standby replicas, no prefetching and a quota that never binds. */
    ModelPolicy.Builder createModel(
            String name,
            Priority priority,
            long memoryMebibytes,
            double serviceMillis,
            double reserveSlots,
            int reserveReplicas) {
        serviceNanosByModel.put(name, (long) (serviceMillis * 1e6));
        return ModelPolicy.newBuilder()
                .setName(name)
                .setPriority(priority)
                .addApproved(
                        ApprovedArtifact.newBuilder().setDigest(name + ".0").setSizeBytes(memoryMebibytes << 20))
                .setPrefetchDisabled(true)
                .setActiveDigest(name + ".0")
                .setMemoryBytes(memoryMebibytes << 20)
                .setQuotaRate(1e6)
                .setReserveSlots(reserveSlots)
                .setReserveReplicas(reserveReplicas)
                .setStandbyReplicas(0);
    }

    long getServiceNanos(String model) {
        return Objects.requireNonNull(serviceNanosByModel.get(model));
    }

    /** Returns the digests on the disk of the worker with that id. */
    List<String> listCachedDigests(String workerId) {
        return cachingWorkersByDigest.keySet().stream()
                .filter(digest -> getCachingWorkers(digest).contains(workerId))
                .toList();
    }

    Set<String> getCachingWorkers(String digest) {
        return cachingWorkersByDigest.computeIfAbsent(digest, unused -> new HashSet<>());
    }

    /** Adds gateways that route requests. The rates in {@link #ratesByModel} need none. */
    void addGateways(int count) {
        for (int index = 0; index < count; index++) {
            SimulatedGateway gateway = new SimulatedGateway(this, "router-" + gateways.size());
            gateways.add(gateway);
            connectGateway(gateway);
            updatePolicy(next -> next.addGateways(GatewayMember.newBuilder().setId(gateway.id)));
        }
    }

    private void connectGateway(SimulatedGateway gateway) {
        leader.onSessionOpened(NodeHello.newBuilder()
                .setNodeId(gateway.id)
                .setGateway(GatewaySpec.newBuilder().setPoolSchemaVersion(gatewaySchemaVersion))
                .build());
    }

    void addWorkers(int count, WorkerSpec spec) {
        for (int index = 0; index < count; index++) {
            startWorker("worker-" + workersById.size(), spec);
        }
    }

    void startWorker(String id, WorkerSpec spec) {
        SimulatedWorker worker = new SimulatedWorker(
                this, id, spec.toBuilder().setArtifactAddress(id).build());
        workersById.put(id, worker);
        worker.connect(random.nextLong(50_000_000));
    }

    void restartWorker(SimulatedWorker worker, double downSeconds) {
        worker.kill();
        scheduler.schedule((long) (downSeconds * 1e9), () -> startWorker(worker.id, worker.spec));
    }

    /** Starts a new term. The workers find its leader within {@code spreadSeconds}. */
    void replaceLeader(double spreadSeconds) {
        leader.close();
        term++;
        state = ReplicatedState.parseState(state.toMessage());
        leader = createLeader();
        planner = leader.getPlanner();
        gateways.forEach(this::connectGateway);
        workersById.values().forEach(worker -> worker.connect(random.nextLong((long) (spreadSeconds * 1e9))));
    }

    private LeaderCore createLeader() {
        Scheduler leaderScheduler = new Scheduler() {
            @Override
            public long getNanos() {
                return leaderOffsetNanos + Math.max(scheduler.getNanos(), minLeaderNanos.getAsLong());
            }

            @Override
            public Timer schedule(long delayNanos, Runnable task) {
                return scheduler.schedule(delayNanos, task);
            }
        };
        List<WorkerAddress> directory = workersById.keySet().stream()
                .map(id -> WorkerAddress.newBuilder().setWorkerId(id).build())
                .toList();
        return new LeaderCore(leaderScheduler, new Random(term), term, state.migratedPolicy(), directory, new Host());
    }

    private final class Host implements LeaderHost {
        @Override
        public void sendMessage(String nodeId, ControllerMessage message) {
            gateways.stream().filter(gateway -> gateway.id.equals(nodeId)).forEach(gateway -> {
                gatewayMessageListener.accept(message);
                gateway.receiveMessage(message);
            });
        }

        @Override
        public long getReceiveLagNanos() {
            return receiveLagNanos.getAsLong();
        }

        @Override
        public void sendAssignment(String workerId, Assignment assignment) {
            SimulatedWorker worker = sessionsById.get(workerId);
            if (worker != null) {
                worker.receiveAssignment(assignment);
            }
        }

        @Override
        public void closeSession(String nodeId) {
            sessionsById.remove(nodeId);
        }

        @Override
        public void commitWorkerChanges(WorkerDirectory changes) {}

        @Override
        public void commitRevision() {
            scheduler.schedule(COMMIT_NANOS, () -> updatePolicy(_ -> {}));
        }

        @Override
        public boolean hasUnmigratedRollouts() {
            return state.message().getRolloutsCount() > 0;
        }

        @Override
        public void commitRollouts(List<RolloutProposal> proposals, Runnable onEnded) {
            long proposingTerm = term;
            scheduler.schedule(COMMIT_NANOS, () -> {
                StateCommand.Builder command = state.createProgressCommand(proposals);
                if (command != null && term == proposingTerm) {
                    commitCommand(command);
                }
                onEnded.run();
            });
        }

        @Override
        public void runRound(Runnable round) {
            roundRunner.accept(round);
        }
    }

    void updatePolicy(Consumer<Policy.Builder> change) {
        updatePolicy("apply", change);
    }

    void updatePolicy(String summary, Consumer<Policy.Builder> change) {
        Policy.Builder next = policy.toPolicy().toBuilder().setRevision(policy.getRevision() + 1);
        change.accept(next);
        commitCommand(StateCommand.newBuilder()
                .setPolicyUpdate(new PolicySnapshot(next.build()).createUpdate(policy))
                .setHistory(HistoryEntry.newBuilder()
                        .setSummary(summary)
                        .addAllChanges(PoolDiff.describeChanges(policy.listModels(), next.getModelsList()))));
    }

    private void commitCommand(StateCommand.Builder command) {
        state = state.applyCommand(state.completeCommand(command).build());
        policy = state.policy();
        gateways.forEach(gateway -> gateway.router.applyPolicy(policy));
        sessionsById.values().forEach(worker -> worker.receivePolicy(policy));
        leader.applyPolicy(state.migratedPolicy());
    }

    void addModels(ModelPolicy.Builder... models) {
        updatePolicy(next -> Stream.of(models).forEach(next::addModels));
    }

    void updateModel(String name, UnaryOperator<ModelPolicy.Builder> change) {
        updatePolicy(next -> {
            for (int index = 0; index < next.getModelsCount(); index++) {
                if (next.getModels(index).getName().equals(name)) {
                    next.setModels(index, change.apply(next.getModels(index).toBuilder()));
                }
            }
        });
    }

    void startRollout(String name, String digest) {
        updateModel(
                name,
                model -> model.addApproved(
                                ApprovedArtifact.newBuilder().setDigest(digest).setSizeBytes(model.getMemoryBytes()))
                        .setPreviousDigest(model.getActiveDigest())
                        .setActiveDigest(digest));
    }

    void revokePrevious(String name) {
        updateModel(name, model -> {
            ApprovedArtifact active = ApprovedArtifact.newBuilder()
                    .setDigest(model.getActiveDigest())
                    .setSizeBytes(model.getMemoryBytes())
                    .build();
            return model.clearApproved().addApproved(active).clearPreviousDigest();
        });
    }

    /** Spreads {@code rate} over {@code models} by a Zipf distribution, in a new random order. */
    void setZipfRates(List<String> models, double rate, double exponent) {
        ratesByModel.putAll(drawZipfRates(models, rate, exponent));
    }

    Map<String, Double> drawZipfRates(List<String> models, double rate, double exponent) {
        Map<String, Double> rates = new LinkedHashMap<>();
        List<String> shuffled = new ArrayList<>(models);
        Collections.shuffle(shuffled, random);
        double total = LongStream.rangeClosed(1, models.size())
                .mapToDouble(rank -> Math.pow((double) rank, -exponent))
                .sum();
        for (int index = 0; index < shuffled.size(); index++) {
            rates.put(shuffled.get(index), rate * Math.pow(index + 1, -exponent) / total);
        }
        return rates;
    }

    private void reportDemand(String gatewayId) {
        DemandReport.Builder report = DemandReport.newBuilder().setIntervalNanos(REPORT_NANOS);
        ratesByModel.forEach((name, rate) -> {
            int count = drawPoisson(rate * REPORT_NANOS / 1e9 / GATEWAY_COUNT);
            ModelPolicy model = policy.findModel(name);
            if (count > 0 && model != null) {
                ModelDemand.Builder demand = ModelDemand.newBuilder()
                        .setModel(name)
                        .setOfferedCount(count)
                        .setCpuLimited(cpuLimited);
                if (model.getApprovedCount() > 1 || model.getRollout().hasStable() || invalidRatio > 0) {
                    addOutcomes(demand);
                }
                report.addModels(demand);
            }
        });
        if (demandReported) {
            messageRunner.accept(() -> planner.onDemandReport(gatewayId, report.build()));
        }
    }

    void deliverMessage(String nodeId, NodeMessage message) {
        if (DemandBackoffRule.needsBackoff(message, queueDelayNanos.getAsLong())) {
            new Host().sendMessage(nodeId, DemandBackoffRule.REQUEST);
        }
        messageRunner.accept(() -> leader.onMessage(nodeId, message));
    }

    private void addOutcomes(ModelDemand.Builder demand) {
        List<ReplicaStatus> ready = listReady(demand.getModel());
        for (int index = 0; index < demand.getOfferedCount() && !ready.isEmpty(); index++) {
            ReplicaStatus replica = ready.get(random.nextInt(ready.size()));
            String digest = replica.getDigest();
            int failureCount = failingDigests.contains(digest) ? 1 : 0;
            boolean malformed = invalidRatio > 0 && random.nextDouble() < invalidRatio;
            int invalidCount = rejectingDigests.contains(digest) || malformed ? 1 : 0;
            demand.addDigests(DigestOutcomes.newBuilder()
                    .setDigest(digest)
                    .setRuntime(replica.getRuntime())
                    .setMemoryBytes(replica.getMemoryBytes())
                    .setClientErrorCount(malformed ? 1 : 0)
                    .setResultCount(1 - failureCount - invalidCount)
                    .setInvalidCount(invalidCount)
                    .setModelFailureCount(failureCount));
        }
    }

    private int drawPoisson(double mean) {
        int count = 0;
        for (double sum = random.nextExponential(); sum < mean; sum += random.nextExponential()) {
            count++;
        }
        return count;
    }

    void advanceSeconds(double seconds) {
        scheduler.advanceBy((long) (seconds * 1e9));
    }

    /** Returns the seconds until {@code condition} holds; infinite if it does not within two minutes. */
    double advanceUntil(BooleanSupplier condition) {
        for (int step = 0; step < 2400; step++) {
            if (condition.getAsBoolean()) {
                return step * 0.05;
            }
            advanceSeconds(0.05);
        }
        return Double.POSITIVE_INFINITY;
    }

    double waitUntilSettled() {
        advanceSeconds(0.1);
        double seconds = advanceUntil(() -> planner.isSettled());
        if (Double.isInfinite(seconds)) {
            throw new AssertionError("the pool has not settled; its last events: "
                    + listEvents().reversed().stream().limit(12).toList());
        }
        return seconds;
    }

    List<PlacementEvent> listEvents() {
        EventLog log = planner.getEvents();
        return LongStream.rangeClosed(log.getFirstSequence(), log.getLastSequence())
                .mapToObj(log::getEvent)
                .toList();
    }

    /** Lists each worker's pinned replicas as name/MiB/reserved slots. */
    String formatLayout() {
        return workersById.values().stream()
                .map(worker -> worker.core.listReplicas().stream()
                        .filter(replica -> replica.getReplicaClass() == ReplicaClass.PINNED)
                        .map(replica -> "%s/%d/%.2f"
                                .formatted(
                                        replica.getDigest(),
                                        replica.getMemoryBytes() >> 20,
                                        replica.getExclusiveSlots() + replica.getReservedShare()))
                        .toList())
                .toList()
                .toString();
    }

    ModelView describeModel(String name) {
        return Objects.requireNonNull(planner.createInspector().findModel(name));
    }

    /** Returns the ready replicas on running workers, as the workers themselves see them. */
    List<ReplicaStatus> listReady(String model) {
        return workersById.values().stream()
                .flatMap(worker -> worker.listReady(model).stream())
                .toList();
    }

    long countReady(String model, String digest) {
        return listReady(model).stream()
                .filter(replica -> replica.getDigest().equals(digest))
                .count();
    }

    List<ReplicaStatus> listPinned(String model) {
        return listReady(model).stream()
                .filter(replica -> replica.getReplicaClass() == ReplicaClass.PINNED)
                .toList();
    }

    double sumReservedSlots(String model) {
        return listPinned(model).stream()
                .mapToDouble(replica -> replica.getExclusiveSlots() + replica.getReservedShare())
                .sum();
    }

    boolean isReserveSatisfied(String name) {
        ModelPolicy model = Objects.requireNonNull(policy.findModel(name));
        return listPinned(name).size() >= model.getReserveReplicas()
                && sumReservedSlots(name) >= model.getReserveSlots() - 1e-5;
    }

    /** Returns the running workers with a ready replica of {@code model}, in random order. */
    List<SimulatedWorker> listHolders(String model) {
        List<SimulatedWorker> holders = new ArrayList<>(workersById.values());
        holders.removeIf(worker -> worker.listReady(model).isEmpty());
        Collections.shuffle(holders, random);
        return holders;
    }

    /** Returns the shared slots of the running workers with a ready replica of {@code model}. */
    int countReachableSlots(String model) {
        return workersById.values().stream()
                .filter(worker -> !worker.listReady(model).isEmpty())
                .mapToInt(SimulatedWorker::getSharedSlots)
                .sum();
    }
}
