package com.dinvale.modelpool.core.residency;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.InputChecksum;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaCrash;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.core.slots.ReplicaExecutor;
import java.util.List;

/** Fetches artifacts and runs model processes for a {@link WorkerCore}. Events never run during a call to the host. */
public interface ReplicaHost<P> {
    /** Starts fetching {@code artifact}. The instance runs in a shared process if that is the {@code model}'s isolation. */
    Instance<P> createInstance(ModelPolicy model, ApprovedArtifact artifact, ReplicaClass replicaClass, Events events);

    /** Returns whether the next instance that is not a standby would get a process that has already started. */
    default boolean hasSpareProcess() {
        return false;
    }

    /** {@code listener} runs when {@link #hasSpareProcess} may have changed other than by a call to the host. */
    default void setSpareListener(Runnable listener) {}

    /** Prepares for a load of {@code model}: starts fetching {@code artifact} into the cache, if the host has one. */
    default void prefetchArtifact(ModelPolicy model, ApprovedArtifact artifact) {}

    /** Has no effect if the prefetch has ended. */
    default void cancelPrefetch(String digest) {}

    /** Returns whether the process of a model that becomes critical can get that priority without a reload. */
    default boolean canPromoteProcesses() {
        return true;
    }

    /** One replica's artifact and process. */
    interface Instance<P> extends ReplicaExecutor<P> {
        /** The replica's memory is reserved. The process may start, and loads once the artifact is fetched. */
        void startProcess();

        /** Cancels the fetch and kills the process. {@link Events#onExited} follows, also if none was started. */
        void stopProcess();

        /** The model's policy has changed. */
        default void updateModel(ModelPolicy model) {}
    }

    /** The progress of an {@link Instance}. After {@code stopProcess}, only {@link #onExited} has an effect. */
    interface Events {
        /** The process has started, and waits for its artifact. {@link #onLoading} implies it. */
        default void onStarted() {}

        /** The verified artifact has been handed to the process. */
        void onLoading();

        void onReady(ModelSignature signature, long warmUpNanos);

        /** The most that the model has used of its memory has grown to {@code bytes}. */
        default void onMemoryPeak(long bytes) {}

        /** Precedes {@link #onFailed} if the process held requests, which had {@code inputs}. */
        default void onCrashed(ReplicaCrash.Cause cause, List<InputChecksum> inputs) {}

        /** The receiver calls {@code stopProcess}. */
        void onFailed(ReplicaFailure.Kind kind, String message);

        /**
         * The instance has lost its shared process, or cannot run in one, and its requests may run again. The receiver calls
         * {@code stopProcess}. {@code quarantined}: its successor needs a process of its own.
         */
        default void onInterrupted(boolean quarantined) {}

        /** {@link ReplicaExecutor#canStartBatch} has become true, for all instances of the process. */
        default void onThreadAvailable() {}

        /** The process has exited after {@code stopProcess}, so its memory is free. */
        void onExited();
    }
}
