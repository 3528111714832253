package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.LinkProbeReport;
import com.dinvale.modelpool.api.proto.ProbedWorkers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Probes the links to the workers that the leader names, and reports their stalls. It has no timer while there are none. */
public final class LinkProber {
    private static final long TICK_NANOS = 50_000_000;
    private static final int TICKS_PER_REPORT = 5;
    /** The leader's list expires, in case the leader has failed, but not before a successor has heard of it. */
    private static final long EXPIRY_NANOS = 15_000_000_000L;
    /** Bounds the gateway's CPU time where many workers are suspected, as in an overload. */
    private static final int MAX_PROBES_PER_TICK = 25;

    private final Scheduler scheduler;
    private final Map<String, LinkProbe> probesByWorkerId = new HashMap<>();
    private final Consumer<LinkProbeReport> leader;
    private List<String> workerIds = List.of();
    private List<String> impairedWorkerIds = List.of();
    private long expiryNanos;
    private int tickCount;
    private Scheduler.@Nullable Timer ticker;

    public LinkProber(Scheduler scheduler, Consumer<LinkProbeReport> leader) {
        this.scheduler = scheduler;
        this.leader = leader;
    }

    /** Replaces the probe of the worker's previous link. */
    public void addLink(LinkProbe probe) {
        probesByWorkerId.put(probe.workerId, probe);
    }

    public void removeWorker(String workerId) {
        probesByWorkerId.remove(workerId);
    }

    public void setWorkers(ProbedWorkers workers) {
        // The stall of a closed link counts only while its worker stays on the list.
        Set<String> previousIds = ticker == null ? Set.of() : Set.copyOf(workerIds);
        probesByWorkerId.values().removeIf(probe -> probe.isClosed() && !previousIds.contains(probe.workerId));
        workerIds = workers.getWorkerIdsList();
        impairedWorkerIds = workers.getImpairedWorkerIdsList();
        expiryNanos = scheduler.getNanos() + EXPIRY_NANOS;
        if (ticker == null) {
            ticker = scheduler.scheduleRepeating(TICK_NANOS, this::onTick);
        }
    }

    /** Stops probing until the next {@link #setWorkers}. */
    public void stopProbes() {
        if (ticker != null) {
            ticker.cancel();
            ticker = null;
        }
    }

    private void onTick() {
        if (workerIds.isEmpty() || scheduler.getNanos() - expiryNanos >= 0) {
            stopProbes();
            return;
        }
        List<LinkProbe> probes = workerIds.stream()
                .map(probesByWorkerId::get)
                .filter(probe -> probe != null && (!probe.isClosed() || probe.isStalled()))
                .toList();
        int ticksPerProbe = Math.max(2, Math.ceilDiv(probes.size(), MAX_PROBES_PER_TICK));
        for (int index = 0; index < probes.size(); index++) {
            probes.get(index).onTick((tickCount + index) % ticksPerProbe == 0);
        }
        if (++tickCount % TICKS_PER_REPORT == 0) {
            LinkProbeReport.Builder report = LinkProbeReport.newBuilder()
                    .setIntervalNanos(TICKS_PER_REPORT * TICK_NANOS)
                    .addAllImpairedWorkerIds(impairedWorkerIds);
            probes.forEach(probe ->
                    report.putStalledNanosByWorkerId(probe.workerId, probe.takeStalledTickCount() * TICK_NANOS));
            leader.accept(report.build());
        }
    }
}
