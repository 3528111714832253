package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.proto.ChunkSubscription;
import com.dinvale.modelpool.api.proto.TransferReply;
import com.dinvale.modelpool.api.proto.TransferRequest;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.artifact.FileSlices;
import com.dinvale.modelpool.core.transfer.FetchPriority;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The serving end of a connection between workers: one peer's subscription to one artifact. */
final class Upload implements PeerChannel.Listener<TransferRequest>, CacheEntry.Subscriber, ChunkSender {
    private static final int MAX_REQUESTED_CHUNKS = 64;
    private static final long IDLE_TIMEOUT_NANOS = 120_000_000_000L;
    private static final Logger LOG = LoggerFactory.getLogger(Upload.class);

    private final PeerServer server;
    private final Channel channel;
    private final List<Integer> requested = new ArrayList<>();
    private final List<Integer> gained = new ArrayList<>();
    private ChunkSubscription subscription = ChunkSubscription.getDefaultInstance();
    private @Nullable CacheEntry entry;
    private @Nullable ChunkManifest manifest;
    private @Nullable FileChannel file;
    private boolean writing;
    private boolean sentSinceTick;
    private long idleNanos;

    Upload(PeerServer server, Channel channel) {
        this.server = server;
        this.channel = channel;
    }

    @Override
    public void onMessage(TransferRequest request, ByteBuf payload) {
        idleNanos = 0;
        if (entry == null) {
            subscribe(request.getSubscription());
            return;
        }
        int chunkCount = manifest == null ? 0 : manifest.getChunkCount();
        for (int index : request.getChunkIndexesList()) {
            if (index < 0 || index >= chunkCount || requested.size() == MAX_REQUESTED_CHUNKS) {
                refuseUpload("chunk " + index + " is not below " + chunkCount + ", or more than " + MAX_REQUESTED_CHUNKS
                        + " are outstanding");
                return;
            }
            requested.add(index);
        }
        int corruptIndex = request.hasCorruptIndex() ? request.getCorruptIndex() : -1;
        if (manifest != null && corruptIndex >= 0 && corruptIndex < chunkCount && entry.hasChunk(corruptIndex)) {
            server.checkChunk(entry, manifest, corruptIndex);
        }
        server.sendChunks();
    }

    private void subscribe(ChunkSubscription received) {
        CacheEntry found = server.findEntry(received.getDigest());
        if (received.getProtocolVersion() != PeerChannel.PROTOCOL_VERSION) {
            refuseUpload(
                    "protocol version " + received.getProtocolVersion() + " is not " + PeerChannel.PROTOCOL_VERSION);
        } else if (found == null || found.isDamaged()) {
            refuseUpload("it does not have the artifact");
        } else {
            subscription = received;
            entry = found;
            found.getSubscribers().add(this);
            try {
                ChunkManifest known = found.findManifest();
                if (known != null) {
                    onManifest(known);
                }
            } catch (IOException e) {
                server.reportDamage(found, e.toString());
            }
        }
    }

    @Override
    public void onManifest(ChunkManifest known) {
        if (entry == null) {
            return;
        }
        try {
            file = FileChannel.open(entry.getFile());
            if (entry.isComplete() && file.size() != known.getArtifact().getSizeBytes()) {
                throw new IOException("its size is not that in its chunk manifest");
            }
        } catch (IOException e) {
            server.reportDamage(entry, e.toString());
            return;
        }
        manifest = known;
        if (subscription.getAnnounceChunks() && !entry.isComplete()) {
            entry.getWrittenChunks().stream().forEach(gained::add);
        }
        byte[] encoded = known.copyEncoded();
        channel.write(PeerChannel.encodeHeader(
                channel, createReply().setManifest(true).build(), encoded.length));
        channel.writeAndFlush(Unpooled.wrappedBuffer(encoded));
    }

    /** Starts a reply that carries the announcements that are due. */
    private TransferReply.Builder createReply() {
        TransferReply.Builder reply =
                TransferReply.newBuilder().addAllGainedIndexes(gained).setComplete(entry != null && entry.isComplete());
        gained.clear();
        sentSinceTick = true;
        return reply;
    }

    @Override
    public void onChunk(int index, boolean announced) {
        if (announced && subscription.getAnnounceChunks()) {
            gained.add(index);
            server.scheduleAnnouncements();
        }
        if (requested.contains(index)) {
            server.sendChunks();
        }
    }

    @Override
    public void sendAnnouncements() {
        if (!gained.isEmpty() && !writing) {
            PeerChannel.sendHeader(channel, createReply().build());
        }
    }

    @Override
    public FetchPriority getPriority() {
        return FetchPriority.of(subscription.getPriority(), subscription.getPrefetch());
    }

    /** Returns whether a chunk is on its way to a peer that has asked for one within the last two ticks. */
    @Override
    public boolean isSending() {
        return writing && idleNanos < 2 * Fetch.TICK_NANOS;
    }

    @Override
    public boolean hasSendableChunk() {
        return findSendableChunk() >= 0;
    }

    /** Returns the first requested chunk that can be sent now, or -1. */
    private int findSendableChunk() {
        if (entry != null && !writing && channel.isActive()) {
            for (int index : requested) {
                if (entry.hasChunk(index)) {
                    return index;
                }
            }
        }
        return -1;
    }

    @Override
    public int sendChunk() {
        int index = findSendableChunk();
        if (entry == null || manifest == null || file == null || index < 0) {
            throw new IllegalStateException("no chunk can be sent");
        }
        requested.remove(Integer.valueOf(index));
        int length = manifest.getChunkLength(index);
        try {
            Object payload = FileSlices.createMessage(channel, file, manifest.getChunkOffset(index), length);
            writing = true;
            channel.write(PeerChannel.encodeHeader(
                    channel, createReply().setChunkIndex(index).build(), length));
            channel.writeAndFlush(payload)
                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
                    .addListener(written -> {
                        writing = false;
                        server.sendChunks();
                    });
        } catch (IOException e) {
            server.reportDamage(entry, e.toString());
        }
        return length;
    }

    /** Tells a peer that waits that this worker is alive, so that only the child of a stopped worker gives up. */
    @Override
    public void onTick(long elapsedNanos) {
        idleNanos += elapsedNanos;
        if (idleNanos > IDLE_TIMEOUT_NANOS) {
            channel.close();
        } else if (entry != null
                && !sentSinceTick
                && !writing
                && (manifest == null || !requested.isEmpty() || !gained.isEmpty())) {
            PeerChannel.sendHeader(channel, createReply().build());
        }
        sentSinceTick = false;
    }

    @Override
    public void onDiscarded() {
        refuseUpload("it no longer has the artifact");
    }

    private void refuseUpload(String cause) {
        requested.clear();
        PeerChannel.sendHeader(
                channel, TransferReply.newBuilder().setRefusal(cause).build());
        channel.close();
    }

    @Override
    public void onClosed(String cause) {
        server.removeSender(this);
        if (entry != null) {
            entry.getSubscribers().remove(this);
        }
        if (file != null) {
            try {
                file.close();
            } catch (IOException e) {
                LOG.debug("cannot close a cached file", e);
            }
        }
    }
}
