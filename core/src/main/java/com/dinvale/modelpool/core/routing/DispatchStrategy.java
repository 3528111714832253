package com.dinvale.modelpool.core.routing;

import org.jspecify.annotations.Nullable;

/** Chooses among the routable replicas of one model. The cost of a choice must not grow with their number. */
interface DispatchStrategy<P> {
    void addReplica(Replica<P> replica);

    void removeReplica(Replica<P> replica);

    /** Returns the best target that {@code call} accepts, or null if there is none now. Reserves nothing. */
    @Nullable
    Target<P> selectTarget(Call<P> call, long nowNanos);

    /** Called after the replica's counters include {@code attempt}. */
    void onAttemptSent(Attempt<P> attempt);

    /** Called after the replica's counters reflect the worker's reply. The replica may have been removed. */
    void onAttemptEnded(Attempt<P> attempt);
}
