package com.dinvale.modelpool.controller.service;

import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.NodeHello;

/** The leader's link to one worker or gateway. Confined to the controller's event loop. */
public interface NodeSession {
    NodeHello getHello();

    /** Returns the policy revision that the node last reported. */
    long getPolicyRevision();

    /** Returns when the last message arrived. A node sends one at least every 250 ms. */
    long getLastMessageNanos();

    void send(ControllerMessage message);

    /** Sends {@code assignment} to a worker, with the policy of the models that it names. */
    void sendAssignment(Assignment assignment);

    void close();
}
