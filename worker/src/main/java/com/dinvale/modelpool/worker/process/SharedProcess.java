package com.dinvale.modelpool.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.proto.InputChecksum;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaCrash;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.runtime.ModelProtocol;
import com.dinvale.modelpool.runtime.ProcessTree;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A model process with many replicas of one runtime and priority. Any of its request threads serves any of them, and a few
 * further threads load and unload. When it fails, the replicas that were executing are quarantined, and the others load
 * again (journal/shared-processes.md). Confined to the worker's loop.
 */
final class SharedProcess implements ModelConnection.Listener, LoadReservations.Reservation {
    /** A failure interrupts this many replicas in one turn of the loop, which also carries critical requests. */
    private static final int INTERRUPTS_PER_TURN = 32;

    private static final ProcessLimits LIMITS = ProcessLimits.DEFAULT;
    private static final Logger LOG = LoggerFactory.getLogger(SharedProcess.class);

    /** A thread that runs one load or unload at a time. */
    private static final class Loader {
        final int threadId;
        final ModelConnection connection;
        boolean busy;
        /** Null unless it loads. */
        @Nullable
        SharedReplica replica;

        ProgressClock.@Nullable Timeout timeout;

        Loader(int threadId, ModelConnection connection) {
            this.threadId = threadId;
            this.connection = connection;
        }
    }

    private final ProcessContext context;
    private final ChildProcess child;
    private final ProcessKind kind;
    private final Priority priority;
    private final Consumer<SharedProcess> exitListener;
    private final ProgressClock progressClock;
    private final List<RequestThread> threads = new ArrayList<>();
    private final List<Loader> loaders = new ArrayList<>();
    private final SequencedMap<Integer, SharedReplica> replicasById = new LinkedHashMap<>();
    private final SequencedSet<SharedReplica> waitingLoads = new LinkedHashSet<>();
    private final Queue<Integer> waitingUnloads = new ArrayDeque<>();
    /** Stopped replicas whose requests have not ended, so that they cannot be unloaded. */
    private final List<ServedModel> abandonedModels = new ArrayList<>();

    private BitSet sharedSlots = new BitSet();
    private @Nullable ModelConnection control;
    private @Nullable RequestRunner runner;
    private String failureDetail = "";
    private boolean loaderRequested;

    /** The most requests that the process may hold, each of which can take {@link ModelProtocol#SHARED_WORKING_BYTES}. */
    private long requestLimit = Long.MAX_VALUE;

    private boolean stopped;
    private long stoppedNanos;
    private int lastModelId = ModelProtocol.SOLE_MODEL_ID;

    SharedProcess(
            ProcessContext context,
            ChildProcess child,
            ProcessKind kind,
            Priority priority,
            Consumer<SharedProcess> exitListener) {
        this.context = context;
        this.child = child;
        this.kind = kind;
        this.priority = priority;
        this.exitListener = exitListener;
        progressClock = new ProgressClock(child::sampleScheduler);
        sharedSlots.set(0, context.command().getSlotCount());
        context.reservations().addReservation(this);
        child.setOwner(ModelPolicy.getDefaultInstance(), this::onSpawned, this::onExit);
        child.startLoad(priority);
    }

    long getLaunchId() {
        return child.getLaunchId();
    }

    boolean isStopped() {
        return stopped;
    }

    boolean isEmpty() {
        return replicasById.isEmpty();
    }

    /** Its replicas' memory is resident from their load on, so only requests may add to it. */
    @Override
    public long getUnusedBytes() {
        return kind.runtime().equals("onnx") ? ModelProtocol.SHARED_WORKING_BYTES : ReplicaMemory.PROCESS_BYTES;
    }

    private void onSpawned() {
        context.affinityUpdater().run();
        startServing();
    }

    @Override
    public void onConnected(ModelConnection connection, int threadIndex, int threadId) {
        if (stopped) {
            return;
        }
        if (threadIndex == ModelProtocol.CONTROL_INDEX) {
            control = connection;
        } else if (loaderRequested) {
            loaderRequested = false;
            loaders.add(new Loader(threadId, connection));
            // After the launcher has ranked the whole process.
            context.launcher().execute(() -> context.isolation().setRank(threadId, CpuRank.LOADING));
            assignLoaders();
            return;
        } else {
            threads.add(
                    new RequestThread(threadId, threadIndex % context.command().getSlotCount(), connection));
        }
        if (runner == null) {
            startServing();
        } else {
            context.isolation().setRank(threadId, CpuRank.SHARED);
            runner.onThreadAdded();
            announceThread();
        }
    }

    private void startServing() {
        if (!stopped
                && child.isSpawned()
                && control != null
                && threads.size() >= context.command().getSlotCount()) {
            runner = new RequestRunner(context, control, threads, child.createThrottle(List.of()), progressClock);
            child.setPriority(priority, CpuRank.SHARED);
            context.affinityUpdater().run();
            assignLoaders();
        }
    }

