package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.BlockedModel;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelRouting;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.routing.admission.InputQuarantine;
import com.dinvale.modelpool.core.routing.admission.LoadTracker;
import com.dinvale.modelpool.core.routing.admission.Occupancy;
import com.dinvale.modelpool.core.routing.admission.Refusals;
import com.dinvale.modelpool.core.routing.admission.RetryBudget;
import com.dinvale.modelpool.core.routing.health.DigestProfile;
import com.dinvale.modelpool.core.routing.overload.CpuClaim;
import com.dinvale.modelpool.core.routing.overload.MachineLimiters;
import com.dinvale.modelpool.core.routing.selection.Replica;
import com.dinvale.modelpool.core.routing.selection.ReplicaSelector;
import com.dinvale.modelpool.core.routing.state.ModelContext;
import com.dinvale.modelpool.core.routing.state.RoutingContext;
import com.dinvale.modelpool.core.routing.state.VersionRoles;
import com.dinvale.modelpool.core.tenant.RequestRank;
import com.dinvale.modelpool.core.tenant.TenantShares;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The parts of routing for one model at one gateway, and the calls that wait for one of its replicas. */
final class ModelRoute<P> {
    final ModelContext model;
    final RouterHost<P> host;
    final Function<InferenceCall<P>, @Nullable CallHandle<P>> callStarter;
    final boolean hedging;
    final ModelStatistics statistics;
    final ReplicaSelector replicas;
    final CpuClaim claim;
    final TenantShares tenants;

    final Occupancy occupancy;
    final Refusals refusals;

    final RetryBudget retryBudget;
    final InputQuarantine quarantine;
    final Map<String, ModelSignature> signatures = new HashMap<>();

    private final Map<String, DigestProfile> profiles = new HashMap<>();
    private final Map<Replica, WorkerSession<P>> sessions = new HashMap<>();
    private final Set<Replica> ownProcessReplicas = new HashSet<>();
    private final SignatureWaits signatureWaits;
    private final LoadTracker poolLoads;
    private final CallQueue<P> servingQueue;
    private final Map<String, CallQueue<P>> queuesByDigest = new LinkedHashMap<>();
    private final Set<Call<P>> overrunningCalls = new HashSet<>();
    private final DemandReporter demand;

    /** The leader has been told that the model has no replica. That is repeated at most once between two reports. */
    private boolean announced;

    private long usedNanos;

    /** The calls that have not finished, including those that await a token. */
    int openCallCount;
    /** The digest of all serving versions; empty if they have several. */
    private String servingDigest = "";

    /** What all routes of one router share. {@code loads} and {@code occupancy} are the totals of all models. */
    record Shared<P>(
            RoutingContext context,
            RouterHost<P> host,
            boolean hedging,
            DemandReporter demand,
            LoadTracker loads,
            Occupancy occupancy,
            MachineLimiters machines,
            TenantShares tenants,
            Function<InferenceCall<P>, @Nullable CallHandle<P>> callStarter) {}

    ModelRoute(Shared<P> shared, ModelPolicy policy) {
        Scheduler scheduler = shared.context.scheduler;
        host = shared.host;
        tenants = shared.tenants;
        callStarter = shared.callStarter;
        demand = shared.demand;

        hedging = shared.hedging;
        signatureWaits = new SignatureWaits(scheduler);
        model = new ModelContext(shared.context, policy, this::countWaitingCalls);
        replicas = new ReplicaSelector(model);
        statistics = new ModelStatistics(model, replicas::hasAnsweringReplica, shared.demand::markActive);
        claim = new CpuClaim(model, tenants, this::dispatchWaitingCalls);
        poolLoads = shared.loads;
        occupancy = new Occupancy(shared.occupancy);
        refusals = new Refusals(model, host::isImpaired, host::isDegraded);
        servingQueue = new CallQueue<>(this, "", new LoadTracker(scheduler, poolLoads));
        retryBudget = new RetryBudget(scheduler.getNanos());
        quarantine = new InputQuarantine(scheduler);
    }

