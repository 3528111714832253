package com.dinvale.modelpool.core.gateway;

/**
 * Whether a gateway has lost the path to its workers, long before their links time out. One silent worker is that
 * worker's fault; a second one, with no message from any worker in between, points to the gateway.
 */
final class WorkerSilence {
    private String firstWorkerId = "";
    private boolean cutOff;

    void recordMessage() {
        firstWorkerId = "";
        cutOff = false;
    }

    void recordSuspicion(String workerId) {
        firstWorkerId = firstWorkerId.isEmpty() ? workerId : firstWorkerId;
        cutOff |= !firstWorkerId.equals(workerId);
    }

    /** Whether no worker has sent a message since one became suspect. */
    boolean hasSuspicion() {
        return !firstWorkerId.isEmpty();
    }

    boolean isCutOff() {
        return cutOff;
    }
}
