package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.BlockedModel;
import com.dinvale.modelpool.api.proto.BlockedModels;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's request path: admission, dispatch, hedging and the one terminal reply. Confined to the scheduler's thread.
 *
 * @param <P> payloads, which the router passes on without reading them
 */
public final class Router<P> {
    private static final int MAX_QUOTED_LENGTH = 128;
    static final int FAILOVER_PUSHBACK_MILLIS = 100;

    private final RoutingContext<P> context;
    private final PolicyRelay<P> relay;
    private final Map<String, ModelRoute<P>> routes = new LinkedHashMap<>();
    private final Set<WorkerConnection<P>> workers = new LinkedHashSet<>();
    private final List<ModelRoute<P>> blockedRoutes = new ArrayList<>();
    private boolean draining;

    public Router(Scheduler scheduler, RandomGenerator random, RouterHost<P> host, RoutingOptions options) {
        context = new RoutingContext<>(scheduler, random, host, options);
        relay = new PolicyRelay<>(context);
    }

    /** Starts admission, which may invoke callbacks of {@code caller}. Returns null if it has failed already. */
    public @Nullable CallHandle<P> startCall(InferenceCall<P> caller) {
        ModelRoute<P> route = routes.get(caller.getModelName());
        String digest = caller.getModelVersion().toLowerCase(Locale.ROOT);
        Failure failure = checkRequest(caller, route, digest);
        if (failure != null) {
            if (route != null) {
                route.statistics.recordFailure(failure.reason());
            }
            caller.onFailure(failure, CallTrace.NONE);
        } else if (route != null) {
            route.recordOffer(context.scheduler.getNanos());
            Call<P> call = new Call<>(route, caller, digest);
            call.acquireToken();
            return call.isFinished() ? null : call;
        }
        return null;
    }

    private @Nullable Failure checkRequest(InferenceCall<P> caller, @Nullable ModelRoute<P> route, String digest) {
        if (draining || !context.host.hasLease()) {
            Reason reason = draining ? Reason.DRAINING : Reason.POLICY_STALE;
            return new Failure(
                    reason,
                    reason + ": gateway '" + context.options.gatewayId() + "' cannot serve model "
                            + quote(caller.getModelName()) + ", because "
                            + (draining ? "it is shutting down" : "it holds no approval lease") + "; try another",
                    route == null ? "" : route.policy.getFallback(),
                    FAILOVER_PUSHBACK_MILLIS + context.random.nextInt(FAILOVER_PUSHBACK_MILLIS));
        }
        if (route == null) {
            return Failure.createInvalid(
                    Reason.UNKNOWN_MODEL, "model " + quote(caller.getModelName()) + " is not in the pool");
        }
        if (!digest.isEmpty() && context.policy.findApproval(route.name, digest) == null) {
            return Failure.createInvalid(
                    Reason.UNKNOWN_MODEL,
                    "model '" + route.name + "' has no version " + quote(caller.getModelVersion())
                            + "; a version is an approved digest, or empty for any");
        }
        return null;
    }

    private static String quote(String text) {
        return "'" + (text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text) + "'";
    }

    /** After this returns, no result comes from a digest that {@code policy} does not approve. */
    public void applyPolicy(PolicySnapshot policy) {
        Set<String> changedModels = findChangedApprovals(context.policy, policy);
        context.policy = policy;
        List<String> gatewayIds = policy.getPolicy().getGatewaysList().stream()
                .map(GatewayMember::getId)
                .sorted()
                .toList();
        int gatewayCount = Math.max(1, gatewayIds.size());
        int gatewayIndex = Math.max(0, gatewayIds.indexOf(context.options.gatewayId()));
        boolean gatewaysChanged = gatewayCount != context.gatewayCount || gatewayIndex != context.gatewayIndex;
        context.gatewayCount = gatewayCount;
        context.gatewayIndex = gatewayIndex;

        List<ModelRoute<P>> previousRoutes = List.copyOf(routes.values());
        routes.keySet().removeIf(name -> policy.findModel(name) == null);
        for (ModelPolicy model : policy.getPolicy().getModelsList()) {
            routes.computeIfAbsent(model.getName(), unused -> new ModelRoute<>(context, model))
                    .setPolicy(model, gatewaysChanged);
        }
        previousRoutes.forEach(ModelRoute::failUnservableCalls);
        for (WorkerConnection<P> worker : workers) {
            if (worker.listsAnyModel(changedModels)) {
                worker.updateReplicas();
            }
            relay.checkWorker(worker);
        }
    }

