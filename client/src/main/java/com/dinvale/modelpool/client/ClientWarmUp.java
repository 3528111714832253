package com.dinvale.modelpool.client;

import com.dinvale.modelpool.api.tensor.Tensor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Loads and compiles the path of a call, TLS included, before the first deadline runs. Its calls go to the gateways'
 * health method {@code ServerLive}, which ignores the request, needs no key and uses no quota. Its response decodes as a
 * result without outputs (journal/java-client-start.md).
 */
final class ClientWarmUp {
    static final Duration DEFAULT_TIME_LIMIT = Duration.ofSeconds(10);

    /** Ends the warm-up at a gateway that does not answer. */
    private static final long ROUND_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

    private static final int ROUND_COUNT = 200;
    private static final int CALLS_PER_ROUND = 16;
    /** Within a gateway's limit for health calls. */
    private static final int ELEMENT_BYTES = 1500;

    private ClientWarmUp() {}

    /** Blocks for {@code timeLimit} at most. Returns false if it stopped early, at a call without a result. */
    static boolean runWarmUp(
            Function<InferenceRequest, CompletableFuture<InferenceReply>> sender,
            Duration timeLimit,
            LongSupplier clock) {
        long endNanos = clock.getAsLong() + timeLimit.toNanos();
        // This call expires, which loads the code for failures.
        sender.apply(createRequest(1)).join();
        for (int roundIndex = 0; roundIndex < ROUND_COUNT; roundIndex++) {
            long remainingNanos = endNanos - clock.getAsLong();
            if (remainingNanos <= 0 || !runRound(sender, Math.min(remainingNanos, ROUND_TIMEOUT_NANOS))) {
                return false;
            }
        }
        return true;
    }

    private static boolean runRound(
            Function<InferenceRequest, CompletableFuture<InferenceReply>> sender, long timeoutNanos) {
        List<CompletableFuture<Boolean>> successes = new ArrayList<>();
        for (int index = 0; index < CALLS_PER_ROUND; index++) {
            successes.add(sender.apply(createRequest(timeoutNanos))
                    .handle((reply, error) -> reply instanceof InferenceReply.Result));
            WireFormat.decodeSamples();
        }
        return successes.stream().allMatch(CompletableFuture::join);
    }

    private static InferenceRequest createRequest(long timeoutNanos) {
        return InferenceRequest.create(
                "", List.of(Tensor.createBytes("input", new byte[ELEMENT_BYTES])), Duration.ofNanos(timeoutNanos));
    }
}
