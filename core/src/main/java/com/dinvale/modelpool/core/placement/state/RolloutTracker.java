package com.dinvale.modelpool.core.placement.state;

import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelRouting;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import com.dinvale.modelpool.core.rollout.DigestHistory;
import com.dinvale.modelpool.core.rollout.InitialRecord;
import com.dinvale.modelpool.core.rollout.RolloutLedger;
import com.dinvale.modelpool.core.rollout.RolloutProposal;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Proposes each rollout's next record from the model's replicas, and derives the gateways' routing from the current one. */
public final class RolloutTracker {
    /** So many workers get a changed routing at once, for the gateways that do not reach the leader. */
    private static final int RELAY_COUNT = 3;

    private final ClusterState state;
    private final EventLog events;
    private final AssignmentQueue assignments;
    private final long term;
    private final Map<String, RolloutProposal> proposals = new LinkedHashMap<>();
    private final Map<String, ModelRouting> changedRoutings = new LinkedHashMap<>();
    /** The newest routings of earlier leaders, for the models without a current record. */
    private final Map<String, ModelRouting> inheritedRoutings = new HashMap<>();

    private RolloutLedger ledger = RolloutLedger.EMPTY;
    private final Map<String, Long> messageNanosByGateway = new HashMap<>();
    private boolean unreported;
    private long lastSequence;

    public RolloutTracker(ClusterState state, StateWriter writer, EventLog events, long term) {
        this.state = state;
        this.events = events;
        this.term = term;
        assignments = writer.getAssignments();
    }

    /** Receives every message of a gateway, heartbeats included. */
    public void recordGatewayMessage(String gatewayId) {
        messageNanosByGateway.put(gatewayId, state.getNanos());
    }

    /** Receives the routings that a gateway applies. */
    public void recordRoutings(List<ModelRouting> routings) {
        routings.stream()
                .filter(routing -> lacksCurrentRecord(routing.getModel()))
                .forEach(routing -> inheritedRoutings.merge(
                        routing.getModel(), routing, BinaryOperator.maxBy(RolloutRecords.ROUTING_ORDER)));
    }

    /** Returns whether a model has a choice of versions, and no record that is known to be current. */
    public boolean needsGatewayRoutings() {
        return state.getModels().stream()
                .anyMatch(model ->
                        RolloutRecords.hasVersionChoice(model.getPolicy()) && lacksCurrentRecord(model.getName()));
    }

    private boolean lacksCurrentRecord(String modelName) {
        RolloutRecord record = ledger.findRecord(modelName);
        return record == null || record.getPossiblyOutdated();
    }

    /** Finds out, once in each round, whether a gateway may be serving without reporting to this leader. */
    public void checkGateways() {
        messageNanosByGateway
                .values()
                .removeIf(nanos -> state.getNanos() - nanos >= PlacementThresholds.LIVENESS.suspectNanos());
        List<GatewayMember> gateways = state.getPolicy().getPolicy().getGatewaysList();
        // The share of a gateway is suspended only if it drains, or its peers do not hear it either.
        unreported = gateways.stream()
                .anyMatch(gateway -> messageNanosByGateway.isEmpty()
                        || (!gateway.getQuotaSuspended() && !messageNanosByGateway.containsKey(gateway.getId())));
    }

    /** Returns the result of the last {@link #checkGateways}. */
    public boolean hasUnreportedGateway() {
        return unreported;
    }

    /** Takes the committed records, which belong to the policy that the state has. */
    public void applyLedger(RolloutLedger next) {
        RolloutLedger previous = ledger;
        ledger = next;
        inheritedRoutings.keySet().removeIf(name -> state.findModel(name) == null || !lacksCurrentRecord(name));
        for (RolloutRecord record : next.listRecords()) {
            ModelState model = state.findModel(record.getModel());
            if (model != null && !record.equals(previous.findRecord(record.getModel()))) {
                applyRecord(model, record);
            }
        }
    }

