package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.Environment.MILLISECOND;
import static com.dinvale.modelpool.simulator.Environment.SECOND;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.routing.CallHandle;
import com.dinvale.modelpool.core.routing.CallTrace;
import com.dinvale.modelpool.core.routing.InferenceCall;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A critical model at 83% of its quota and a bulk model, as in the scenario {@code stalls} at a fifth of its size. The
 * callers send a duplicate when their gateway is silent, and avoid that gateway, as the proxy does.
 */
final class GatewayStallRun {
    private static final String MODEL = "critical";
    private static final double RATE = 600;
    private static final long DEADLINE_NANOS = 180 * MILLISECOND;
    private static final long SILENCE_NANOS = 25 * MILLISECOND;

    /** The reasons of the failures of first attempts. */
    final Map<Reason, Integer> failureCounts = new EnumMap<>(Reason.class);

    int requestCount;
    int resultCount;

    private final LoadedPool pool;
    private final World world;
    private final Map<GatewayNode, Long> stallStartNanos = new HashMap<>();
    private final Map<GatewayNode, Long> avoidedUntilNanos = new HashMap<>();
    private final long avoidanceNanos;

    /** The workers keep {@code cpuShare} of the CPU time that the load needs. */
    GatewayStallRun(long seed, int stallingGatewayCount, int avoidanceMillis, double cpuShare, int seconds) {
        avoidanceNanos = avoidanceMillis * MILLISECOND;
        pool = new LoadedPool(3, 48, 2, false, seed);
        world = pool.world;
        Traffic critical = pool.addModel(MODEL, Priority.CRITICAL, 30, 180, 32, RATE);
        pool.addModel("bulk", Priority.BULK, 25, 2000, 4, 1200);
        pool.startPool();
        double neededCpus = pool.countNeededCpus();
        critical.setRate(0);
        pool.operator.changeModel(
                "limit", MODEL, model -> model.setQuotaRate(1.2 * RATE).setQuotaBurst(0.3 * RATE));
        pool.runFor(2);
        scheduleRequests(world.getNanos() + seconds * SECOND);
        pool.setCpuCount(cpuShare * neededCpus);
        pool.runFor(2);
        world.gateways.subList(0, stallingGatewayCount).forEach(this::scheduleStall);
        for (int index = 0; index < world.workers.size(); index += 3) {
            pool.startStalls(world.workers.get(index));
        }
        pool.runFor(seconds - 1);
    }

    /** Stops {@code gateway} for a quarter of the time, for 20 to 300 ms at once. */
    private void scheduleStall(GatewayNode gateway) {
        world.time.schedule((long) (480 * MILLISECOND * world.random.nextExponential()), () -> {
            stallStartNanos.put(gateway, world.getNanos());
            gateway.setPaused(true);
            world.time.schedule(world.random.nextLong(20 * MILLISECOND, 300 * MILLISECOND), () -> {
                if (isSilent(gateway)) {
                    avoidedUntilNanos.put(gateway, world.getNanos() + avoidanceNanos);
                }
                stallStartNanos.remove(gateway);
                gateway.setPaused(false);
                scheduleStall(gateway);
            });
        });
    }

    private boolean isSilent(GatewayNode gateway) {
        return world.getNanos() - stallStartNanos.getOrDefault(gateway, world.getNanos()) >= SILENCE_NANOS;
    }

    private @Nullable GatewayNode selectGateway(List<GatewayNode> excluded) {
        List<GatewayNode> answering = world.gateways.stream()
                .filter(gateway -> !excluded.contains(gateway) && !isSilent(gateway))
                .toList();
        List<GatewayNode> preferred = answering.stream()
                .filter(gateway -> avoidedUntilNanos.getOrDefault(gateway, 0L) <= world.getNanos())
                .toList();
        return answering.isEmpty() ? null : world.selectRandom(preferred.isEmpty() ? answering : preferred);
    }

    private void scheduleRequests(long endNanos) {
        world.time.schedule((long) (world.random.nextExponential() * SECOND / RATE), () -> {
            if (world.getNanos() < endNanos) {
                requestCount++;
                GatewayNode gateway = selectGateway(List.of());
                new Request().sendAttempt(gateway != null ? gateway : world.selectRandom(world.gateways));
                scheduleRequests(endNanos);
            }
        });
    }

    private final class Request {
        final long startNanos = world.getNanos();
        final List<GatewayNode> usedGateways = new ArrayList<>();
        final List<Attempt> openAttempts = new ArrayList<>();
        boolean succeeded;

        void sendAttempt(GatewayNode gateway) {
            NodeProcess process = Objects.requireNonNull(gateway.getProcess());
            Attempt attempt = new Attempt(this, gateway, !usedGateways.isEmpty(), process.getNanos());
            usedGateways.add(gateway);
            openAttempts.add(attempt);
            process.deliverMessage(() -> attempt.handle = gateway.getRouter().startCall(attempt));
            if (!attempt.duplicate) {
                world.time.schedule(SILENCE_NANOS, this::checkSilence);
            }
        }

        void checkSilence() {
            if (!succeeded && !openAttempts.isEmpty() && world.getNanos() - startNanos < DEADLINE_NANOS) {
                GatewayNode gateway = openAttempts.stream().allMatch(attempt -> isSilent(attempt.gateway))
                        ? selectGateway(usedGateways)
                        : null;
                if (gateway != null) {
                    sendAttempt(gateway);
                }
                world.time.schedule(5 * MILLISECOND, this::checkSilence);
            }
        }
    }

    private final class Attempt implements InferenceCall<String> {
        final Request request;
        final GatewayNode gateway;
        final boolean duplicate;

        @Nullable
        CallHandle<String> handle;

        private final long arrivalNanos;
        private final long timeoutNanos;

        Attempt(Request request, GatewayNode gateway, boolean duplicate, long arrivalNanos) {
            this.request = request;
            this.gateway = gateway;
            this.duplicate = duplicate;
            this.arrivalNanos = arrivalNanos;
            timeoutNanos = request.startNanos + DEADLINE_NANOS - world.getNanos();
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
        public boolean isDuplicate() {
            return duplicate;
        }

        @Override
        public long getArrivalNanos() {
            return arrivalNanos;
        }

        @Override
        public long getTimeoutNanos() {
            return timeoutNanos;
        }

        @Override
        public void onAdmitted(CallHandle<String> admitted) {
            admitted.submitInputs("input");
        }

        @Override
        public void onResult(String digest, String outputs, CallTrace trace) {
            request.openAttempts.remove(this);
            if (!request.succeeded && world.getNanos() - request.startNanos <= DEADLINE_NANOS) {
                request.succeeded = true;
                resultCount++;
                List.copyOf(request.openAttempts).forEach(Attempt::cancelCall);
            }
        }

        void cancelCall() {
            Objects.requireNonNull(gateway.getProcess()).deliverMessage(() -> {
                if (handle != null) {
                    handle.cancel();
                }
            });
        }

        @Override
        public void onFailure(Failure failure, CallTrace trace) {
            request.openAttempts.remove(this);
            if (!duplicate && !request.succeeded) {
                failureCounts.merge(failure.reason(), 1, Integer::sum);
            }
        }
    }
}
