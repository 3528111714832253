package com.dinvale.modelpool.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.TensorSpec;
import com.dinvale.modelpool.core.residency.ReplicaHost;
import com.dinvale.modelpool.runtime.ModelProtocol;
import com.dinvale.modelpool.runtime.ModelRuntime;
import com.dinvale.modelpool.runtime.Signature;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica's child process. It starts while the artifact is still being fetched. Confined to the worker's loop. */
public final class ModelProcess implements ReplicaHost.Instance<ByteBuf> {
    private static final int MAX_PENDING_PROBES = 256;

    /** A closed connection usually means an exit, whose status is worth this wait. */
    private static final long EXIT_STATUS_TIMEOUT_NANOS = 20_000_000;

    private static final long PERMIT_TIMEOUT_NANOS = 3_000_000_000L;

    private static final Logger LOG = LoggerFactory.getLogger(ModelProcess.class);

    private final ModelProcesses owner;
    private final long launchId;
    private final ReplicaHost.Events events;
    private final ArtifactImage image;
    private final ProcessWatchdog watchdog;
    private final List<Slot> slots = new ArrayList<>();
    private final Map<Integer, Integer> slotByThreadId = new HashMap<>();
    private final Queue<Runnable> pendingProbes = new ArrayDeque<>(1);
    private final CompletableFuture<@Nullable Void> exit = new CompletableFuture<>();

    /** Completes when the process has connected or is stopped. */
    private final CompletableFuture<@Nullable Void> startUp = new CompletableFuture<>();

    private final long memoryBytes;
    private ModelPolicy model;
    private BitSet exclusiveSlots = new BitSet();
    private @Nullable Process process;
    private @Nullable ModelConnection control;
    private @Nullable Path artifact;
    private long handOverNanos;
    private long loadTicks;
    private boolean spawned;
    private boolean loadSent;
    private boolean ready;
    private boolean stopped;

    ModelProcess(
            ModelProcesses owner, long launchId, ModelPolicy model, ReplicaHost.Events events, ArtifactImage image) {
        this.image = image;
        this.owner = owner;
        this.launchId = launchId;
        this.model = model;
        this.events = events;
        memoryBytes = model.getMemoryBytes();
        watchdog = new ProcessWatchdog(memoryBytes);
        for (int index = 0; index < owner.command.getSlotCount(); index++) {
            slots.add(new Slot());
        }
    }

    /** Completes on the loop once the process has exited, or was stopped before it started. */
    public CompletableFuture<@Nullable Void> getExit() {
        return exit;
    }

    private void onImageLoaded(Path file, @Nullable Throwable failure) {
        if (failure != null) {
            reportFailure(ReplicaFailure.Kind.FETCH_FAILED, String.valueOf(failure.getMessage()));
            return;
        }
        artifact = file;
        owner.updateAffinities();
        beginLoad();
    }

    boolean isAwaitingArtifact() {
        return artifact == null;
    }

    @Override
    public void startProcess() {
        if (model.getPriority() == Priority.CRITICAL || owner.isolation.bindsSlots()) {
            spawnProcess();
        } else {
            owner.loop.schedule(PERMIT_TIMEOUT_NANOS, this::spawnProcess);
            // Starting the permit's thread blocks until that thread has run.
            owner.launcher.execute(
                    () -> owner.startPermits.acquirePermit(startUp).thenRunAsync(this::spawnProcess, owner.loop));
        }
        image.loadImage().whenCompleteAsync(this::onImageLoaded, owner.loop);
    }

    private void spawnProcess() {
        if (spawned || stopped) {
            return;
        }
        spawned = true;
        String runtimeName = model.getRuntime();
        boolean critical = model.getPriority() == Priority.CRITICAL;
        owner.launcher.execute(() -> {
            try {
                Process child = owner.command
                        .createBuilder(ModelRuntime.parseName(runtimeName), memoryBytes, launchId)
                        .start();
                if (!critical) {
                    owner.isolation.setProcessRank(child.pid(), CpuRank.LOADING);
                }
                owner.loop.execute(() -> onSpawned(child));
                child.onExit().thenRunAsync(() -> onProcessExit(child.exitValue()), owner.loop);
            } catch (IOException | RuntimeException | OutOfMemoryError e) {
                owner.loop.execute(() -> {
                    reportFailure(ReplicaFailure.Kind.LOAD_FAILED, "cannot start the model process: " + e.getMessage());
                    finishExit();
                });
            }
        });
    }

    private void onSpawned(Process child) {
        process = child;
        if (stopped) {
            child.destroyForcibly();
        }
        owner.updateAffinities();
        sendLoad();
    }