    private void applyRecord(ModelState model, RolloutRecord record) {
        model.getHistory().setRecord(record);
        Stream.concat(Stream.of(model), Stream.ofNullable(state.findHeldCanary(model.getName())))
                .forEach(changed -> {
                    changed.markChanged(state.getNanos());
                    logPhase(changed);
                });
        if (!record.getPossiblyOutdated()) {
            publishRouting(model);
        }
    }

    /** Returns the proposals since the previous call. One that is not committed is made again. */
    public List<RolloutProposal> takeProposals() {
        List<RolloutProposal> taken = List.copyOf(proposals.values());
        proposals.clear();
        return taken;
    }

    /** Returns the routings that have changed since the previous call. */
    public List<ModelRouting> takeChangedRoutings() {
        List<ModelRouting> taken = List.copyOf(changedRoutings.values());
        changedRoutings.clear();
        return taken;
    }

    public List<ModelRouting> listRoutings() {
        return state.getModels().stream()
                .filter(model -> !model.isHeldCanary())
                .flatMap(model -> Stream.ofNullable(model.getHistory().findRouting()))
                .toList();
    }

    public void updateRollout(ModelState model) {
        Rollout rollout = model.getRollout();
        if (!lacksCurrentRecord(model.getName())
                && (proposeProvenVersions(model) || rollout.getPhase() == Rollout.Phase.COMPLETE)) {
            return;
        }
        ModelState parent = Objects.requireNonNull(state.findModel(model.getName()));
        ModelPolicy policy = parent.getPolicy();
        Rollout.Observation replicas = observeReplicas(model, parent);
        RolloutRecord committed = ledger.findRecord(model.getName());
        if (lacksCurrentRecord(model.getName())) {
            RolloutRecord initial = deriveRecord(parent, committed, replicas);
            // Only the workers can show that a rollout of an earlier release has completed.
            if (model.isHeldCanary()
                    || ((initial.hasFallback() || committed != null)
                            && state.getOccupancies().stream()
                                    .noneMatch(
                                            occupancy -> occupancy.getWorker().isAssignable()))) {
                return;
            }
            applyRecord(model, initial);
        }
        RolloutRecord current = model.getHistory().getRecord();
        RolloutRecord next =
                rollout.isVerifying() ? current : rollout.proposeRecord(replicas, policy, state.getNanos());
        if (!next.equals(committed)) {
            proposals.put(model.getName(), new RolloutProposal(policy, committed, next));
        }
        logPhase(model);
    }

    /** A version that served under the last routing of this rollout counts as having a ready replica. */
    private RolloutRecord deriveRecord(
            ModelState model, @Nullable RolloutRecord outdated, Rollout.Observation replicas) {
        ModelPolicy policy = model.getPolicy();
        ReplicaVersion active = model.getRollout().getVersion();
        Map<ReplicaVersion, Integer> readyCounts = new LinkedHashMap<>(replicas.readyCounts());
        ModelRouting routing = inheritedRoutings.getOrDefault(model.getName(), ModelRouting.getDefaultInstance());
        boolean stopped = !routing.getStoppedDigest().isEmpty()
                && routing.getStoppedDigest().equals(active.getDigest());
        if (stopped
                || routing.getCandidate().equals(active)
                || routing.getServingList().contains(active)) {
            routing.getServingList().stream()
                    .filter(version -> model.findArtifact(version.getDigest()) != null)
                    .forEach(version -> readyCounts.merge(version, 1, Math::max));
        }
        DigestHistory history = ledger.parseHistory(policy);
        RolloutRecord.Builder record = (outdated == null
                        ? InitialRecord.createRecord(policy, readyCounts, model.getCanaryCount(), history)
                        : InitialRecord.correctRecord(outdated, policy, readyCounts, model.getCanaryCount(), history))
                .toBuilder();
        if (stopped && record.hasFallback()) {
            record.getActiveBuilder().setResultRequired(true);
        }
        return record.build();
    }