    void setPolicy(ModelPolicy next) {
        ModelPolicy previous = model.getPolicy();
        model.setPolicy(next);
        signatures.keySet().removeIf(digest -> !model.isApproved(digest));
        profiles.keySet().removeIf(digest -> !model.isApproved(digest));
        statistics.updateDigests();
        if (!next.getActiveDigest().equals(previous.getActiveDigest())) {
            quarantine.clear();
        }
        if (next.getPriority() != previous.getPriority()) {
            replicas.resetStrategies();
        }
        if (servingDigest.isEmpty() || !next.equals(previous)) {
            updateRoles();
        }
    }

    void markUsed() {
        usedNanos = model.gateway.scheduler.getNanos();
    }

    /** Whether only replicas in shared processes refer to this route. */
    boolean isIdle() {
        return ownProcessReplicas.isEmpty()
                && model.getInFlightCount() == 0
                && signatureWaits.isEmpty()
                && openCallCount == 0
                && !quarantine.hasSuspects()
                && !servingQueue.loads.isLoading()
                && queuesByDigest.values().stream().noneMatch(queue -> queue.loads.isLoading());
    }

    /** Whether the route may still know of a blocked or stalled load, which a new one would not. */
    boolean isRecentlyUsed() {
        return model.gateway.scheduler.getNanos() - usedNanos
                <= model.getPolicy().getDeadlineNanos() + THRESHOLDS.blockExpiryNanos();
    }

    void applyRouting(ModelRouting routing) {
        if (model.applyRouting(routing)) {
            updateRoles();
            onRolesChanged();
        }
    }

    /** Must follow a change of the model's policy or routing, once the replicas match it. */
    void onRolesChanged() {
        failCallsWithoutLoad();
        dispatchWaitingCalls();
    }

    void onGatewaysChanged() {
        replicas.resetStrategies();
    }

    private void updateRoles() {
        List<String> digests = model.getRoles().listServing().stream()
                .map(ReplicaVersion::getDigest)
                .distinct()
                .toList();
        servingDigest = digests.size() == 1 ? digests.getFirst() : "";
        replicas.updateRoles();
    }

    /** Requests that can go to the same replicas share a queue, and no others do. */
    CallQueue<P> getQueue(String digest) {
        return digest.isEmpty() || digest.equals(servingDigest)
                ? servingQueue
                : queuesByDigest.computeIfAbsent(
                        digest,
                        _ -> new CallQueue<>(this, digest, new LoadTracker(model.gateway.scheduler, poolLoads)));
    }

    /** Returns the trackers of the queues whose requests could go to a replica of {@code version}. */
    List<LoadTracker> listLoadTrackers(ReplicaVersion version) {
        CallQueue<P> named = getQueue(version.getDigest());
        boolean serving = model.getRoles().getRole(version) == VersionRoles.Role.SERVING;
        return Stream.of(servingQueue, named)
                .distinct()
                .filter(queue -> serving || !queue.equals(servingQueue))
                .map(queue -> queue.loads)
                .toList();
    }

    /** Takes the measurements of a replica that has just become ready as priors, and returns those of its peers. */
    DigestProfile recordReadyReplica(ReplicaStatus status) {
        DigestProfile profile = profiles.computeIfAbsent(status.getDigest(), _ -> new DigestProfile());
        profile.serviceTime.setPriorMean(status.getServiceNanos());
        model.serviceTime.setPriorMean(status.getServiceNanos());
        servingQueue.loads.recordLoadTime(status.getLoadNanos());
        getQueue(status.getDigest()).loads.recordLoadTime(status.getLoadNanos());
        if (status.hasSignature()) {
            signatures.put(status.getDigest(), status.getSignature());
        }
        return profile;
    }

    void addReplica(Replica replica, WorkerSession<P> session, boolean sharesProcess) {
        if (!sharesProcess) {
            ownProcessReplicas.add(replica);
        }
        announced = false;
        sessions.put(replica, session);
        replicas.addReplica(replica);
    }

