package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.ExecutionShape;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaCrash;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ReplicaTable;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.core.VirtualScheduler;
import com.dinvale.modelpool.core.quota.TokenCallback;
import com.dinvale.modelpool.core.slots.CpuMeter;
import com.dinvale.modelpool.core.slots.DispatchEndpoint;
import com.dinvale.modelpool.core.slots.ExecutionTime;
import com.dinvale.modelpool.core.slots.Payloads;
import com.dinvale.modelpool.core.slots.ReplicaExecutor;
import com.dinvale.modelpool.core.slots.RequestOutcome;
import com.dinvale.modelpool.core.slots.SlotReplica;
import com.dinvale.modelpool.core.slots.SlotScheduler;
import com.dinvale.modelpool.core.slots.TimedExecution;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Production routers and slot schedulers, joined by ordered links with delay, in virtual time. */
final class VirtualPool {
    /** The size of the results of a pipeline's calls. */
    int childResultBytes = 2048;

    /** What the calls of pipelines have claimed at their gateways. */
    int claimedBytes;

    /** Each one reports that a link has written a lent payload. */
    final List<Runnable> payloadReturns = new ArrayList<>();

    static final long MILLISECOND = 1_000_000;
    static final long SECOND = 1_000_000_000;
    static final String DIGEST = "sha256:a";

    final VirtualScheduler clock = new VirtualScheduler();
    final SplittableRandom random;
    final List<Gateway> gateways = new ArrayList<>();
    final List<Worker> workers = new ArrayList<>();

    /** Messages on all links, in both directions, by the name of their body. */
    final Map<String, Long> messageCounts = new HashMap<>();

    LongSupplier oneWayNanos = () -> 150_000;
    PolicySnapshot policy = PolicySnapshot.NONE;
    ReplicaCrash.Cause crashCause = ReplicaCrash.Cause.EXIT;
    Caller nextCaller = Caller.ANONYMOUS;
    long crashDelayNanos = MILLISECOND;

    /** No sender may call this model through another. */
    String forbiddenModel = "";

    VirtualPool(int gatewayCount, boolean hedging, long seed) {
        random = new SplittableRandom(seed);
        Policy.Builder initial = Policy.newBuilder().setClusterId("cluster");
        for (int index = 0; index < gatewayCount; index++) {
            gateways.add(new Gateway(new RoutingOptions("gateway-" + index, hedging)));
            initial.addGateways(GatewayMember.newBuilder().setId("gateway-" + index));
        }
        changePolicy(unused -> initial);
    }

    void changePolicy(UnaryOperator<Policy.Builder> change) {
        policy = new PolicySnapshot(change.apply(policy.toPolicy().toBuilder())
                .setRevision(policy.getRevision() + 1)
                .build());
        gateways.forEach(gateway -> gateway.router.applyPolicy(policy));
    }

    void addModel(String name, Priority priority, long deadlineMillis) {
        changePolicy(next -> next.addModels(ModelPolicy.newBuilder()
                .setName(name)
                .setPriority(priority)
                .addApproved(ApprovedArtifact.newBuilder().setDigest(DIGEST))
                .setActiveDigest(DIGEST)
                .setFallback("manual-review")
                .setQuotaRate(100)
                .setDeadlineNanos(deadlineMillis * MILLISECOND)));
    }

    void setReserveSlots(String name, double slots) {
        changeModel(name, model -> model.setReserveSlots(slots));
    }

    void changeModel(String name, Consumer<ModelPolicy.Builder> change) {
        changePolicy(next -> {
            next.getModelsBuilderList().stream()
                    .filter(model -> model.getName().equals(name))
                    .forEach(change);
            return next;
        });
    }

    Worker addWorker(int slotCount) {
        return addWorker(slotCount, "");
    }

    Worker addWorker(int slotCount, String machineId) {
        Worker worker = new Worker("worker-" + workers.size(), slotCount);
        worker.table.setMachineId(machineId);
        worker.publishTable();
        workers.add(worker);
        gateways.forEach(gateway -> worker.links.add(new Link(gateway, worker)));
        return worker;
    }

    Request sendRequest(int gatewayIndex, String model) {
        return sendRequest(gatewayIndex, model, "", Long.MAX_VALUE);
    }

