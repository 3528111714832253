package com.dinvale.modelpool.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ClientWarmUpTest {
    @Test
    void completesOnAMachineWhereARoundTakes20Milliseconds() {
        InferenceReply result = new InferenceReply.Result("", List.of());
        // The warm-up reads the clock once per round.
        AtomicLong nowNanos = new AtomicLong();
        boolean complete = ClientWarmUp.runWarmUp(
                _ -> CompletableFuture.completedFuture(result),
                ClientWarmUp.DEFAULT_TIME_LIMIT,
                () -> nowNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(20)));
        assertThat(complete).as("the warm-up is complete").isTrue();
    }

    @Test
    void waitsNoLongerThanTwoSecondsForASilentGateway() {
        List<Duration> timeouts = new ArrayList<>();
        InferenceReply fallback = new InferenceReply.Fallback(new Failure(Reason.DEADLINE, "", "", 0));
        boolean complete = ClientWarmUp.runWarmUp(
                request -> {
                    timeouts.add(request.timeout());
                    return CompletableFuture.completedFuture(fallback);
                },
                ClientWarmUp.DEFAULT_TIME_LIMIT,
                () -> 0);
        assertThat(complete).isFalse();
        assertThat(timeouts).allMatch(timeout -> timeout.toMillis() <= 2000);
    }
}
