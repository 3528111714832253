package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.World.MILLISECOND;
import static com.dinvale.modelpool.simulator.World.SECOND;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.TenantPolicy;
import com.dinvale.modelpool.core.routing.CallHandle;
import com.dinvale.modelpool.core.routing.CallTrace;
import com.dinvale.modelpool.core.routing.InferenceCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A simulated pool with one model, and the Poisson traffic of its tenants. Times count from the end of the start. */
final class TenantRun {
    static final String MODEL = "model";
    private static final int SLOTS_PER_WORKER = 8;

    final World world;
    final Operator operator;

    /** The gateways to which clients send. */
    final List<GatewayNode> reachableGateways;

    /** Of the logarithm of a service time. */
    double serviceDeviation;

    private final List<Source> sources = new ArrayList<>();
    private final long originNanos;

    /** The model has every slot, and a deadline of {@code deadlineMillis}. */
    record Pool(
            Priority priority,
            int gatewayCount,
            int workerCount,
            int serviceMillis,
            int deadlineMillis,
            double quotaRate) {
        double getBound() {
            return Math.min(quotaRate, 1000.0 * SLOTS_PER_WORKER * workerCount / serviceMillis);
        }
    }

    TenantRun(Pool pool, long seed, TenantPolicy... tenants) {
        world = new World(seed, PlantedBug.NONE, null);
        operator = new Operator(world);
        world.addNodes(pool.gatewayCount, pool.workerCount);
        world.workers.forEach(worker -> worker.spec =
                worker.spec.toBuilder().setSlotCount(SLOTS_PER_WORKER).build());
        world.timingsByModel.put(MODEL, new World.Timing(pool.serviceMillis * MILLISECOND, 300 * MILLISECOND));
        reachableGateways = new ArrayList<>(world.gateways);
        world.nodes.forEach(Node::startProcess);
        world.log.startElections();
        runFor(2);
        operator.tenants = List.of(tenants);
        operator.applyPool(List.of(operator.createModel(MODEL, pool.quotaRate, Math.max(10, pool.quotaRate / 4))
                .setPriority(pool.priority)
                .setDeadlineNanos(pool.deadlineMillis * MILLISECOND)
                .setReserveSlots(SLOTS_PER_WORKER * pool.workerCount)
                .setReserveReplicas(pool.workerCount)
                .build()));
        runFor(5);
        originNanos = world.getNanos();
    }

    /** Returns a request of {@code tenant} with a key that may name any tenant. */
    static Caller nameTenant(String tenant) {
        return new Caller("backend", "backend", tenant, false);
    }

    /** Draws from {@code tenantCount} tenants by Zipf's law with the exponent 1. */
    Supplier<Caller> createZipfCallers(int tenantCount) {
        double[] sums = new double[tenantCount];
        Arrays.setAll(sums, index -> 1.0 / (index + 1));
        Arrays.parallelPrefix(sums, Double::sum);
        return () -> nameTenant(
                "tenant-" + Math.abs(Arrays.binarySearch(sums, world.random.nextDouble(sums[tenantCount - 1]))));
    }

    Source addSource(double rate, Supplier<Caller> callers) {
        sources.add(new Source(rate, callers));
        sources.getLast().scheduleArrival();
        return sources.getLast();
    }

    void runFor(double seconds) {
        world.time.advanceBy((long) (seconds * SECOND));
    }

    /** Ends the arrivals, and waits for the replies. */
    void finishRun() {
        sources.forEach(source -> source.stopped = true);
        runFor(3);
    }

    double getGoodput(double fromSecond, double toSecond) {
        return sources.stream()
                .mapToDouble(source -> source.getGoodput(fromSecond, toSecond))
                .sum();
    }

    /** The requests of one tenant, or of a group. */
    final class Source {
        /** A refused request is sent again at once, up to this many times. */
        int retryCount;

        /** Sends only to the first reachable gateway. */
        boolean singleGateway;

        /** The slot time of its requests, as a multiple of the model's. */
        int costFactor = 1;

