package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.artifact.store.StoreGrant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Tells client commands where the store is, and exchanges their admin token for a grant of the bundled store. */
public final class StoreAccessRoutes {
    private final Map<String, String> location;
    private final Function<StoreGrant.Access, Optional<String>> grantIssuer;
    private final Executor executor;

    /** {@code grantIssuer} blocks, and runs on {@code executor}. */
    public StoreAccessRoutes(
            Map<String, String> location,
            Function<StoreGrant.Access, Optional<String>> grantIssuer,
            Executor executor) {
        this.location = location;
        this.grantIssuer = grantIssuer;
        this.executor = executor;
    }

    public void registerRoutes(AdminRoutes routes) {
        routes.addRoute("GET", "/v1/store", _ -> CompletableFuture.completedFuture(location));
        routes.addRoute("GET", "/v1/store/grant", _ -> issueGrant(StoreGrant.Access.READ));
        routes.addRoute("POST", "/v1/store/grant", _ -> issueGrant(StoreGrant.Access.WRITE));
    }

    private CompletableFuture<?> issueGrant(StoreGrant.Access access) {
        return CompletableFuture.supplyAsync(
                () -> Map.of(
                        "grant",
                        grantIssuer
                                .apply(access)
                                .orElseThrow(() -> new AdminException(
                                        409,
                                        "the store at " + location.get("url")
                                                + " does not accept the token in the leader's --admin-token-file"))),
                executor);
    }
}
