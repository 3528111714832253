package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.ModelPolicy;

/** What a {@link Router} needs from the gateway around it. */
public interface RouterHost<P> {
    /** Whether the approval lease is valid at this instant. */
    boolean hasLease();

    /** Whether this gateway is cut off, or is recovering from that or from a pause, so that another may serve better. */
    default boolean isImpaired() {
        return false;
    }

    /** Takes one token of the model's quota for {@code call}, and tells it the outcome once: now or later. */
    void acquireToken(ModelPolicy model, Call<P> call);

    void reportDemand(DemandReport report);

    int getPayloadBytes(P payload);

    /** Frees inputs that {@link Call#submitInputs} took over. */
    void releasePayload(P payload);
}
