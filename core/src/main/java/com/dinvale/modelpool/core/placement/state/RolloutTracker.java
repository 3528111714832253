package com.dinvale.modelpool.core.placement.state;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelRouting;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.core.rollout.RolloutProposal;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Proposes each rollout's next record from the model's replicas, and tells the gateways what follows from the committed one. */
public final class RolloutTracker {
    /** So many workers get a changed routing at once, for the gateways that do not reach the leader. */
    private static final int RELAY_COUNT = 3;

    private final ClusterState state;
    private final EventLog events;
    private final AssignmentQueue assignments;
    private final long term;
    private final Map<String, RolloutProposal> proposals = new LinkedHashMap<>();
    private final Map<String, ModelRouting> changedRoutings = new LinkedHashMap<>();
    private final Map<String, Long> messageNanosByGateway = new HashMap<>();
    private PolicySnapshot appliedPolicy = PolicySnapshot.NONE;
    private long lastSequence;
    private long reportDelayNanos;
    private long reportDelayExpiryNanos;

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

    /** Receives the interval of every report of demand. A gateway may double it for the next one. */
    public void recordReportInterval(long intervalNanos) {
        long delayNanos = 2 * (intervalNanos - PlacementThresholds.DEMAND.windowNanos());
        if (delayNanos >= getReportDelayNanos()) {
            reportDelayNanos = Math.min(delayNanos, PlacementThresholds.ROLLOUT.maxSoakNanos());
            reportDelayExpiryNanos = state.getNanos() + PlacementThresholds.ROLLOUT.maxSoakNanos();
        }
    }

    private long getReportDelayNanos() {
        return state.getNanos() - reportDelayExpiryNanos < 0 ? reportDelayNanos : 0;
    }

    /** Finds out, once in each round, whether a gateway may be serving without reporting to this leader. */
    public void checkGateways() {
        messageNanosByGateway
                .values()
                .removeIf(nanos -> state.getNanos() - nanos >= PlacementThresholds.LIVENESS.suspectNanos());
        List<GatewayMember> gateways = state.getPolicy().getSettings().getGatewaysList();
        // The share of a gateway is suspended only if it drains, or its peers do not hear it either.
        state.setDemandUnknown(gateways.stream()
                .anyMatch(gateway -> messageNanosByGateway.isEmpty()
                        || (!gateway.getQuotaSuspended() && !messageNanosByGateway.containsKey(gateway.getId()))));
    }

