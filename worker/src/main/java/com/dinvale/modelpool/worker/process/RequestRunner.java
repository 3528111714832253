package com.dinvale.modelpool.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.InputChecksum;
import com.dinvale.modelpool.core.slots.ExecutionTime;
import com.dinvale.modelpool.core.slots.ReplicaExecutor;
import com.dinvale.modelpool.core.slots.ReplicaExecutor.Completion;
import com.dinvale.modelpool.core.slots.ReplicaExecutor.Execution;
import com.dinvale.modelpool.core.slots.RequestOutcome;
import com.dinvale.modelpool.core.slots.TimedExecution;
import com.dinvale.modelpool.runtime.ModelProtocol;
import com.dinvale.modelpool.runtime.ModelProtocol.Suspension;
import com.dinvale.modelpool.worker.process.RequestThread.State;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Runs, suspends and cancels the requests of a loaded model process. A request that ignores its cancellation, such as
 * one long ONNX operator, is detached from its slot, and a new thread takes over. It then runs on idle slots only,
 * unless another request lacks memory: that one keeps its slot for it, and runs again afterwards. Confined to the worker's loop.
 */
final class RequestRunner {
    private static final ProcessLimits LIMITS = ProcessLimits.DEFAULT;
    private static final int MAX_PENDING_PROBES = 256;
    private static final int CANCEL_WAIT_FACTOR = 4;

    /** Bounds the running and suspended requests of a shared process. */
    private static final int MAX_THREADS_PER_SLOT = 4;

    /** Passing a request to the process and back takes up to this long on an idle host, and a nanosecond per byte. */
    private static final long HAND_OVER_NANOS = 500_000;

    /** A sequence is split after this long, or after a part of its deadline. Waits for a CPU rarely reach it. */
    private static final long SPLIT_TIMEOUT_NANOS = 10_000_000;

    private static final int SPLIT_DEADLINE_DIVISOR = 4;

    private final ProcessContext context;
    private final ModelConnection control;
    private final List<RequestThread> threads;
    private final ProcessThrottle throttle;
    private final ProgressClock progressClock;
    private final List<Request> requests = new ArrayList<>();
    private final Queue<Probe> probes = new ArrayDeque<>(1);
    private BitSet idleSlots = new BitSet();
    private long lastCpuWaitNanos;
    private int requestedThreadCount;

    /**
     * @param threads one for each slot; this runner adds to and removes from the list
     */
    RequestRunner(
            ProcessContext context,
            ModelConnection control,
            List<RequestThread> threads,
            ProcessThrottle throttle,
            ProgressClock progressClock) {
        this.context = context;
        this.control = control;
        this.threads = threads;
        this.throttle = throttle;
        this.progressClock = progressClock;
    }

    boolean isProcessSuspended() {
        return throttle.isStopped();
    }

    /** As {@link ReplicaExecutor#execute}. A thread must be idle. */
    Execution execute(ServedModel model, BitSet slotIndexes, List<ByteBuf> inputs, Completion<ByteBuf> completion) {
        BatchOutcomes outcomes = new BatchOutcomes(inputs.size());
        List<RequestInput> sentInputs = new ArrayList<>(inputs.size());
        for (int index = 0; index < inputs.size(); index++) {
            RequestInput input = new RequestInput(inputs.get(index));
            if (repeatsUnstoppableInput(model, input)) {
                input.release();
                outcomes.rejectInput(
                        index, "a request with the same inputs has exceeded the deadline and is still running");
            } else {
                sentInputs.add(input);
            }
        }
        if (sentInputs.isEmpty()) {
            return new TimedExecution(
                    context.loop(), slotIndexes, 0, time -> completion.complete(outcomes.takeOutcomes(), time));
        }
        Request request = new Request(model, findIdleThread(slotIndexes), sentInputs, outcomes, completion);
        requests.add(request);
        request.setRunning(slotIndexes);
        request.sendInput();
        request.scheduleSplit();
        if (model.isShared()) {
            keepThreadIdle();
        }
        return request;
    }

    /** Returns whether a process with one model can hold another batch. */
    boolean canStartBatch(ServedModel model) {
        return hasIdleThread() && requests.size() - countDetached() < model.batchRule.getMaxBatchCount();
    }

    /** Includes suspended and cancelled requests, which keep their memory. */
    int countRequests() {
        return requests.size();
    }

