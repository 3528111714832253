package com.dinvale.modelpool.transport.http;

/** A client's connection to an {@link HttpService}, on either HTTP version. Confined to the channel's thread. */
public interface ServerConnection {
    /** Adds the connection's handlers to its channel, which then starts to serve. */
    void install();

    /**
     * Applies the timeouts of the open requests, and closes the connection if it has had none for {@code
     * idleTimeoutNanos}, or a partial one for {@code transferTimeoutNanos}. Called periodically.
     */
    void checkTimeouts(long nowNanos, long idleTimeoutNanos, long transferTimeoutNanos);

    /** The server has not been reading the connection, so a request may wait in its socket. */
    void restartIdleTimeout();

    /** Asks the client to send its next requests on another connection. Repeated periodically. */
    void retireConnection(boolean serverExits);

    /** Ends the open requests, and closes the connection once their replies have arrived. Repeated periodically. */
    void closeForShutdown();

    /** Whether the connection has closed, or only waits for the client to read. */
    boolean isClosing();

    /** Whether the channel must stay on its thread, because a write or a task would complete there. */
    boolean hasPendingWrites();

    /** Releases the requests of a closed connection. One that closes during a move fires no {@code channelInactive}. */
    void closeRequests();
}