    /** Must follow each policy that the state has been given, with the models that it has changed. */
    public void applyPolicy(PolicySnapshot policy, List<ModelState> changedModels) {
        for (ModelState model : changedModels) {
            Stream.concat(Stream.of(model), Stream.ofNullable(state.findHeldCanary(model.getName())))
                    .forEach(this::logPhase);
            publishRouting(model);
        }
        if (appliedPolicy.getRevision() == 0) {
            // No gateway has a session yet, and each gets these with its own.
            changedRoutings.clear();
        }
        appliedPolicy = policy;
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

    /** Returns the routings for a gateway's new session: of the models with a choice of versions, or of {@code all}. */
    public List<ModelRouting> listRoutings(boolean all) {
        Stream<ModelState> models = all
                ? appliedPolicy.listModels().stream().map(state::describeModel)
                : state.getModels().stream()
                        .filter(model -> !model.isHeldCanary() && RolloutRecords.hasVersionChoice(model.getPolicy()));
        return models.map(model -> Objects.requireNonNullElseGet(
                        model.getHistory().findRouting(),
                        () -> RolloutRecords.createRouting(model.getPolicy())
                                .setTerm(term)
                                .setSequence(++lastSequence)
                                .build()))
                .map(routing -> routing.toBuilder()
                        .setPolicyRevision(appliedPolicy.getRevision())
                        .build())
                .toList();
    }

    public void updateRollout(ModelState model) {
        Rollout rollout = model.getRollout();
        if (rollout.hasEnded()) {
            return;
        }
        ModelState parent = Objects.requireNonNull(state.findModel(model.getName()));
        ModelPolicy policy = parent.getPolicy();
        RolloutRecord next = rollout.proposeRecord(observeReplicas(model, parent), policy, state.getNanos());
        if (!next.equals(model.getHistory().getRecord())
                && !RolloutRecords.replaceRecord(policy, next).equals(policy)) {
            proposals.put(model.getName(), new RolloutProposal(policy, next));
        }
        logPhase(model);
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
        boolean idle = !model.getDemand().wasRequestedWithin(PlacementThresholds.ROLLOUT.maxSoakNanos(), nowNanos);
        List<Replica> inService = state.selectReplicas(parent, Replica::isInService);
        boolean unloadable = inService.stream().noneMatch(Replica::isReady)
                && (parent.isFailingToLoad(nowNanos) || (inService.isEmpty() && lacksCapacity(parent, idle)));
        long pinnedCount = inService.stream()
                .filter(replica -> replica.isPinned() && replica.isServing())
                .count();
        List<Replica> stable = state.selectReplicas(
                model,
                replica -> replica.getVersion()
                        .equals(model.getHistory().getRecord().getStable()));
        return new Rollout.Observation(
                readyCounts,
                soakNanos,
                loading,
                idle,
                unloadable,
                (int) Math.max(0, parent.getReserveReplicas() - pinnedCount),
                !stable.isEmpty() && stable.stream().allMatch(Replica::isHaltStandby),
                getReportDelayNanos(),
                state.isDemandUnknown()
                        ? "a gateway does not report to the leader; see 'modelpool gateways'"
                        : describeMissingLink(model));
    }

    /** Without requests, the check of the signature can wait for capacity that the new version would need too. */
    private static boolean lacksCapacity(ModelState model, boolean idle) {
        ReplicaVersion stable = model.getRollout().getSafeVersion();
        boolean fitsWhereActiveFits =
                stable.getMemoryBytes() <= model.getPolicy().getMemoryBytes()
                        && stable.getRuntime().equals(model.getPolicy().getRuntime());
        return model.getPendingCause(Purpose.RESERVE) == PendingCause.NO_CAPACITY
                || (model.getPendingCause(Purpose.DEMAND) == PendingCause.NO_CAPACITY
                        && !(idle && fitsWhereActiveFits));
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
        String phase = rollout.formatPhase();
        String before = rollout.takeLoggedPhase();
        if (phase.equals(before)) {
            return;
        }
        model.markChanged(state.getNanos());
        boolean wasReplacing = before.equals("canary") || before.equals("rolling");
        boolean failed = rollout.getPhase() == Rollout.Phase.HALTED || rollout.isRollingBack();
        if (failed || (wasReplacing && rollout.getPhase() == Rollout.Phase.COMPLETE)) {
            model.retrySearches();
            model.getSlots().clearServiceTimes();
        }
        if (failed || (wasReplacing && rollout.getPhase() != Rollout.Phase.LOADING)) {
            events.addEvent(
                    PlacementEvent.Kind.ROLLOUT,
                    "",
                    model.getName(),
                    rollout.getVersion().getDigest(),
                    "",
                    phase,
                    rollout.getHaltReason());
        }
    }

    /** Follows the rules of a round, which find out whether the model's rollout is blocked. */
    public void updateRouting(ModelState model) {
        if (model.getRollout().isInCanaryStage()) {
            publishRouting(model);
        }
    }

    private void publishRouting(ModelState model) {
        ModelRouting previous = model.getHistory().findRouting();
        ModelRouting.Builder next =
                RolloutRecords.createRouting(model.getPolicy()).setTerm(term);
        if (model.getRollout().isInCanaryStage()
                && model.getPendingCause(Purpose.ROLLOUT) == PendingCause.NO_CAPACITY) {
            next.setStoppedDigest(model.getPolicy().getActiveDigest());
        }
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
}
