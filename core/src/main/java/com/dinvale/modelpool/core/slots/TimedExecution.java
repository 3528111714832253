package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.Scheduler;
import java.util.BitSet;
import java.util.function.Consumer;

/** A batch that needs a fixed slot time and no process, for simulations and warm-ups. */
public final class TimedExecution implements ReplicaExecutor.Execution {
    private final Scheduler scheduler;
    private final Consumer<ExecutionTime> onEnd;
    private long serviceNanos;
    private long receivedNanos;
    private long resumeNanos;
    private BitSet slotIndexes;
    private Scheduler.Timer timer;

    /** {@code onEnd} runs once the batch has held its slots for {@code serviceNanos}, or has been cancelled. */
    public TimedExecution(Scheduler scheduler, BitSet slotIndexes, long serviceNanos, Consumer<ExecutionTime> onEnd) {
        this.scheduler = scheduler;
        this.slotIndexes = slotIndexes;
        this.serviceNanos = serviceNanos;
        this.onEnd = onEnd;
        resumeNanos = scheduler.getNanos();
        timer = scheduler.schedule(serviceNanos, this::endExecution);
    }

    /** Returns whether the batch occupies any of {@code otherIndexes}. It occupies none if it is suspended or has ended. */
    public boolean occupiesAny(BitSet otherIndexes) {
        return slotIndexes.intersects(otherIndexes);
    }

    public boolean isRunning() {
        return !slotIndexes.isEmpty();
    }

    public boolean hasEnded() {
        return receivedNanos == serviceNanos;
    }

    @Override
    public void suspend() {
        receivedNanos = getProgressNanos();
        slotIndexes = new BitSet();
        if (receivedNanos < serviceNanos) {
            timer.cancel();
        }
    }

    @Override
    public void resume(BitSet nextIndexes) {
        if (receivedNanos < serviceNanos) {
            slotIndexes = nextIndexes;
            resumeNanos = scheduler.getNanos();
            timer = scheduler.schedule(serviceNanos - receivedNanos, this::endExecution);
        }
    }

    @Override
    public void cancel() {
        suspend();
        if (receivedNanos < serviceNanos) {
            serviceNanos = receivedNanos;
            timer = scheduler.schedule(0, this::endExecution);
        }
    }

    @Override
    public long getProgressNanos() {
        return Math.min(serviceNanos, receivedNanos + (slotIndexes.isEmpty() ? 0 : scheduler.getNanos() - resumeNanos));
    }

    private void endExecution() {
        receivedNanos = serviceNanos;
        slotIndexes = new BitSet();
        onEnd.accept(new ExecutionTime(serviceNanos, 0, 0));
    }
}