        boolean stopped;
        String lastRefusal = "";
        int fallbackCount;

        private final double rate;
        private final Supplier<Caller> callers;
        private final List<Request> requests = new ArrayList<>();

        private Source(double rate, Supplier<Caller> callers) {
            this.rate = rate;
            this.callers = callers;
        }

        private void scheduleArrival() {
            world.time.schedule((long) (world.random.nextExponential() * SECOND / rate), () -> {
                if (!stopped) {
                    requests.add(new Request(this, callers.get()));
                    requests.getLast().sendAttempt();
                    scheduleArrival();
                }
            });
        }

        /** Leaves out the requests that were at a gateway when it died. */
        Stream<Request> selectRequests(double fromSecond, double toSecond) {
            return requests.stream()
                    .filter(request -> request.answered && isBetween(request.startNanos, fromSecond, toSecond));
        }

        private boolean isBetween(long nanos, double fromSecond, double toSecond) {
            return nanos - originNanos >= fromSecond * SECOND && nanos - originNanos < toSecond * SECOND;
        }

        double getLossRatio(double fromSecond, double toSecond) {
            return selectRequests(fromSecond, toSecond)
                    .mapToInt(request -> request.succeeded ? 0 : 1)
                    .average()
                    .orElseThrow();
        }

        double getGoodput(double fromSecond, double toSecond) {
            return (double) requests.stream()
                            .filter(request -> request.succeeded && isBetween(request.endNanos, fromSecond, toSecond))
                            .count()
                    / (toSecond - fromSecond);
        }

        double getP99Millis(double fromSecond, double toSecond) {
            List<Long> nanos = new ArrayList<>(selectRequests(fromSecond, toSecond)
                    .filter(request -> request.succeeded)
                    .map(request -> request.endNanos - request.startNanos)
                    .toList());
            Collections.sort(nanos);
            return nanos.isEmpty() ? Double.NaN : (double) nanos.get(nanos.size() * 99 / 100) / MILLISECOND;
        }
    }

    final class Request implements InferenceCall<String> {
        final Caller caller;
        boolean succeeded;

        private final Source source;
        private final long startNanos = world.getNanos();
        private long arrivalNanos;
        private long endNanos;
        private int attemptCount;
        private boolean answered;

        private Request(Source source, Caller caller) {
            this.source = source;
            this.caller = caller;
        }

        private void sendAttempt() {
            GatewayNode gateway =
                    source.singleGateway ? reachableGateways.getFirst() : world.selectRandom(reachableGateways);
            arrivalNanos = Objects.requireNonNull(gateway.getProcess()).getNanos();
            gateway.getRouter().startCall(this);
        }

        @Override
        public String getModelName() {
            return MODEL;
        }

        @Override
        public String getModelVersion() {
            return "";
        }

        @Override
        public Caller getCaller() {
            return caller;
        }

        @Override
        public long getArrivalNanos() {
            return arrivalNanos;
        }

        @Override
        public long getTimeoutNanos() {
            return Long.MAX_VALUE;
        }

        @Override
        public void onAdmitted(CallHandle<String> handle) {
            world.checker.recordAdmission(MODEL);
            double variation = serviceDeviation == 0
                    ? 1
                    : Math.exp(serviceDeviation * (world.random.nextGaussian() - serviceDeviation / 2));
            handle.submitInputs(WorkerNode.COST_PREFIX + Math.round(100 * source.costFactor * variation));
        }

        @Override
        public void onResult(String digest, String outputs, CallTrace trace) {
            answered = true;
            succeeded = true;
            endNanos = world.getNanos();
        }

        @Override
        public void onFailure(Failure failure, CallTrace trace) {
            source.lastRefusal = failure.message();
            source.fallbackCount += failure.reason().getOutcome() == Outcome.FALLBACK ? 1 : 0;
            if (attemptCount++ < source.retryCount) {
                world.time.schedule(MILLISECOND, this::sendAttempt);
            } else {
                answered = true;
            }
        }
    }
}
