package com.dinvale.modelpool.core.residency;

import com.dinvale.modelpool.api.ExecutionShape;
import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.InputChecksum;
import com.dinvale.modelpool.api.proto.Isolation;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaCrash;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.core.policy.Footprint;
import com.dinvale.modelpool.core.residency.ReplicaHost.Events;
import com.dinvale.modelpool.core.residency.ReplicaHost.Instance;
import com.dinvale.modelpool.core.slots.ExecutionTime;
import com.dinvale.modelpool.core.slots.RequestOutcome;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An instance whose process can be replaced while it serves. A successor loads beside it and then takes the new requests.
 * The predecessor is stopped once it has answered its own.
 */
final class ReloadableInstance<P> implements Instance<P> {
    private final BiFunction<ModelPolicy, Events, Instance<P>> factory;
    private final Events events;
    private final Runnable reloadEndListener;
    private ModelPolicy model;
    private BitSet exclusiveSlots = new BitSet();
    private HostedProcess active;

    /** The successor while it loads, and then the predecessor until it has exited. */
    private @Nullable HostedProcess inactive;

    /** {@code reloadEndListener} runs when one of the two processes has exited, also after a failed reload. */
    ReloadableInstance(
            ModelPolicy model,
            BiFunction<ModelPolicy, Events, Instance<P>> factory,
            Events events,
            Runnable reloadEndListener) {
        this.model = model;
        this.factory = factory;
        this.events = events;
        this.reloadEndListener = reloadEndListener;
        active = new HostedProcess();
    }

    /** Returns whether the model is critical, and its process has had a lower priority. */
    boolean isPromoted() {
        return model.getPriority() == Priority.CRITICAL && active.demoted;
    }

    /** Returns whether the process was started for another value of {@code threads} than the model has now. */
    boolean hasOtherThreadCount() {
        return active.threadCount != ExecutionShape.fromPolicy(model).threadCount();
    }

    /** Returns whether it serves in a shared process that its model may no longer use. */
    boolean isInWrongProcess() {
        return active.shared && (!isShared(model) || active.priority != model.getPriority());
    }

    private static boolean isShared(ModelPolicy model) {
        return model.getIsolation() == Isolation.ISOLATION_SHARED;
    }

    /** Returns what its one or two instances take. */
    Footprint getFootprint() {
        Footprint footprint = Footprint.ofReplica(model.getMemoryBytes(), active.shared);
        return inactive == null
                ? footprint
                : footprint.plus(Footprint.ofReplica(model.getMemoryBytes(), inactive.shared));
    }

    boolean isReloading() {
        return inactive != null;
    }

    /** The memory of a second process must be reserved. */
    void startReload() {
        inactive = new HostedProcess();
        inactive.instance.startProcess();
    }

    /** Has no effect once the successor serves. */
    void cancelReload() {
        if (inactive != null) {
            inactive.stopIfUnused();
        }
    }

    private void visitProcesses(Consumer<HostedProcess> visitor) {
        visitor.accept(active);
        if (inactive != null) {
            visitor.accept(inactive);
        }
    }

    @Override
    public void startProcess() {
        active.instance.startProcess();
    }

    @Override
    public void stopProcess() {
        visitProcesses(HostedProcess::stopProcess);
    }

    @Override
    public void updateModel(ModelPolicy next) {
        model = next;
        visitProcesses(process -> {
            process.demoted |= next.getPriority() != Priority.CRITICAL;
            process.instance.updateModel(next);
        });
    }

    @Override
    public Execution execute(BitSet slotIndexes, List<P> inputs, Completion<P> completion) {
        HostedProcess process = active;
        process.pendingCount++;
        return process.instance.execute(slotIndexes, inputs, new Completion<>() {
            @Override
            public void complete(List<RequestOutcome<P>> outcomes, ExecutionTime time) {
                completion.complete(outcomes, time);
                process.finishRequest();
            }

            @Override
            public void split(List<RequestOutcome<P>> finished, int keptIndex) {
                completion.split(finished, keptIndex);
            }

            @Override
            public Dispatch getDispatch(int index) {
                return completion.getDispatch(index);
            }

            @Override
            public void callModels(
                    List<ModelCall<P>> calls, int maxBatchCount, Consumer<List<RequestOutcome<P>>> receiver) {
                completion.callModels(calls, maxBatchCount, receiver);
            }
        });
    }

