package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.core.routing.CallHandle;
import com.dinvale.modelpool.core.routing.CallTrace;
import com.dinvale.modelpool.core.routing.InferenceCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One request, and the front end that carries it. Most are plain; the others do one unusual thing each. */
final class ClientCall implements InferenceCall<String> {
    static final String ENDLESS_INPUT = "endless";
    static final String CRASHING_INPUT = "crash";

    private enum Behavior {
        PLAIN,
        NAMES_VERSION,
        NAMES_UNKNOWN_MODEL,
        DUPLICATE,
        SHORT_TIMEOUT,
        SLOW_UPLOAD,
        INVALID_TENSORS,
        CANCELS,
        ENDLESS,
        CRASHES
    }

    private final NodeProcess process;
    private final World world;
    private final ReplyLedger ledger;
    private final String modelName;
    private final Behavior behavior;
    private final long arrivalNanos;
    private final PromiseChecker.Request request;
    private String version = "";
    private long timeoutNanos = Long.MAX_VALUE;

    /** {@code model} is null if the gateway's policy lacks {@code modelName}. */
    ClientCall(World world, NodeProcess process, ReplyLedger ledger, String modelName, @Nullable ModelPolicy model) {
        this.process = process;
        this.ledger = ledger;
        this.modelName = modelName;
        this.world = world;
        arrivalNanos = process.getNanos();
        request = world.checker.startRequest(process, modelName, model == null ? 0 : model.getDeadlineNanos());
        behavior = world.drawChance(world.unusualRequestChance)
                ? world.selectRandom(List.of(Behavior.values()))
                : Behavior.PLAIN;
        if (behavior == Behavior.NAMES_VERSION && model != null && model.getApprovedCount() > 0) {
            version = world.drawChance(0.1)
                    ? "unknown"
                    : world.selectRandom(model.getApprovedList()).getDigest();
        } else if (behavior == Behavior.SHORT_TIMEOUT) {
            timeoutNanos = world.random.nextLong(60 * World.MILLISECOND);
        }
    }

    @Override
    public String getModelName() {
        return behavior == Behavior.NAMES_UNKNOWN_MODEL ? "unknown" : modelName;
    }

    @Override
    public String getModelVersion() {
        return version;
    }

    /** Among unusual requests, one tenant sends half, a few others and new names the rest, and every tenth is bulk. */
    @Override
    public Caller getCaller() {
        long number = Long.parseLong(request.input);
        String tenant = number % 2 == 0 ? "large" : "tenant-" + (number % 7 == 0 ? number : number % 5);
        return world.unusualRequestChance == 0
                ? Caller.ANONYMOUS
                : new Caller("backend", "backend", tenant, number % 10 == 0);
    }

    @Override
    public boolean isDuplicate() {
        return behavior == Behavior.DUPLICATE;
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
    public void onAdmitted(CallHandle<String> handle) {
        world.checker.recordAdmission(modelName);
        ledger.admittedCalls.add(this);
        switch (behavior) {
            case INVALID_TENSORS -> handle.rejectInputs(Failure.createInvalid(Reason.BAD_REQUEST, "invalid tensors"));
            case SLOW_UPLOAD ->
                scheduleSoon(() -> {
                    timeoutNanos = 150 * World.MILLISECOND;
                    handle.submitInputs(request.input);
                });
            case CANCELS -> {
                scheduleSoon(() -> {
                    request.recordCancellation();
                    ledger.admittedCalls.remove(this);
                    handle.cancel();
                });
                handle.submitInputs(request.input);
            }
            case ENDLESS -> handle.submitInputs(ENDLESS_INPUT);
            case CRASHES -> handle.submitInputs(CRASHING_INPUT);
            default -> handle.submitInputs(request.input);
        }
    }

    private void scheduleSoon(Runnable task) {
        process.schedule(world.random.nextLong(200 * World.MILLISECOND), task);
    }

    @Override
    public void onResult(String digest, String outputs, CallTrace trace) {
        request.recordResult(digest, outputs);
        ledger.admittedCalls.remove(this);
        ledger.resultCount++;
        if (!version.isEmpty() && !version.equals(digest)) {
            throw new ViolationException("P1", request + " for " + version + " has a result from " + digest);
        }
    }

    @Override
    public void onFailure(Failure failure, CallTrace trace) {
        request.recordReply();
        ledger.admittedCalls.remove(this);
        world.checker.failureReasons.add(failure.reason());
        Outcome outcome = failure.reason().getOutcome();
        if (outcome == Outcome.FALLBACK) {
            ledger.fallbackCount++;
            request.recordFallback(failure.message());
        } else if (outcome == Outcome.OVERLOAD && trace.attemptCount() > 0) {
            throw new ViolationException("P3", request + " is refused after its dispatch: " + failure.message());
        }
    }
}