    boolean hasIdleThread() {
        return requests.size() < threads.size();
    }

    /** Each model of a shared process may have suspended requests, and a further one should be able to preempt. */
    private void keepThreadIdle() {
        if (!hasIdleThread()
                && requestedThreadCount == 0
                && threads.size() - countDetached()
                        < MAX_THREADS_PER_SLOT * (long) context.command().getSlotCount()) {
            requestThread();
        }
    }

    private void requestThread() {
        requestedThreadCount++;
        control.writeFrame(ModelProtocol.ADD_THREAD, Unpooled.EMPTY_BUFFER);
    }

    /** Returns the models of the requests that the process holds, cancelled ones included. */
    List<ServedModel> listModels() {
        return requests.stream().map(request -> request.model).distinct().toList();
    }

    boolean hasRequest(ServedModel model) {
        return requests.stream().anyMatch(request -> request.model.equals(model));
    }

    /** The scheduler has removed {@code model} from a shared process. Its requests end like detached ones. */
    void abandonRequests(ServedModel model) {
        for (Request request : requests) {
            if (request.model.equals(model) && request.isAttached()) {
                request.cancel();
                request.demote();
            }
        }
        applyStates();
        keepThreadIdle();
    }

    private boolean repeatsUnstoppableInput(ServedModel model, RequestInput input) {
        for (int index = 0; index < requests.size(); index++) {
            if (requests.get(index).model.equals(model) && requests.get(index).isRepeatedBy(input)) {
                return true;
            }
        }
        return false;
    }

    /** Prefers a thread that is bound to the CPUs of these slots already, and otherwise the first, whose caches are the warmest. */
    private RequestThread findIdleThread(BitSet slotIndexes) {
        RequestThread selected = null;
        for (int index = 0; index < threads.size(); index++) {
            RequestThread thread = threads.get(index);
            if (thread.state == State.IDLE && (selected == null || thread.boundSlots.equals(slotIndexes))) {
                selected = thread;
                if (!context.isolation().bindsSlots()) {
                    break;
                }
            }
        }
        return Objects.requireNonNull(selected, "the process has no idle thread");
    }

    /** The receiver must retain {@code body} to use it after this call. */
    void onReply(ModelConnection connection, byte kind, ModelConnection.Cost cost, ByteBuf body) {
        Request request = findRequest(connection);
        if (kind == ModelProtocol.SPLIT) {
            request.retainInput(body.readInt());
            return;
        }
        if (kind == ModelProtocol.CHILD_CALL || kind == ModelProtocol.CHILD_WAIT) {
            request.onCallFrame(kind, body);
            return;
        }
        request.lacksMemory |= kind == ModelProtocol.OUT_OF_MEMORY || kind == ModelProtocol.BATCH_TOO_LARGE;
        if (kind == ModelProtocol.BATCH_TOO_LARGE) {
            request.outcomes.failRemaining(request.model.describeExcess());
        } else {
            request.outcomes.addOutcome(createOutcome(request.model, kind, body));
        }
        if (!request.outcomes.isComplete()) {
            return;
        }
        // In a shared process, each request has a limit of its own.
        if (request.lacksMemory && request.overlapsCancelled && !request.cancelled && !request.model.isShared()) {
            request.outcomes.discardReplies();
            request.awaitedRequests =
                    requests.stream().filter(other -> other.cancelled).toList();
        } else {
            finishRequest(request, cost);
        }
        repeatWaitingRequests();
    }

    /** Runs each request again that has outlasted the cancelled ones whose memory it lacked. */
    private void repeatWaitingRequests() {
        for (int index = 0; index < requests.size(); index++) {
            Request request = requests.get(index);
            if (request.awaitedRequests != null
                    && !request.cancelled
                    && Collections.disjoint(request.awaitedRequests, requests)) {
                request.sendInput();
            }
        }
    }

