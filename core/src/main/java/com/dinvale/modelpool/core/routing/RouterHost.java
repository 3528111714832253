package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.TenantReport;
import com.dinvale.modelpool.core.WorkerClockListener;
import com.dinvale.modelpool.core.quota.TokenCallback;
import java.util.List;

/** What a {@link Router} needs from the gateway around it. */
public interface RouterHost<P> extends PayloadHost<P> {
    /** Whether the approval lease is valid at this instant. */
    boolean hasLease();

    /** Whether this gateway is cut off, or is recovering from that or from a pause, so that another may serve better. */
    default boolean isImpaired() {
        return false;
    }

    /** Whether this gateway has just lost the leader, its peers and its workers, so that its lease is about to end. */
    default boolean isIsolated() {
        return false;
    }

    /** Whether failures should say that another gateway may serve the request. Holds whenever {@link #isImpaired} does. */
    default boolean isDegraded() {
        return isImpaired();
    }

    default void onWorkerMessage() {}

    /**
     * Returns the receiver of the worker's clock in each message of a new link. {@code onRoutable} runs, now or later, once
     * that clock can show that the lease has ended.
     */
    default WorkerClockListener createClockListener(String workerId, long startNanos, Runnable onRoutable) {
        onRoutable.run();
        return (_, _) -> false;
    }

    /** A replica on {@code workerId} has just become suspect. */
    default void onWorkerSuspected(String workerId) {}

    /** Takes one token of the model's quota and tells {@code callback} the outcome once: now or later. A {@code duplicate} gets only a spare token. */
    void acquireToken(ModelPolicy model, boolean duplicate, TokenCallback callback);

    /** An attempt for {@code caller} has ended, after holding slots for {@code slotNanos} in all. */
    default void recordSlotTime(Caller caller, String modelName, long slotNanos) {}

    /** Sends {@code reports} to every other gateway. */
    default void sendTenantReports(List<TenantReport> reports) {}

    void reportDemand(DemandReport report);

    /** A link to a worker has opened, and {@code probe} can measure its stalls. */
    default void onLinkOpened(LinkProbe probe) {}
}
