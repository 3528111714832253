package com.dinvale.modelpool.core.residency;

import com.dinvale.modelpool.core.slots.ReplicaExecutor;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns an exception of an executor into the failure of its replica, so that none interrupts the slot scheduler. */
final class GuardedExecutor<P> implements ReplicaExecutor<P> {
    private final ReplicaExecutor<P> delegate;
    private final Consumer<Throwable> failureListener;

    /** {@code failureListener} runs within the scheduler's call, so it must defer the removal of the replica. */
    GuardedExecutor(ReplicaExecutor<P> delegate, Consumer<Throwable> failureListener) {
        this.delegate = delegate;
        this.failureListener = failureListener;
    }

    private void runGuarded(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException | OutOfMemoryError e) {
            failureListener.accept(e);
        }
    }

    @Override
    public Execution execute(int slotIndex, P input, Completion<P> completion) {
        GuardedExecution guarded = new GuardedExecution();
        runGuarded(() -> guarded.execution = delegate.execute(slotIndex, input, completion));
        return guarded;
    }

    @Override
    public void probe(Runnable onReply) {
        runGuarded(() -> delegate.probe(onReply));
    }

    @Override
    public void setExclusiveSlots(BitSet slotIndexes) {
        runGuarded(() -> delegate.setExclusiveSlots(slotIndexes));
    }

    @Override
    public boolean needsIdleSlots() {
        return delegate.needsIdleSlots();
    }

    @Override
    public void setIdleSlots(BitSet slotIndexes) {
        runGuarded(() -> delegate.setIdleSlots(slotIndexes));
    }

    private final class GuardedExecution implements Execution {
        /** Null if the request could not start. */
        private @Nullable Execution execution;

        private void controlExecution(Consumer<Execution> action) {
            Execution started = execution;
            if (started != null) {
                runGuarded(() -> action.accept(started));
            }
        }

        @Override
        public void suspend() {
            controlExecution(Execution::suspend);
        }

        @Override
        public void resume(int slotIndex) {
            controlExecution(started -> started.resume(slotIndex));
        }

        @Override
        public void cancel() {
            controlExecution(Execution::cancel);
        }

        @Override
        public boolean areOutputsTooLarge() {
            return execution != null && execution.areOutputsTooLarge();
        }

        @Override
        public long getCpuNanos() {
            return execution == null ? 0 : execution.getCpuNanos();
        }
    }
}
