package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.PauseAwareClock;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.TransferRequest;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.artifact.SendWindow;
import com.dinvale.modelpool.artifact.TransferSettings;
import com.dinvale.modelpool.core.transfer.BandwidthCap;
import com.dinvale.modelpool.core.transfer.CpuBudget;
import com.dinvale.modelpool.core.transfer.FetchPriority;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves chunks to other workers, and to a store that has lost them, under the upload cap and the CPU budget: by priority, and in turn within one. Confined to the transfer loop. */
final class PeerServer {
    static final int MAX_CONNECTIONS = 256;
    private static final long ANNOUNCEMENT_DELAY_NANOS = 5_000_000;
    private static final Logger LOG = LoggerFactory.getLogger(PeerServer.class);

    private final Scheduler scheduler;
    private final TransferSettings settings;
    private final ArtifactCache cache;
    private final TransferMetrics metrics;
    private final CpuBudget budget;
    private final BandwidthCap cap;
    private final SequencedSet<ChunkSender> uploads = new LinkedHashSet<>();
    private final PauseAwareClock clock;
    private Scheduler.@Nullable Timer ticker;
    /** A critical upload does not wait for this timer. */
    private Scheduler.Timer budgetTimer = () -> {};

    private long nextSendNanos;
    private int unpaidBytes;
    private boolean sendScheduled;
    private boolean announcementsScheduled;

    PeerServer(
            Scheduler scheduler,
            TransferSettings settings,
            ArtifactCache cache,
            TransferMetrics metrics,
            CpuBudget budget) {
        this.budget = budget;
        this.scheduler = scheduler;
        this.settings = settings;
        this.cache = cache;
        this.metrics = metrics;
        nextSendNanos = scheduler.getNanos();
        clock = new PauseAwareClock(scheduler::getNanos, Fetch.TICK_NANOS);
        cap = new BandwidthCap(settings.bytesPerSecond(), nextSendNanos);
    }

    void acceptChannel(Channel channel) {
        Upload upload = new Upload(this, channel);
        channel.pipeline().addLast(new PeerChannel<>(TransferRequest.parser(), 0, upload));
        addSender(upload, channel);
    }

    void addSender(ChunkSender sender, Channel channel) {
        if (settings.pacingEnabled()) {
            SendWindow.limitChannel(channel);
        }
        uploads.add(sender);
        if (ticker == null) {
            long _ = clock.takeElapsedNanos();
            ticker = scheduler.scheduleRepeating(Fetch.TICK_NANOS, this::onTick);
        }
    }

    private void onTick() {
        long elapsedNanos = clock.takeElapsedNanos();
        List.copyOf(uploads).forEach(upload -> upload.onTick(elapsedNanos));
        sendChunks();
        if (uploads.isEmpty() && ticker != null) {
            ticker.cancel();
            ticker = null;
        }
    }

    void removeSender(ChunkSender sender) {
        uploads.remove(sender);
    }

    @Nullable
    CacheEntry findEntry(String digest) {
        return cache.findEntry(digest);
    }

    /** Sends every chunk that the cap and the sockets allow now. */
    void sendChunks() {
        sendChunks(0);
    }

    private void sendChunks(long lateNanos) {
        if (sendScheduled) {
            return;
        }
        // Also keeps a write that completes at once from entering this method again.
        sendScheduled = true;
        long budgetWaitNanos = 0;
        try {
            for (ChunkSender upload = selectUpload(); upload != null; upload = selectUpload()) {
                if (nextSendNanos - scheduler.getNanos() > 0) {
                    break;
                }
                budgetWaitNanos = budget.getWaitNanos(upload.getPriority(), scheduler.getNanos());
                if (budgetWaitNanos > 0) {
                    break;
                }
                uploads.addLast(upload);
                int length = upload.sendChunk();
                metrics.sentBytes += length;
                unpaidBytes += length;
                if (unpaidBytes >= PeerChannel.BATCH_BYTES) {
                    long nowNanos = scheduler.getNanos();
                    nextSendNanos = nowNanos + cap.reserveBytes(unpaidBytes, nowNanos, lateNanos);
                    unpaidBytes = 0;
                }
            }
        } finally {
            sendScheduled = selectUpload() != null;
            if (budgetWaitNanos > 0) {
                sendScheduled = false;
                budgetTimer.cancel();
                budgetTimer = scheduler.schedule(budgetWaitNanos, this::sendChunks);
            } else if (sendScheduled) {
                scheduler.schedule(nextSendNanos - scheduler.getNanos(), () -> {
                    sendScheduled = false;
                    sendChunks(scheduler.getNanos() - nextSendNanos);
                });
            }
        }
    }

    private @Nullable ChunkSender selectUpload() {
        ChunkSender selected = null;
        FetchPriority sending = FetchPriority.PREFETCH;
        for (ChunkSender upload : uploads) {
            if (upload.isSending()) {
                sending = upload.getPriority().outranks(sending) ? upload.getPriority() : sending;
            } else if ((selected == null || upload.getPriority().outranks(selected.getPriority()))
                    && upload.hasSendableChunk()) {
                selected = upload;
            }
        }
        return selected != null && !sending.outranks(selected.getPriority()) ? selected : null;
    }

    /** Batches the announcements of chunks that arrive close together. */
    void scheduleAnnouncements() {
        if (!announcementsScheduled) {
            announcementsScheduled = true;
            scheduler.schedule(ANNOUNCEMENT_DELAY_NANOS, () -> {
                announcementsScheduled = false;
                List.copyOf(uploads).forEach(ChunkSender::sendAnnouncements);
            });
        }
    }

    /** Checks this worker's copy of a chunk that a peer found corrupt. */
    void checkChunk(CacheEntry entry, ChunkManifest manifest, int index) {
        try {
            ByteBuf data = entry.readChunk(manifest, index);
            boolean valid = manifest.verifyChunk(index, data.nioBuffer());
            data.release();
            if (!valid) {
                reportDamage(entry, "chunk " + index + " does not match its hash");
            }
        } catch (IOException e) {
            reportDamage(entry, e.toString());
        }
    }

    void reportDamage(CacheEntry entry, String cause) {
        LOG.warn("no longer serving the cached copy of {}: {}", entry.getDigest(), cause);
        metrics.corruptFileCount++;
        cache.reportDamage(entry);
    }
}
