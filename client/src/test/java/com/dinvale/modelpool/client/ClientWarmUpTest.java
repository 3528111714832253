package com.dinvale.modelpool.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClientWarmUpTest {
    @Test
    @ExpectedFailure(journal = "bug-client-warm-up-incomplete.md", message = "the warm-up is complete")
    void completesOnAMachineWhereARoundTakes20Milliseconds() {
        InferenceReply result = new InferenceReply.Result("", List.of());
        boolean complete = ClientWarmUp.runWarmUp(
                _ -> new CompletableFuture<InferenceReply>().completeOnTimeout(result, 20, TimeUnit.MILLISECONDS),
                ClientWarmUp.DEFAULT_TIME_LIMIT);
        assertThat(complete).as("the warm-up is complete").isTrue();
    }
}
