package com.dinvale.modelpool.core.lease;

import com.dinvale.modelpool.api.proto.Policy;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The replicated state, as the leader of one term sees it. Each callback runs once, and learns whether the call succeeded. */
public interface PolicyLog {
    long getTerm();

    /** Returns the newest committed policy that this leader has applied. */
    Policy getPolicy();

    /** Returns the newest revision that changed which requests are valid, and so needs a fence. */
    long getLastRevokingRevision();

    /** Returns the revision below which no gateway can serve any more. */
    long getFencedRevision();

    /** After success, {@link #getPolicy} includes everything that was committed before this call. */
    void confirmLeadership(Consumer<Boolean> callback);

    /** Commits {@code change} of the newest policy, unless it returns its argument. */
    void updatePolicy(String summary, UnaryOperator<Policy> change, Consumer<Boolean> callback);

    void commitFencedRevision(long revision, Consumer<Boolean> callback);
}