    private void finishRequest(Request request, ModelConnection.Cost cost) {
        ServedModel model = request.model;
        requests.remove(request);
        request.releaseInputs();
        request.progressNanos = cost.cpuNanos() + (model.suspension == Suspension.SIGNAL ? 0 : cost.blockedNanos());
        if (request.thread.state == State.DETACHED) {
            // Without privileges its priority cannot be raised again.
            request.outcomes.discardReplies();
            threads.remove(request.thread);
            request.thread.connection.close();
            detachOverdueRequests();
            applyStates();
            return;
        }
        if (request.outcomes.getOutputBytes() > 0) {
            model.longestResultNanos = Math.max(model.longestResultNanos, request.progressNanos);
        }
        // The time of a rejected input says nothing about the model's, and that of a cancelled batch is a lower bound.
        if (request.outcomes.getOutputBytes() > 0 || request.cancelled) {
            model.batchRule.recordBatch(cost.cpuNanos() + cost.blockedNanos(), request.inputs.size());
        }
        request.thread.state = State.IDLE;
        ExecutionTime time = request.divideRunTime(cost);
        lastCpuWaitNanos = time.cpuWaitNanos();
        request.completion.complete(request.outcomes.takeOutcomes(), time);
        // After the completion, which often passes the slot to a suspended request of this process.
        applyState(request.thread);
    }

    private RequestOutcome<ByteBuf> createOutcome(ServedModel model, byte kind, ByteBuf body) {
        return switch (kind) {
            case ModelProtocol.RESULT -> RequestOutcome.ofResult(body.retain());
            case ModelProtocol.INVALID_INPUT, ModelProtocol.OUTPUTS_TOO_LARGE ->
                new RequestOutcome<>(
                        Completed.Status.INVALID_INPUT,
                        body.toString(UTF_8),
                        null,
                        kind == ModelProtocol.OUTPUTS_TOO_LARGE,
                        false);
            case ModelProtocol.DEPENDENCY_FAILED ->
                new RequestOutcome<>(Completed.Status.MODEL_FAILED, body.toString(UTF_8), null, false, true);
            case ModelProtocol.OUT_OF_MEMORY ->
                RequestOutcome.ofError(Completed.Status.MODEL_FAILED, model.describeExcess());
            default -> RequestOutcome.ofError(Completed.Status.MODEL_FAILED, body.toString(UTF_8));
        };
    }

    private Request findRequest(ModelConnection connection) {
        for (int index = 0; index < requests.size(); index++) {
            if (requests.get(index).thread.connection.equals(connection)) {
                return requests.get(index);
            }
        }
        throw new IllegalStateException("a thread without a request has sent a reply");
    }

    boolean hasDetachedRequest(ServedModel model) {
        for (int index = 0; index < requests.size(); index++) {
            if (!requests.get(index).isAttached() && requests.get(index).model.equals(model)) {
                return true;
            }
        }
        return false;
    }

    void setIdleSlots(BitSet slotIndexes) {
        if (!slotIndexes.equals(idleSlots)) {
            idleSlots = slotIndexes;
            applyStates();
            requests.stream().filter(request -> !request.isAttached()).forEach(Request::applyIdleSlots);
        }
    }

    /** Someone else may have changed the affinity of the threads that compute. */
    void rebindThreads() {
        threads.forEach(thread -> thread.boundSlots = new BitSet());
        throttle.forgetHelperSlots();
        applyStates();
    }

    private void applyState(RequestThread thread) {
        if (!throttle.tryApplyState(thread)) {
            applyStates();
        }
    }

    private void applyStates() {
        throttle.applyStates(threads, idleSlots);
        if (throttle.isStopped() && !probes.isEmpty()) {
            List.copyOf(probes).forEach(probe -> context.loop().execute(probe::reply));
        }
    }

    void probe(Runnable onReply) {
        if (throttle.isStopped()) {
            // The process was running when it was suspended.
            context.loop().execute(onReply);
        } else if (probes.size() < MAX_PENDING_PROBES) {
            Probe probe = new Probe(
                    onReply, requests.stream().filter(Request::isAttached).toList());
            probes.add(probe);
            ByteBuf body = Unpooled.buffer();
            probe.subjects.forEach(request -> request.thread.writeRequestId(body));
            control.writeFrame(ModelProtocol.PROBE, body);
        }
    }

    void onProbeReply(ByteBuf body) {
        Probe probe = probes.remove();
        probe.subjects.forEach(request -> request.progressNanos = Math.max(request.progressNanos, body.readLong()));
        probe.reply();
    }

    /** The process has started a thread that this runner asked for, and that is in its list of threads. */
    void onThreadAdded() {
        requestedThreadCount--;
        startPendingCalls();
        detachOverdueRequests();
    }

