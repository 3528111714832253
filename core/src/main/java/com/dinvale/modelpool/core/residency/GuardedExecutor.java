package com.dinvale.modelpool.core.residency;

import com.dinvale.modelpool.core.slots.ReplicaExecutor;
import java.util.BitSet;
import java.util.List;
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
    public Execution execute(BitSet slotIndexes, List<P> inputs, Completion<P> completion) {
        GuardedExecution guarded = new GuardedExecution();
        // A capturing lambda would be a call into the JVM for each batch, until the optimizing compiler has run.
        try {
            guarded.execution = delegate.execute(slotIndexes, inputs, completion);
        } catch (RuntimeException | OutOfMemoryError e) {
            failureListener.accept(e);
        }
        return guarded;
    }

    @Override
    public boolean canStartBatch() {
        return delegate.canStartBatch();
    }

    @Override
    public int getSlotsPerBatch() {
        return delegate.getSlotsPerBatch();
    }

    @Override
    public int getMaxBatchSize() {
        return delegate.getMaxBatchSize();
    }

    @Override
    public boolean canJoin(P first, P other, int batchSize) {
        return delegate.canJoin(first, other, batchSize);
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
        /** Null if the batch could not start. */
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
        public void resume(BitSet slotIndexes) {
            controlExecution(started -> started.resume(slotIndexes));
        }

        @Override
        public void cancel() {
            controlExecution(Execution::cancel);
        }

        @Override
        public long getProgressNanos() {
            return execution == null ? 0 : execution.getProgressNanos();
        }
    }
}
