package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.api.Failure;

/** Gets exactly one callback for a call that is not cancelled, on the thread of its shard. */
public interface ReplyListener {
    /** A gateway's reply, which may be a failure. */
    void onResponse(GatewayResponse response);

    /** The call has no reply from a gateway that could be passed on. */
    void onFailure(Failure failure);

    /** A gateway has taken the whole head of a {@link PartialCall}, so the rest is needed. May be repeated. */
    default void onHeadAccepted() {}
}
