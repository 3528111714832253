package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.Probe;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.core.routing.state.RoutingContext;
import com.google.protobuf.ByteString;

/**
 * Measures the stalls of one link to a worker, with one probe in flight at a time. A link that delivers other messages is
 * busy, not stalled. Time is counted in the ticks of {@link LinkProber}, so a pause of the gateway counts as one tick.
 */
public final class LinkProbe {
    /** A wait of this many ticks is a stall. One TCP retransmission timeout is longer. */
    private static final int STALL_TICK_COUNT = 2;
    /** Exceeds an Ethernet packet, so that the probe and its reply are lost where only large packets are. */
    private static final ByteString PADDING = ByteString.copyFrom(new byte[2048]);

    final String workerId;
    private final RoutingContext context;
    private final WorkerSession<?> session;
    private final Runnable onStall;
    /** 0 if no probe is in flight. */
    private long probeId;

    private int silentTickCount;
    private int stalledTickCount;

    LinkProbe(String workerId, RoutingContext context, WorkerSession<?> session, Runnable onStall) {
        this.workerId = workerId;
        this.context = context;
        this.session = session;
        this.onStall = onStall;
    }

    boolean isClosed() {
        return session.isClosed();
    }

    /** A link that was closed because of a stall remains stalled until another replaces it. */
    boolean isStalled() {
        return probeId != 0 && silentTickCount >= STALL_TICK_COUNT;
    }

    void onMessage(WorkerMessage message) {
        // The tick in which the message has arrived was not silent.
        silentTickCount = -1;
        if (message.getProbeReply().getProbeId() == probeId) {
            probeId = 0;
        }
    }

    /** Counts a tick of waiting, or else sends the next probe if {@code probeDue}. */
    void onTick(boolean probeDue) {
        if (probeId == 0) {
            if (probeDue) {
                probeId = session.createId();
                silentTickCount = 0;
                session.sendMessage(GatewayMessage.newBuilder()
                        .setProbe(Probe.newBuilder().setProbeId(probeId).setPadding(PADDING)));
            }
        } else if (++silentTickCount == STALL_TICK_COUNT) {
            stalledTickCount += STALL_TICK_COUNT;
            onStall.run();
        } else if (silentTickCount > STALL_TICK_COUNT) {
            stalledTickCount++;
        }
    }

    /** Returns the ticks in stalls since the last call; 0 while the whole pool lacks CPU time, which stalls healthy links. */
    int takeStalledTickCount() {
        int count = context.cpuPressure.isSevere(context.scheduler.getNanos()) ? 0 : stalledTickCount;
        stalledTickCount = 0;
        return count;
    }
}
