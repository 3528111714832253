package com.dinvale.modelpool.cli.artifact;

import com.dinvale.modelpool.artifact.StoreGrant;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Supplies grants for the bundled store from the leader, and renews them before they expire. Thread-safe. */
final class LeaderGrants implements Supplier<@Nullable String> {
    private final AdminClient client;
    private final StoreGrant.Access access;
    private @Nullable String grant;
    private long requestNanos;

    LeaderGrants(AdminClient client, StoreGrant.Access access) {
        this.client = client;
        this.access = access;
    }

    @Override
    public synchronized String get() {
        if (grant == null || System.nanoTime() - requestNanos > StoreGrant.LIFETIME.toNanos() / 3) {
            requestNanos = System.nanoTime();
            grant = client.sendRequest(access == StoreGrant.Access.WRITE ? "POST" : "GET", "/v1/store/grant", null)
                    .requireSuccess()
                    .path("grant")
                    .asString();
        }
        return grant;
    }
}
