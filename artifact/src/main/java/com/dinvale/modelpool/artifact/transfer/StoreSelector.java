package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.artifact.store.StoreEndpoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which of the stores a worker uses: one that has not failed or been slow recently, and of those one in the worker's
 * zone. A store names its zone with each manifest. Confined to the transfer loop.
 */
final class StoreSelector {
    private static final long AVOIDANCE_NANOS = 30_000_000_000L;

    private final Scheduler scheduler;
    private final String workerZone;
    /** In random order, which spreads the workers over stores of equal rank. */
    private final List<Store> stores = new ArrayList<>();

    /** What the worker knows of one store. */
    final class Store {
        final StoreEndpoint endpoint;
        final IdleConnections idleConnections = new IdleConnections();
        /** Null until the store has sent a manifest. */
        @Nullable
        String zone;

        private long avoidedUntilNanos = scheduler.getNanos();

        private Store(StoreEndpoint endpoint) {
            this.endpoint = endpoint;
        }

        /** Returns whether the choice of this store waits for its zone. */
        boolean needsZone() {
            return zone == null && !workerZone.isEmpty() && stores.size() > 1;
        }

        /** Ranks the store below the others for a while. */
        void avoidStore() {
            avoidedUntilNanos = scheduler.getNanos() + AVOIDANCE_NANOS;
        }

        private int getZoneRank() {
            return workerZone.isEmpty() || workerZone.equals(zone) ? 0 : zone == null ? 1 : 2;
        }
    }

    StoreSelector(Scheduler scheduler, String workerZone, List<StoreEndpoint> endpoints) {
        this.scheduler = scheduler;
        this.workerZone = workerZone;
        endpoints.forEach(endpoint -> stores.add(new Store(endpoint)));
        Collections.shuffle(stores);
    }

    /** Returns the best store outside {@code excluded}, or null if there is none. */
    @Nullable
    Store findStore(Collection<Store> excluded) {
        long nowNanos = scheduler.getNanos();
        return stores.stream()
                .filter(store -> !excluded.contains(store))
                .min(Comparator.<Store>comparingLong(store -> Math.max(0, store.avoidedUntilNanos - nowNanos))
                        .thenComparingInt(Store::getZoneRank))
                .orElse(null);
    }

    /** Returns the best store outside {@code excluded}, or else the best of all. */
    Store selectStore(Collection<Store> excluded) {
        Store store = findStore(excluded);
        return store != null ? store : selectStore(List.of());
    }
}
