package com.dinvale.modelpool.gateway.backend;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.dinvale.modelpool.api.Libc;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.transport.IoLoops;
import com.dinvale.modelpool.transport.NodeLoop;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The loops that take over the sockets of small calls, to clients and to workers, while the routing loop is saturated. At
 * other times those stay on the routing loop, because a hand-over between idle threads costs more than a small call
 * (journal/gateway-threads.md). The cost of spread calls does not show whether one loop could serve them, so the
 * routing loop takes the sockets back, one group at a time, while it has capacity left. Thread-safe.
 */
public final class CallLoops implements AutoCloseable {
    /** A routing loop that gets less of a CPU is starved, which more threads would not cure. */
    private static final double MIN_UTILIZATION = 0.7;

    /**
     * A saturated loop sleeps only for garbage collections. One that sleeps more often has capacity left however busy it
     * is, because its cost per call falls severalfold once calls share its wake-ups.
     */
    private static final double MAX_SLEEPS_PER_SECOND = 400;

    /** Above this, the routing loop can take one more group without becoming saturated. */
    private static final double SPARE_SLEEPS_PER_SECOND = 4 * MAX_SLEEPS_PER_SECOND;

    /** The pauses of a {@code PollCoalescer} are few and long, so each of this length counts as one more sleep. */
    private static final long PAUSE_NANOS_PER_SLEEP = 250_000;

    /** The hand-overs add at least a quarter, so the routing loop alone can do what takes all loops this many CPUs. */
    private static final double MIN_SPREAD_CPU_COUNT = 1.25;

    private static final int GROUP_COUNT = 4;

    /** The samples with capacity left before a group returns. Each return that saturates the routing loop doubles them. */
    private static final int MIN_RETURN_SAMPLE_COUNT = 4;

    private static final int MAX_RETURN_SAMPLE_COUNT = 256;

    private static final int RUSAGE_THREAD = 1;
    private static final int RUSAGE_FIELD_COUNT = 18;
    private static final int VOLUNTARY_SWITCHES_INDEX = 16;

    /** One sample may show a burst or a pause. */
    private static final int MIN_SAMPLE_COUNT = 2;

    private final NodeLoop routingLoop;
    private final int loopCount;
    private final MemorySegment getrusage = Libc.findFunction("getrusage");
    private final MemorySegment usage = Arena.ofAuto().allocate(JAVA_LONG, RUSAGE_FIELD_COUNT);
    private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    private volatile int spreadGroupCount;

    // Guarded by this.
    private @Nullable IoLoops loops;
    private long sampledNanos;
    private long sampledCpuNanos;
    private long sampledSleepCount;
    private int saturatedSampleCount;
    private int lightSampleCount;
    private int spareSampleCount;
    private int returnSampleCount = MIN_RETURN_SAMPLE_COUNT;
    private long samplesSinceReturn = MAX_RETURN_SAMPLE_COUNT;

    /** Critical and other models each get {@code loopCount} loops. With fewer than two, there is no CPU to spread to. */
    public CallLoops(NodeLoop routingLoop, int loopCount) {
        this.routingLoop = routingLoop;
        this.loopCount = loopCount;
        // Linking the native call and loading the management classes would block the routing loop.
        Libc.callFunction(getrusage, RUSAGE_THREAD, usage.address(), 0, 0);
        sampledNanos = readMutatorNanos();
        sampledCpuNanos = routingLoop.readCpuNanos();
    }

    public boolean isActive() {
        return spreadGroupCount > 0;
    }

    /** Whether the socket with the constant {@code hash} belongs on one of these loops. */
    public boolean isSpread(long hash) {
        return Math.floorMod(hash, GROUP_COUNT) < spreadGroupCount;
    }

    public synchronized NodeLoop selectLoop(boolean critical) {
        if (loops == null) {
            loops = IoLoops.startLoops("calls", routingLoop, loopCount, loopCount);
        }
        return loops.selectLoop(critical ? Priority.CRITICAL : Priority.BULK);
    }

    /** Must be called periodically, on the routing loop. */
    public synchronized void sampleUtilization() {
        if (loopCount < 2) {
            return;
        }
        long nowNanos = readMutatorNanos();
        long cpuNanos = routingLoop.readCpuNanos();
        if (loops != null) {
            cpuNanos += Stream.concat(loops.getCriticalLoops().stream(), loops.getBulkLoops().stream())
                    .mapToLong(NodeLoop::readCpuNanos)
                    .sum();
        }
        Libc.callFunction(getrusage, RUSAGE_THREAD, usage.address(), 0, 0);
        long sleepCount = usage.getAtIndex(JAVA_LONG, VOLUNTARY_SWITCHES_INDEX)
                + routingLoop.getPausedNanos() / PAUSE_NANOS_PER_SLEEP;
        double elapsedNanos = (double) Math.max(1, nowNanos - sampledNanos);
        recordUtilization(
                (double) (cpuNanos - sampledCpuNanos) / elapsedNanos,
                (double) (sleepCount - sampledSleepCount) * 1e9 / elapsedNanos);
        sampledSleepCount = sleepCount;
        sampledNanos = nowNanos;
        sampledCpuNanos = cpuNanos;
    }

    /** Returns a clock that stands still during garbage collections, which take up to a third of a saturated gateway's time. */
    private long readMutatorNanos() {
        return routingLoop.getNanos()
                - TimeUnit.MILLISECONDS.toNanos(collectors.stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum());
    }

    /** {@code cpuCount} is what the routing loop and these loops have used together; {@code sleepsPerSecond} are the former's. */
    public synchronized void recordUtilization(double cpuCount, double sleepsPerSecond) {
        boolean saturated = cpuCount > MIN_UTILIZATION && sleepsPerSecond < MAX_SLEEPS_PER_SECOND;
        boolean light = isActive() && cpuCount < MIN_SPREAD_CPU_COUNT;
        saturatedSampleCount = saturated && spreadGroupCount < GROUP_COUNT ? saturatedSampleCount + 1 : 0;
        lightSampleCount = light ? lightSampleCount + 1 : 0;
        spareSampleCount = isActive() && sleepsPerSecond > SPARE_SLEEPS_PER_SECOND ? spareSampleCount + 1 : 0;
        samplesSinceReturn++;
        if (saturatedSampleCount == MIN_SAMPLE_COUNT) {
            returnSampleCount = samplesSinceReturn <= 2L * MIN_RETURN_SAMPLE_COUNT
                    ? Math.min(2 * returnSampleCount, MAX_RETURN_SAMPLE_COUNT)
                    : MIN_RETURN_SAMPLE_COUNT;
            setSpreadGroupCount(GROUP_COUNT);
        } else if (lightSampleCount == MIN_SAMPLE_COUNT) {
            setSpreadGroupCount(0);
        } else if (spareSampleCount == returnSampleCount) {
            samplesSinceReturn = 0;
            setSpreadGroupCount(spreadGroupCount - 1);
        }
    }

    private void setSpreadGroupCount(int groupCount) {
        spreadGroupCount = groupCount;
        saturatedSampleCount = 0;
        lightSampleCount = 0;
        spareSampleCount = 0;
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
