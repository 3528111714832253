package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.core.transfer.FetchPriority;

/** A connection on which {@link PeerServer} has chunks sent, within the upload cap and the CPU budget. */
interface ChunkSender {
    FetchPriority getPriority();

    /** Returns whether a chunk is on its way, in which case lower priorities leave the link to this connection. */
    boolean isSending();

    boolean hasSendableChunk();

    /** Sends one chunk, and returns its length. */
    int sendChunk();

    void onTick(long elapsedNanos);

    /** Tells the receiver of the chunks that this worker has gained, if it has asked for that. */
    default void sendAnnouncements() {}
}
