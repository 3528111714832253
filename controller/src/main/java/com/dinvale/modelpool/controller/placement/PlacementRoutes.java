package com.dinvale.modelpool.controller.placement;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.controller.admin.AdminException;
import com.dinvale.modelpool.controller.admin.AdminRequest;
import com.dinvale.modelpool.controller.admin.AdminRoutes;
import com.dinvale.modelpool.controller.admin.ArrivalOrder;
import com.dinvale.modelpool.controller.admin.Page;
import com.dinvale.modelpool.controller.admin.StateWriter;
import com.dinvale.modelpool.controller.service.LeaderContext;
import com.dinvale.modelpool.core.leader.LeaderCore;
import com.dinvale.modelpool.core.placement.ClusterInspector;
import com.dinvale.modelpool.core.placement.ClusterInspector.WorkerView;
import com.dinvale.modelpool.core.placement.ModelView;
import com.dinvale.modelpool.core.placement.Planner;
import com.dinvale.modelpool.core.placement.ZoneRisk;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The admin routes for status, models, events and workers. */
final class PlacementRoutes {
    /** Those that need attention first, then critical ones, then the busiest. */
    private static final Comparator<ModelView> MOST_NOTABLE_FIRST = Comparator.comparing(
                    (ModelView model) -> !needsAttention(model))
            .thenComparing(model -> !model.priority().equals("critical"))
            .thenComparingDouble(model -> -model.traffic().offeredRate())
            .thenComparing(ModelView::name);

    private final LeaderContext context;
    private final StateWriter writer;
    private final Planner planner;
    private final LeaderCore core;
    private final Executor loop;
    private final ArrivalOrder cordonArrivals;

    record StatusView(
            long revision,
            String leader,
            boolean settled,
            List<String> failingModels,
            @Nullable String gatewayWaitCause,
            List<ZoneRisk> zoneRisks,
            ClusterInspector.PrefetchView prefetch,
            Iterator<ObjectNode> workers) {}

    record CordonReply(long revision, List<String> workers) {}

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record ModelsView(
            int modelCount,
            Iterator<ModelView> models,
            @Nullable String next) {}

    PlacementRoutes(LeaderContext context, StateWriter writer, LeaderCore core) {
        loop = context.getLoop();
        this.writer = writer;
        this.context = context;
        this.core = core;
        planner = core.getPlanner();
        cordonArrivals = new ArrivalOrder(writer.getState(), System.nanoTime());
    }

    void registerRoutes(AdminRoutes routes) {
        routes.addLargeQuery("/v1/status", request -> CompletableFuture.completedFuture(getStatus(request)));
        routes.addLargeQuery("/v1/models", this::listModels);
        addQuery(routes, "/v1/models/{name}", request -> describeModel(request.getParameter("name")));
        addQuery(
                routes,
                "/v1/events",
                request -> EventQuery.queryEvents(planner.getEvents(), context.getTerm(), getOrigin(), request));
        addQuery(routes, "/v1/workers/{id}", request -> describeWorker(request.getParameter("id")));
        routes.addRoute("POST", "/v1/models/{name}/load", this::requestReplica);
        routes.addRoute("POST", "/v1/workers/{id}/drain", this::drainWorker);
        routes.addRoute("POST", "/v1/workers/{id}/uncordon", this::uncordonWorker);
        routes.addRoute("POST", "/v1/zones/{zone}/drain", this::drainZone);
        routes.addRoute("POST", "/v1/zones/{zone}/uncordon", this::uncordonZone);
        routes.addRoute("DELETE", "/v1/workers/{id}", this::removeWorker);
    }

    private static void addQuery(AdminRoutes routes, String pattern, Function<AdminRequest, Object> query) {
        routes.addRoute("GET", pattern, request -> CompletableFuture.completedFuture(query.apply(request)));
    }

    private Instant getOrigin() {
        return Instant.now().minusNanos(context.getScheduler().getNanos());
    }

    /** Only copies the planner's state; the JSON of each worker is created as it is written, off the loop. */
    private StatusView getStatus(AdminRequest request) {
        boolean withReplicas = !request.hasFlag("omit_replicas");
        List<WorkerView> workers = planner.createInspector().listWorkers();
        List<String> failingModels = planner.getWorkers().getImpairments().listFailingModels();
        return new StatusView(
                context.getPolicy().getRevision(),
                context.getLeaderId(),
                planner.isSettled() && failingModels.isEmpty(),
                failingModels.stream().filter(request.author()::mayAccess).toList(),
                context.findGatewayWaitCause().orElse(null),
                planner.createInspector().listZoneRisks().stream()
                        .filter(risk -> request.author().mayAccess(risk.model()))
                        .toList(),
                planner.createInspector().describePrefetches(),
                workers.stream()
                        .map(worker ->
                                PlacementJson.createWorker(worker, withReplicas ? request.author()::mayAccess : null))
                        .iterator());
    }

