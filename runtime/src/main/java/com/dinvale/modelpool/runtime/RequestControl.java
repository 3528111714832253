package com.dinvale.modelpool.runtime;

import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state of one thread's current batch of requests, which the control thread changes. A control frame travels on another
 * connection than its request, so it may arrive before the request has begun or after it has ended. Thread-safe.
 */
final class RequestControl {
    private final Thread thread = Thread.currentThread();
    private final int threadId;
    private final BatchContext context = new BatchContext(this);
    private long sequence;
    private int slotCount;
    private volatile boolean cancelled;
    private @Nullable Runnable cancelHandler;
    private @Nullable Consumer<Boolean> suspensionHandler;
    private @Nullable Runnable splitHandler;
    private boolean begun;
    private volatile boolean suspended;
    private boolean waiting;
    private boolean timed;
    private boolean sleepsUntilTime;
    private long startCpuNanos;
    private long timerNanos;
    private long timerLimitNanos;
    private long timerUpdateNanos;

    /** Called on the thread that runs the requests, whose kernel id is {@code threadId}. */
    RequestControl(int threadId) {
        this.threadId = threadId;
    }

    /** Returns false if request {@code number} is over. */
    private boolean selectRequest(long number) {
        if (number > sequence) {
            sequence = number;
            cancelled = false;
            begun = false;
            suspended = false;
        }
        return number == sequence;
    }

    /** {@code usesTimer}: the request's cost is the time on its timer, and not its CPU time. */
    synchronized void beginRequest(long number, int heldSlotCount, boolean usesTimer) {
        slotCount = heldSlotCount;
        selectRequest(number);
        begun = true;
        timed = usesTimer;
        sleepsUntilTime = false;
        timerNanos = 0;
        timerLimitNanos = Long.MAX_VALUE;
        timerUpdateNanos = System.nanoTime();
        startCpuNanos = timed ? 0 : ThreadCounters.getCurrent().readThreadCpuNanos(threadId);
    }

    synchronized void cancelRequest(long number) {
        if (selectRequest(number)) {
            cancelled = true;
            if (cancelHandler != null) {
                cancelHandler.run();
            }
            LockSupport.unpark(thread);
        }
    }

    /** Has no effect unless batch {@code number} is running. */
    synchronized void splitBatch(long number) {
        if (number == sequence && begun && splitHandler != null) {
            splitHandler.run();
        }
    }

    synchronized void splitRunningBatch() {
        splitBatch(sequence);
    }

    /** The timer does not run while the request waits for other models. */
    synchronized void setWaiting(boolean next) {
        updateTimer();
        waiting = next;
    }

    BatchContext getContext() {
        return context;
    }

    /** {@code handler} runs on the control thread, with the lock of this object. */
    synchronized void setSplitHandler(Runnable handler) {
        splitHandler = handler;
    }

    /** Stops or restarts the request's timer. */
    synchronized void setSuspended(long number, boolean next) {
        if (selectRequest(number)) {
            updateTimer();
            suspended = next;
            if (suspensionHandler != null) {
                suspensionHandler.accept(next);
            }
            // A thread that sleeps until a time finds out then that its timer has been stopped meanwhile.
            if (!next && !sleepsUntilTime) {
                LockSupport.unpark(thread);
            }
        }
    }

    /** Returns the CPU time of request {@code number}, or the time on its timer; 0 unless it is the current one. */
    synchronized long getCostNanos(long number) {
        if (number != sequence || !begun) {
            return 0;
        }
        return timed ? updateTimer() : ThreadCounters.getCurrent().readThreadCpuNanos(threadId) - startCpuNanos;
    }

    synchronized long getCostNanos() {
        return getCostNanos(sequence);
    }

    private long updateTimer() {
        long nowNanos = System.nanoTime();
        timerNanos = Math.min(timerLimitNanos, timerNanos + (suspended || waiting ? 0 : nowNanos - timerUpdateNanos));
        timerUpdateNanos = nowNanos;
        return timerNanos;
    }

    /** {@code handler} runs on the control thread, and never after it has been replaced. */
    synchronized void setCancelHandler(@Nullable Runnable handler) {
        cancelHandler = handler;
    }

    /** {@code handler} is told whether the request is suspended, now and after each change. */
    synchronized void setSuspensionHandler(@Nullable Consumer<Boolean> handler) {
        suspensionHandler = handler;
        if (handler != null) {
            handler.accept(suspended);
        }
    }

    /** Returns how many slots the batch holds. The worker binds the thread to the CPUs of all of them. */
    synchronized int getSlotCount() {
        return slotCount;
    }

    int getThreadId() {
        return threadId;
    }

    boolean isCancelled() {
        return cancelled;
    }

    void throwIfCancelled() {
        if (cancelled) {
            throw new CancellationException("the request was cancelled");
        }
    }

    /** Called where the request's thread holds no lock that another model may need. */
    void waitWhileSuspended() {
        while (suspended && !cancelled) {
            LockSupport.park();
        }
    }

    /** Blocks until the request's timer shows {@code endNanos}. */
    void waitForTimer(long endNanos) {
        synchronized (this) {
            timerLimitNanos = Math.max(endNanos, updateTimer());
        }
        for (long nanos = getSleepNanos(); nanos > 0; nanos = getSleepNanos()) {
            throwIfCancelled();
            LockSupport.parkNanos(nanos);
        }
    }

    private synchronized long getSleepNanos() {
        long remainingNanos = timerLimitNanos - updateTimer();
        sleepsUntilTime = !suspended && remainingNanos > 0;
        return suspended && remainingNanos > 0 ? Long.MAX_VALUE : remainingNanos;
    }
}
