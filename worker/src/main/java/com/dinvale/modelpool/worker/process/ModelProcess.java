package com.dinvale.modelpool.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.ByteSizes;
import com.dinvale.modelpool.api.ExecutionShape;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.ProcessSharing;
import com.dinvale.modelpool.api.proto.InputChecksum;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaCrash;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.artifact.VerifiedImage;
import com.dinvale.modelpool.core.residency.ReplicaHost;
import com.dinvale.modelpool.runtime.ModelProtocol;
import com.dinvale.modelpool.runtime.ProcessTree;
import com.dinvale.modelpool.runtime.Signature;
import com.dinvale.modelpool.runtime.UnpackedArchive;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes one replica's process from its start to its exit. Confined to the worker's loop. */
public final class ModelProcess implements HostedInstance, ModelConnection.Listener {
    static final String CHANGED_ARTIFACT = "the cached artifact was opened for writing during the load";

    private static final ProcessLimits LIMITS = ProcessLimits.DEFAULT;
    private static final Logger LOG = LoggerFactory.getLogger(ModelProcess.class);

    /** The states follow in this order, and each may go to {@code STOPPED}. */
    private enum State {
        /** The memory of the replica, or that of its load, is not reserved yet. */
        CREATED,
        /** The process starts and connects while its artifact is fetched and copied to memory. */
        STARTING,
        LOADING,
        READY,
        STOPPED
    }

    private final ProcessContext context;
    private final ReplicaHost.Events events;
    private final ArtifactImage image;
    private final long memoryBytes;
    private final int threadCount;
    private final List<Integer> helperThreadIds = new ArrayList<>();
    private final ReplicaMemory memory;
    private final ChildProcess child;
    private final ProgressClock progressClock;
    private final ProgressClock.Timeout loadTimeout;
    private final List<RequestThread> threads = new ArrayList<>();
    private final CompletableFuture<@Nullable Void> exit = new CompletableFuture<>();
    private State state = State.CREATED;
    private ModelPolicy model;
    private BitSet exclusiveSlots = new BitSet();
    private @Nullable ModelConnection control;
    private @Nullable VerifiedImage artifact;
    private @Nullable RequestRunner runner;
    private @Nullable ServedModel served;
    private final FetchWatchdog fetchWatchdog;
    private final long createdNanos;
    /** The least {@code memory} with which the archive may be unpacked. */
    private long minMemoryBytes;

    /** What the archive or the environment unpacks to, if the disk was too full for that. */
    private long unpackedBytes;

    private boolean loadFailed;
    private long reservedNanos;
    private long connectedNanos;
    private long handOverNanos;
    private long stoppedNanos;

    /** What the process has last said about a failure that may follow. */
    private String failureDetail = "";

    ModelProcess(
            ProcessContext context,
            ChildProcess child,
            ModelPolicy model,
            ReplicaHost.Events events,
            ArtifactImage image) {
        this.context = context;
        this.model = model;
        this.events = events;
        this.image = image;
        memoryBytes = ProcessSharing.getMemoryLimitBytes(model);
        fetchWatchdog = new FetchWatchdog(image, context.loadTimeout());
        threadCount = ExecutionShape.fromPolicy(model).threadCount();
        memory = new ReplicaMemory(model, image.getSizeBytes());
        createdNanos = context.loop().getNanos();
        this.child = child;
        child.setDigest(image.getDigest());
        child.setOwner(model, this::onSpawned, this::onExit);
        progressClock = new ProgressClock(child::sampleScheduler);
        loadTimeout = progressClock.createTimeout(context.loadTimeout().toNanos(), threadId -> true);
    }

    @Override
    public CompletableFuture<@Nullable Void> getExit() {
        return exit;
    }

    @Override
    public OptionalLong getFailedLoadBytes() {
        return loadFailed
                ? OptionalLong.of(unpackedBytes + (artifact == null ? image.getSizeBytes() : 0))
                : OptionalLong.empty();
    }

    Priority getPriority() {
        return model.getPriority();
    }

