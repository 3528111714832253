package com.dinvale.modelpool.gateway;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.BlockedModels;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.core.quota.TokenCallback;

/** What a gateway learns from the leader and from other gateways. Confined to the gateway's event loop. */
public interface Coordination {
    PolicySnapshot getPolicy();

    /** Whether the approval lease is valid at this instant. */
    boolean hasLease();

    /** Whether this gateway hears no other node, or has just resumed from a pause. */
    default boolean isImpaired() {
        return false;
    }

    /** Takes one token of the model's pool-wide quota. Calls back once: during this call, or after borrowing. */
    void acquireToken(ModelPolicy model, boolean duplicate, TokenCallback callback);

    /** Sends {@code report} to the leader, or drops it if there is none. */
    void reportDemand(DemandReport report);

    /** Hands this gateway's quota shares to the others, because it admits nothing more. */
    void startDrain();

    /** Receives changes. A policy counts as applied when {@link #onPolicy} returns. */
    interface Listener {
        void onPolicy(PolicySnapshot policy);

        /** Entries may repeat workers that are already known. */
        void onWorkerDirectory(WorkerDirectory changes);

        default void onBlockedModels(BlockedModels blocked) {}

        /** Whether the gateway is ready. */
        boolean isReady();
    }
}