    Request sendRequest(int gatewayIndex, String model, String version, long timeoutNanos) {
        Request request = new Request(model, version, timeoutNanos);
        gateways.get(gatewayIndex).router.startCall(request);
        return request;
    }

    Request sendCrashingRequest(int gatewayIndex, String model) {
        Request request = new Request(model, "", Long.MAX_VALUE);
        request.crashes = true;
        gateways.get(gatewayIndex).router.startCall(request);
        return request;
    }

    long countAttempts(String model, ModelStatistics.AttemptEvent event) {
        return gateways.stream()
                .mapToLong(gateway -> gateway.getSummary(model).statistics().getAttemptCount(event))
                .sum();
    }

    /** A request is its own payload, so a result shows whose it is. */
    final class Request implements InferenceCall<Request> {
        final long arrivalNanos = clock.getNanos();
        final String model;
        final String version;
        final long timeoutNanos;

        @Nullable
        CallHandle<Request> call;

        @Nullable
        Failure failure;

        String digest = "";
        final Caller caller = nextCaller;
        long latencyNanos = Long.MAX_VALUE;
        int replyCount;
        int executionCount;
        int releaseCount;
        long lastStartNanos;

        /** If positive, it replaces the model's service time. */
        long serviceNanos;

        /** All such requests have equal inputs. */
        boolean crashes;

        /** Of the inputs, unless the request crashes. */
        long checksum;

        int resultBytes = 2048;

        /** If positive and below {@link #resultBytes}, the result waits on its worker for a credit. */
        int resultCreditBytes;

        int announcementCount;
        CallTrace trace = CallTrace.NONE;

        Request(String model, String version, long timeoutNanos) {
            this.model = model;
            this.version = version;
            this.timeoutNanos = timeoutNanos;
        }

        long getChecksum() {
            return crashes ? 1 : checksum;
        }

        boolean hasResult() {
            return !digest.isEmpty();
        }

        /** Returns the reason of the failure, "OK" for a result, or "NONE" before the reply. */
        String getStatus() {
            return failure != null ? failure.reason().name() : hasResult() ? "OK" : "NONE";
        }

        @Override
        public String getModelName() {
            return model;
        }

        @Override
        public Caller getCaller() {
            return caller;
        }

        @Override
        public String getModelVersion() {
            return version;
        }

        @Override
        public long getArrivalNanos() {
            return arrivalNanos;
        }

        @Override
        public long getTimeoutNanos() {
            return timeoutNanos;
        }

        @Override
        public @Nullable Failure checkAccess(String modelName, int inputBytes) {
            return modelName.equals(forbiddenModel) ? Failure.createInvalid(Reason.FORBIDDEN, modelName) : null;
        }

        @Override
        public void onAdmitted(CallHandle<Request> admitted) {
            call = admitted;
            admitted.submitInputs(this);
        }

        @Override
        public int getResultCreditBytes() {
            return resultCreditBytes;
        }

        @Override
        public Runnable claimBuffer(String modelName, int byteCount, boolean critical, Runnable onGranted) {
            claimedBytes += byteCount;
            clock.schedule(0, onGranted);
            return () -> claimedBytes -= byteCount;
        }

        @Override
        public void onResultReady(int resultBytes) {
            announcementCount++;
        }

        @Override
        public void onResult(String resultDigest, Request outputs, CallTrace replyTrace) {
            trace = replyTrace;
            if (!equals(outputs)) {
                throw new AssertionError("the result belongs to another request");
            }
            digest = resultDigest;
            recordReply();
        }

        @Override
        public void onFailure(Failure reply, CallTrace replyTrace) {
            trace = replyTrace;
            failure = reply;
            recordReply();
        }

        private void recordReply() {
            replyCount++;
            latencyNanos = clock.getNanos() - arrivalNanos;
        }
    }

    final class Gateway extends Pausable implements RouterHost<Request> {
        final Router<Request> router;
        final List<DemandReport> reports = new ArrayList<>();
        boolean leased = true;
        boolean impaired;
        boolean tokenAvailable = true;
        int payloadBytes = 2048;

        /** This model's requests are admitted beyond the gateway's share of its quota. */
        String overdrawnModel = "";