    Path getDirectory() {
        return child.getDirectory();
    }

    void rejectForDiskSpace(long fileBytes) {
        reportFailure(
                ReplicaFailure.Kind.REJECTED,
                "its files, with those in HOME and TMPDIR, take " + ByteSizes.formatSize(fileBytes)
                        + " of the worker's full disk, which a critical model's load needs");
    }

    boolean isAwaitingArtifact() {
        return artifact == null;
    }

    boolean isLoading() {
        return state.compareTo(State.READY) < 0;
    }

    private boolean hasProcess() {
        return child.isSpawned()
                && control != null
                && threads.size() >= context.command().getSlotCount();
    }

    @Override
    public void startProcess() {
        memory.recordUsage(child.readStatus(), 0);
        context.reservations().requestLoad(memory, model.getPriority(), this::onLoadGranted, this::cancelLoad);
    }

    private void cancelLoad() {
        context.loop().execute(() -> {
            if (isLoading()) {
                reportFailure(ReplicaFailure.Kind.REJECTED, LoadReservations.CANCELLED);
            }
        });
    }

    private void onLoadGranted() {
        if (state != State.CREATED) {
            return;
        }
        if (!memory.canStartLoad()) {
            context.loop().execute(this::reportExcessMemory);
            return;
        }
        state = State.STARTING;
        reservedNanos = context.loop().getNanos();
        connectedNanos = reservedNanos;
        child.startLoad(model.getPriority());
        image.loadImage().whenCompleteAsync(this::onImageLoaded, context.loop());
        if (hasProcess()) {
            context.loop().execute(this::onStartProgress);
        }
    }

    private void onSpawned() {
        context.affinityUpdater().run();
        onStartProgress();
    }

    private void onExit(ReplicaFailure.@Nullable Kind kind, ReplicaCrash.Cause cause, String message) {
        Runnable report = () -> {
            reportExit(kind, cause, message);
            finishExit();
        };
        if (control == null) {
            report.run();
        } else {
            control.runAfterClose(report);
        }
    }

    private void reportExit(ReplicaFailure.@Nullable Kind kind, ReplicaCrash.Cause cause, String message) {
        if (kind == ReplicaFailure.Kind.MEMORY_EXCEEDED && memory.isLoadLimited()) {
            reportExcessMemory();
        } else {
            reportFailure(kind == null ? getCrashKind() : kind, cause, addDetail(message));
        }
    }

    private String addDetail(String message) {
        return failureDetail.isEmpty() ? message : message + ": " + failureDetail;
    }

    private void finishExit() {
        context.reservations().removeReservation(memory);
        exit.complete(null);
        events.onExited();
    }

    private void onImageLoaded(VerifiedImage verified, @Nullable Throwable failure) {
        if (failure != null) {
            Throwable cause =
                    failure instanceof CompletionException ? Objects.requireNonNull(failure.getCause()) : failure;
            if (cause instanceof EnvironmentCache.DiskFullException full) {
                unpackedBytes = full.getNeededBytes();
                image.freeDiskSpace(unpackedBytes);
            }
            reportFailure(
                    cause instanceof InvalidInputException
                            ? ReplicaFailure.Kind.LOAD_FAILED
                            : ReplicaFailure.Kind.FETCH_FAILED,
                    String.valueOf(cause.getMessage()));
        } else if (state == State.STARTING) {
            artifact = verified;
            handOverNanos = context.loop().getNanos();
            context.affinityUpdater().run();
            onStartProgress();
        }
    }

    @Override
    public void onConnected(ModelConnection connection, int threadIndex, int threadId) {
        if (threadIndex == ModelProtocol.CONTROL_INDEX) {
            control = connection;
        } else {
            threads.add(
                    new RequestThread(threadId, threadIndex % context.command().getSlotCount(), connection));
        }
        if (state == State.STARTING) {
            connectedNanos = context.loop().getNanos();
            onStartProgress();
        } else if (state == State.READY) {
            context.isolation().setRank(threadId, CpuRank.selectServingRank(model.getPriority()));
            getRunner().onThreadAdded();
        }
    }

