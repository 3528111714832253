package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelRouting;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.lang.ref.WeakReference;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The routes of the models that are in use at one gateway. A route is created at its model's first request, or its first
 * replica with a process of its own, so the other models of the policy cost nothing.
 */
final class RouteTable<P> {
    /** Up to this many routes, idle ones keep their measurements and counters. */
    static final int RETAINED_ROUTE_COUNT = 1024;

    /** From this many routes on, idle ones are dropped even if they were used recently. A route takes about 4.5 kB. */
    static final int MAX_IDLE_ROUTE_COUNT = 8192;

    /** With each new route, so many old ones are checked. At most a third of the routes are then idle. */
    private static final int CHECKS_PER_ROUTE = 3;

    private final ModelRoute.Shared<P> shared;

    /** The least recently checked one first. */
    private final SequencedMap<String, ModelRoute<P>> routes = new LinkedHashMap<>();

    private final Map<ModelSignature, WeakReference<ModelSignature>> signatures = new WeakHashMap<>();
    private final Consumer<String> listener;

    /** {@code listener} gets the name of each route that has been created, or dropped for idleness. */
    RouteTable(ModelRoute.Shared<P> shared, Consumer<String> listener) {
        this.listener = listener;
        this.shared = shared;
    }

    /** Returns null for a model that is not in use. */
    @Nullable
    ModelRoute<P> findRoute(String modelName) {
        return routes.get(modelName);
    }

    /** Creates the route if there is none. Returns null if the policy has no such model. */
    @Nullable
    ModelRoute<P> openRoute(String modelName) {
        ModelRoute<P> route = routes.get(modelName);
        if (route == null) {
            ModelPolicy model = shared.context().getPolicy().findModel(modelName);
            if (model == null) {
                return null;
            }
            dropIdleRoutes();
            route = new ModelRoute<>(shared, model);
            route.setPolicy(model);
            routes.put(model.getName(), route);
            listener.accept(model.getName());
        }
        route.markUsed();
        return route;
    }

    private void dropIdleRoutes() {
        for (int count = 0; count < CHECKS_PER_ROUTE && routes.size() >= RETAINED_ROUTE_COUNT; count++) {
            boolean full = routes.size() >= MAX_IDLE_ROUTE_COUNT;
            ModelRoute<P> route = routes.pollFirstEntry().getValue();
            boolean retained = route.isRecentlyUsed() && (!full || route.model.isCritical());
            if (retained
                    || !route.isIdle()
                    || !followsFromPolicy(route.model.getRoles().routing(), route.model.getPolicy())) {
                routes.put(route.model.name, route);
            } else {
                listener.accept(route.model.name);
            }
        }
    }

    /** A model that is not in use gets a route only if {@code routing} says more than its policy. */
    void applyRouting(ModelRouting routing) {
        ModelRoute<P> route = routes.get(routing.getModel());
        if (route == null) {
            ModelPolicy model = shared.context().getPolicy().findModel(routing.getModel());
            route = model == null || followsFromPolicy(routing, model) ? null : openRoute(model.getName());
        }
        if (route != null) {
            route.applyRouting(routing);
        }
    }

    private static boolean followsFromPolicy(ModelRouting routing, ModelPolicy model) {
        return RolloutRecords.createRouting(model)
                .setPolicyRevision(routing.getPolicyRevision())
                .setTerm(routing.getTerm())
                .setSequence(routing.getSequence())
                .build()
                .equals(routing);
    }

    /** Returns one instance for all equal signatures. The models of many customers have the same. */
    ModelSignature internSignature(ModelSignature signature) {
        ModelSignature known = signatures
                .computeIfAbsent(signature, _ -> new WeakReference<>(signature))
                .get();
        return known != null ? known : signature;
    }

    void removeRoute(String modelName) {
        routes.remove(modelName);
    }

    Collection<ModelRoute<P>> getRoutes() {
        return routes.values();
    }
}