        Gateway(RoutingOptions options) {
            router = new Router<>(new PausableScheduler(), random.split(), this, options);
        }

        private final class PausableScheduler implements Scheduler {
            @Override
            public long getNanos() {
                return clock.getNanos();
            }

            @Override
            public Timer schedule(long delayNanos, Runnable task) {
                AtomicBoolean cancelled = new AtomicBoolean();
                Timer timer = clock.schedule(
                        delayNanos,
                        () -> runTask(() -> {
                            if (!cancelled.get()) {
                                task.run();
                            }
                        }));
                return () -> {
                    cancelled.set(true);
                    timer.cancel();
                };
            }
        }

        ModelSummary getSummary(String model) {
            return router.summarizeModels(List.of(model)).stream()
                    .findFirst()
                    .orElseGet(() -> router.summarizeUnusedModel(
                            Objects.requireNonNull(router.getPolicy().findModel(model))));
        }

        @Override
        public boolean hasLease() {
            return leased;
        }

        @Override
        public boolean isImpaired() {
            return impaired;
        }

        @Override
        public void acquireToken(ModelPolicy model, boolean duplicate, TokenCallback call) {
            if (model.getName().equals(overdrawnModel)) {
                call.onQuotaOverdrawn();
            } else if (tokenAvailable) {
                call.onTokenGranted();
            } else {
                call.onTokenDenied(100 * MILLISECOND);
            }
        }

        @Override
        public void reportDemand(DemandReport report) {
            reports.add(report);
        }

        @Override
        public int getPayloadBytes(Request payload) {
            return payload.model.isEmpty() ? 0 : payloadBytes;
        }

        @Override
        public long computeChecksum(Request payload) {
            return payload.getChecksum();
        }

        @Override
        public void lendPayload(Request payload, Consumer<Request> borrower, Runnable onReturned) {
            borrower.accept(payload);
            payloadReturns.add(onReturned);
        }

        @Override
        public void releasePayload(Request payload) {
            payload.releaseCount++;
        }
    }

    /** Holds back tasks while it is paused, as SIGSTOP does. */
    static class Pausable {
        private final List<Runnable> heldTasks = new ArrayList<>();
        private boolean paused;

        void runTask(Runnable task) {
            runUnlessPaused(task);
        }

        final void runUnlessPaused(Runnable task) {
            if (paused) {
                heldTasks.add(task);
            } else {
                task.run();
            }
        }

        void setPaused(boolean value) {
            paused = value;
            List<Runnable> tasks = List.copyOf(heldTasks);
            heldTasks.clear();
            tasks.forEach(this::runUnlessPaused);
        }
    }

    final class Worker extends Pausable implements Payloads<Request> {
        final List<Link> links = new ArrayList<>();
        final List<ModelProcess> processes = new ArrayList<>();
        final List<GatewayMessage> relayedPolicies = new ArrayList<>();
        final SlotScheduler<Request> slots;
        final DispatchEndpoint<Request> endpoint;
        final ReplicaTable.Builder table;
        /** The worker's policy; null while it follows the pool's. */
        @Nullable
        PolicySnapshot stalePolicy;

        /** Null if the event loop takes no time. */
        private @Nullable SharedProcessors loopProcessors;

        private long messageNanos;
        private long loopBusyNanos;
        private final Queue<Runnable> loopTasks = new ArrayDeque<>();

        Worker(String id, int slotCount) {
            slots = new SlotScheduler<>(clock, slotCount);
            endpoint = new DispatchEndpoint<>(
                    clock, slots, this, () -> stalePolicy != null ? stalePolicy : policy, message -> {
                        stalePolicy = stalePolicy == null ? null : stalePolicy.applyExcerpt(message, Set.of());
                        publishTable();
                    });
            table = ReplicaTable.newBuilder()
                    .setWorkerId(id)
                    .setClusterId("cluster")
                    .setSlotCount(slotCount);
            publishTable();
        }

        ModelProcess addReplica(String model, int exclusiveSlots, double share, LongSupplier serviceNanos) {
            return addReplica(model, DIGEST, exclusiveSlots, share, serviceNanos);
        }

