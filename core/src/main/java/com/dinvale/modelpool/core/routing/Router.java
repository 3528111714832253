package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.pool.ModelVersions;
import com.dinvale.modelpool.api.proto.BlockedModel;
import com.dinvale.modelpool.api.proto.BlockedModels;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelRoutings;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.core.routing.admission.LoadTracker;
import com.dinvale.modelpool.core.routing.admission.Occupancy;
import com.dinvale.modelpool.core.routing.admission.Refusals;
import com.dinvale.modelpool.core.routing.overload.MachineLimiters;
import com.dinvale.modelpool.core.routing.state.ModelContext;
import com.dinvale.modelpool.core.routing.state.RoutingContext;
import com.dinvale.modelpool.core.tenant.TenantShares;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's request path: admission, dispatch, hedging and the one terminal reply. Confined to the scheduler's thread.
 *
 * @param <P> payloads, which the router passes on without reading them
 */
public final class Router<P> {
    /** What {@link #awaitSignature} returns if it has ended already. */
    public static final Runnable NO_WAIT = () -> {};

    private static final int MAX_QUOTED_LENGTH = 128;

    private final RoutingContext context;
    private final ModelRoute.Shared<P> shared;
    private final DemandReporter demand;
    private final RouteTable<P> routes;
    private final Set<WorkerConnection<P>> workers = new LinkedHashSet<>();
    private final List<ModelRoute<P>> blockedRoutes = new ArrayList<>();
    private boolean draining;

    public Router(Scheduler scheduler, RandomGenerator random, RouterHost<P> host, RoutingOptions options) {
        context = new RoutingContext(scheduler, random, options.gatewayId());
        demand = new DemandReporter(scheduler, host::reportDemand);
        shared = new ModelRoute.Shared<>(
                context,
                host,
                options.hedging(),
                demand,
                new LoadTracker(scheduler, null),
                new Occupancy(null),
                new MachineLimiters(context),
                new TenantShares(scheduler, host::sendTenantReports),
                this::startCall);
        routes = new RouteTable<>(shared, name -> workers.forEach(worker -> worker.onRouteChanged(name)));
    }

    /** Starts admission, which may invoke callbacks of {@code caller}. Returns null if it has failed already. */
    public @Nullable CallHandle<P> startCall(InferenceCall<P> caller) {
        ModelRoute<P> route = routes.openRoute(caller.getModelName());
        String digest =
                route == null ? "" : ModelVersions.resolveVersion(route.model.getPolicy(), caller.getModelVersion());
        Failure failure = checkRequest(caller, route, digest);
        if (failure != null) {
            if (route != null) {
                route.statistics.recordFailure(failure.reason());
            }
            caller.onFailure(failure, CallTrace.NONE);
        } else if (route != null && !digest.isEmpty() && route.isInactive(digest)) {
            caller.onFailure(route.refuseInactiveVersion(digest), CallTrace.NONE);
        } else if (route != null) {
            route.recordOffer();
            if (!digest.isEmpty() && digest.equals(route.model.getPolicy().getCanaryDigest())) {
                route.statistics.recordNamedCanary();
            }
            Call<P> call = new Call<>(route, caller, digest);
            return call.acquireToken() ? call : null;
        }
        return null;
    }

    /** Counts a request that a front end has refused by itself. */
    public void recordRefusal(String modelName, Caller caller, Reason reason) {
        ModelRoute<P> route = routes.openRoute(modelName);
        if (route != null) {
            route.rankRequest(caller).recordContention(reason == Reason.QUOTA_EXCEEDED);
            route.statistics.recordOffer();
            route.statistics.recordFailure(reason);
        }
    }