    private void onProcessExit(int status) {
        reportCrash(status > 128 ? "was killed by signal " + (status - 128) : "exited with status " + status);
        finishExit();
    }

    private void finishExit() {
        owner.removeProcess(launchId);
        exit.complete(null);
        events.onExited();
    }

    private void beginLoad() {
        if (!stopped) {
            handOverNanos = owner.loop.getNanos();
            owner.loop.execute(events::onLoading);
            sendLoad();
        }
    }

    private void sendLoad() {
        if (loadSent
                || stopped
                || artifact == null
                || process == null
                || control == null
                || slotByThreadId.size() < slots.size()) {
            return;
        }
        loadSent = true;
        ProcessSample sample = ProcessSample.readSample(process.pid());
        if (sample != null) {
            watchdog.setBaseResidentBytes(sample.residentBytes());
        }
        owner.updateAffinities();
        ByteBuf request = Unpooled.buffer().writeLong(handOverNanos).writeLong(memoryBytes);
        control.writeFrame(
                ModelProtocol.LOAD,
                request.writeBytes(artifact.toAbsolutePath().toString().getBytes(UTF_8)));
    }

    @Override
    public void stopProcess() {
        if (stopped) {
            return;
        }
        stopped = true;
        startUp.complete(null);
        if (process != null) {
            process.destroyForcibly();
        } else if (!spawned) {
            owner.loop.execute(this::finishExit);
        }
    }

    /** Lets the process exit by itself, which a training run needs in order to write its cache. */
    void requestExit() {
        stopped = true;
        Objects.requireNonNull(control).close();
    }

    @Override
    public void updateModel(ModelPolicy next) {
        boolean critical = next.getPriority() == Priority.CRITICAL;
        boolean changed = critical != (model.getPriority() == Priority.CRITICAL);
        model = next;
        if (changed && (ready || !critical)) {
            updatePriority();
        }
    }

    /** Gives the process the rank at which it serves, which is higher than the one at which it loads. */
    private void updatePriority() {
        Process child = process;
        String name = model.getName();
        boolean critical = model.getPriority() == Priority.CRITICAL;
        if (child != null) {
            owner.launcher.execute(() -> {
                if (child.isAlive()
                        && !owner.isolation.setProcessRank(child.pid(), critical ? CpuRank.CRITICAL : CpuRank.SHARED)
                        && critical) {
                    LOG.warn(
                            "model {} is now critical, but its process keeps a low CPU priority until it is reloaded,"
                                    + " because the worker lacks CAP_SYS_NICE",
                            name);
                }
            });
        }
    }

    @Override
    public void setExclusiveSlots(BitSet slotIndexes) {
        exclusiveSlots = slotIndexes;
        owner.updateAffinities();
    }

    BitSet getExclusiveSlots() {
        return exclusiveSlots;
    }

    void bindThreads(BitSet sharedSlots) {
        Process child = process;
        if (child != null && !stopped) {
            Map<Integer, Integer> slotThreads = Map.copyOf(slotByThreadId);
            BitSet homeSlots = ready || exclusiveSlots.isEmpty() ? sharedSlots : exclusiveSlots;
            owner.launcher.execute(() -> {
                if (child.isAlive()) {
                    owner.isolation.bindProcess(child.pid(), slotThreads, homeSlots);
                }
            });
        }
    }

    @Override
    public void execute(int slotIndex, ByteBuf input, Completion<ByteBuf> completion) {
        Slot slot = slots.get(slotIndex);
        slot.completion = completion;
        slot.inputBytes = input.readableBytes();
        slot.sawTick = false;
        slot.chargedNanos = 0;
        slot.startNanos = owner.loop.getNanos();
        Objects.requireNonNull(slot.connection).writeFrame(ModelProtocol.REQUEST, input);
    }

    @Override
    public void probe(Runnable onReply) {
        if (control != null && pendingProbes.size() < MAX_PENDING_PROBES) {
            pendingProbes.add(onReply);
            control.writeFrame(ModelProtocol.PROBE, Unpooled.EMPTY_BUFFER);
        }
    }

    void onConnected(int slotIndex, int threadId, ModelConnection connection) {
        if (slotIndex == ModelProtocol.CONTROL_INDEX) {
            control = connection;
            startUp.complete(null);
        } else {
            slots.get(slotIndex).connection = connection;
            slotByThreadId.put(threadId, slotIndex);
        }
        sendLoad();
    }

    void onDisconnected() {
        if (!stopped) {
            owner.loop.schedule(EXIT_STATUS_TIMEOUT_NANOS, () -> reportCrash("closed its connection"));
        }
    }