    /** A request gives up its slots for its calls once another thread can serve them, unless the process is full. */
    private void startPendingCalls() {
        List<Request> pending =
                requests.stream().filter(request -> request.callsComplete).toList();
        if (pending.isEmpty()) {
            return;
        }
        long waitingCount = requests.stream()
                .filter(request -> request.thread.state == State.WAITING)
                .count();
        long threadCount = countDetached()
                + Math.min(
                        pending.getFirst().model.batchRule.getMaxBatchCount(),
                        context.command().getSlotCount() + waitingCount + pending.size());
        while (threads.size() + requestedThreadCount < threadCount) {
            requestThread();
        }
        if (threads.size() >= threadCount) {
            pending.forEach(Request::startCalls);
        }
    }

    /**
     * A slot becomes free only once another thread can serve it. Beyond {@code maxDetachedCount}, a request keeps its slot
     * and its priority: on a saturated CPU, detached requests of a healthy process accumulate too.
     */
    private void detachOverdueRequests() {
        Queue<Request> overdue = new ArrayDeque<>(requests.stream()
                .filter(request -> request.isOverdue() && request.isAttached() && request.thread.state != State.WAITING)
                .limit(Math.max(0, LIMITS.maxDetachedCount() - countDetached()))
                .toList());
        long spareCount = threads.size() - countDetached() - context.command().getSlotCount();
        for (; spareCount > 0 && !overdue.isEmpty(); spareCount--) {
            overdue.remove().detach();
        }
        while (requestedThreadCount < overdue.size()) {
            requestThread();
        }
    }

    /** A cancellation needs a CPU for two threads. Replacing a thread that merely waits for one would lengthen every wait. */
    private long getCancelTimeoutNanos() {
        return LIMITS.cancelTimeoutNanos() + CANCEL_WAIT_FACTOR * lastCpuWaitNanos;
    }

    private long countDetached() {
        int count = 0;
        for (int index = 0; index < requests.size(); index++) {
            count += requests.get(index).isAttached() ? 0 : 1;
        }
        return count;
    }

    /** Runs once per tick of the watchdog, unless the process is suspended. Returns why it is hung, if it is. */
    @Nullable
    String checkRequests() {
        for (Request request : requests) {
            if (request.timeout != null && request.running && request.timeout.countTick()) {
                long overdueCount = requests.stream().filter(Request::isOverdue).count();
                return "the model process does not end " + overdueCount + " cancelled requests";
            }
        }
        return null;
    }

    /** Returns the inputs of the requests that the process holds, cancelled ones included. */
    List<InputChecksum> listInputs() {
        return requests.stream()
                .flatMap(request -> request.inputs.stream())
                .map(RequestInput::getChecksum)
                .toList();
    }

    /** The process is being killed. No completion runs afterwards. */
    void close() {
        for (Request request : requests) {
            request.releaseInputs();
            request.outcomes.discardReplies();
            if (request.calls != null) {
                request.calls.close();
            }
        }
        requests.clear();
        threads.clear();
    }

    private static final class Probe {
        final List<Request> subjects;
        private @Nullable Runnable onReply;

        Probe(Runnable onReply, List<Request> subjects) {
            this.onReply = onReply;
            this.subjects = subjects;
        }

        void reply() {
            Runnable pending = onReply;
            onReply = null;
            if (pending != null) {
                pending.run();
            }
        }
    }

    /** A batch of requests, which one thread runs. */
    private final class Request implements Execution {
        final ServedModel model;
        final RequestThread thread;
        List<RequestInput> inputs;
        final boolean joins;
        BatchOutcomes outcomes;
        private Scheduler.@Nullable Timer splitTimer;
        final Completion<ByteBuf> completion;
        /** Whether it holds a slot, or is detached and has an idle one. */
        boolean running;

        boolean cancelled;

        /** Whether the process has held a cancelled request since this one was last sent. */
        boolean overlapsCancelled;

        boolean lacksMemory;

        /** From the first frame of its calls until their results are sent. */
        @Nullable
        ModelCalls calls;

        /** Whether all of {@link #calls} have arrived, and are not started yet. */
        boolean callsComplete;

        /** Whether the process was told of a suspension, and not of its end. */
        private boolean suspensionSent;

        /** Null unless this request has run out of memory, and waits for these cancelled ones to end. */
        @Nullable
        List<Request> awaitedRequests;