    private @Nullable Failure checkRequest(InferenceCall<P> caller, @Nullable ModelRoute<P> route, String digest) {
        boolean isolated = shared.host().isIsolated();
        // An admitted request goes on during a drain, and so do its calls.
        if ((draining && caller.getOrigin() == null)
                || isolated
                || !shared.host().hasLease()) {
            return Refusals.createFailover(
                    draining ? Reason.DRAINING : Reason.POLICY_STALE,
                    "gateway '" + context.gatewayId + "' cannot serve model " + quote(caller.getModelName())
                            + ", because "
                            + (draining
                                    ? "it is shutting down"
                                    : isolated ? "it is cut off from the other nodes" : "it holds no approval lease"),
                    route == null ? "" : route.model.getPolicy().getFallback(),
                    context.random);
        }
        if (route == null) {
            return Failure.createInvalid(
                    Reason.UNKNOWN_MODEL, "model " + quote(caller.getModelName()) + " is not in the pool");
        }
        if (!digest.isEmpty() && !route.model.isApproved(digest)) {
            return Failure.createInvalid(
                    Reason.UNKNOWN_MODEL,
                    "model '" + route.model.name + "' has no version " + quote(caller.getModelVersion()) + "; "
                            + ModelVersions.describeVersions(route.model.getPolicy()));
        }
        return null;
    }

    private static String quote(String text) {
        return "'" + (text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text) + "'";
    }

    /** After this returns, no result comes from a digest that {@code policy} does not approve. */
    public void applyPolicy(PolicySnapshot policy) {
        PolicySnapshot previous = context.getPolicy();
        boolean gatewaysChanged = context.setPolicy(policy);
        shared.tenants().applyPolicy(policy);
        Set<String> changedApprovalNames = new HashSet<>();
        List<ModelRoute<P>> removedRoutes = new ArrayList<>();
        List<ModelRoute<P>> changedRoutes = new ArrayList<>();
        for (String name : policy.compareModels(previous).listNames()) {
            ModelRoute<P> route = routes.findRoute(name);
            ModelPolicy model = route == null ? null : policy.findModel(name);
            if (route == null
                    || model == null
                    || !route.model.getPolicy().getApprovedList().equals(model.getApprovedList())) {
                changedApprovalNames.add(name);
            }
            if (route != null && model != null) {
                route.setPolicy(model);
                changedRoutes.add(route);
            } else if (route != null) {
                routes.removeRoute(name);
                removedRoutes.add(route);
            }
        }
        if (gatewaysChanged) {
            routes.getRoutes().forEach(ModelRoute::onGatewaysChanged);
        }
        removedRoutes.forEach(ModelRoute::failUnservableCalls);
        changedRoutes.forEach(ModelRoute::failUnservableCalls);
        workers.forEach(worker -> worker.onPolicy(changedApprovalNames));
        changedRoutes.forEach(ModelRoute::onRolesChanged);
    }

    /** Applies what the leader says about the versions that serve. */
    public void applyRoutings(ModelRoutings routings) {
        routings.getModelsList().forEach(routes::applyRouting);
        if (routings.getLinkedWorkersRequested()) {
            DemandReport.Builder report = DemandReport.newBuilder();
            workers.forEach(worker -> worker.addLinkedWorker(report));
            shared.host().reportDemand(report.build());
        }
    }

    /** Probes the idle links to workers now, and closes those without a reply. */
    public void checkIdleLinks() {
        workers.forEach(WorkerConnection::expediteIdleCheck);
    }

    /** The workers whose ids pass {@code workerFilter} have applied {@code revision}, so it is not relayed to them. */
    public void confirmRevision(long revision, Predicate<String> workerFilter) {
        workers.forEach(connection -> connection.confirmRevision(revision, workerFilter));
    }

    /** Stops requests from waiting for the models in {@code blocked}, and lets them wait for all others. */
    public void applyBlockedModels(BlockedModels blocked) {
        blockedRoutes.forEach(route -> route.blockLoads(null));
        blockedRoutes.clear();
        for (BlockedModel model : blocked.getModelsList()) {
            ModelRoute<P> route = routes.openRoute(model.getModel());
            if (route != null) {
                blockedRoutes.add(route);
                route.blockLoads(model.getCause());
            }
        }
    }

