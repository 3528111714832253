package com.dinvale.modelpool.controller.admin;

import java.util.concurrent.CompletableFuture;

/** Collects the admin routes of one term. Any controller authenticates a call and forwards it to the leader. */
public interface AdminRoutes {
    /**
     * Adds a route, such as {@code addRoute("GET", "/v1/models/{name}", ...)}. {@code GET} needs a token for viewing,
     * and every other method one for changing. Those accept only the query parameters that {@code pattern} lists, as in
     * {@code /v1/gateways/{ids}?force}.
     */
    void addRoute(String method, String pattern, Handler handler);

    /** Adds a {@code GET} route whose cost grows with the cluster. Its calls are paced, and may share one reply. */
    void addLargeQuery(String pattern, Handler handler);

    /** Runs on the controller's event loop. */
    interface Handler {
        /**
         * Completes with the body of a 200 reply, which is serialized off the loop and must not change afterwards: a
         * {@code JsonNode}, or records (with their components in snake case), maps and lists. To refuse, throws or fails
         * with an {@link AdminException}, or an {@code InvalidInputException} for 400. Any other failure gives 503.
         */
        CompletableFuture<?> handleRequest(AdminRequest request);
    }
}