        private final long startNanos = context.loop().getNanos();
        private long changeNanos;
        private long earlierRunNanos;
        long progressNanos;
        /** Null until the request is overdue. */
        ProgressClock.@Nullable Timeout timeout;

        Request(
                ServedModel model,
                RequestThread thread,
                List<RequestInput> inputs,
                BatchOutcomes outcomes,
                Completion<ByteBuf> completion) {
            this.model = model;
            this.thread = thread;
            joins = model.batchRule.joinsRequests();
            thread.suspension = model.suspension;
            this.inputs = inputs;
            this.outcomes = outcomes;
            this.completion = completion;
        }

        void sendInput() {
            awaitedRequests = null;
            lacksMemory = false;
            overlapsCancelled = false;
            for (int index = 0; index < requests.size(); index++) {
                overlapsCancelled |= requests.get(index).cancelled;
            }
            thread.requestNumber++;
            thread.connection.writeBatch(
                    model.id,
                    thread.slotIndexes.cardinality(),
                    joins,
                    inputs,
                    model.batchRule.needsContext()
                            ? ModelCalls.encodeContext(completion, inputs.size())
                            : Unpooled.EMPTY_BUFFER);
        }

        void onCallFrame(byte kind, ByteBuf body) {
            calls = Objects.requireNonNullElseGet(calls, ModelCalls::new);
            if (kind == ModelProtocol.CHILD_CALL) {
                calls.addCall(body);
            } else if (!isAttached()) {
                sendCallResults();
            } else {
                model.batchRule.recordModelCall();
                model.batchRule.setMaxBatchCount(body.readInt());
                callsComplete = true;
                startPendingCalls();
            }
        }

        void startCalls() {
            callsComplete = false;
            recordRunning(false);
            thread.state = State.WAITING;
            applyStates();
            Objects.requireNonNull(calls).startCalls(completion, model.batchRule.getMaxBatchCount());
        }

        private void sendCallResults() {
            Objects.requireNonNull(calls).sendResults(thread.connection);
            calls = null;
            callsComplete = false;
        }

        void scheduleSplit() {
            if (!joins && inputs.size() > 1) {
                long timeoutNanos =
                        Math.clamp(model.deadlineNanos / SPLIT_DEADLINE_DIVISOR, HAND_OVER_NANOS, SPLIT_TIMEOUT_NANOS);
                splitTimer = context.loop().schedule(timeoutNanos, this::requestSplit);
            }
        }

        /** Repeats, because the process ignores it until the first request has started. */
        private void requestSplit() {
            if (!cancelled) {
                if (running && awaitedRequests == null) {
                    sendControlFrame(ModelProtocol.SPLIT);
                }
                scheduleSplit();
            }
        }

        /** The process has split the sequence. */
        void retainInput(int keptIndex) {
            RequestInput kept = inputs.remove(keptIndex);
            releaseInputs();
            inputs = List.of(kept);
            BatchOutcomes finished = outcomes;
            outcomes = new BatchOutcomes(1);
            if (isAttached()) {
                completion.split(finished.takeOutcomes(), keptIndex);
            } else {
                finished.discardReplies();
            }
        }

        void releaseInputs() {
            if (splitTimer != null) {
                splitTimer.cancel();
            }
            for (int index = 0; index < inputs.size(); index++) {
                inputs.get(index).release();
            }
        }

        boolean isOverdue() {
            return timeout != null;
        }

        private void startTimeout(long nanos) {
            timeout = progressClock.createTimeout(nanos, threadId -> threadId == thread.threadId);
        }

        boolean isAttached() {
            return thread.state != State.DETACHED;
        }

        /** Retries of a request that cannot be stopped must not take one thread after another. Of several, none is blamed. */
        boolean isRepeatedBy(RequestInput other) {
            return !isAttached()
                    && getRunNanos() > model.deadlineNanos
                    && inputs.size() == 1
                    && inputs.getFirst().hasContentsOf(other);
        }

        private long getRunNanos() {
            return earlierRunNanos + (running ? context.loop().getNanos() - changeNanos : 0);
        }