    /** Returns whether a change of the proven versions has been proposed. The stage waits for that. */
    private boolean proposeProvenVersions(ModelState model) {
        RolloutRecord committed = ledger.findRecord(model.getName());
        if (model.isHeldCanary() || committed == null) {
            return false;
        }
        ProvenVersions proven = new ProvenVersions(model.getHistory(), model.getPolicy());
        RolloutRecord next = model.getRollout().isVerifying()
                ? proven.verifyNextVersion(isFallbackUnloadable(model))
                : proven.applyOutcomes();
        if (next.equals(committed)) {
            return false;
        }
        proposals.put(model.getName(), new RolloutProposal(model.getPolicy(), committed, next));
        return true;
    }

    /** A failed fetch says nothing about a version, nor does a lack of capacity that the active one would meet too. */
    private boolean isFallbackUnloadable(ModelState model) {
        PlacementEvent failure = model.findLastFailure();
        return (model.isFailingToLoad(state.getNanos())
                        && failure != null
                        && (!failure.cause().equals(EventLog.formatKeyword(ReplicaFailure.Kind.FETCH_FAILED))
                                || isEarlierArtifactLost(model)))
                || (lacksCapacity(model)
                        && (model.getMemoryBytes() > model.getPolicy().getMemoryBytes()
                                || !model.getRollout()
                                        .getSafeVersion()
                                        .getRuntime()
                                        .equals(model.getPolicy().getRuntime())));
    }

    /** The version that served would be on a disk. If no disk has the active one either, the store may only be starting. */
    private boolean isEarlierArtifactLost(ModelState model) {
        Rollout rollout = model.getRollout();
        return rollout.isOnTrial()
                && (!state.getArtifacts()
                                .getHolders(rollout.getVersion().getDigest())
                                .isEmpty()
                        || model.getBackoffs().hasMaxDelay(rollout.getSafeVersion()));
    }

    private static boolean lacksCapacity(ModelState model) {
        return Stream.of(Purpose.RESERVE, Purpose.DEMAND)
                .anyMatch(purpose -> model.getPendingCause(purpose) == PendingCause.NO_CAPACITY);
    }

    /** {@code parent} is the model itself, unless that is a held canary. */
    private Rollout.Observation observeReplicas(ModelState model, ModelState parent) {
        long nowNanos = state.getNanos();
        Map<ReplicaVersion, Integer> readyCounts = new LinkedHashMap<>();
        long soakNanos = -1;
        boolean loading = model.getPendingCause(Purpose.RESERVE) == PendingCause.DEFERRED
                || state.getLateWorkers().getTotals(model).slotCount() > 0;
        for (Replica replica : state.getReplicas(model)) {
            readyCounts.merge(replica.getVersion(), replica.isReady() ? 1 : 0, Integer::sum);
            if (replica.getVersion().equals(model.getRollout().getVersion())) {
                soakNanos = Math.max(soakNanos, replica.isServing() ? nowNanos - replica.getReadyNanos() : -1);
                loading |= replica.isPinned() && !replica.isReady();
            }
        }
        List<Replica> serving = state.selectReplicas(parent, Replica::isInService);
        boolean unavailable = serving.stream().noneMatch(Replica::isReady);
        // An outgoing version delays the trial until the fallback is ready, so it is not retained for an unloadable
        // one.
        boolean reserveMissing = unavailable
                && parent.getReserveReplicas() > 0
                && !(parent.getHistory().getRecord().hasFallback() && isFallbackUnloadable(parent));
        boolean unloadable =
                unavailable && (parent.isFailingToLoad(nowNanos) || (serving.isEmpty() && lacksCapacity(parent)));
        return new Rollout.Observation(
                readyCounts,
                soakNanos,
                loading,
                !model.getDemand().wasRequestedWithin(PlacementThresholds.ROLLOUT.maxSoakNanos(), nowNanos),
                unloadable,
                reserveMissing,
                unreported
                        ? "a gateway does not report to the leader; see 'modelpool gateways'"
                        : describeMissingLink(model));
    }

