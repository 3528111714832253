package com.dinvale.modelpool.worker;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.artifact.ArtifactLease;
import com.dinvale.modelpool.artifact.VerifiedImage;
import com.dinvale.modelpool.artifact.transfer.WorkerArtifacts;
import com.dinvale.modelpool.core.residency.ReplicaHost;
import com.dinvale.modelpool.worker.process.ArtifactImage;
import com.dinvale.modelpool.worker.process.CpuIsolation;
import com.dinvale.modelpool.worker.process.EnvironmentCache;
import com.dinvale.modelpool.worker.process.EnvironmentImage;
import com.dinvale.modelpool.worker.process.HostedInstance;
import com.dinvale.modelpool.worker.process.ModelProcesses;
import io.netty.buffer.ByteBuf;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Gives each replica its artifact and its process. The artifact stays leased until the process has exited. */
final class ProcessHost implements ReplicaHost<ByteBuf> {
    private final WorkerArtifacts artifacts;
    private final ModelProcesses processes;
    private final CpuIsolation isolation;
    private final EnvironmentCache environments;
    private final boolean fetchDeferred;

    /** With {@code fetchDeferred}, a fetch begins with the process, when evicted replicas have released their artifacts. */
    ProcessHost(
            WorkerArtifacts artifacts,
            ModelProcesses processes,
            CpuIsolation isolation,
            EnvironmentCache environments,
            boolean fetchDeferred) {
        this.environments = environments;
        this.fetchDeferred = fetchDeferred;
        this.isolation = isolation;
        this.artifacts = artifacts;
        this.processes = processes;
    }

    @Override
    public boolean hasSpareProcess() {
        return processes.hasSpares();
    }

    @Override
    public void setSpareListener(Runnable listener) {
        processes.setSpareListener(listener);
    }

    @Override
    public void prefetchArtifact(ModelPolicy model, ApprovedArtifact artifact) {
        processes.keepSpare(model);
        artifacts.prefetchArtifact(selectFile(artifact));
    }

    @Override
    public boolean canPromoteProcesses() {
        return isolation.canPromoteThreads();
    }

    @Override
    public void cancelPrefetch(String digest) {
        artifacts.cancelPrefetch(digest);
    }

    @Override
    public Instance<ByteBuf> createInstance(
            ModelPolicy model, ApprovedArtifact artifact, ReplicaClass replicaClass, Events events) {
        AtomicReference<@Nullable ArtifactLease> lease = new AtomicReference<>(
                fetchDeferred ? null : artifacts.acquire(selectFile(artifact), model.getPriority()));
        processes.keepSpare(model);
        ArtifactImage image = new ArtifactImage() {
            @Override
            public CompletableFuture<VerifiedImage> loadImage() {
                ArtifactLease acquired = Objects.requireNonNullElseGet(
                        lease.get(), () -> artifacts.acquire(selectFile(artifact), model.getPriority()));
                lease.set(acquired);
                return acquired.loadImage(() -> isolation.registerVerifierThread(model.getPriority()));
            }

            @Override
            public String getDigest() {
                return artifact.getDigest();
            }

            @Override
            public long getSizeBytes() {
                return artifact.getSizeBytes();
            }

            @Override
            public long sampleProgress() {
                return Objects.requireNonNull(lease.get()).sampleProgress();
            }

            @Override
            public void freeDiskSpace(long byteCount) {
                artifacts.freeDiskSpace(byteCount);
            }

            @Override
            public void releaseImage() {
                Objects.requireNonNull(lease.get()).releaseImage();
            }
        };
        EnvironmentCache.Environment environment = acquireEnvironment(model, artifact);
        HostedInstance process = processes.createInstance(
                model,
                replicaClass != ReplicaClass.STANDBY,
                events,
                environment == null ? image : new EnvironmentImage(image, environment));
        if (environment != null) {
            process.getExit().thenRun(environment::release);
        }
        process.getExit().thenRun(() -> Optional.ofNullable(lease.get()).ifPresent(ArtifactLease::release));
        return process;
    }

    /** Returns the part of an approval that describes the artifact's own bytes. */
    private static ApprovedArtifact selectFile(ApprovedArtifact artifact) {
        return artifact.hasEnvironment()
                ? artifact.toBuilder().clearEnvironment().build()
                : artifact;
    }

    private EnvironmentCache.@Nullable Environment acquireEnvironment(ModelPolicy model, ApprovedArtifact artifact) {
        return artifact.hasEnvironment() && model.getRuntime().equals("python")
                ? environments.acquireEnvironment(
                        artifact.getEnvironment().getDigest(),
                        () -> artifacts.acquire(artifact.getEnvironment(), model.getPriority()),
                        () -> isolation.registerVerifierThread(model.getPriority()))
                : null;
    }
}
