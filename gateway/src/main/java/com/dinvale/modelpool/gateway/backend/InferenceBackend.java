package com.dinvale.modelpool.gateway.backend;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.core.routing.CallHandle;
import com.dinvale.modelpool.core.routing.InferenceCall;
import com.dinvale.modelpool.core.routing.Router;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Admission and routing, as the protocol front ends see them. Confined to the routing loop, except for {@link #getPolicy}. */
public interface InferenceBackend {
    /** Starts admission. The backend may invoke callbacks of {@code call} before it returns. Returns null only if the call has ended. */
    @Nullable
    CallHandle<ByteBuf> startCall(InferenceCall<ByteBuf> call);

    /** Lets the backend use the front end's {@code callLoops} for its links. */
    default void setCallLoops(CallLoops callLoops) {}

    /** Whether the gateway is warmed up, holds its lease and does not drain. */
    boolean isReady();

    /** Whether {@link #getPolicy} is known to be current, so that an answer may depend on it. */
    default boolean hasLease() {
        return true;
    }

    /** Whether the gateway is starting, cut off or recovering, so that a refused critical request must fail over. */
    default boolean isImpaired() {
        return !hasLease();
    }

    /** Whether the gateway has been starting, paused, cut off or recovering since {@code sinceNanos}. May be called from any thread. */
    default boolean wasDegradedSince(long sinceNanos) {
        return false;
    }

    /** May be called from any thread. */
    PolicySnapshot getPolicy();

    /** Counts a request that the front end has refused in the backend's place. */
    default void recordRefusal(String modelName, Caller caller, Reason reason) {}

    /** Whether a replica is ready; an empty {@code digest} stands for any approved one. */
    boolean isModelReady(String modelName, String digest);

    /** Returns the signature that a replica reported, or null if none has been ready. */
    @Nullable
    ModelSignature findSignature(String modelName, String digest);

    /**
     * Runs {@code onEnded} once: with null when waiting cannot improve {@link #findSignature}, or with a refusal. Returns the
     * action that cancels the wait.
     */
    default Runnable awaitSignature(String modelName, String digest, Consumer<@Nullable Failure> onEnded) {
        onEnded.accept(null);
        return Router.NO_WAIT;
    }
}
