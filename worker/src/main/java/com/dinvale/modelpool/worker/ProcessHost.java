package com.dinvale.modelpool.worker;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.artifact.ArtifactLease;
import com.dinvale.modelpool.artifact.WorkerArtifacts;
import com.dinvale.modelpool.core.residency.ReplicaHost;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.worker.process.ModelProcess;
import com.dinvale.modelpool.worker.process.ModelProcesses;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletionException;

/** Gives each replica its artifact and its process. The artifact stays leased until the process has exited. */
final class ProcessHost implements ReplicaHost<ByteBuf> {
    private final NodeLoop loop;
    private final WorkerArtifacts artifacts;
    private final ModelProcesses processes;

    ProcessHost(NodeLoop loop, WorkerArtifacts artifacts, ModelProcesses processes) {
        this.loop = loop;
        this.artifacts = artifacts;
        this.processes = processes;
    }

    @Override
    public void prefetchArtifact(ApprovedArtifact artifact) {
        artifacts.prefetchArtifact(artifact);
    }

    @Override
    public Instance<ByteBuf> createInstance(
            ModelPolicy model, ApprovedArtifact artifact, ReplicaClass replicaClass, Events events) {
        ModelProcess process = processes.createProcess(model, events);
        ArtifactLease lease = artifacts.acquire(artifact, model.getPriority());
        lease.getFile()
                .whenCompleteAsync(
                        (file, failure) -> {
                            if (failure == null) {
                                process.setArtifact(file);
                            } else {
                                Throwable cause = failure instanceof CompletionException && failure.getCause() != null
                                        ? failure.getCause()
                                        : failure;
                                events.onFailed(ReplicaFailure.Kind.FETCH_FAILED, String.valueOf(cause.getMessage()));
                            }
                        },
                        loop);
        process.getExit().thenRun(lease::release);
        return process;
    }
}
