package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** How far a model's rollout has come, from the reply of {@code GET /v1/models/NAME}. */
public record RolloutProgress(JsonNode model) {
    private static final long MIN_POLL_NANOS = 20_000_000;
    private static final long MAX_POLL_NANOS = 250_000_000;

    /** A worker that joins, or an eviction, may end a block within this time. */
    private static final long MAX_BLOCKED_NANOS = 10_000_000_000L;

    /** Polls until {@code isFinal} or the timeout, and returns the last state. A model that loads on demand is loaded once. */
    static RolloutProgress pollProgress(
            AdminClient client, String name, Duration timeout, Predicate<RolloutProgress> isFinal) {
        long startNanos = System.nanoTime();
        String path = "/v1/models/" + AdminCommand.encodeUriPart(name);
        while (true) {
            RolloutProgress progress = new RolloutProgress(client.getJson(path));
            long elapsedNanos = System.nanoTime() - startNanos;
            if (isFinal.test(progress) || elapsedNanos >= timeout.toNanos()) {
                return progress;
            }
            if (progress.getText("/rollout/phase").equals("unloaded")) {
                client.sendRequest("POST", path + "/load", "{}").requireSuccess();
            }
            LockSupport.parkNanos(Math.clamp(elapsedNanos / 20, MIN_POLL_NANOS, MAX_POLL_NANOS));
        }
    }

    /**
     * Returns once {@code digest}, which has just become active, serves.
     *
     * @param includesCanary the held canary is the command's own, and must serve too
     * @param printer gets each cause of a long wait
     */
    public static void waitUntilServing(
            AdminClient client,
            String name,
            String digest,
            boolean includesCanary,
            Duration timeout,
            Consumer<String> printer) {
        var watcher = new Predicate<RolloutProgress>() {
            long unblockedNanos = System.nanoTime();
            long printedNanos = System.nanoTime();
            String printedState = "";

            @Override
            public boolean test(RolloutProgress progress) {
                long nowNanos = System.nanoTime();
                // The planner may describe the previous version for a moment after the acknowledgement.
                boolean current = progress.getText("/rollout/active_digest").equals(digest);
                unblockedNanos =
                        !current || progress.model.at("/rollout/blocked").asBoolean() ? unblockedNanos : nowNanos;
                if (nowNanos - printedNanos > 2_000_000_000L
                        && !progress.describeState().equals(printedState)) {
                    printedNanos = nowNanos;
                    printedState = progress.describeState();
                    printer.accept(printedState);
                }
                return (current && progress.hasEnded(includesCanary)) || nowNanos - unblockedNanos > MAX_BLOCKED_NANOS;
            }
        };
        RolloutProgress last = pollProgress(client, name, timeout, watcher);
        RolloutProgress progress = includesCanary ? last : last.removeCanary();
        String active = progress.getText("/rollout/active_digest");
        if (!active.equals(digest)) {
            throw new OperationFailedException("another change has made " + active + " the active digest of " + name);
        }
        String failure = progress.findFailure(true);
        if (failure != null) {
            throw new OperationFailedException(failure + progress.formatAdvice(name));
        }
        if (!progress.isServing()) {
            throw new OperationFailedException("the change stands, but " + name + " does not serve it yet: "
                    + progress.describeState() + "; follow it with 'modelpool rollout status " + name + " --wait'");
        }
    }

    /** A canary's failure ends the wait only once the active version has been judged too. */
    boolean hasEnded(boolean includesCanary) {
        RolloutProgress active = removeCanary();
        return active.findFailure(true) != null
                || (active.isServing() && (!includesCanary || isServing() || findFailure(true) != null));
    }

    private RolloutProgress removeCanary() {
        return new RolloutProgress(((ObjectNode) model.deepCopy()).without("canary"));
    }

    private String describeState() {
        String reason = getText("/rollout/reason");
        return getText("/rollout/phase") + (reason.isEmpty() ? "" : "; " + reason);
    }

    private String formatAdvice(String name) {
        if (!getText("/last_failure/digest").equals(getText("/rollout/active_digest"))) {
            return "";
        }
        return getText("/last_failure/cause").equals("out_of_memory")
                ? "\nDeploy it again with a larger --memory."
                : "\n'modelpool logs " + name + "' shows what its processes printed.";
    }

    boolean isServing() {
        JsonNode canary = model.path("canary");
        return getText("/rollout/phase").equals("complete")
                && (!canary.isObject()
                        || model.path("digests")
                                .valueStream()
                                .anyMatch(digest -> digest.path("digest").equals(canary.path("digest"))
                                        && digest.path("ready").asInt() > 0));
    }

    @Nullable
    String findFailure(boolean waiting) {
        String reason = getText("/rollout/reason");
        return switch (getText("/rollout/phase")) {
            case "failed" -> "the model does not serve: " + reason;
            case "halted" ->
                "the rollout has halted, and the previous version serves: " + reason
                        + "; take the change back with 'modelpool rollout undo'";
            // The stable version has yet to load, so a wait goes on until the rollout has halted or recovered.
            case "rolling_back" -> waiting ? null : "the rollout is rolling back: " + reason;
            default ->
                getText("/canary/phase").equals("halted")
                        ? "the canary has halted, and gets no requests: " + getText("/canary/reason")
                                + "; see 'modelpool rollout abort'"
                        : null;
        };
    }

    /** A reason quotes a model's error message, which must not control the terminal. */
    String getText(String pointer) {
        return model.at(pointer).asString("").replaceAll("\\p{Cc}", " ");
    }
}
