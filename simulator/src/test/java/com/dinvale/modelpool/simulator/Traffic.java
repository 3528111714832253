package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.Environment.MILLISECOND;
import static com.dinvale.modelpool.simulator.Environment.SECOND;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.routing.CallHandle;
import com.dinvale.modelpool.core.routing.CallTrace;
import com.dinvale.modelpool.core.routing.InferenceCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Open-loop Poisson arrivals for one model, and their outcomes. */
final class Traffic {
    final String model;
    final Priority priority;
    double rate;

    /** The gateways that get the requests. */
    List<GatewayNode> gateways;

    private final World world;
    private final List<Request> requests = new ArrayList<>();
    private long originNanos;
    private Scheduler.@Nullable Timer timer;

    Traffic(World world, String model, Priority priority, double rate) {
        this.world = world;
        this.model = model;
        this.priority = priority;
        this.rate = rate;
        gateways = world.gateways;
    }

    void setRate(double next) {
        rate = next;
        startArrivals();
    }

    void startArrivals() {
        if (timer != null) {
            timer.cancel();
        }
        if (rate > 0) {
            timer = world.time.schedule((long) (world.random.nextExponential() * SECOND / rate), () -> {
                GatewayNode gateway = world.selectRandom(gateways);
                requests.add(
                        new Request(Objects.requireNonNull(gateway.getProcess()).getNanos()));
                gateway.getRouter().startCall(requests.getLast());
                startArrivals();
            });
        }
    }

    void restartStatistics() {
        requests.clear();
        originNanos = world.getNanos();
    }

    private Stream<Request> selectRequests(double fromSecond, double toSecond) {
        return requests.stream().filter(request -> isBetween(request.startNanos, fromSecond, toSecond));
    }

    private boolean isBetween(long nanos, double fromSecond, double toSecond) {
        return nanos - originNanos >= fromSecond * SECOND && nanos - originNanos < toSecond * SECOND;
    }

    double getSuccessRatio(double fromSecond, double toSecond) {
        return selectRequests(fromSecond, toSecond)
                .mapToDouble(request -> request.succeeded ? 1 : 0)
                .average()
                .orElse(1);
    }

    /** Returns the share of the admitted requests that have ended in a fallback. */
    double getFallbackRatio(double fromSecond, double toSecond) {
        return selectRequests(fromSecond, toSecond)
                .filter(request -> request.succeeded || request.fellBack)
                .mapToDouble(request -> request.fellBack ? 1 : 0)
                .average()
                .orElse(0);
    }

    /** Counts a result at its end. */
    double getGoodput(double fromSecond, double toSecond) {
        return (double) requests.stream()
                        .filter(request -> request.succeeded && isBetween(request.endNanos, fromSecond, toSecond))
                        .count()
                / (toSecond - fromSecond);
    }

    /** Returns the 99th percentile of the results' latencies. */
    double getP99Millis(double fromSecond, double toSecond) {
        long[] nanos = selectRequests(fromSecond, toSecond)
                .filter(request -> request.succeeded)
                .mapToLong(request -> request.endNanos - request.startNanos)
                .sorted()
                .toArray();
        return nanos.length == 0 ? Double.NaN : (double) nanos[nanos.length * 99 / 100] / MILLISECOND;
    }

    private final class Request implements InferenceCall<String> {
        final long startNanos = world.getNanos();
        final long arrivalNanos;
        long endNanos;
        boolean succeeded;
        boolean fellBack;

        /** {@code arrivalNanos} is on the gateway's clock. */
        Request(long arrivalNanos) {
            this.arrivalNanos = arrivalNanos;
        }

        @Override
        public String getModelName() {
            return model;
        }

        @Override
        public String getModelVersion() {
            return "";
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
            handle.submitInputs("input");
        }

        @Override
        public void onResult(String digest, String outputs, CallTrace trace) {
            succeeded = true;
            endNanos = world.getNanos();
        }

        @Override
        public void onFailure(Failure failure, CallTrace trace) {
            fellBack = failure.reason().getOutcome() == Outcome.FALLBACK;
        }
    }
}