    /** Begins the load once the process, its threads and the artifact are all there. */
    private void onStartProgress() {
        if (state == State.STARTING && hasProcess()) {
            if (artifact == null) {
                events.onStarted();
            } else {
                sendLoad(Objects.requireNonNull(control), artifact.path());
            }
        }
    }

    private void sendLoad(ModelConnection connection, Path file) {
        state = State.LOADING;
        try {
            if (!memory.fitsArtifact(Files.size(file))) {
                reportFailure(ReplicaFailure.Kind.MEMORY_EXCEEDED, memory.describeExcess("the load"));
                return;
            }
        } catch (IOException e) {
            reportFailure(ReplicaFailure.Kind.LOAD_FAILED, "cannot read the artifact: " + e.getMessage());
            return;
        }
        memory.beginLoad(child.readStatus());
        ByteBuf request = Unpooled.buffer()
                .writeLong(handOverNanos)
                .writeLong(memoryBytes)
                .writeLong(memory.getLoadLimitBytes())
                .writeLong(memory.getLockableBytes())
                .writeInt(threadCount);
        Path environment = image.getEnvironmentDirectory();
        String paths = file.toAbsolutePath() + (environment == null ? "" : "\0" + environment);
        connection.writeFrame(ModelProtocol.LOAD, request.writeBytes(paths.getBytes(UTF_8)));
        events.onLoading();
    }

    @Override
    public void onFrame(ModelConnection connection, byte kind, ModelConnection.Cost cost, ByteBuf body)
            throws IOException {
        if (state == State.STOPPED) {
            return;
        }
        String change = image.findEnvironmentChange();
        if (change != null) {
            reportFailure(
                    state == State.READY ? ReplicaFailure.Kind.CRASHED : ReplicaFailure.Kind.FETCH_FAILED, change);
            return;
        }
        if (!connection.equals(control)) {
            getRunner().onReply(connection, kind, cost, body);
            return;
        }
        switch (kind) {
            case ModelProtocol.PROBE -> getRunner().onProbeReply(body);
            case ModelProtocol.LOADED -> onLoaded(connection, body);
            case ModelProtocol.DETAIL -> failureDetail = body.toString(UTF_8);
            case ModelProtocol.OUT_OF_MEMORY -> reportExcessMemory();
            case ModelProtocol.DISK_FULL -> {
                unpackedBytes = body.readLong();
                image.freeDiskSpace(unpackedBytes);
                reportFailure(
                        ReplicaFailure.Kind.FETCH_FAILED,
                        "the disk is full: the archive unpacks to " + unpackedBytes + " bytes");
            }
            case ModelProtocol.FILES_EVICTED ->
                reportFailure(
                        ReplicaFailure.Kind.FETCH_FAILED,
                        "the archive's files were evicted from memory during the load, so what it has read is not"
                                + " verified; raise the model's memory and the worker's RLIMIT_MEMLOCK");
            default -> reportFailure(ReplicaFailure.Kind.LOAD_FAILED, body.toString(UTF_8));
        }
    }

