package com.dinvale.modelpool.controller.console;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.controller.admin.AdminException;
import com.dinvale.modelpool.controller.admin.AdminRequest;
import com.dinvale.modelpool.controller.admin.AdminRoutes;
import com.dinvale.modelpool.controller.console.PoolHistory.ModelTraffic;
import com.dinvale.modelpool.controller.console.PoolHistory.Ranking;
import com.dinvale.modelpool.controller.console.PoolHistory.TimeAxis;
import com.dinvale.modelpool.controller.placement.PlacementService;
import com.dinvale.modelpool.controller.service.LeaderContext;
import com.dinvale.modelpool.core.placement.ClusterInspector;
import com.dinvale.modelpool.core.placement.ClusterInspector.ReplicaView;
import com.dinvale.modelpool.core.placement.ModelView;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The admin routes for traffic and utilization. Whatever grows with the number of models runs on the history's thread. */
final class ConsoleRoutes {
    private static final int OVERVIEW_MODEL_COUNT = 12;
    private static final int DEFAULT_MODEL_LIMIT = 100;
    private static final int MAX_MODEL_REPLICAS = 200;
    private static final int MAX_DETAILED_WORKERS = 48;
    private static final int MAX_WORKER_REPLICAS = 24;

    /** Called on the event loop. */
    interface Source {
        List<WorkerUtilization> listWorkers();

        <T> CompletableFuture<T> readHistory(Function<PoolHistory, T> reader);
    }

    record ModelHistory(ModelTraffic model, List<TrafficPoint> points) {}

    record PoolTraffic(
            TimeAxis time,
            TrafficPoint recent,
            List<TrafficPoint> points,
            CapacitySeries.Point recentCapacity,
            Map<String, List<CapacitySeries.Point>> capacityByZone,
            int criticalCount,
            List<ModelHistory> criticalModels,
            Ranking problems) {}

    /** {@code problemDetails} has the {@code /v1/models} entry of each model in {@code traffic.problems}. */
    record Overview(
            String leader,
            long revision,
            int modelCount,
            Map<String, Integer> workersByState,
            PoolTraffic traffic,
            List<ModelView> problemDetails) {}

    record ModelPage(TimeAxis time, ModelTraffic model, List<TrafficPoint> points, List<ReplicaView> replicas) {}

    record Utilization(List<WorkerUtilization> workers, Map<String, List<ReplicaView>> replicasByWorker) {}

    private final LeaderContext context;
    private final PlacementService placement;
    private final Source source;
    private final Executor loop;

    ConsoleRoutes(LeaderContext context, PlacementService placement, Source source, Executor loop) {
        this.context = context;
        this.placement = placement;
        this.source = source;
        this.loop = loop;
    }

    void registerRoutes(AdminRoutes routes) {
        routes.addLargeQuery("/v1/overview", this::getOverview);
        routes.addLargeQuery("/v1/traffic", this::listTraffic);
        routes.addRoute("GET", "/v1/traffic/{name}", this::getModelPage);
        routes.addLargeQuery("/v1/utilization", request -> CompletableFuture.completedFuture(getUtilization(request)));
    }

    private CompletableFuture<Overview> getOverview(AdminRequest request) {
        Resolution resolution = parseResolution(request);
        PolicySnapshot policy = context.getPolicy();
        ClusterInspector.Summary summary = placement.getSummary();
        return source.readHistory(history -> readPoolTraffic(history, resolution, policy, summary))
                .thenApplyAsync(
                        traffic -> new Overview(
                                context.getLeaderId(),
                                policy.getRevision(),
                                policy.getModelCount(),
                                summary.workersByState(),
                                traffic,
                                traffic.problems().models().stream()
                                        .map(model ->
                                                placement.createInspector().findModel(model.name()))
                                        .filter(Objects::nonNull)
                                        .toList()),
                        loop);
    }

    private static PoolTraffic readPoolTraffic(
            PoolHistory history, Resolution resolution, PolicySnapshot policy, ClusterInspector.Summary summary) {
        Set<String> criticalNames = listCriticalNames(summary);
        Ranking critical = history.rankModels(criticalNames.stream(), OVERVIEW_MODEL_COUNT, policy, criticalNames);
        Stream<String> problemNames = Stream.concat(
                history.streamFailingModels(),
                summary.models().stream().filter(ConsoleRoutes::isDegraded).map(ModelView::name));
        return new PoolTraffic(
                history.createTimeAxis(resolution),
                history.createRecentPoolPoint(),
                history.listPoolPoints(resolution),
                history.sumRecentCapacity(),
                history.listCapacityByZone(resolution),
                critical.modelCount(),
                critical.models().stream()
                        .map(model -> new ModelHistory(model, history.listModelPoints(model.name(), resolution)))
                        .toList(),
                history.rankModels(problemNames.distinct(), OVERVIEW_MODEL_COUNT, policy, criticalNames));
    }

    private static boolean isDegraded(ModelView model) {
        return model.reserve().readyReplicas() < model.reserve().replicas()
                || model.rollout().blocked()
                || List.of("halted", "failed").contains(model.rollout().phase());
    }

    private static Set<String> listCriticalNames(ClusterInspector.Summary summary) {
        return summary.models().stream()
                .filter(model -> model.priority().equals("critical"))
                .map(ModelView::name)
                .collect(Collectors.toSet());
    }

    private CompletableFuture<Ranking> listTraffic(AdminRequest request) {
        PolicySnapshot policy = context.getPolicy();
        String search = request.parameters().getOrDefault("search", "");
        List<String> names = splitList(request.findParameter("names"));
        int limit = Math.clamp(request.getLong("limit", DEFAULT_MODEL_LIMIT), 0, Integer.MAX_VALUE);
        ClusterInspector.Summary summary = placement.getSummary();
        return source.readHistory(history -> history.rankModels(
                (names.isEmpty()
                                ? policy.listModelNames().stream()
                                : names.stream().distinct().filter(name -> policy.findModel(name) != null))
                        .filter(name -> name.contains(search)),
                limit,
                policy,
                listCriticalNames(summary)));
    }

    private CompletableFuture<ModelPage> getModelPage(AdminRequest request) {
        Resolution resolution = parseResolution(request);
        String name = request.getParameter("name");
        ModelPolicy model = context.getPolicy().findModel(name);
        if (model == null) {
            throw new AdminException(404, "the pool has no model named '" + name + "'");
        }
        List<ReplicaView> replicas = placement.createInspector().listReplicasOfModel(name, MAX_MODEL_REPLICAS);
        return source.readHistory(history -> new ModelPage(
                history.createTimeAxis(resolution),
                history.describeModel(model),
                history.listModelPoints(name, resolution),
                replicas));
    }

    private Utilization getUtilization(AdminRequest request) {
        List<String> ids = splitList(request.findParameter("replicas_of"));
        if (ids.size() > MAX_DETAILED_WORKERS) {
            throw new InvalidInputException("query parameter 'replicas_of' names " + ids.size()
                    + " workers; expected at most " + MAX_DETAILED_WORKERS);
        }
        Map<String, List<ReplicaView>> replicas = new LinkedHashMap<>();
        ids.forEach(id -> replicas.put(id, placement.createInspector().listReplicasOfWorker(id, MAX_WORKER_REPLICAS)));
        return new Utilization(source.listWorkers(), replicas);
    }

    private static Resolution parseResolution(AdminRequest request) {
        return Resolution.parseRange(request.getLong("range_seconds", 300));
    }

    private static List<String> splitList(@Nullable String text) {
        return text == null || text.isEmpty() ? List.of() : List.of(text.split(",", -1));
    }
}