    /** The receiver must retain {@code body} to use it after this call. */
    void onFrame(int slotIndex, byte kind, ByteBuf body) throws IOException {
        if (stopped) {
            return;
        }
        if (slotIndex != ModelProtocol.CONTROL_INDEX) {
            completeRequest(slots.get(slotIndex), kind, body);
        } else if (kind == ModelProtocol.PROBE) {
            pendingProbes.remove().run();
        } else if (kind == ModelProtocol.LOADED) {
            onLoaded(body.readLong(), Signature.readFrom(new ByteBufInputStream(body)));
        } else {
            reportFailure(ReplicaFailure.Kind.LOAD_FAILED, body.toString(UTF_8));
        }
    }

    private void completeRequest(Slot slot, byte kind, ByteBuf body) {
        Completion<ByteBuf> completion = Objects.requireNonNull(slot.completion, "the slot has no request");
        slot.completion = null;
        watchdog.recordServiceTime(owner.loop.getNanos() - slot.startNanos);
        switch (kind) {
            case ModelProtocol.RESULT -> completion.complete(Completed.Status.OK, "", body.retain());
            case ModelProtocol.INVALID_INPUT ->
                completion.complete(Completed.Status.INVALID_INPUT, body.toString(UTF_8), null);
            default -> completion.complete(Completed.Status.MODEL_FAILED, body.toString(UTF_8), null);
        }
    }

    private void onLoaded(long warmUpNanos, Signature signature) {
        ProcessSample sample =
                ProcessSample.readSample(Objects.requireNonNull(process).pid());
        reportFinding(sample == null ? null : watchdog.checkMemory(sample, 0));
        if (!stopped) {
            ready = true;
            image.releaseImage();
            updatePriority();
            owner.updateAffinities();
            watchdog.recordServiceTime(warmUpNanos);
            events.onReady(
                    ModelSignature.newBuilder()
                            .setPlatform(signature.platform())
                            .addAllInputs(convertEntries(signature.inputs()))
                            .addAllOutputs(convertEntries(signature.outputs()))
                            .build(),
                    warmUpNanos);
        }
    }

    private static List<TensorSpec> convertEntries(List<Signature.Entry> entries) {
        return entries.stream()
                .map(entry -> TensorSpec.newBuilder()
                        .setName(entry.name())
                        .setDatatype(entry.dataType().name())
                        .addAllShape(entry.shape())
                        .build())
                .toList();
    }

    /** Runs once per tick of the watchdog. */
    void checkHealth() {
        if (process == null || stopped) {
            return;
        }
        boolean slow = false;
        for (Slot slot : slots) {
            slow |= slot.completion != null && slot.sawTick;
        }
        long tickNanos = watchdog.chargeTick(slow ? CpuSample.readSample(process.pid()) : null);
        long inputBytes = 0;
        for (Slot slot : slots) {
            // The buffers of a request are freed just after its reply, so it counts for one more tick.
            inputBytes += slot.inputBytes;
            if (slot.completion != null) {
                slot.chargedNanos += slot.sawTick ? tickNanos : 0;
                slot.sawTick = true;
                reportFinding(watchdog.checkRequest(slot.chargedNanos, model.getDeadlineNanos()));
            } else {
                slot.inputBytes = 0;
            }
        }
        ProcessSample sample = ProcessSample.readSample(process.pid());
        reportFinding(sample == null ? null : watchdog.checkSample(sample, inputBytes));
        if (!ready && artifact != null && ++loadTicks * ProcessWatchdog.TICK_NANOS > owner.loadTimeout.toNanos()) {
            reportFailure(
                    ReplicaFailure.Kind.HUNG,
                    "the load has not finished within --load-timeout of " + owner.loadTimeout.toSeconds() + " s");
        }
    }

    private void reportFinding(ProcessWatchdog.@Nullable Finding finding) {
        if (finding != null) {
            reportFailure(finding.kind(), finding.message());
        }
    }

    private void reportCrash(String cause) {
        reportFailure(
                ready ? ReplicaFailure.Kind.CRASHED : ReplicaFailure.Kind.LOAD_FAILED, "the model process " + cause);
    }

    private void reportFailure(ReplicaFailure.Kind kind, String message) {
        if (!stopped) {
            events.onFailed(kind, message);
        }
    }

    private static final class Slot {
        @Nullable
        ModelConnection connection;

        @Nullable
        Completion<ByteBuf> completion;

        int inputBytes;
        long startNanos;
        boolean sawTick;
        long chargedNanos;
    }
}
