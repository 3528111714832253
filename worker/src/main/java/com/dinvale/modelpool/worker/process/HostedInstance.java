package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.core.residency.ReplicaHost;
import io.netty.buffer.ByteBuf;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A replica in a process of its own, or in a shared one. */
public interface HostedInstance extends ReplicaHost.Instance<ByteBuf> {
    /** Completes on the loop once the replica has been stopped, and no process can open its artifact any longer. */
    CompletableFuture<@Nullable Void> getExit();

    /** Returns the disk space that the load is known to need if it has failed, and otherwise nothing. */
    OptionalLong getFailedLoadBytes();
}