    @Override
    public boolean canStartBatch() {
        return active.instance.canStartBatch();
    }

    @Override
    public int getSlotsPerBatch() {
        return active.instance.getSlotsPerBatch();
    }

    @Override
    public int getMaxBatchSize() {
        return active.instance.getMaxBatchSize();
    }

    @Override
    public boolean canJoin(P first, P other, int batchSize) {
        return active.instance.canJoin(first, other, batchSize);
    }

    @Override
    public void probe(Runnable onReply) {
        HostedProcess process = active;
        long number = ++process.sentProbeNumber;
        process.instance.probe(() -> {
            onReply.run();
            process.answeredProbeNumber = Math.max(process.answeredProbeNumber, number);
            process.stopIfUnused();
        });
    }

    /** A successor gets them only once it serves, because its load would starve the predecessor there. */
    @Override
    public void setExclusiveSlots(BitSet slotIndexes) {
        exclusiveSlots = slotIndexes;
        active.instance.setExclusiveSlots(slotIndexes);
    }

    @Override
    public boolean needsIdleSlots() {
        return active.instance.needsIdleSlots() || (inactive != null && inactive.instance.needsIdleSlots());
    }

    @Override
    public void setIdleSlots(BitSet slotIndexes) {
        visitProcesses(process -> {
            if (process.instance.needsIdleSlots()) {
                process.instance.setIdleSlots(slotIndexes);
            }
        });
    }

    private final class HostedProcess implements Events {
        final Instance<P> instance = factory.apply(model, this);
        final int threadCount = ExecutionShape.fromPolicy(model).threadCount();
        final boolean shared = isShared(model);
        final Priority priority = model.getPriority();
        boolean demoted = model.getPriority() != Priority.CRITICAL;
        int pendingCount;

        /** A process may drop probes, so only the last one is awaited. */
        long sentProbeNumber;

        long answeredProbeNumber;
        private boolean stopped;

        void finishRequest() {
            pendingCount--;
            stopIfUnused();
        }

        private boolean isServing() {
            return equals(active) || pendingCount > 0;
        }

        void stopIfUnused() {
            if (!isServing() && answeredProbeNumber == sentProbeNumber) {
                stopProcess();
            }
        }

        void stopProcess() {
            if (!stopped) {
                stopped = true;
                instance.stopProcess();
            }
        }

        @Override
        public void onStarted() {
            if (equals(active)) {
                events.onStarted();
            }
        }

        @Override
        public void onLoading() {
            if (equals(active)) {
                events.onLoading();
            }
        }

        @Override
        public void onReady(ModelSignature signature, long warmUpNanos) {
            if (equals(active)) {
                events.onReady(signature, warmUpNanos);
            } else if (!stopped) {
                HostedProcess predecessor = active;
                active = this;
                inactive = predecessor;
                instance.setExclusiveSlots(exclusiveSlots);
                predecessor.instance.setExclusiveSlots(new BitSet());
                predecessor.stopIfUnused();
            }
        }

        @Override
        public void onMemoryPeak(long bytes) {
            events.onMemoryPeak(bytes);
        }

        @Override
        public void onCrashed(ReplicaCrash.Cause cause, List<InputChecksum> inputs) {
            events.onCrashed(cause, inputs);
        }

        @Override
        public void onFailed(ReplicaFailure.Kind kind, String message) {
            if (isServing()) {
                events.onFailed(kind, message);
            } else {
                stopProcess();
            }
        }

        @Override
        public void onInterrupted(boolean quarantined) {
            if (isServing()) {
                events.onInterrupted(quarantined);
            } else {
                stopProcess();
            }
        }

        @Override
        public void onThreadAvailable() {
            events.onThreadAvailable();
        }

        @Override
        public void onExited() {
            if (inactive == null) {
                events.onExited();
                return;
            }
            if (equals(active)) {
                active = inactive;
            }
            inactive = null;
            reloadEndListener.run();
        }
    }
}
