package com.dinvale.modelpool.transport.http;

import com.dinvale.modelpool.api.Failure;
import java.util.concurrent.Executor;

/** What serves the requests of one {@link ServerConnection}. Called on the channel's thread. */
public interface HttpService extends Executor {
    /** Runs {@code task} on the channel's thread after the current event, also if the channel moves meanwhile. */
    @Override
    void execute(Runnable task);

    /** Like {@link #execute}, for a {@code task} that starts pipelined requests, which the service may delay as it would a read. */
    default void scheduleRead(Runnable task) {
        execute(task);
    }

    /** The body follows through the exchange's {@link RequestListener}; without one it is discarded. */
    void startRequest(ServerExchange exchange, HttpHead head);

    /** Writes the reply to an HTTP/1.1 request that cannot be parsed, and has no listener. */
    void refuseMalformed(ServerExchange exchange, int status, Failure failure);

    /** Stops or resumes the reads of the channel. */
    void setBlocked(boolean blocked);

    /** The current read holds part of a body that no listener gets. */
    default void onDataDiscarded() {}

    /** The current read has cancelled a call, or the connection has closed before the call's reply. */
    default void onCallCancelled() {}

    /** Runs {@code task} on the channel's thread, once no queued work refers to a call that has been cancelled so far. */
    default void runAfterCancellations(Runnable task) {
        task.run();
    }

    default void onReadComplete() {}

    /** {@link ServerConnection#hasPendingWrites} may have become false. */
    default void onWritten() {}
}
