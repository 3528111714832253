package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.Libc;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Ends a model process that has failed, and tells its worker more than an exit status can. Thread-safe. */
final class ReplicaExit {
    private static volatile @Nullable ModelChannel control;
    private static volatile @Nullable Runnable cleanup;

    private ReplicaExit() {}

    static void setControlChannel(ModelChannel channel) {
        control = channel;
    }

    /** {@code action} runs before every exit, also before an ordinary one. */
    static void setCleanup(Runnable action) {
        cleanup = action;
        Runtime.getRuntime().addShutdownHook(new Thread(action));
    }

    /** The worker adds {@code detail} to the message of the replica's failure, unless another call replaces it. */
    static void reportDetail(String detail) {
        sendControlFrame(ModelProtocol.DETAIL, ModelChannel.encodeText(detail));
    }

    /** Has no effect without a worker. */
    static synchronized void sendControlFrame(byte kind, byte[] body) {
        ModelChannel channel = control;
        try {
            if (channel != null) {
                channel.sendFrame(kind, body);
            }
        } catch (IOException expected) {
            // The worker is gone.
        }
    }

    /** The first caller decides. No destructor of a native library runs, because other threads may be using it. */
    static synchronized void exitProcess(int status, String detail) {
        reportDetail(detail);
        Runnable action = cleanup;
        if (action != null) {
            action.run();
        }
        Libc.callFunction(Libc.findFunction("_exit"), status, 0, 0, 0);
    }
}