        ModelProcess addReplica(
                String model, String digest, int exclusiveSlots, double share, LongSupplier serviceNanos) {
            ModelPolicy modelPolicy = java.util.Objects.requireNonNull(policy.findModel(model));
            ModelProcess process = new ModelProcess(this, serviceNanos, ExecutionShape.fromPolicy(modelPolicy));
            SlotReplica<Request> replica =
                    slots.addReplica(model, digest, modelPolicy.getPriority(), process, () -> {});
            long warmUpNanos = serviceNanos.getAsLong();
            slots.setReserve(replica, exclusiveSlots, share);
            slots.startServing(replica, warmUpNanos);
            table.addReplicas(ReplicaStatus.newBuilder()
                    .setModel(model)
                    .setDigest(digest)
                    .setState(ReplicaState.READY)
                    .setExclusiveSlots(exclusiveSlots)
                    .setReservedShare(share)
                    .setThreads(modelPolicy.getThreads())
                    .setLoadNanos(2 * SECOND)
                    .setServiceNanos(warmUpNanos));
            publishTable();
            processes.add(process);
            process.restart = crash -> {
                endpoint.publishCrash(crash.setModel(model).setDigest(digest));
                slots.removeReplica(replica, "the process exited");
                table.clearReplicas();
                publishTable();
                addReplica(model, digest, exclusiveSlots, share, serviceNanos);
            };
            return process;
        }

        /** Makes the event loop need {@code nanos} on {@code processors} for each message that it receives. */
        void chargeMessages(SharedProcessors processors, long nanos) {
            loopProcessors = processors;
            messageNanos = nanos;
            endpoint.getCpuPressure().setMeter(new CpuMeter() {
                @Override
                public int countCpus() {
                    return (int) Math.ceil(processors.processorCount);
                }

                @Override
                public long readLoopBusyNanos() {
                    return loopBusyNanos;
                }
            });
        }

        @Override
        void runTask(Runnable task) {
            if (loopProcessors == null) {
                runUnlessPaused(task);
            } else if (loopTasks.add(task) && loopTasks.size() == 1) {
                startLoopTask(loopProcessors);
            }
        }

        private void startLoopTask(SharedProcessors processors) {
            processors.startExecution(SharedProcessors.CRITICAL_WEIGHT, 0, messageNanos, time -> {
                loopBusyNanos += time.cpuNanos() + time.cpuWaitNanos();
                runUnlessPaused(loopTasks.element());
                loopTasks.remove();
                if (!loopTasks.isEmpty()) {
                    startLoopTask(processors);
                }
            });
        }

        void startLoad(String model) {
            table.addReplicas(
                    ReplicaStatus.newBuilder().setModel(model).setDigest(DIGEST).setState(ReplicaState.LOADING));
            publishTable();
        }

        void publishTable() {
            endpoint.publishTable(table.setPolicyRevision((stalePolicy != null ? stalePolicy : policy).getRevision())
                    .build());
        }

        void kill() {
            setPaused(true);
            links.forEach(link -> link.toGateway.send(link.connection::onClosed));
        }

        @Override
        public int getByteCount(Request payload) {
            return payload.executionCount == 0 ? 2048 : payload.resultBytes;
        }

        @Override
        public void release(Request payload) {}
    }

    final class ModelProcess extends Pausable implements ReplicaExecutor<Request> {
        private final Worker worker;
        private final LongSupplier serviceNanos;
        private final ExecutionShape shape;
        boolean joinable = true;
        boolean ignoresCancellation;

        /** Each request computes, calls these models at once, and computes again. */
        List<String> calledModels = List.of();

        private int pipelineCount;

        /** Those of each executed attempt. */
        final List<Dispatch> dispatches = new ArrayList<>();

        /** What each request after the first adds to the time of a batch. */
        long rowNanos;

        Completed.Status status = Completed.Status.OK;
        int executionCount;
        int sharedExecutionCount;
        long probeNanos = 100_000;

        /** Multiplies the service times. */
        double slowdown = 1;

        /** The part of a request's time on a slot that it receives as CPU time. */
        double cpuShare = 1;

        /** Null if each slot has a processor of its own. */
        @Nullable
        SharedProcessors processors;

        /** On {@link #processors}: its thread's weight, and the CPU time beyond which a request blocks instead. */
        double weight = 1;

