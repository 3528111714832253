package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.core.slots.ExecutionTime;
import com.dinvale.modelpool.core.slots.ReplicaExecutor;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request that blocks and then computes on a {@link CpuHost}. Its reply waits for the worker's event loop. */
final class HostedExecution implements ReplicaExecutor.Execution {
    /** What each request of a model needs. */
    record Cost(long cpuNanos, long blockedNanos) {}

    /** A worker counts this much of the rest of a request's time as its cost. */
    private static final long HAND_OVER_NANOS = 500_000;

    private final NodeProcess process;
    private final Scheduler time;
    private final CpuHost.Rank rank;
    private final Consumer<ExecutionTime> onEnd;
    private Cost cost;
    private long cpuNanos;
    private long blockedNanos;
    private long runNanos;
    private long updateNanos;
    private boolean running;
    private boolean ended;
    private Scheduler.@Nullable Timer timer;
    private CpuHost.Rank.@Nullable Burst burst;

    HostedExecution(NodeProcess process, CpuHost.Rank rank, Cost cost, Consumer<ExecutionTime> onEnd) {
        this.process = process;
        this.rank = rank;
        this.cost = cost;
        this.onEnd = onEnd;
        time = process.node.environment.time;
        resume(new BitSet());
    }

    private void updateTimes() {
        long elapsedNanos = time.getNanos() - updateNanos;
        updateNanos += elapsedNanos;
        runNanos += running ? elapsedNanos : 0;
        blockedNanos += timer == null ? 0 : elapsedNanos;
        cpuNanos = burst == null ? cpuNanos : cost.cpuNanos - (long) Math.max(0, burst.getRemainingNanos());
    }

    @Override
    public void suspend() {
        updateTimes();
        running = false;
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
        if (burst != null) {
            burst.stopBurst();
            burst = null;
        }
    }

    @Override
    public void resume(BitSet slotIndexes) {
        suspend();
        running = true;
        if (blockedNanos < cost.blockedNanos) {
            timer = time.schedule(cost.blockedNanos - blockedNanos, () -> resume(slotIndexes));
        } else if (cpuNanos < cost.cpuNanos) {
            burst = rank.startBurst(cost.cpuNanos - cpuNanos, () -> resume(slotIndexes));
        } else if (!ended) {
            ended = true;
            time.schedule(0, () -> process.deliverMessage(this::reportTimes));
        }
    }

    @Override
    public void cancel() {
        suspend();
        cost = new Cost(cpuNanos, blockedNanos);
        resume(new BitSet());
    }

    @Override
    public long getProgressNanos() {
        updateTimes();
        return cpuNanos + blockedNanos;
    }

    private void reportTimes() {
        updateTimes();
        long restNanos = Math.max(0, runNanos - cpuNanos - blockedNanos);
        long handOverNanos = Math.min(restNanos, HAND_OVER_NANOS);
        onEnd.accept(new ExecutionTime(cpuNanos, blockedNanos + handOverNanos, restNanos - handOverNanos));
    }
}