    private void onLoaded(ModelConnection connection, ByteBuf body) throws IOException {
        long warmUpNanos = body.readLong();
        long archiveBytes = body.readLong();
        minMemoryBytes = Math.ceilDiv(archiveBytes, UnpackedArchive.MAX_SIZE_FACTOR);
        int maxBatchCount = body.readInt();
        ByteBufInputStream input = new ByteBufInputStream(body);
        ModelProtocol.Suspension suspension = ModelProtocol.Suspension.valueOf(input.readUTF());
        Signature signature = Signature.readFrom(input);
        while (body.isReadable()) {
            helperThreadIds.add(body.readInt());
        }
        if (reportChangedArtifact()) {
            return;
        }
        memory.finishLoad(archiveBytes);
        state = State.READY;
        LOG.info(
                "replica of {} is ready after {} ms: memory reserved after {}, process started after {}, artifact"
                        + " verified after {}",
                model.getName(),
                getAgeMillis(context.loop().getNanos()),
                getAgeMillis(reservedNanos),
                getAgeMillis(connectedNanos),
                getAgeMillis(handOverNanos));
        image.releaseImage();
        context.loop().execute(context.reservations()::grantWaitingLoads);
        runner = new RequestRunner(context, connection, threads, child.createThrottle(helperThreadIds), progressClock);
        served = new ServedModel(ModelProtocol.SOLE_MODEL_ID, suspension, memoryBytes, signature.acceptsAnyRowCount());
        served.batchRule.setMaxBatchCount(maxBatchCount);
        served.applyPolicy(model);
        child.setPriority(model.getPriority(), CpuRank.selectServingRank(model.getPriority()));
        context.affinityUpdater().run();
        events.onReady(SignatureConverter.convertSignature(signature), warmUpNanos);
    }

    private ServedModel getServed() {
        return Objects.requireNonNull(served, "the model is not loaded");
    }

    private long getAgeMillis(long nanos) {
        return (nanos - createdNanos) / 1_000_000;
    }

    private RequestRunner getRunner() {
        return Objects.requireNonNull(runner, "the model is not loaded");
    }

    @Override
    public Execution execute(BitSet slotIndexes, List<ByteBuf> inputs, Completion<ByteBuf> completion) {
        return getRunner().execute(getServed(), slotIndexes, inputs, completion);
    }

    @Override
    public boolean canStartBatch() {
        return runner == null || runner.canStartBatch(getServed());
    }

    @Override
    public int getSlotsPerBatch() {
        return threadCount;
    }

    @Override
    public int getMaxBatchSize() {
        return served == null ? 1 : served.getMaxBatchSize(needsIdleSlots());
    }

    @Override
    public boolean canJoin(ByteBuf first, ByteBuf other, int batchSize) {
        return getServed().batchRule.canJoin(first, other, batchSize);
    }

    @Override
    public void probe(Runnable onReply) {
        getRunner().probe(onReply);
        context.loop().execute(this::checkCrash);
    }

    /** A process that is exiting answers no probe, so gateways would hedge the request that has crashed it. */
    private void checkCrash() {
        if (state == State.READY && child.hasCrashed()) {
            reportFailure(ReplicaFailure.Kind.CRASHED, ReplicaCrash.Cause.FATAL_SIGNAL, ChildProcess.JVM_CRASH);
        }
    }

    @Override
    public boolean needsIdleSlots() {
        return runner != null && runner.hasDetachedRequest(getServed());
    }

    @Override
    public void setIdleSlots(BitSet slotIndexes) {
        getRunner().setIdleSlots(slotIndexes);
    }

    @Override
    public void updateModel(ModelPolicy next) {
        boolean changed = next.getPriority() != model.getPriority();
        model = next;
        if (state == State.READY) {
            getServed().applyPolicy(model);
            if (changed) {
                child.setPriority(model.getPriority(), CpuRank.selectServingRank(model.getPriority()));
            }
        }
    }

    @Override
    public void setExclusiveSlots(BitSet slotIndexes) {
        exclusiveSlots = slotIndexes;
        context.affinityUpdater().run();
    }

    BitSet getExclusiveSlots() {
        return exclusiveSlots;
    }

    /** Binds the threads that serve no slot: to its exclusive slots while the model loads, and else to the shared ones. */
    void bindThreads(BitSet sharedSlots) {
        if (state == State.READY) {
            Set<Integer> slotThreadIds = new HashSet<>(helperThreadIds);
            threads.forEach(thread -> slotThreadIds.add(thread.threadId));
            child.bindThreads(sharedSlots, slotThreadIds, this::rebindRequestThreads);
        } else if (state != State.STOPPED) {
            child.bindThreads(exclusiveSlots.isEmpty() ? sharedSlots : exclusiveSlots, Set.of(), () -> {});
        }
    }