        long maxCpuNanos = Long.MAX_VALUE;

        /** On {@link #processors}: whether new requests block without progress until they are cancelled. */
        boolean hangs;

        private final List<Request> heldInputs = new ArrayList<>();
        private Consumer<ReplicaCrash.Builder> restart = _ -> {};
        private BitSet exclusiveSlots = new BitSet();

        @Override
        public boolean canStartBatch() {
            return pipelineCount < VirtualPipeline.MAX_BATCH_COUNT;
        }

        @Override
        public int getSlotsPerBatch() {
            return shape.threadCount();
        }

        @Override
        public int getMaxBatchSize() {
            return shape.maxBatchSize();
        }

        @Override
        public boolean canJoin(Request first, Request other, int batchSize) {
            return joinable;
        }

        ModelProcess(Worker worker, LongSupplier serviceNanos, ExecutionShape shape) {
            this.shape = shape;
            this.worker = worker;
            this.serviceNanos = serviceNanos;
        }

        void crashProcess(ReplicaCrash.Cause cause) {
            ReplicaCrash.Builder crash = ReplicaCrash.newBuilder().setCause(cause);
            heldInputs.forEach(input -> crash.addInputsBuilder()
                    .setByteCount(worker.getByteCount(input))
                    .setChecksum(input.getChecksum()));
            restart.accept(crash);
        }

        @Override
        public Execution execute(BitSet slotIndexes, List<Request> inputs, Completion<Request> completion) {
            executionCount++;
            sharedExecutionCount += exclusiveSlots.intersects(slotIndexes) ? 0 : 1;
            if (policy.hasModel("pipeline")) {
                dispatches.add(completion.getDispatch(0));
            }
            if (!calledModels.isEmpty()) {
                pipelineCount++;
                return new VirtualPipeline(
                        VirtualPool.this,
                        slotIndexes,
                        serviceNanos.getAsLong(),
                        calledModels,
                        inputs.getFirst(),
                        completion,
                        () -> pipelineCount--);
            }
            for (Request input : inputs) {
                input.executionCount++;
                input.lastStartNanos = clock.getNanos();
                heldInputs.add(input);
            }
            boolean crashes = inputs.stream().anyMatch(input -> input.crashes);
            if (crashes) {
                clock.schedule(crashDelayNanos, () -> crashProcess(crashCause));
            }
            Completed.Status outcome = status;
            boolean succeeds = outcome == Completed.Status.OK;
            // A batch takes as long as its slowest request.
            long ownNanos =
                    inputs.stream().mapToLong(input -> input.serviceNanos).max().orElseThrow();
            long nanos = ownNanos > 0 ? ownNanos : serviceNanos.getAsLong() + (inputs.size() - 1) * rowNanos;
            long requiredNanos = succeeds ? (long) (slowdown * nanos) : 100_000;
            Consumer<ExecutionTime> onEnd = time -> {
                if (!crashes) {
                    inputs.forEach(heldInputs::remove);
                    long endNanos = clock.getNanos();
                    sendReply(() -> completion.complete(
                            inputs.stream()
                                    .map(input -> succeeds
                                            ? RequestOutcome.ofResult(input)
                                            : RequestOutcome.<Request>ofError(outcome, "injected"))
                                    .toList(),
                            addReplyDelay(time, clock.getNanos() - endNanos)));
                }
            };
            Execution timed = processors == null
                    ? new TimedExecution(clock, slotIndexes, requiredNanos, onEnd)
                    : processors.startExecution(
                            weight,
                            hangs ? Long.MAX_VALUE : Math.max(0, requiredNanos - maxCpuNanos),
                            Math.min(requiredNanos, maxCpuNanos),
                            onEnd);
            boolean hanging = hangs;
            return new Execution() {
                @Override
                public void suspend() {
                    timed.suspend();
                }

                @Override
                public void resume(BitSet nextIndexes) {
                    timed.resume(nextIndexes);
                }

                @Override
                public void cancel() {
                    if (!ignoresCancellation) {
                        timed.cancel();
                    }
                }

                @Override
                public long getProgressNanos() {
                    return hanging ? 0 : (long) (cpuShare * timed.getProgressNanos());
                }
            };
        }