    /** Queues the load of {@code replica}, whose artifact is verified. */
    void addReplica(SharedReplica replica) {
        do {
            // The ids wrap around within weeks.
            replica.id = ++lastModelId;
        } while (replica.id == ModelProtocol.SOLE_MODEL_ID || replicasById.containsKey(replica.id));
        replicasById.put(replica.id, replica);
        waitingLoads.add(replica);
        assignLoaders();
    }

    /** {@code served} is null unless the process has loaded the replica. No completion of its requests runs afterwards. */
    void removeReplica(SharedReplica replica, @Nullable ServedModel served) {
        replicasById.remove(replica.id);
        waitingLoads.remove(replica);
        if (served == null || stopped) {
            return;
        }
        if (getRunner().hasRequest(served)) {
            abandonedModels.add(served);
            getRunner().setIdleSlots(sharedSlots);
            getRunner().abandonRequests(served);
        } else {
            unloadModel(served.id);
        }
    }

    void unloadModel(int modelId) {
        waitingUnloads.add(modelId);
        assignLoaders();
    }

    /** Unloads go first, because the loads may need their memory. There is at most a loader for each slot, or two. */
    private void assignLoaders() {
        if (stopped || runner == null) {
            return;
        }
        for (Loader loader : loaders) {
            if (!loader.busy && !waitingUnloads.isEmpty()) {
                startTask(loader, ModelProtocol.UNLOAD, Unpooled.buffer().writeInt(waitingUnloads.remove()));
            } else if (!loader.busy && !waitingLoads.isEmpty()) {
                loader.replica = waitingLoads.removeFirst();
                startTask(loader, ModelProtocol.LOAD_SHARED, loader.replica.beginLoad());
            }
        }
        if ((loaders.isEmpty() || !waitingLoads.isEmpty())
                && !loaderRequested
                && loaders.size() < Math.max(2, context.command().getSlotCount())) {
            loaderRequested = true;
            Objects.requireNonNull(control).writeFrame(ModelProtocol.ADD_THREAD, Unpooled.EMPTY_BUFFER);
        }
    }

    private void startTask(Loader loader, byte frameKind, ByteBuf body) {
        loader.busy = true;
        loader.timeout =
                progressClock.createTimeout(context.loadTimeout().toNanos(), threadId -> threadId == loader.threadId);
        loader.connection.writeFrame(frameKind, body);
    }

    private @Nullable Loader findLoader(ModelConnection connection) {
        for (int index = 0; index < loaders.size(); index++) {
            if (loaders.get(index).connection.equals(connection)) {
                return loaders.get(index);
            }
        }
        return null;
    }

    @Override
    public void onFrame(ModelConnection connection, byte frameKind, ModelConnection.Cost cost, ByteBuf body)
            throws IOException {
        if (stopped) {
            return;
        }
        Loader loader = findLoader(connection);
        if (loader != null) {
            SharedReplica replica = loader.replica;
            loader.busy = false;
            loader.replica = null;
            loader.timeout = null;
            if (replica != null) {
                replica.finishLoad(frameKind, body);
            }
            assignLoaders();
        } else if (!connection.equals(control)) {
            getRunner().onReply(connection, frameKind, cost, body);
        } else if (frameKind == ModelProtocol.PROBE) {
            getRunner().onProbeReply(body);
        } else if (frameKind == ModelProtocol.MEMORY_PEAK) {
            SharedReplica replica = replicasById.get(body.readInt());
            if (replica != null) {
                replica.reportPeak(body.readLong());
            }
        } else {
            failureDetail = ": " + body.toString(UTF_8);
        }
    }

    RequestRunner getRunner() {
        return Objects.requireNonNull(runner, "the process has not started");
    }

    boolean canStartBatch() {
        return runner != null && runner.hasIdleThread() && runner.countRequests() < requestLimit;
    }

    /** A synthetic model's requests take no memory. */
    boolean needsWorkingMemory() {
        return !stopped && kind.runtime().equals("onnx");
    }

    int countRequests() {
        return runner == null ? 0 : runner.countRequests();
    }

    /** One request is always allowed, because {@link #getUnusedBytes} reserves its memory. */
    void setRequestLimit(long limit) {
        // The end of a cancelled request starts no queued one, so the previous limit matters whatever the count is now.
        boolean limited = requestLimit <= threads.size();
        requestLimit = Math.max(1, limit);
        if (limited && canStartBatch()) {
            announceThread();
        }
    }

    private void announceThread() {
        if (!replicasById.isEmpty()) {
            replicasById.firstEntry().getValue().events.onThreadAvailable();
        }
    }

    void probe(Runnable onReply) {
        if (!stopped) {
            getRunner().probe(onReply);
            context.loop().execute(this::checkCrash);
        }
    }

    private void checkCrash() {
        if (!stopped && child.hasCrashed()) {
            failProcess(ReplicaCrash.Cause.FATAL_SIGNAL, ChildProcess.JVM_CRASH);
        }
    }