    /** Names a gateway whose requests cannot reach the new version; empty if there is none. */
    private String describeMissingLink(ModelState model) {
        List<Replica> ready = state.selectReplicas(model, replica -> replica.isReady() && !replica.isOutdated());
        return ready.stream()
                .limit(1)
                .flatMap(replica -> replica.getWorker().getCutOffGateways().stream())
                .filter(id -> model.getDemand().isRequestedAt(id, state.getNanos())
                        && !state.isGatewayIsolated(id)
                        && ready.stream()
                                .noneMatch(replica -> replica.getWorker().isReachableFrom(id)))
                .map(id -> id + " has requests, but no link to a worker with the new version")
                .findFirst()
                .orElse("");
    }

    private void logPhase(ModelState model) {
        Rollout rollout = model.getRollout();
        Rollout.Phase phase = rollout.getPhase();
        Rollout.Phase before = rollout.takeLoggedPhase();
        if (phase == before) {
            return;
        }
        model.markChanged(state.getNanos());
        boolean wasReplacing = before == Rollout.Phase.CANARY || before == Rollout.Phase.ROLLING;
        if (phase == Rollout.Phase.HALTED || (wasReplacing && phase == Rollout.Phase.COMPLETE)) {
            model.retrySearches();
            model.getSlots().clearServiceTimes();
        }
        if (phase == Rollout.Phase.HALTED || (wasReplacing && phase != Rollout.Phase.LOADING)) {
            events.addEvent(
                    PlacementEvent.Kind.ROLLOUT,
                    "",
                    model.getName(),
                    rollout.getVersion().getDigest(),
                    "",
                    EventLog.formatKeyword(phase),
                    rollout.getHaltReason());
        }
    }

    /** Follows the rules of a round, which find out whether the model's rollout is blocked. */
    public void updateRouting(ModelState model) {
        if (model.getRollout().isOnTrial() && model.getHistory().findRouting() != null) {
            publishRouting(model);
        }
    }

    private void publishRouting(ModelState model) {
        ModelRouting previous = model.getHistory().findRouting();
        ModelRouting.Builder next = createRouting(model);
        if (previous != null
                && next.setSequence(previous.getSequence())
                        .setPolicyRevision(previous.getPolicyRevision())
                        .build()
                        .equals(previous)) {
            return;
        }
        if (previous != null && !next.getServingList().containsAll(previous.getServingList())) {
            state.getLateWorkers().removeModel(model.getName());
        }
        ModelRouting routing = next.setSequence(++lastSequence)
                .setPolicyRevision(state.getPolicy().getRevision())
                .build();
        model.getHistory().setRouting(routing);
        changedRoutings.put(model.getName(), routing);
        if (model.findRelayedRouting() != null) {
            state
                    .selectReplicas(
                            model,
                            replica -> replica.isReady()
                                    && replica.isInService()
                                    && replica.getWorker().isAssignable())
                    .stream()
                    .sorted(Comparator.comparing(Replica::isOutdated))
                    .limit(RELAY_COUNT)
                    .forEach(assignments::addReplica);
        }
    }

    private ModelRouting.Builder createRouting(ModelState model) {
        RolloutRecord record = model.getHistory().getRecord();
        ReplicaVersion active = record.getActive().getVersion();
        Stage stage = record.getActive().getStage();
        ModelRouting.Builder routing =
                ModelRouting.newBuilder().setModel(model.getName()).setTerm(term);
        if (model.getRollout().isVerifying()) {
            return routing.setSuspended(true);
        }
        routing.addAllServing(model.getHistory().getServingVersions());
        if (record.hasFallback() && (stage == Stage.TRIAL || model.getRollout().isServing(active))) {
            routing.setCandidate(active);
        }
        if (record.getCanary().getStage() == Stage.TRIAL) {
            routing.setCanary(record.getCanary().getVersion());
        }
        if (stage == Stage.HALTED
                || (model.getRollout().isOnTrial()
                        && model.getPendingCause(Purpose.ROLLOUT) == PendingCause.NO_CAPACITY)) {
            routing.setStoppedDigest(active.getDigest());
        }
        return routing;
    }
}
