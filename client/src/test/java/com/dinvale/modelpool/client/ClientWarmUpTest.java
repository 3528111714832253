package com.dinvale.modelpool.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClientWarmUpTest {
    @Test
    void completesOnAMachineWhereARoundTakes20Milliseconds() {
        InferenceReply result = new InferenceReply.Result("", List.of());
        boolean complete = ClientWarmUp.runWarmUp(
                _ -> new CompletableFuture<InferenceReply>().completeOnTimeout(result, 20, TimeUnit.MILLISECONDS),
                ClientWarmUp.DEFAULT_TIME_LIMIT);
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
                ClientWarmUp.DEFAULT_TIME_LIMIT);
        assertThat(complete).isFalse();
        assertThat(timeouts).allMatch(timeout -> timeout.toMillis() <= 2000);
    }
}
