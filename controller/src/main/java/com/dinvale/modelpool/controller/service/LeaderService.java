package com.dinvale.modelpool.controller.service;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.controller.admin.AdminRoutes;

/** A part of the leader that lives for one term. Every method runs on the controller's event loop. */
public interface LeaderService {
    /** Adds the service's admin routes. Called once, before any other method. */
    default void registerRoutes(AdminRoutes routes) {}

    /** A node has been welcomed. An older session with the same node id was closed before this call. */
    default void onSessionOpened(NodeSession session) {}

    /** A running gateway gets no session yet, because the history is not verified. */
    default void onGatewayDeferred(NodeHello hello) {}

    /** The history is about to be accepted although no gateway knows it, so these controllers may be a copy of a cluster. */
    default void onHistoryAssumed() {}

    /** Receives every message after the hello, heartbeats included. */
    default void onMessage(NodeSession session, NodeMessage message) {}

    default void onSessionClosed(NodeSession session) {}

    /** Receives the committed policy: at the start of the term, then after each change, once it is sent to the nodes. */
    default void onPolicy(PolicySnapshot policy) {}

    /** The term has ended; cancels timers and fails pending operations. */
    void close();
}
