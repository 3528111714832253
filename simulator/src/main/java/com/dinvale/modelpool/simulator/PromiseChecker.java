package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.core.lease.GatewayCoordinator;
import java.util.*;
import java.util.EnumSet;
import java.util.Set;

/** Checks the promises from outside the nodes, on true time. */
final class PromiseChecker {
    /** A lowered quota binds once every gateway has applied it and the tokens granted before have expired. */
    private static final long QUOTA_CHANGE_NANOS = 300 * World.MILLISECOND;

    private record Quota(String model, double rate, double burst) {}

    private final World world;
    private final Map<Quota, Long> quotaExpiryNanos = new LinkedHashMap<>();
    private final Map<String, CentralBucket> buckets = new HashMap<>();
    private final Map<String, Long> revocationNanosByDigest = new HashMap<>();
    private final Queue<Request> openRequests = new ArrayDeque<>();
    private long acknowledgedRevision;
    private long acknowledgedRevocation;

    /** Gateways that must hold a lease after every event. */
    List<GatewayNode> servingGateways = List.of();

    /** The critical model whose admitted requests must get results under the present faults; empty for none. */
    String guaranteedModel = "";

    final Set<Reason> failureReasons = EnumSet.noneOf(Reason.class);
    long requestCount;
    long admissionCount;
    long resultCount;
    long acknowledgementCount;

    PromiseChecker(World world) {
        this.world = world;
    }

    /** Runs after every event. A paused gateway counts as serving, because it may resume at any instant. */
    void checkInvariants() {
        long minRevision =
                Math.max(acknowledgedRevocation, world.log.getState().message().getFencedRevision());
        double totalShare = 0;
        for (GatewayNode gateway : world.gatewaysById.values()) {
            GatewayCoordinator coordinator = gateway.getCoordinator();
            if (coordinator != null && coordinator.hasLease()) {
                if (gateway.getRevision() < minRevision) {
                    throw new ViolationException(
                            "P5",
                            gateway.id + " holds a lease at revision " + gateway.getRevision() + ", but revision "
                                    + minRevision + " is fenced");
                }
                totalShare += coordinator.getQuotas().getOwnShare();
            }
        }
        if (totalShare > 1 + 1e-9) {
            throw new ViolationException("P3", "the gateways' quota shares add up to " + totalShare);
        }
        for (GatewayNode gateway : servingGateways) {
            if (!gateway.hasLease()) {
                throw new ViolationException(
                        "P7", gateway.id + " has no lease although a majority of the gateways is up");
            }
        }
    }

    /** Runs every 100 ms. */
    void checkPeriodically() {
        for (GatewayNode gateway : world.gatewaysById.values()) {
            GatewayCoordinator coordinator = gateway.getCoordinator();
            if (coordinator != null
                    && (gateway.hasLease()
                            || gateway.getRevision()
                                    >= world.log.getState().message().getFencedRevision())) {
                recordPolicyInUse(coordinator.getPolicy());
            }
        }
        if (quotaExpiryNanos.values().removeIf(expiryNanos -> expiryNanos < world.getNanos())) {
            updateBuckets();
        }
        while (!openRequests.isEmpty()
                && (openRequests.element().replied
                        || openRequests.element().isExempt()
                        || openRequests.element().dueNanos < world.getNanos())) {
            Request request = openRequests.remove();
            if (!request.replied && !request.isExempt()) {
                throw new ViolationException("P1", request + " has no reply");
            }
        }
    }

    void recordPolicyInUse(PolicySnapshot policy) {
        for (ModelPolicy model : policy.listModels()) {
            if (model.getPriority() != Priority.CRITICAL
                    && quotaExpiryNanos.put(
                                    new Quota(model.getName(), model.getQuotaRate(), model.getQuotaBurst()),
                                    world.getNanos() + QUOTA_CHANGE_NANOS)
                            == null) {
                updateBuckets();
            }
        }
    }