    /** Must follow the calls that add and remove the replicas of one worker. */
    void onReplicasChanged() {
        dispatchWaitingCalls();
        signatureWaits.endWaits(replicas::hasReplica, null);
    }

    /** Returns the signature that a replica reported; for an empty {@code digest}, that of a version that serves. */
    @Nullable
    ModelSignature findSignature(String digest) {
        return signatures.get(digest.isEmpty() ? replicas.selectDescribedDigest() : digest);
    }

    /** See {@link Router#awaitSignature}. */
    Runnable awaitSignature(String digest, Consumer<@Nullable Failure> onEnded) {
        ModelPolicy policy = model.getPolicy();
        String block = servingQueue.loads.describeBlock(model.gateway.scheduler.getNanos());
        if (findSignature(digest) != null
                || replicas.hasReplica(digest)
                || policy.getActiveDigest().isEmpty()
                || (policy.hasMaxReplicas() && policy.getMaxReplicas() == 0)
                || (!digest.isEmpty() && model.getRoles().findLoadRefusalReason(digest) != null)) {
            onEnded.accept(null);
            return () -> {};
        }
        statistics.markActive();
        announceIfCold();
        if (block != null) {
            onEnded.accept(createSignatureRefusal(block));
            return () -> {};
        }
        return signatureWaits.addWait(
                digest,
                policy.getDeadlineNanos(),
                () -> createSignatureRefusal("its load has not finished yet"),
                onEnded);
    }

    private Failure createSignatureRefusal(String cause) {
        return refusals.createOverload(
                Reason.MODEL_LOADING, "has no replica to describe its tensors; " + cause, THRESHOLDS.recheckNanos());
    }

    void removeReplica(Replica replica) {
        replica.health.close();
        sessions.remove(replica);
        ownProcessReplicas.remove(replica);
        replicas.removeReplica(replica);
        if (!replicas.hasReplica(replica.digest)) {
            failCallsWithoutLoad();
            if (occupancy.getCallCount() > 0) {
                announceIfCold();
            }
        }
    }

    WorkerSession<P> getSession(Replica replica) {
        return Objects.requireNonNull(sessions.get(replica));
    }

    /** Returns whether {@code digest} is approved, but only an operator can give it a replica. */
    boolean isInactive(String digest) {
        return !digest.equals(model.getPolicy().getActiveDigest())
                && !digest.equals(model.getPolicy().getCanaryDigest())
                && !replicas.hasReplica(digest)
                && model.getRoles().findLoadRefusalReason(digest) != null;
    }

    /** The request takes no token and is no demand, because no replica that the leader may load could serve it. */
    Failure refuseInactiveVersion(String digest) {
        statistics.recordUnservableRequest();
        return refusals.createOverload(
                Reason.NO_CAPACITY,
                "has no replica of " + digest + "; " + model.getRoles().findLoadRefusalReason(digest),
                THRESHOLDS.recheckNanos());
    }

    /** Ends the waiting calls that no approved digest can serve. */
    void failUnservableCalls() {
        listWaitingCalls().forEach(this::failIfUnservable);
        queuesByDigest.keySet().removeIf(digest -> !model.isApproved(digest));
    }

    /** Ends the waiting calls that name a digest which has no replica, and will get none. */
    private void failCallsWithoutLoad() {
        for (Call<P> call : listWaitingCalls()) {
            String digest = call.criteria.digest;
            String refusalReason = digest.isEmpty() || replicas.hasReplica(digest)
                    ? null
                    : model.getRoles().findLoadRefusalReason(digest);
            if (refusalReason != null) {
                call.onLoadBlocked(
                        BlockedModel.Cause.NO_CAPACITY, "has no replica of " + digest + "; " + refusalReason);
            }
        }
    }