    /** The leader cannot keep up with the demand reports. */
    public void backOffDemandReports() {
        demand.requestBackoff();
    }

    public TenantShares getTenantShares() {
        return shared.tenants();
    }

    /** Any thread may call this. */
    public PolicySnapshot getPolicy() {
        return context.getPolicy();
    }

    /** Registers a link that has just opened. Its owner passes the link's events to the result. */
    public WorkerConnection<P> connectWorker(String workerId, WorkerChannel<P> channel) {
        return new WorkerConnection<>(workerId, channel, shared, routes, workers);
    }

    /** Whether a replica is routable; an empty {@code digest} stands for any approved one. */
    public boolean isModelReady(String modelName, String digest) {
        ModelRoute<P> route = openRouteIfLoaded(modelName);
        return route != null && route.replicas.hasReplica(digest);
    }

    /** Creates no route for a model without a replica, so that a scan of the pool's models retains no memory. */
    private @Nullable ModelRoute<P> openRouteIfLoaded(String modelName) {
        return routes.findRoute(modelName) != null || workers.stream().anyMatch(worker -> worker.listsModel(modelName))
                ? routes.openRoute(modelName)
                : null;
    }

    /** Returns the signature that a replica reported; for an empty {@code digest}, that of a version that serves. */
    public @Nullable ModelSignature findSignature(String modelName, String digest) {
        ModelRoute<P> route = openRouteIfLoaded(modelName);
        return route == null ? null : route.findSignature(digest);
    }

    /**
     * Has a replica loaded if {@link #findSignature} needs one. {@code onEnded} runs once, now or later. It gets null when
     * the signature is known or the version is not one that loads, and otherwise the reason why no replica came.
     * Returns the action that cancels the wait, after which {@code onEnded} does not run.
     */
    public Runnable awaitSignature(String modelName, String digest, Consumer<@Nullable Failure> onEnded) {
        ModelRoute<P> route = routes.openRoute(modelName);
        if (route == null) {
            onEnded.accept(null);
            return NO_WAIT;
        }
        return route.awaitSignature(digest, onEnded);
    }

    /** Refuses further requests with {@code DRAINING}; admitted ones go on. */
    public void startDrain() {
        draining = true;
    }

    /** Whether the approval lease is valid at this instant. */
    public boolean hasLease() {
        return shared.host().hasLease();
    }

    public boolean isImpaired() {
        return shared.host().isImpaired();
    }

    public boolean isDraining() {
        return draining;
    }

    /** Returns the number of admitted requests that have no reply yet. */
    public int getActiveCallCount() {
        return shared.occupancy().getCallCount();
    }

    /** Returns the number of workers whose replica table has arrived on an open link. */
    public int countConnectedWorkers() {
        return (int) workers.stream().filter(WorkerConnection::hasTable).count();
    }

    public long getReplyTimeoutNanos() {
        return context.getReplyTimeoutNanos();
    }

    /** Describes those of {@code modelNames} that are in use. */
    public List<ModelSummary> summarizeModels(List<String> modelNames) {
        return modelNames.stream()
                .map(routes::findRoute)
                .filter(Objects::nonNull)
                .map(ModelRoute::createSummary)
                .toList();
    }

    /** Describes a model that is not in use. Any thread may call this. */
    public ModelSummary summarizeUnusedModel(ModelPolicy model) {
        ModelStatistics statistics =
                new ModelStatistics(new ModelContext(context, model, () -> 0), () -> true, _ -> {});
        statistics.updateDigests();
        return new ModelSummary(model.getName(), statistics, 0, 0, 0, 0, 0, 1);
    }

    /** Stops the periodic timers. */
    public void close() {
        shared.demand().close();
        shared.tenants().close();
    }
}
