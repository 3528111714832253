package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.artifact.ChunkManifest;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One connection from which a fetch reads chunks. Confined to the transfer loop. */
abstract class ChunkSource {
    /** The events of a source. None follows {@link #close}. */
    interface Listener {
        void onManifest(ChunkSource source, byte[] encoded);

        /** The listener must retain {@code data} to use it after returning. */
        void onChunk(ChunkSource source, int index, ByteBuf data);

        /** The source may have space for requests, or more chunks. */
        void onReady();

        /** {@code permanent} means that asking the same source again cannot help. */
        void onFailed(ChunkSource source, String cause, boolean permanent);
    }

    final Listener listener;
    /** Chunks that the fetch expects from this source; those waiting for the download cap are included. */
    final BitSet assignedChunks = new BitSet();

    @Nullable
    Channel channel;

    /** The time on the pause-aware clock for which a byte has been expected and none has arrived. */
    long silentNanos;

    /** A request for this source waits for the download cap. */
    boolean reserved;

    /** The number of the probe that opened this source, or 0. It may repeat the requests of a source with a lower one. */
    final int generation;

    private long sampledBytes;
    private boolean closed;

    ChunkSource(Listener listener, int generation) {
        this.generation = generation;
        this.listener = listener;
    }

    /** Returns the peer's address, or null for the store. */
    abstract @Nullable String getPeerAddress();

    /** Returns how many consecutive chunks one request may ask for now. */
    abstract int getRequestCapacity(ChunkManifest manifest);

    /** Returns how much of the fetch's window, in chunks, the requests to this source take. */
    int getWindowUse() {
        return assignedChunks.cardinality();
    }

    abstract boolean isAwaitingReply();

    /** Returns the payload bytes that have arrived, those of an incomplete chunk included. */
    abstract long getReceivedBytes();

    /** Returns the payload bytes that have arrived since the previous call. */
    final long sampleBytes() {
        long previous = sampledBytes;
        sampledBytes = getReceivedBytes();
        return sampledBytes - previous;
    }

    abstract void requestChunks(ChunkManifest manifest, int firstIndex, int count);

    abstract void onConnected(Channel connected);

    /** Returns the chunks that may be requested, or null for any. */
    @Nullable
    BitSet getOfferedChunks() {
        return null;
    }

    void reportCorruptChunk(int index) {}

    final void watchConnection(CompletableFuture<Channel> connecting) {
        connecting.whenComplete((connected, cause) -> {
            if (cause != null) {
                reportFailure("cannot connect: " + cause.getMessage(), false);
            } else if (closed) {
                connected.close();
            } else {
                channel = connected;
                onConnected(connected);
            }
        });
    }

    final void reportFailure(String cause, boolean permanent) {
        if (!closed) {
            listener.onFailed(this, cause, permanent);
        }
    }

    final boolean isClosed() {
        return closed;
    }

    final void close() {
        closed = true;
        if (channel != null) {
            releaseChannel(channel);
        }
    }

    void releaseChannel(Channel connected) {
        connected.close();
    }
}