    private void failIfUnservable(Call<P> call) {
        if (!model.isApproved(
                call.criteria.digest.isEmpty() ? model.getPolicy().getActiveDigest() : call.criteria.digest)) {
            call.failWithFallback(Reason.DIGEST_REVOKED, "lost its approval while the request was in progress");
        }
    }

    /** Ends the calls that wait for a first replica, which for {@code cause} will not come in time; null lets them wait. */
    void blockLoads(BlockedModel.@Nullable Cause cause) {
        Stream.concat(Stream.of(servingQueue), queuesByDigest.values().stream())
                .forEach(queue -> queue.loads.setBlockCause(cause));
        if (cause != null && !replicas.hasReplica("")) {
            String block = String.valueOf(servingQueue.loads.describeBlock(model.gateway.scheduler.getNanos()));
            String detail = "has no ready replica; " + block;
            listWaitingCalls().stream()
                    .filter(call -> !replicas.hasReplica(call.criteria.digest))
                    .forEach(call -> call.onLoadBlocked(cause, detail));
            signatureWaits.endWaits(_ -> true, createSignatureRefusal(block));
        }
    }

    void recordOffer() {
        announced &= statistics.isActive();
        statistics.recordOffer();
        announceIfCold();
    }

    /** A model that needs a load is reported to the leader at once, and then with the periodic reports. */
    private void announceIfCold() {
        if (!announced && !replicas.hasReplica("") && !servingQueue.loads.isLoading()) {
            announced = true;
            demand.announceColdModel(model.name);
        }
    }

    RequestRank rankRequest(Caller caller) {
        return tenants.rankRequest(model.getPolicy(), model.getCostNanos(), caller);
    }

    void onCallAdmitted() {
        occupancy.addUsage(1, 0);
        retryBudget.recordAdmission(occupancy.getCallCount() + replicas.countSlots(""));
    }

    void onCallFinished(Call<P> call, int inputBytes) {
        occupancy.addUsage(-1, -inputBytes);
        call.queue.removeCall(call);
        if (!overrunningCalls.isEmpty()) {
            overrunningCalls.remove(call);
        }
    }

    /**
     * Whether {@code call}, which has run since {@code startNanos} and for far longer than usual, may go on. Such calls
     * may hold half of a critical model's slots, divided among the gateways, and more only if no other request is delayed.
     */
    boolean admitOverrun(Call<P> call, long startNanos) {
        overrunningCalls.add(call);
        int limit = Math.max(1, replicas.countSlots("") / 2 / model.gateway.getGatewayCount());
        return !model.isCritical()
                || overrunningCalls.size() <= limit
                || !call.queue.admission.isCongestedSince(startNanos);
    }

    void addWaitingCall(Call<P> call) {
        call.queue.addCall(call);
        failIfUnservable(call);
        statistics.markActive();
        call.queue.dispatchWaitingCalls();
    }

    void dispatchWaitingCalls() {
        servingQueue.dispatchWaitingCalls();
        if (!queuesByDigest.isEmpty()) {
            queuesByDigest.values().forEach(CallQueue::dispatchWaitingCalls);
        }
    }

    private int countWaitingCalls() {
        int count = servingQueue.countCalls() + signatureWaits.countWaits();
        for (CallQueue<P> queue : queuesByDigest.values()) {
            count += queue.countCalls();
        }
        return count;
    }

    private List<Call<P>> listWaitingCalls() {
        return Stream.concat(Stream.of(servingQueue), queuesByDigest.values().stream())
                .flatMap(queue -> queue.listCalls().stream())
                .toList();
    }

    ModelSummary createSummary() {
        int ejectedCount = replicas.getEjectedCount();
        return new ModelSummary(
                model.name,
                statistics,
                replicas.getRoutableCount() + ejectedCount,
                ejectedCount,
                occupancy.getCallCount(),
                countWaitingCalls(),
                servingQueue.admission.getConcurrencyLimit(),
                (int) Math.round(model.getMeanBatchSize()));
    }
}
