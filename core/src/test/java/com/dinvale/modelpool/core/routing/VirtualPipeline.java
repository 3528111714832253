package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.core.routing.VirtualPool.Request;
import com.dinvale.modelpool.core.slots.ExecutionTime;
import com.dinvale.modelpool.core.slots.ReplicaExecutor;
import com.dinvale.modelpool.core.slots.ReplicaExecutor.ModelCall;
import com.dinvale.modelpool.core.slots.RequestOutcome;
import com.dinvale.modelpool.core.slots.TimedExecution;
import java.util.BitSet;
import java.util.List;

/** A request that computes for half of its time, calls other models at once, and computes the rest. */
final class VirtualPipeline implements ReplicaExecutor.Execution {
    static final int MAX_BATCH_COUNT = 16;

    private final VirtualPool pool;
    private final long phaseNanos;
    private final Runnable endListener;
    private final ReplicaExecutor.Completion<Request> completion;
    private RequestOutcome<Request> outcome;
    private TimedExecution phase;
    private long earlierNanos;
    private boolean waiting;
    private boolean cancelled;

    VirtualPipeline(
            VirtualPool pool,
            BitSet slotIndexes,
            long serviceNanos,
            List<String> models,
            Request input,
            ReplicaExecutor.Completion<Request> completion,
            Runnable endListener) {
        this.endListener = endListener;
        this.pool = pool;
        this.completion = completion;
        phaseNanos = serviceNanos / 2;
        outcome = RequestOutcome.ofResult(input);
        phase = new TimedExecution(pool.clock, slotIndexes, phaseNanos, _ -> {
            waiting = true;
            completion.callModels(
                    models.stream()
                            .map(model -> new ModelCall<>(model, "", createInputs(model)))
                            .toList(),
                    MAX_BATCH_COUNT,
                    this::recordOutcomes);
        });
    }

    private Request createInputs(String model) {
        Request inputs = pool.new Request(model, "", 0);
        inputs.resultBytes = pool.childResultBytes;
        return inputs;
    }

    private void recordOutcomes(List<RequestOutcome<Request>> outcomes) {
        outcomes.stream()
                .filter(child -> child.output() == null)
                .findFirst()
                .ifPresent(child -> outcome =
                        new RequestOutcome<>(Completed.Status.MODEL_FAILED, child.errorMessage(), null, false, true));
    }

    @Override
    public void suspend() {
        phase.suspend();
    }

    @Override
    public void resume(BitSet slotIndexes) {
        if (!waiting) {
            phase.resume(slotIndexes);
            return;
        }
        waiting = false;
        earlierNanos = phaseNanos;
        phase = new TimedExecution(pool.clock, slotIndexes, cancelled ? 0 : phaseNanos, _ -> {
            endListener.run();
            completion.complete(List.of(outcome), new ExecutionTime(2 * phaseNanos, 0, 0));
        });
    }

    @Override
    public void cancel() {
        cancelled = true;
    }

    @Override
    public long getProgressNanos() {
        return earlierNanos + phase.getProgressNanos();
    }
}
