package com.dinvale.modelpool.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.util.AsciiString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryBudgetTest {
    private static GatewayRequest createRequest(String tenant) {
        return new GatewayRequest(
                "model",
                AsciiString.of("POST"),
                AsciiString.of("/"),
                List.of(AsciiString.of("modelpool-tenant"), AsciiString.of(tenant)),
                Unpooled.EMPTY_BUFFER,
                0,
                0);
    }

    @Test
    void floodOfOneTenantEndsOnlyItsOwnFailovers() {
        ModelState model = new ModelState(ModelProfile.UNKNOWN);
        for (int index = 0; index < 10_000; index++) {
            model.recordOutcome(createRequest("small"), false);
            model.recordOutcome(createRequest("flood"), true);
        }

        assertThat(model.tryAcquireFailover(createRequest("flood"))).isFalse();
        assertThat(model.tryAcquireFailover(createRequest("small"))).isTrue();
    }

    private final RetryBudget budget = new RetryBudget(2000);

    /** One in {@code overloadInterval} of the calls meets an overload. */
    private void recordCalls(int callCount, int overloadInterval) {
        for (int index = 1; index <= callCount; index++) {
            budget.recordOutcome(index % overloadInterval == 0);
        }
    }

    private int acquireAll() {
        int count = 0;
        while (budget.tryAcquire()) {
            count++;
        }
        return count;
    }

    @ParameterizedTest
    @CsvSource({"1000, 1900, 2000", "100, 290, 330", "20, 50, 65", "10, 0, 0", "1, 0, 0"})
    void savingsShrinkWithTheShareOfOverloads(int overloadInterval, int minCount, int maxCount) {
        recordCalls(100_000, Integer.MAX_VALUE);
        recordCalls(20_000, overloadInterval);
        assertThat(acquireAll()).isBetween(minCount, maxCount);
    }

    @Test
    void totalOverloadEndsRetriesWithin200CallsAndServedCallsRestoreThem() {
        recordCalls(100_000, Integer.MAX_VALUE);
        recordCalls(200, 1);
        assertThat(acquireAll()).isZero();
        recordCalls(305, Integer.MAX_VALUE);
        assertThat(acquireAll()).isEqualTo(30);
    }
}