    /** Binds the threads that serve no slot to {@code slots}, which are not exclusive. */
    void bindThreads(BitSet slots) {
        sharedSlots = slots;
        child.bindThreads(slots, threads.stream().map(thread -> thread.threadId).collect(Collectors.toSet()), () -> {
            if (runner != null) {
                runner.rebindThreads();
            }
        });
    }

    /** {@code elapsedNanos} is the time since the previous check, without pauses of the worker. */
    void checkHealth(long elapsedNanos) {
        progressClock.beginTick(elapsedNanos);
        if (!stopped && !abandonedModels.isEmpty()) {
            unloadAbandonedModels();
        }
        if (stopped || (runner != null && runner.isProcessSuspended())) {
            stoppedNanos = 0;
            return;
        }
        stoppedNanos = ProcessTree.isStopped(child.readStatus()) ? stoppedNanos + elapsedNanos : 0;
        String cause = runner == null ? null : runner.checkRequests();
        for (Loader loader : loaders) {
            if (loader.timeout != null && loader.timeout.countTick(LIMITS.loadTimeoutFactor())) {
                cause = "a load has not finished within --load-timeout";
            }
        }
        if (stoppedNanos > LIMITS.stoppedTimeoutNanos()) {
            cause = ChildProcess.STOPPED;
        }
        if (cause != null) {
            failProcess(ReplicaCrash.Cause.EXTERNAL, cause);
        }
    }

    private void unloadAbandonedModels() {
        for (ServedModel model : List.copyOf(abandonedModels)) {
            if (!getRunner().hasRequest(model)) {
                abandonedModels.remove(model);
                unloadModel(model.id);
            }
        }
        // The slot scheduler names the idle slots only to the replicas that it has.
        if (getRunner().listModels().stream()
                .allMatch(
                        model -> abandonedModels.contains(model) || !getRunner().hasDetachedRequest(model))) {
            getRunner().setIdleSlots(sharedSlots);
        }
    }

    @Override
    public void onDisconnected(ModelConnection connection) {
        if (connection.equals(control)
                || findLoader(connection) != null
                || threads.stream().anyMatch(thread -> thread.connection.equals(connection))) {
            checkCrash();
            child.reportDisconnection(this::reportExit);
        }
    }

    private void onExit(ReplicaFailure.@Nullable Kind failureKind, ReplicaCrash.Cause cause, String message) {
        Runnable report = () -> {
            reportExit(failureKind, cause, message);
            for (Loader loader : loaders) {
                if (loader.replica != null) {
                    loader.replica.abandonLoad();
                }
            }
            exitListener.accept(this);
            context.reservations().removeReservation(this);
        };
        if (control == null) {
            report.run();
        } else {
            control.runAfterClose(report);
        }
    }

    private void reportExit(ReplicaFailure.@Nullable Kind failureKind, ReplicaCrash.Cause cause, String message) {
        failProcess(cause, failureKind == ReplicaFailure.Kind.MEMORY_EXCEEDED ? "a model exceeds its memory" : message);
    }

    private void failProcess(ReplicaCrash.Cause cause, String message) {
        if (stopped) {
            return;
        }
        if (runner == null) {
            // Loading again without the leader's backoff could repeat without end.
            stopProcess();
            List.copyOf(replicasById.values())
                    .forEach(replica -> replica.reportFailure(ReplicaFailure.Kind.LOAD_FAILED, message));
            return;
        }
        Set<Integer> suspectIds = new LinkedHashSet<>();
        runner.listModels().forEach(model -> suspectIds.add(model.id));
        loaders.stream()
                .map(loader -> loader.replica)
                .filter(Objects::nonNull)
                .forEach(replica -> suspectIds.add(replica.id));
        List<SharedReplica> suspects = suspectIds.stream()
                .map(replicasById::get)
                .filter(Objects::nonNull)
                .toList();
        List<InputChecksum> inputs = runner.listInputs();
        LOG.warn(
                "the shared {} process with {} replicas has failed: {}{}; these models get a process of their own: {}",
                kind.runtime(),
                replicasById.size(),
                message,
                failureDetail,
                suspects.stream().map(SharedReplica::getName).toList());
        stopProcess();
        if (suspectIds.size() == 1 && suspects.size() == 1 && !inputs.isEmpty()) {
            // Gateways then keep the same inputs from the shared processes of other workers.
            suspects.getFirst().events.onCrashed(cause, inputs);
        }
        suspects.forEach(replica -> replica.interrupt(true));
        interruptReplicas();
    }

    private void interruptReplicas() {
        for (int count = 0; count < INTERRUPTS_PER_TURN && !replicasById.isEmpty(); count++) {
            // The newest first, which are the most likely to have traffic.
            Map.Entry<Integer, SharedReplica> entry = replicasById.pollLastEntry();
            entry.getValue().interrupt(false);
        }
        if (!replicasById.isEmpty()) {
            context.loop().schedule(0, this::interruptReplicas);
        }
    }

    /** Kills the process, without an event for its replicas. */
    void stopProcess() {
        stopped = true;
        child.killProcess();
        if (runner != null) {
            runner.close();
        }
    }
}