    /** With {@code notable}, the models in use compete with one page of the others, so the idle ones are not all described. */
    private CompletableFuture<ModelsView> listModels(AdminRequest request) {
        PolicySnapshot policy = context.getPolicy();
        boolean notable = request.findParameter("notable") != null;
        int limit = Math.clamp(request.getLong("notable", Page.MAX_LIMIT), 0, Page.MAX_LIMIT);
        CompletableFuture<Integer> modelCount = request.author().isScoped()
                ? CompletableFuture.supplyAsync(
                        () -> policy.listModelNamePage(request.author()::mayAccess, Integer.MAX_VALUE)
                                .size(),
                        Thread::startVirtualThread)
                : CompletableFuture.completedFuture(policy.getModelCount());
        return CompletableFuture.supplyAsync(
                        () -> Page.selectPage(request, Math.max(1, limit), policy::listModelNamePage, name -> name),
                        Thread::startVirtualThread)
                .thenCombineAsync(
                        modelCount,
                        (page, count) -> {
                            ClusterInspector inspector = planner.createInspector();
                            Stream<ModelView> models = notable
                                    ? inspector
                                            .listModels(Stream.concat(
                                                            inspector
                                                                    .streamNotableNames()
                                                                    .filter(request.author()::mayAccess),
                                                            page.entries().stream())
                                                    .distinct())
                                            .stream()
                                            .sorted(MOST_NOTABLE_FIRST)
                                            .limit(limit)
                                    : inspector.listModels(page.entries().stream()).stream();
                            return new ModelsView(count, models.iterator(), notable ? null : page.next());
                        },
                        loop);
    }

    private static boolean needsAttention(ModelView model) {
        return !model.limit().equals("none")
                || !List.of("complete", "unloaded").contains(model.rollout().phase())
                || model.canary() != null
                || model.reserve().readyReplicas() < model.reserve().replicas();
    }

    private ModelView describeModel(String name) {
        ModelView model = planner.createInspector().findModel(name);
        if (model == null) {
            throw new AdminException(404, "the pool has no model named '" + name + "'");
        }
        return model;
    }

    private CompletableFuture<?> requestReplica(AdminRequest request) {
        ModelView model = describeModel(request.getParameter("name"));
        planner.requestReplica(model.name());
        return CompletableFuture.completedFuture(model);
    }

    private ObjectNode describeWorker(String id) {
        return PlacementJson.createWorker(getWorker(id), _ -> true)
                .put("vacated", planner.createInspector().isVacated(id));
    }

    private WorkerView getWorker(String id) {
        WorkerView worker = planner.createInspector().findWorker(id);
        if (worker == null) {
            requireDiscovered();
            throw new AdminException(404, "the leader knows no worker with id '" + id + "'");
        }
        return worker;
    }

    private void requireDiscovered() {
        if (planner.isDiscovering()) {
            throw new AdminException(
                    503, "the leader is new and still waits for its workers; try again in a few seconds");
        }
    }

    private CompletableFuture<?> drainWorker(AdminRequest request) {
        String id = getWorker(request.getParameter("id")).id();
        requireDiscovered();
        return addCordons(request, id, List.of(id));
    }

    private CompletableFuture<?> drainZone(AdminRequest request) {
        String zone = request.getParameter("zone");
        return addCordons(request, "zone " + zone, listWorkerIds(zone));
    }

    private CompletableFuture<?> uncordonZone(AdminRequest request) {
        String zone = request.getParameter("zone");
        return removeCordons(request, "uncordon zone " + zone, listWorkerIds(zone));
    }

    private List<String> listWorkerIds(String zone) {
        requireDiscovered();
        List<String> ids = planner.createInspector().listWorkers().stream()
                .filter(worker -> worker.spec().getZone().equals(zone))
                .map(WorkerView::id)
                .toList();
        if (ids.isEmpty()) {
            throw new AdminException(404, "the leader knows no worker in zone '" + zone + "'");
        }
        return ids;
    }

    /** The check runs inside the serialized change, so that concurrent drains cannot count on the same free capacity. */
    private CompletableFuture<?> addCordons(AdminRequest request, String subject, List<String> ids) {
        return writer.changePolicy(request.author(), "drain " + subject, policy -> {
                    Set<String> cordoned = new LinkedHashSet<>(policy.getCordonedWorkersList());
                    cordonArrivals.acceptRequest(ids, request.arrivalNanos(), !cordoned.containsAll(ids));
                    if (!cordoned.addAll(ids)) {
                        return policy;
                    }
                    String brokenReserve = planner.createInspector().findBrokenReserve(cordoned);
                    if (brokenReserve != null) {
                        throw new AdminException(
                                409, "draining " + subject + " would break a reserve: " + brokenReserve);
                    }
                    return replaceCordons(policy, cordoned);
                })
                .thenApply(revision -> new CordonReply(revision, ids));
    }

    private static Policy replaceCordons(Policy policy, Set<String> cordoned) {
        return policy.toBuilder()
                .clearCordonedWorkers()
                .addAllCordonedWorkers(cordoned)
                .build();
    }

    private CompletableFuture<?> uncordonWorker(AdminRequest request) {
        String id = request.getParameter("id");
        requireKnown(id);
        return removeCordons(request, "uncordon " + id, List.of(id));
    }

    private CompletableFuture<?> removeWorker(AdminRequest request) {
        String id = request.getParameter("id");
        requireKnown(id);
        WorkerView worker = planner.createInspector().findWorker(id);
        if (worker != null && worker.live()) {
            throw new AdminException(409, "worker " + id + " is live; drain and stop it first");
        }
        core.removeWorker(id);
        return removeCordons(request, "remove worker " + id, List.of(id));
    }

    /** A cordon outlives the leader that knew its worker. */
    private void requireKnown(String id) {
        if (!context.getPolicy().getSettings().getCordonedWorkersList().contains(id)) {
            getWorker(id);
        }
    }

    private CompletableFuture<?> removeCordons(AdminRequest request, String summary, List<String> ids) {
        return writer.changePolicy(request.author(), summary, policy -> {
                    Set<String> cordoned = new LinkedHashSet<>(policy.getCordonedWorkersList());
                    boolean changes = cordoned.removeAll(Set.copyOf(ids));
                    cordonArrivals.acceptRequest(ids, request.arrivalNanos(), changes);
                    return changes ? replaceCordons(policy, cordoned) : policy;
                })
                .thenApply(revision -> new CordonReply(revision, ids));
    }
}