        @Override
        public void setExclusiveSlots(BitSet slotIndexes) {
            exclusiveSlots = slotIndexes;
        }

        @Override
        public void probe(Runnable onReply) {
            clock.schedule(probeNanos, () -> sendReply(onReply));
        }

        /** As on a real worker, what exceeds the usual hand-over is a wait for a CPU. */
        private static ExecutionTime addReplyDelay(ExecutionTime time, long delayNanos) {
            long handOverNanos = Math.min(delayNanos + time.cpuWaitNanos(), 500_000);
            return new ExecutionTime(
                    time.cpuNanos(),
                    time.blockedNanos() + handOverNanos,
                    time.cpuWaitNanos() + delayNanos - handOverNanos);
        }

        private void sendReply(Runnable reply) {
            runTask(() -> worker.runTask(reply));
        }
    }

    /** One direction of a link. */
    final class Pipe {
        private long lastDeliveryNanos;

        void send(Runnable delivery) {
            lastDeliveryNanos = Math.max(lastDeliveryNanos, clock.getNanos() + oneWayNanos.getAsLong());
            clock.schedule(lastDeliveryNanos - clock.getNanos(), delivery);
        }
    }

    final class Link implements WorkerChannel<Request> {
        final Pipe toGateway = new Pipe();
        final WorkerConnection<Request> connection;
        private final Pipe toWorker = new Pipe();
        private final Worker worker;
        private final DispatchEndpoint<Request>.Session session;
        boolean closed;
        int dispatchCount;
        long lastAttemptId;
        long lastMaxWaitNanos;
        long lastFreeInNanos;

        /** Each result takes this long to arrive, while small messages overtake it. */
        long resultTransitNanos;

        /** Is added to the reported service times, as by a worker that stalled and reads its results before its timers run. */
        long reportedStallNanos;

        LongSupplier transferredBytes = () -> 0;

        Link(Gateway gateway, Worker worker) {
            this.worker = worker;
            WorkerConnection<Request> opened = gateway.router.connectWorker(worker.table.getWorkerId(), this);
            connection = opened;
            Request empty = new Request("", "", 0);
            session = worker.endpoint.openSession((message, payload) ->
                    worker.runUnlessPaused(() -> toGateway.send(() -> {
                        countMessage(message.getBodyCase());
                        lastFreeInNanos =
                                message.hasRefused() ? message.getRefused().getFreeInNanos() : lastFreeInNanos;
                        Runnable delivery = () -> gateway.runTask(
                                () -> opened.onMessage(addStall(message), payload != null ? payload : empty));
                        if (payload != null && resultTransitNanos > 0) {
                            clock.schedule(resultTransitNanos, delivery);
                        } else {
                            delivery.run();
                        }
                    })));
        }

        @Override
        public long getTransferredBytes(long attemptId) {
            return transferredBytes.getAsLong();
        }

        private WorkerMessage addStall(WorkerMessage message) {
            if (reportedStallNanos == 0 || !message.hasCompleted()) {
                return message;
            }
            WorkerMessage.Builder stalled = message.toBuilder();
            stalled.getCompletedBuilder()
                    .setServiceNanos(message.getCompleted().getServiceNanos() + reportedStallNanos);
            return stalled.build();
        }

        private void countMessage(Enum<?> body) {
            messageCounts.merge(body.name(), 1L, Long::sum);
        }

        @Override
        public void send(GatewayMessage message) {
            countMessage(message.getBodyCase());
            if (message.hasPolicyExcerpt()) {
                worker.relayedPolicies.add(message);
            }
            Request empty = message.hasChildResult() ? new Request("", "", 0) : null;
            toWorker.send(() -> worker.runTask(() -> session.onMessage(message, empty)));
        }

        @Override
        public void send(GatewayMessage message, Request payload) {
            countMessage(message.getBodyCase());
            dispatchCount++;
            lastAttemptId = message.getDispatch().getAttemptId();
            lastMaxWaitNanos = message.getDispatch().getMaxWaitNanos();
            toWorker.send(() -> worker.runTask(() -> session.onMessage(message, payload)));
        }

        @Override
        public void close() {
            closed = true;
            toWorker.send(() -> worker.runTask(session::close));
        }
    }
}
