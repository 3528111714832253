package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.Scheduler;

/** A request that needs a fixed slot time and no process, for simulations and warm-ups. */
public final class TimedExecution implements ReplicaExecutor.Execution {
    private final Scheduler scheduler;
    private final Runnable onEnd;
    private long serviceNanos;
    private long receivedNanos;
    private long resumeNanos;
    private int slotIndex;
    private Scheduler.Timer timer;

    /** {@code onEnd} runs once the request has held a slot for {@code serviceNanos}, or has been cancelled. */
    public TimedExecution(Scheduler scheduler, int slotIndex, long serviceNanos, Runnable onEnd) {
        this.scheduler = scheduler;
        this.slotIndex = slotIndex;
        this.serviceNanos = serviceNanos;
        this.onEnd = onEnd;
        resumeNanos = scheduler.getNanos();
        timer = scheduler.schedule(serviceNanos, this::end);
    }

    /** Returns the slot that the request occupies, or -1 if it is suspended or has ended. */
    public int getSlotIndex() {
        return slotIndex;
    }

    public boolean hasEnded() {
        return receivedNanos == serviceNanos;
    }

    @Override
    public void suspend() {
        receivedNanos = getCpuNanos();
        slotIndex = -1;
        if (receivedNanos < serviceNanos) {
            timer.cancel();
        }
    }

    @Override
    public void resume(int nextSlotIndex) {
        if (receivedNanos < serviceNanos) {
            slotIndex = nextSlotIndex;
            resumeNanos = scheduler.getNanos();
            timer = scheduler.schedule(serviceNanos - receivedNanos, this::end);
        }
    }

    @Override
    public void cancel() {
        suspend();
        if (receivedNanos < serviceNanos) {
            serviceNanos = receivedNanos;
            timer = scheduler.schedule(0, this::end);
        }
    }

    @Override
    public long getCpuNanos() {
        return Math.min(serviceNanos, receivedNanos + (slotIndex < 0 ? 0 : scheduler.getNanos() - resumeNanos));
    }

    private void end() {
        receivedNanos = serviceNanos;
        slotIndex = -1;
        onEnd.run();
    }
}