    /** While gateways disagree about a quota, the largest rate and the largest burst are the bound. */
    private void updateBuckets() {
        Map<String, Quota> limits = new HashMap<>();
        quotaExpiryNanos
                .keySet()
                .forEach(quota -> limits.merge(
                        quota.model(),
                        quota,
                        (first, second) -> new Quota(
                                quota.model(),
                                Math.max(first.rate(), second.rate()),
                                Math.max(first.burst(), second.burst()))));
        limits.forEach((model, limit) -> buckets.computeIfAbsent(
                        model, _ -> new CentralBucket(limit.rate(), limit.burst()))
                .setLimits(limit.rate() * (1 + world.maxDrift), limit.burst(), world.getNanos()));
    }

    void recordAdmission(String model) {
        admissionCount++;
        CentralBucket bucket = buckets.get(model);
        if (bucket != null && !bucket.takeToken(world.getNanos())) {
            throw new ViolationException("P3", model + " is admitted beyond " + bucket);
        }
    }

    void recordAcknowledgement(long revision, Collection<String> revokedDigests) {
        world.traceEvent(() -> "revision " + revision + " is acknowledged");
        acknowledgementCount++;
        acknowledgedRevision = Math.max(acknowledgedRevision, revision);
        if (!revokedDigests.isEmpty()) {
            acknowledgedRevocation = Math.max(acknowledgedRevocation, revision);
            revokedDigests.forEach(digest -> revocationNanosByDigest.putIfAbsent(digest, world.getNanos()));
        }
        if (world.log.getState().policy().getRevision() < revision) {
            throw new ViolationException("P4", "revision " + revision + " is acknowledged but not committed");
        }
    }

    /** From then on no gateway may hold a lease below {@code revision}, under which it would accept the key. */
    void recordKeyRevocation(long revision) {
        acknowledgedRevocation = Math.max(acknowledgedRevocation, revision);
    }

    long getAcknowledgedRevision() {
        return acknowledgedRevision;
    }

    Request startRequest(NodeProcess gateway, String model, long timeoutNanos) {
        Request request = new Request(gateway, model, timeoutNanos);
        openRequests.add(request);
        return request;
    }

    /** A request that a gateway has received. */
    final class Request {
        final String input = Long.toString(++requestCount);
        private final NodeProcess gateway;
        private final String model;
        private final long startNanos = world.getNanos();
        private final long dueNanos;
        private final int pauseCount;
        private boolean replied;

        Request(NodeProcess gateway, String model, long timeoutNanos) {
            this.gateway = gateway;
            this.model = model;
            dueNanos = startNanos + (long) (timeoutNanos * (1 + 2 * world.maxDrift)) + 20 * World.MILLISECOND;
            pauseCount = gateway.getPauseCount();
        }

        /** A gateway that is killed or paused leaves the reply to the client's own deadline. */
        private boolean isExempt() {
            return gateway.isKilled() || gateway.getPauseCount() != pauseCount;
        }

        void recordReply() {
            if (replied || (world.getNanos() > dueNanos && !isExempt())) {
                throw new ViolationException(
                        "P1", this + (replied ? " has a second reply" : " has its reply after the deadline"));
            }
            replied = true;
        }

        /** A cancelled request must get no reply from now on. */
        void recordCancellation() {
            replied = true;
        }

        void recordFallback(String message) {
            if (model.equals(guaranteedModel)) {
                throw new ViolationException("P2", this + " was admitted, but got " + message);
            }
        }

        void recordResult(String digest, String output) {
            recordReply();
            resultCount++;
            if (!digest.startsWith(model) || !output.equals(digest + " " + input)) {
                throw new ViolationException("P1", this + " has the result '" + output + "' under digest " + digest);
            }
            if (revocationNanosByDigest.getOrDefault(digest, Long.MAX_VALUE) <= startNanos) {
                throw new ViolationException("P5", this + " has a result from the revoked digest " + digest);
            }
        }

        @Override
        public String toString() {
            return "request " + input + " for " + model + " at " + gateway.node.id;
        }
    }
}