    /** An earlier binding of the whole process may have included a thread that was not known yet. */
    private void rebindRequestThreads() {
        getRunner().rebindThreads();
    }

    @Override
    public void stopProcess() {
        if (state == State.CREATED && !child.isLaunched()) {
            context.loop().execute(this::finishExit);
        }
        state = State.STOPPED;
        child.killProcess();
        if (runner != null) {
            runner.close();
        }
    }

    /** Lets the process exit by itself, which a training run needs in order to write its cache. */
    void requestExit() {
        state = State.STOPPED;
        Objects.requireNonNull(control).close();
    }

    @Override
    public void onDisconnected(ModelConnection connection) {
        if (connection.equals(control) || threads.stream().anyMatch(thread -> thread.connection.equals(connection))) {
            checkCrash();
            child.reportDisconnection(this::reportExit);
        }
    }

    /** {@code elapsedNanos} is the time since the previous check, without pauses of the worker. */
    void checkHealth(long elapsedNanos) {
        progressClock.beginTick(elapsedNanos);
        if (state == State.STARTING && artifact == null) {
            String failure = fetchWatchdog.checkProgress(elapsedNanos);
            if (failure != null) {
                reportFailure(ReplicaFailure.Kind.FETCH_FAILED, failure);
            }
        }
        if (state == State.STOPPED || (runner != null && runner.isProcessSuspended())) {
            stoppedNanos = 0;
            return;
        }
        String status = child.readStatus();
        ProgramPeak program = child.sampleDescendants();
        memory.recordUsage(status, program.getAnonymousBytes());
        if (state == State.READY) {
            events.onMemoryPeak(
                    Math.max(minMemoryBytes, Math.max(program.getPeakBytes(), memory.parsePeakBytes(status))));
        }
        stoppedNanos = ProcessTree.isStopped(status) ? stoppedNanos + elapsedNanos : 0;
        String cause = runner == null ? null : runner.checkRequests();
        if (stoppedNanos > LIMITS.stoppedTimeoutNanos()) {
            cause = ChildProcess.STOPPED;
        } else if (runner == null && artifact != null && loadTimeout.countTick(LIMITS.loadTimeoutFactor())) {
            cause = addDetail("the load has not finished within --load-timeout of "
                    + context.loadTimeout().toSeconds() + " s");
        }
        if (cause != null) {
            reportFailure(ReplicaFailure.Kind.HUNG, cause);
        }
    }

    /** Returns whether the load may have read other bytes, so that neither its success nor its failure counts. */
    private boolean reportChangedArtifact() {
        boolean changed = state == State.LOADING
                && !Objects.requireNonNull(artifact).unchanged().getAsBoolean();
        if (changed) {
            events.onFailed(ReplicaFailure.Kind.FETCH_FAILED, CHANGED_ARTIFACT);
        }
        return changed;
    }

    private void reportExcessMemory() {
        if (memory.isLoadLimited()) {
            // Another worker may have the memory.
            reportFailure(ReplicaFailure.Kind.REJECTED, memory.describeLoadLimit());
        } else {
            reportFailure(ReplicaFailure.Kind.MEMORY_EXCEEDED, memory.describeExcess("the load"));
        }
    }

    private ReplicaFailure.Kind getCrashKind() {
        return state == State.READY ? ReplicaFailure.Kind.CRASHED : ReplicaFailure.Kind.LOAD_FAILED;
    }

    private void reportFailure(ReplicaFailure.Kind kind, String message) {
        reportFailure(kind, ReplicaCrash.Cause.EXTERNAL, message);
    }

    private void reportFailure(ReplicaFailure.Kind kind, ReplicaCrash.Cause cause, String message) {
        if (state != State.STOPPED && !reportChangedArtifact()) {
            loadFailed |= isLoading();
            List<InputChecksum> inputs = runner == null ? List.of() : runner.listInputs();
            if (!inputs.isEmpty()) {
                events.onCrashed(cause, inputs);
            }
            events.onFailed(kind, message);
        }
    }
}
