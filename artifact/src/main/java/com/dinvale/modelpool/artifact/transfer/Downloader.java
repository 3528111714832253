package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.PauseAwareClock;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.artifact.TransferSettings;
import com.dinvale.modelpool.artifact.s3.S3Endpoint;
import com.dinvale.modelpool.artifact.store.StoreEndpoint;
import com.dinvale.modelpool.core.transfer.BandwidthCap;
import com.dinvale.modelpool.core.transfer.CpuBudget;
import com.dinvale.modelpool.core.transfer.FetchPriority;
import com.dinvale.modelpool.core.transfer.RateMonitor;
import com.dinvale.modelpool.transport.Transport;
import java.util.*;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A worker's fetches, which share its download cap and CPU budget by priority and then by age. Confined to the transfer loop. */
final class Downloader {
    /** A smaller artifact takes about a second on a slow link, and a swarm's connections and messages cost more than they gain. */
    private static final long MIN_SWARM_BYTES = 64 << 20;

    private final Transport transport;
    private final TransferScheme scheme;
    private final StoreSelector stores;
    private final long capBytesPerSecond;
    private final ArtifactCache cache;
    private final ChunkVerifier verifier;
    private final PagePrefaulter prefaulter;
    private final TransferMetrics metrics;
    private final Consumer<TrackerRequest> tracker;
    private final CpuBudget budget;
    private final BandwidthCap cap;
    private final List<Fetch> fetches = new ArrayList<>();
    private final PauseAwareClock clock;
    private Scheduler.@Nullable Timer ticker;
    private @Nullable Fetch lastServed;
    private boolean leaderConnected;
    private boolean waitingForCap;
    /** The fetch that waits for the CPU budget. */
    private @Nullable Fetch pausedFetch;

    private Scheduler.Timer resumeTimer = () -> {};

    Downloader(
            Transport transport,
            TransferSettings settings,
            String zone,
            ArtifactCache cache,
            ChunkVerifier verifier,
            PagePrefaulter prefaulter,
            TransferMetrics metrics,
            CpuBudget budget,
            Consumer<TrackerRequest> tracker) {
        this.transport = transport;
        this.cache = cache;
        this.verifier = verifier;
        this.prefaulter = prefaulter;
        this.metrics = metrics;
        this.budget = budget;
        this.tracker = tracker;
        scheme = settings.scheme();
        capBytesPerSecond = settings.bytesPerSecond();
        stores = new StoreSelector(
                transport.getLoop(),
                zone,
                settings.store().isS3()
                        ? List.of(S3Endpoint.create(settings.store(), transport.getLoop()))
                        : settings.store().urls().stream()
                                .map(url -> StoreEndpoint.createBundled(url, transport))
                                .toList());
        clock = new PauseAwareClock(transport.getLoop()::getNanos, Fetch.TICK_NANOS);
        cap = new BandwidthCap(settings.bytesPerSecond(), transport.getLoop().getNanos());
    }

    void startFetch(Fetch fetch) {
        fetches.add(fetch);
        if (ticker == null) {
            long _ = clock.takeElapsedNanos();
            ticker = transport.getLoop().scheduleRepeating(Fetch.TICK_NANOS, this::onTick);
        }
        fetch.requestSources();
    }

    void removeFetch(Fetch fetch) {
        fetches.remove(fetch);
        transport.getLoop().schedule(0, this::sendRequests);
    }

    private void onTick() {
        long elapsedNanos = clock.takeElapsedNanos();
        for (Fetch fetch : List.copyOf(fetches)) {
            fetch.onTick(elapsedNanos, isDeferred(fetch));
        }
        sendRequests();
        if (fetches.isEmpty() && ticker != null) {
            ticker.cancel();
            ticker = null;
            lastServed = null;
        }
    }

    /** Returns whether this worker holds back the requests of {@code fetch}. A lower priority never does. */
    private boolean isDeferred(Fetch fetch) {
        Fetch served = lastServed;
        Fetch blocker = served != null && !served.equals(fetch) && fetches.contains(served) && served.isProgressing()
                ? served
                : pausedFetch;
        return waitingForCap || (blocker != null && !fetch.getPriority().outranks(blocker.getPriority()));
    }

    /** Sends every request that the sources and the cap allow now. Bytes are paid for before they are requested. */
    void sendRequests() {
        sendRequests(0);
    }

    private void sendRequests(long lateNanos) {
        while (!waitingForCap) {
            Fetch.ChunkRequest request = planRequest();
            if (request == null) {
                return;
            }
            long nowNanos = transport.getLoop().getNanos();
            long delayNanos = cap.reserveBytes(request.byteCount(), nowNanos, lateNanos);
            if (delayNanos == 0) {
                request.sendTask().run();
            } else {
                waitingForCap = true;
                transport.getLoop().schedule(delayNanos, () -> {
                    waitingForCap = false;
                    request.sendTask().run();
                    sendRequests(transport.getLoop().getNanos() - nowNanos - delayNanos);
                });
            }
        }
    }

    private Fetch.@Nullable ChunkRequest planRequest() {
        resumeTimer.cancel();
        pausedFetch = null;
        long nowNanos = transport.getLoop().getNanos();
        fetches.sort(Comparator.comparing(Fetch::getPriority));
        FetchPriority progressing = FetchPriority.PREFETCH;
        for (Fetch fetch : fetches) {
            if (progressing.outranks(fetch.getPriority())) {
                break;
            }
            long waitNanos = budget.getWaitNanos(fetch.getPriority(), nowNanos);
            if (waitNanos > 0) {
                pausedFetch = fetch;
                resumeTimer = transport.getLoop().schedule(waitNanos, this::sendRequests);
                break;
            }
            Fetch.ChunkRequest request = fetch.planRequest();
            if (request != null) {
                lastServed = fetch;
                return request;
            }
            if (fetch.isProgressing()) {
                progressing = fetch.getPriority();
            }
        }
        return null;
    }

    void onLeaderSession() {
        leaderConnected = true;
        List.copyOf(fetches).forEach(Fetch::onLeaderSession);
    }

    void onLeaderLost() {
        leaderConnected = false;
    }

    void onTrackerReply(TrackerReply reply) {
        fetches.stream()
                .filter(fetch -> fetch.getDigest().equals(reply.getDigest()))
                .findAny()
                .ifPresent(fetch -> fetch.onTrackerReply(reply));
    }

    boolean hasLeader() {
        return leaderConnected;
    }

    /** Returns false if there is no leader. */
    boolean sendToTracker(SourceRequest.Builder request) {
        if (leaderConnected) {
            tracker.accept(TrackerRequest.newBuilder().addFetches(request).build());
        }
        return leaderConnected;
    }

    boolean evictEntry() {
        return cache.evictEntry();
    }

    Transport getTransport() {
        return transport;
    }

    TransferScheme selectScheme(long sizeBytes) {
        if (scheme != TransferScheme.AUTO) {
            return scheme;
        }
        return sizeBytes < MIN_SWARM_BYTES ? TransferScheme.CHAIN : TransferScheme.SWARM;
    }

    StoreSelector getStores() {
        return stores;
    }

    RateMonitor createRateMonitor(FetchPriority priority) {
        return new RateMonitor(priority, capBytesPerSecond);
    }

    ChunkVerifier getVerifier() {
        return verifier;
    }

    PagePrefaulter getPrefaulter() {
        return prefaulter;
    }

    TransferMetrics getMetrics() {
        return metrics;
    }
}
