package com.dinvale.modelpool.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.ProcessSharing;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.artifact.VerifiedImage;
import com.dinvale.modelpool.core.residency.ReplicaHost;
import com.dinvale.modelpool.runtime.ModelProtocol;
import com.dinvale.modelpool.runtime.Signature;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica in a {@link SharedProcess}. It has no thread and no file descriptor. Confined to the worker's loop. */
final class SharedReplica implements HostedInstance, LoadReservations.Load {
    private static final Logger LOG = LoggerFactory.getLogger(SharedReplica.class);

    private final ProcessContext context;
    private final SharedProcesses processes;
    private final ArtifactImage image;
    private final FetchWatchdog fetchWatchdog;
    private final CompletableFuture<@Nullable Void> exit = new CompletableFuture<>();
    /** Selects the process, so its priority never changes. */
    private final ModelPolicy initialModel;

    final ReplicaHost.Events events;
    private ModelPolicy model;
    private @Nullable VerifiedImage artifact;
    private @Nullable SharedProcess process;
    private @Nullable ServedModel served;
    private long handOverNanos;
    private long grantedBytes;
    /** Whether a loader thread has the path of its artifact. */
    private boolean loading;

    private boolean stopped;
    private boolean fetchFailed;

    /** Names it in its process, once it has one. */
    int id;

    SharedReplica(
            ProcessContext context,
            SharedProcesses processes,
            ModelPolicy model,
            ReplicaHost.Events events,
            ArtifactImage image) {
        this.context = context;
        this.processes = processes;
        this.model = model;
        this.events = events;
        this.image = image;
        initialModel = model;
        fetchWatchdog = new FetchWatchdog(image, context.loadTimeout());
    }

    @Override
    public CompletableFuture<@Nullable Void> getExit() {
        return exit;
    }

    @Override
    public OptionalLong getFailedLoadBytes() {
        return fetchFailed ? OptionalLong.of(image.getSizeBytes()) : OptionalLong.empty();
    }

    @Override
    public void startProcess() {
        context.reservations().requestLoad(this, model.getPriority(), this::onLoadGranted, this::cancelLoad);
    }

    private void cancelLoad() {
        context.loop().execute(() -> {
            if (processes.unreadyReplicas.contains(this)) {
                reportFailure(ReplicaFailure.Kind.REJECTED, LoadReservations.CANCELLED);
            }
        });
    }

    /** The image, the parsed file and the session exist at once. */
    @Override
    public long getLoadPeakBytes() {
        return model.getMemoryBytes() + 2 * image.getSizeBytes();
    }

    /** The reservation ends with the load, after which the replica's memory is resident. */
    @Override
    public long getUnusedBytes() {
        return getLoadPeakBytes();
    }

    @Override
    public boolean isLoading() {
        return true;
    }

    @Override
    public void grantLoad(long unreservedBytes, long freeBytes) {
        grantedBytes = freeBytes;
    }

    private void onLoadGranted() {
        if (grantedBytes < getLoadPeakBytes()) {
            context.loop()
                    .execute(() -> reportFailure(
                            ReplicaFailure.Kind.REJECTED,
                            ReplicaMemory.describeLoadLimit(grantedBytes, getLoadPeakBytes())));
            return;
        }
        processes.unreadyReplicas.add(this);
        SharedProcess _ = processes.getProcess(initialModel);
        image.loadImage().whenCompleteAsync(this::onImageLoaded, context.loop());
    }

    /** Most loads end before a tick, and are spared the report of the state in between. */
    void checkLoad(long elapsedNanos) {
        if (artifact != null) {
            events.onLoading();
            return;
        }
        String failure = fetchWatchdog.checkProgress(elapsedNanos);
        if (failure != null) {
            reportFailure(ReplicaFailure.Kind.FETCH_FAILED, failure);
        }
    }

    private void onImageLoaded(VerifiedImage verified, @Nullable Throwable failure) {
        if (failure != null) {
            reportFailure(ReplicaFailure.Kind.FETCH_FAILED, String.valueOf(failure.getMessage()));
        } else if (!stopped) {
            artifact = verified;
            handOverNanos = context.loop().getNanos();
            process = processes.getProcess(initialModel);
            process.addReplica(this);
        }
    }

    /** Returns the body of the frame that loads it. {@link #finishLoad} or {@link #abandonLoad} must follow. */
    ByteBuf beginLoad() {
        loading = true;
        return Unpooled.buffer()
                .writeInt(id)
                .writeLong(model.getMemoryBytes())
                .writeLong(ProcessSharing.getMemoryLimitBytes(initialModel))
                .writeBytes(Objects.requireNonNull(artifact)
                        .path()
                        .toAbsolutePath()
                        .toString()
                        .getBytes(UTF_8));
    }

