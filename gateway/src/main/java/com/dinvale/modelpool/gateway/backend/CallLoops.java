package com.dinvale.modelpool.gateway.backend;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.transport.IoLoops;
import com.dinvale.modelpool.transport.NodeLoop;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The loops that take over the sockets of small calls, to clients and to workers, while the routing loop is saturated. At
 * other times those stay on the routing loop, because a hand-over between idle threads costs more than a small call
 * (journal/gateway-threads.md). Thread-safe.
 */
public final class CallLoops implements AutoCloseable {
    /** The share of a CPU above which the routing loop is saturated. */
    private static final double SATURATED_UTILIZATION = 0.85;

    /** One sample may show a burst or a pause. */
    private static final int MIN_SAMPLE_COUNT = 2;

    private final NodeLoop routingLoop;
    private final int loopCount;
    private volatile boolean active;

    // Guarded by this.
    private @Nullable IoLoops loops;
    private long sampledNanos;
    private long sampledCpuNanos;
    private int contraryCount;

    /** Critical and other models each get {@code loopCount} loops. With fewer than two, there is no CPU to spread to. */
    public CallLoops(NodeLoop routingLoop, int loopCount) {
        this.routingLoop = routingLoop;
        this.loopCount = loopCount;
        sampledNanos = routingLoop.getNanos();
        sampledCpuNanos = routingLoop.readCpuNanos();
    }

    public boolean isActive() {
        return active;
    }

    public synchronized NodeLoop selectLoop(boolean critical) {
        if (loops == null) {
            loops = IoLoops.startLoops("calls", routingLoop, loopCount, loopCount);
        }
        return loops.selectLoop(critical ? Priority.CRITICAL : Priority.BULK);
    }

    /** Must be called periodically. */
    public synchronized void sampleUtilization() {
        if (loopCount < 2) {
            return;
        }
        long nowNanos = routingLoop.getNanos();
        long cpuNanos = routingLoop.readCpuNanos();
        if (loops != null) {
            cpuNanos += Stream.concat(loops.getCriticalLoops().stream(), loops.getBulkLoops().stream())
                    .mapToLong(NodeLoop::readCpuNanos)
                    .sum();
        }
        recordUtilization((double) (cpuNanos - sampledCpuNanos) / (double) (nowNanos - sampledNanos));
        sampledNanos = nowNanos;
        sampledCpuNanos = cpuNanos;
    }

    /** {@code cpuCount} is what the routing loop and these loops have used together. Below 1, the former alone suffices. */
    public synchronized void recordUtilization(double cpuCount) {
        contraryCount = (active ? cpuCount < 1 : cpuCount > SATURATED_UTILIZATION) ? contraryCount + 1 : 0;
        if (contraryCount == MIN_SAMPLE_COUNT) {
            contraryCount = 0;
            active = !active;
        }
    }

    /** Must not be called on an event loop. */
    @Override
    public void close() {
        IoLoops started;
        synchronized (this) {
            started = loops;
        }
        if (started != null) {
            started.close();
        }
    }
}
