package com.dinvale.modelpool.controller.raft;

import com.dinvale.modelpool.api.proto.EpochPromise;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.core.recovery.HandoverRule;
import java.util.Collection;
import java.util.List;

/** The gateways and workers that call this controller, whether or not it leads. Thread-safe. */
public interface Nodes {
    /** Returns the latest hello of each node that has recently been heard. */
    List<NodeHello> listHellos();

    /** Asks the gateways with {@code gatewayIds} for {@code promise} whenever they call, until the next request. */
    void requestPromises(EpochPromise promise, List<String> gatewayIds);

    /**
     * Asks every gateway that calls for {@code promise}, also one that has made it, until the next request. Returns a live view of
     * their answers, which are all newer than this call.
     */
    Collection<NodeHello> repeatPromiseRequest(EpochPromise promise);

    /** Returns the nodes that have been heard within {@link HandoverRule#CONTACT_NANOS}. */
    HandoverRule.Contacts listContacts();

    /** Returns those of {@link #listContacts} that keep calling, and get no session. */
    HandoverRule.Contacts listSearchingContacts();
}