    /** Returns the models whose approved digests differ between {@code previous} and {@code next}. */
    private static Set<String> findChangedApprovals(PolicySnapshot previous, PolicySnapshot next) {
        PolicyUpdate difference = next.createUpdate(previous);
        Set<String> names = new HashSet<>(difference.getRemovedModelsList());
        for (ModelPolicy model : difference.getPolicy().getModelsList()) {
            ModelPolicy known = previous.findModel(model.getName());
            if (known == null || !known.getApprovedList().equals(model.getApprovedList())) {
                names.add(model.getName());
            }
        }
        return names;
    }

    /** Stops requests from waiting for the models in {@code blocked}, and lets them wait for all others. */
    public void applyBlockedModels(BlockedModels blocked) {
        blockedRoutes.forEach(route -> route.loads.setBlockCause(null));
        blockedRoutes.clear();
        for (BlockedModel model : blocked.getModelsList()) {
            ModelRoute<P> route = routes.get(model.getModel());
            if (route != null) {
                blockedRoutes.add(route);
                route.blockLoads(model.getCause());
            }
        }
    }

    public PolicySnapshot getPolicy() {
        return context.policy;
    }

    /** Registers a link that has just opened. Its owner passes the link's events to the result. */
    public WorkerConnection<P> connectWorker(String workerId, WorkerChannel<P> channel) {
        WorkerConnection<P> worker = new WorkerConnection<>(this, context, workerId, channel);
        workers.add(worker);
        context.workerCount = workers.size();
        return worker;
    }

    /** Whether a replica is routable; an empty {@code digest} stands for any approved one. */
    public boolean isModelReady(String modelName, String digest) {
        ModelRoute<P> route = routes.get(modelName);
        return route != null && route.hasReplica(digest);
    }

    /** Returns the signature that a replica reported; for an empty {@code digest}, preferably the active digest's. */
    public @Nullable ModelSignature findSignature(String modelName, String digest) {
        ModelRoute<P> route = routes.get(modelName);
        if (route == null) {
            return null;
        }
        ModelSignature signature = route.signatures.get(digest.isEmpty() ? route.policy.getActiveDigest() : digest);
        return signature != null || !digest.isEmpty()
                ? signature
                : route.signatures.values().stream().findFirst().orElse(null);
    }

    /** Refuses further requests with {@code DRAINING}; admitted ones go on. */
    public void startDrain() {
        draining = true;
    }

    public boolean isDraining() {
        return draining;
    }

    /** Returns the number of admitted requests that have no reply yet. */
    public int getActiveCallCount() {
        return context.activeCallCount;
    }

    /** Returns the number of workers whose replica table has arrived on an open link. */
    public int countConnectedWorkers() {
        return (int)
                workers.stream().filter(worker -> worker.getTable() != null).count();
    }

    public long getReplyTimeoutNanos() {
        return context.getReplyTimeoutNanos();
    }

    public List<ModelSummary> summarizeModels() {
        return routes.values().stream().map(ModelRoute::createSummary).toList();
    }

    /** Stops the periodic timers. */
    public void close() {
        context.demand.close();
        relay.close();
    }

    @Nullable
    ModelRoute<P> findRoute(String modelName) {
        return routes.get(modelName);
    }

    void onReplicaTable(WorkerConnection<P> worker) {
        relay.checkWorker(worker);
    }

    void onWorkerClosed(WorkerConnection<P> worker) {
        workers.remove(worker);
        context.workerCount = workers.size();
        relay.removeWorker(worker);
    }
}
