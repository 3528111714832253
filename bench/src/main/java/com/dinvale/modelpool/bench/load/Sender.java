package com.dinvale.modelpool.bench.load;

import java.util.concurrent.CompletableFuture;

/** Carries a service's attempts to the gateways. Called on the service's event loop. */
interface Sender {
    /** Sends {@code call} and later completes it, never before this method has returned. */
    void sendCall(Call call);

    /** Completes when the first connections are open, or have failed. */
    CompletableFuture<Void> getConnected();

    /** Whether the sender, or a proxy behind it, chooses gateways and fails over by itself. */
    boolean selectsGateways();

    /** Releases what the end of the event loop does not. */
    void close();
}
