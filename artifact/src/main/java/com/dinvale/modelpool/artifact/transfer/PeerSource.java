package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.proto.ChunkSubscription;
import com.dinvale.modelpool.api.proto.TransferReply;
import com.dinvale.modelpool.api.proto.TransferRequest;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The fetching end of a connection between workers. */
final class PeerSource extends ChunkSource implements PeerChannel.Listener<TransferReply> {
    /** A chain's only source needs enough requests in flight to cover a round trip and a late wake-up. */
    private static final int CHAIN_WINDOW_CHUNKS = 8;
    /** A small window leaves little waiting behind a slow peer. */
    private static final int SWARM_WINDOW_CHUNKS = 2;

    private static final int LINGER_SECONDS = 10;

    private final String address;
    private final ChunkSubscription subscription;
    private final BitSet announcedChunks = new BitSet();
    private final PeerChannel<TransferReply> frames =
            new PeerChannel<>(TransferReply.parser(), ChunkManifest.MAX_ENCODED_BYTES, this);
    private long payloadBytes;
    private boolean manifestReceived;
    private boolean complete;
    private int outstandingCount;

    PeerSource(ChunkSource.Listener listener, String address, ChunkSubscription subscription, int generation) {
        super(listener, generation);
        this.address = address;
        this.subscription = subscription;
    }

    void connect(Transport transport) {
        watchConnection(transport.connect(
                Address.parseAddress(address), opened -> opened.pipeline().addLast(frames)));
    }

    @Override
    void onConnected(Channel connected) {
        sendRequest(TransferRequest.newBuilder().setSubscription(subscription));
    }

    private void sendRequest(TransferRequest.Builder request) {
        if (channel != null) {
            PeerChannel.sendHeader(channel, request.build());
        }
    }

    @Override
    String getPeerAddress() {
        return address;
    }

    @Override
    int getRequestCapacity(ChunkManifest manifest) {
        boolean swarm = subscription.getAnnounceChunks();
        int batchChunks = swarm ? 1 : PeerChannel.BATCH_BYTES / manifest.getChunkBytes();
        int windowChunks = swarm ? SWARM_WINDOW_CHUNKS : Math.max(CHAIN_WINDOW_CHUNKS, 2 * batchChunks);
        return manifestReceived && assignedChunks.cardinality() + batchChunks <= windowChunks ? batchChunks : 0;
    }

    @Override
    @Nullable
    BitSet getOfferedChunks() {
        return subscription.getAnnounceChunks() && !complete ? announcedChunks : null;
    }

    @Override
    boolean isAwaitingReply() {
        return !manifestReceived || outstandingCount > 0;
    }

    @Override
    long getReceivedBytes() {
        return payloadBytes + frames.getPartialPayloadBytes();
    }

    @Override
    void requestChunks(ChunkManifest manifest, int firstIndex, int count) {
        TransferRequest.Builder request = TransferRequest.newBuilder();
        for (int index = firstIndex; index < firstIndex + count; index++) {
            request.addChunkIndexes(index);
        }
        outstandingCount += count;
        sendRequest(request);
    }

    @Override
    void reportCorruptChunk(int index) {
        sendRequest(TransferRequest.newBuilder().setCorruptIndex(index));
        // Closing at once would reset the connection, and the peer might not read the report.
        Channel lingering = channel;
        channel = null;
        if (lingering != null) {
            lingering.eventLoop().schedule(() -> lingering.close(), LINGER_SECONDS, TimeUnit.SECONDS);
        }
    }

    @Override
    public void onBytesReceived() {
        silentNanos = 0;
    }

    @Override
    public void onMessage(TransferReply reply, ByteBuf payload) {
        if (isClosed()) {
            return;
        }
        if (!reply.getRefusal().isEmpty()) {
            reportFailure(reply.getRefusal(), true);
            return;
        }
        payloadBytes += payload.readableBytes();
        complete = reply.getComplete();
        for (int index : reply.getGainedIndexesList()) {
            announcedChunks.set(Objects.checkIndex(index, ChunkManifest.MAX_CHUNK_COUNT));
        }
        if (reply.hasManifest()) {
            manifestReceived = true;
            listener.onManifest(this, ByteBufUtil.getBytes(payload));
        } else if (reply.hasChunkIndex()) {
            outstandingCount--;
            listener.onChunk(this, reply.getChunkIndex(), payload);
        }
        listener.onReady();
    }

    @Override
    public void onClosed(String cause) {
        reportFailure(cause, false);
    }
}