    /** Takes the reply to the load. The process has the model if {@code kind} is {@code LOAD_SHARED}. */
    void finishLoad(byte kind, ByteBuf body) throws IOException {
        boolean changed =
                !stopped && !Objects.requireNonNull(artifact).unchanged().getAsBoolean();
        abandonLoad();
        if (kind == ModelProtocol.LOAD_SHARED) {
            if (stopped) {
                getProcess().unloadModel(id);
                return;
            }
            long warmUpNanos = body.readLong();
            long delayNanos = handOverNanos + body.readLong() - context.loop().getNanos();
            ByteBufInputStream input = new ByteBufInputStream(body);
            ModelProtocol.Suspension suspension = ModelProtocol.Suspension.valueOf(input.readUTF());
            Signature signature = Signature.readFrom(input);
            served = new ServedModel(
                    id, suspension, ProcessSharing.getMemoryLimitBytes(initialModel), signature.acceptsAnyRowCount());
            served.applyPolicy(model);
            ModelSignature converted = SignatureConverter.convertSignature(signature);
            if (!changed) {
                context.loop().schedule(Math.max(0, delayNanos), () -> reportReady(converted, warmUpNanos));
            }
        }
        if (changed) {
            reportFailure(ReplicaFailure.Kind.FETCH_FAILED, ModelProcess.CHANGED_ARTIFACT);
        } else if (kind == ModelProtocol.NOT_SHAREABLE || kind == ModelProtocol.OUT_OF_MEMORY) {
            LOG.info("replica of {} needs a process of its own: {}", model.getName(), body.toString(UTF_8));
            interrupt(true);
        } else if (kind != ModelProtocol.LOAD_SHARED) {
            reportFailure(ReplicaFailure.Kind.LOAD_FAILED, body.toString(UTF_8));
        }
    }

    /** No loader thread reads the artifact any longer. */
    void abandonLoad() {
        loading = false;
        image.releaseImage();
        context.reservations().removeReservation(this);
        if (stopped) {
            exit.complete(null);
        }
    }

    private void reportReady(ModelSignature signature, long warmUpNanos) {
        if (!stopped) {
            processes.unreadyReplicas.remove(this);
            reportPeak(0);
            events.onReady(signature, warmUpNanos);
        }
    }

    /** The size of a session is not known exactly, so the peak has the estimate. */
    void reportPeak(long requestBytes) {
        events.onMemoryPeak(requestBytes
                + (model.getRuntime().equals("onnx")
                        ? Math.min(model.getMemoryBytes(), ProcessSharing.estimateSessionBytes(image.getSizeBytes()))
                        : model.getMemoryBytes()));
    }

    void reportFailure(ReplicaFailure.Kind kind, String message) {
        if (!stopped) {
            fetchFailed |= kind == ReplicaFailure.Kind.FETCH_FAILED;
            events.onFailed(kind, message);
        }
    }

    void interrupt(boolean quarantined) {
        if (!stopped) {
            events.onInterrupted(quarantined);
        }
    }

    String getName() {
        return model.getName();
    }

    private SharedProcess getProcess() {
        return Objects.requireNonNull(process, "the replica has no process");
    }

    private ServedModel getServed() {
        return Objects.requireNonNull(served, "the model is not loaded");
    }

    @Override
    public boolean canStartBatch() {
        return process != null && process.canStartBatch();
    }

    @Override
    public Execution execute(BitSet slotIndexes, List<ByteBuf> inputs, Completion<ByteBuf> completion) {
        return getProcess().getRunner().execute(getServed(), slotIndexes, inputs, completion);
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
        getProcess().probe(onReply);
    }

    @Override
    public boolean needsIdleSlots() {
        return served != null && getProcess().getRunner().hasDetachedRequest(served);
    }

    @Override
    public void setIdleSlots(BitSet slotIndexes) {
        getProcess().getRunner().setIdleSlots(slotIndexes);
    }

    @Override
    public void updateModel(ModelPolicy next) {
        model = next;
        if (served != null) {
            served.applyPolicy(next);
        }
    }

    /** Its memory counts as free at once, because a suspended process of a low priority would delay any other load. */
    @Override
    public void stopProcess() {
        if (stopped) {
            return;
        }
        stopped = true;
        processes.unreadyReplicas.remove(this);
        if (process != null) {
            process.removeReplica(this, served);
        }
        context.loop().execute(() -> {
            if (!loading) {
                context.reservations().removeReservation(this);
                exit.complete(null);
            }
            events.onExited();
        });
    }
}
