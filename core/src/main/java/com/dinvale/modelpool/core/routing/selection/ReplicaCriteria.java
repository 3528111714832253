package com.dinvale.modelpool.core.routing.selection;

import com.dinvale.modelpool.core.routing.overload.CpuClaim;
import com.dinvale.modelpool.core.routing.overload.MachineLimiter;
import com.dinvale.modelpool.core.routing.state.VersionRoles;
import com.dinvale.modelpool.core.tenant.RequestRank;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one request, and its attempts so far, demand of the replica for its next attempt. */
public final class ReplicaCriteria {
    /** The requested digest; empty for any. */
    public final String digest;

    public final RequestRank rank;

    /** The role of the version to whose share the request belongs. */
    final VersionRoles.Role share;

    private final List<String> usedWorkerIds = new ArrayList<>(0);
    private final CpuClaim claim;
    private @Nullable MachineLimiter limitingMachine;
    private boolean exclusiveOnly;
    private boolean sharedOnly;
    private @Nullable Replica failedReplica;
    private boolean triedUnproven;
    private int refusalCount;
    private int executionCount = 1;

    ReplicaCriteria(String digest, VersionRoles.Role share, CpuClaim claim, RequestRank rank) {
        this.rank = rank;
        this.claim = claim;
        this.digest = digest;
        this.share = share;
    }

    /** Keeps every attempt of the request off the shared slots. */
    public void requireExclusiveSlot() {
        exclusiveOnly = true;
    }

    /** Keeps every attempt of the request off the exclusive slots. */
    public void requireSharedSlot() {
        sharedOnly = true;
    }

    boolean isSharedOnly() {
        return sharedOnly;
    }

    public boolean isExclusiveOnly() {
        return exclusiveOnly;
    }

    /** Whether a request for which no replica is found would find none without these criteria either. */
    public boolean acceptsEveryReplica() {
        return digest.isEmpty() && !exclusiveOnly && !sharedOnly && usedWorkerIds.isEmpty() && failedReplica == null;
    }

    /** Returns the number of attempts that workers may have executed or are about to; refused ones do not count. */
    public int getExecutionCount() {
        return executionCount;
    }

    public void recordRepeat() {
        executionCount++;
    }

    public void recordRefusal() {
        refusalCount++;
    }

    public void recordFailure(Replica replica) {
        failedReplica = replica;
    }

    void recordAttempt(boolean unproven) {
        triedUnproven |= unproven;
    }

    boolean hasTriedUnproven() {
        return triedUnproven;
    }

    int getRefusalCount() {
        return refusalCount;
    }

    List<String> getUsedWorkerIds() {
        return usedWorkerIds;
    }

    void clearFailure() {
        failedReplica = null;
    }

    boolean acceptsReplica(Replica replica, long nowNanos) {
        return !replica.isBackingOff(rank.value, nowNanos)
                && replica != failedReplica
                && (digest.isEmpty() || digest.equals(replica.digest))
                && (!exclusiveOnly || replica.slots.exclusiveCount() > 0)
                && (!sharedOnly || (!exclusiveOnly && replica.slots.sharedCount() > 0))
                && !usedWorkerIds.contains(replica.workerId)
                && acceptsMachine(replica.machine, nowNanos);
    }

    private boolean acceptsMachine(MachineLimiter machine, long nowNanos) {
        if (machine == limitingMachine) {
            return false;
        }
        boolean allowed = machine.allowsAttempt(claim, nowNanos);
        limitingMachine = allowed ? limitingMachine : machine;
        return allowed;
    }

    /** Ends a selection. Returns a machine that it has passed over for lack of CPU time, if there was one. */
    public @Nullable MachineLimiter takeLimitingMachine() {
        MachineLimiter machine = limitingMachine;
        limitingMachine = null;
        return machine;
    }
}