        /** Whatever the process and the hand-over do not account for, some thread on the request's path has waited. */
        ExecutionTime divideRunTime(ModelConnection.Cost cost) {
            long byteCount = outcomes.getOutputBytes();
            for (int index = 0; index < inputs.size(); index++) {
                byteCount += inputs.get(index).byteCount;
            }
            long runNanos = getRunNanos();
            // A thread that a signal has stopped counts that time as blocked.
            long stoppedNanos =
                    model.suspension == Suspension.SIGNAL ? context.loop().getNanos() - startNanos - runNanos : 0;
            long cpuNanos = Math.min(cost.cpuNanos(), runNanos);
            long blockedNanos = Math.min(
                    Math.max(0, cost.blockedNanos() - stoppedNanos) + HAND_OVER_NANOS + byteCount, runNanos - cpuNanos);
            return new ExecutionTime(cpuNanos, blockedNanos, runNanos - cpuNanos - blockedNanos);
        }

        private void recordRunning(boolean next) {
            earlierRunNanos = getRunNanos();
            changeNanos = context.loop().getNanos();
            running = next;
        }

        /** A program cannot be demoted in part, so it follows the CPUs of this thread, or stops without any. */
        void applyIdleSlots() {
            recordRunning(!idleSlots.isEmpty());
            if (model.suspension == Suspension.DELEGATED) {
                sendControlFrame(running ? ModelProtocol.RESUME : ModelProtocol.SUSPEND);
            }
        }

        void setRunning(BitSet slotIndexes) {
            recordRunning(true);
            thread.state = State.RUNNING;
            thread.slotIndexes = slotIndexes;
            applyState(thread);
        }

        @Override
        public void suspend() {
            recordRunning(false);
            thread.state = State.SUSPENDED;
            applyStates();
            suspensionSent = model.suspension != Suspension.SIGNAL || model.isShared();
            if (suspensionSent) {
                sendControlFrame(ModelProtocol.SUSPEND);
            }
        }

        @Override
        public void resume(BitSet slotIndexes) {
            boolean waited = thread.state == State.WAITING;
            setRunning(slotIndexes);
            if (suspensionSent) {
                suspensionSent = false;
                sendControlFrame(ModelProtocol.RESUME);
            }
            if (waited) {
                sendCallResults();
            }
        }

        @Override
        public void cancel() {
            cancelled = true;
            if (awaitedRequests != null) {
                context.loop().execute(this::finishWaiting);
                return;
            }
            requests.forEach(request -> request.overlapsCancelled = true);
            sendControlFrame(ModelProtocol.CANCEL);
            inputs.forEach(RequestInput::reduceToChecksum);
            context.loop().schedule(getCancelTimeoutNanos(), this::checkCancelled);
        }

        private void finishWaiting() {
            if (requests.contains(this)) {
                onReply(
                        thread.connection,
                        ModelProtocol.BATCH_TOO_LARGE,
                        new ModelConnection.Cost(progressNanos, 0),
                        Unpooled.EMPTY_BUFFER);
            }
        }

        private void checkCancelled() {
            if (!requests.contains(this) || isOverdue()) {
                return;
            }
            if (thread.state == State.SUSPENDED || thread.state == State.WAITING) {
                context.loop().schedule(getCancelTimeoutNanos(), this::checkCancelled);
            } else {
                startTimeout(Math.max(LIMITS.overdueTimeoutNanos(), 2 * model.longestResultNanos));
                detachOverdueRequests();
            }
        }

        void demote() {
            if (callsComplete) {
                sendCallResults();
            }
            thread.state = State.DETACHED;
            startTimeout(ThreadLocalRandom.current()
                    .nextLong(LIMITS.detachedTimeoutNanos(), 2 * LIMITS.detachedTimeoutNanos()));
            context.isolation().setRank(thread.threadId, CpuRank.DETACHED);
            recordRunning(true);
        }

        void detach() {
            demote();
            if (model.isShared()) {
                keepThreadIdle();
            }
            // The completion frees the slot, after which the scheduler names the idle ones.
            completion.complete(
                    Collections.nCopies(
                            outcomes.getCount(),
                            RequestOutcome.ofError(Completed.Status.MODEL_FAILED, "the request was cancelled")),
                    ExecutionTime.NONE);
            applyStates();
            applyIdleSlots();
        }

        private void sendControlFrame(byte kind) {
            control.writeFrame(kind, thread.writeRequestId(Unpooled.buffer(ModelProtocol.REQUEST_ID_BYTES)));
        }

        @Override
        public long getProgressNanos() {
            return progressNanos;
        }
    }
}
