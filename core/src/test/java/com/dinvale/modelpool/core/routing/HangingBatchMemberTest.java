package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A batch with one request that never ends, on a worker with two slots. */
class HangingBatchMemberTest {
    @Test
    @ExpectedFailure(journal = "batch-members-share-faults.md", message = "failures without hedging")
    void otherMembersGetTheirResultsWithoutHedging() {
        assertThat(countFailures(true)).as("failures with hedging").isZero();

        assertThat(countFailures(false)).as("failures without hedging").isZero();
    }

    private static long countFailures(boolean hedging) {
        VirtualPool pool = new VirtualPool(1, hedging, 1);
        pool.addModel("model", Priority.STANDARD, 2000);
        pool.changeModel("model", model -> model.setMaxBatchSize(8));
        pool.addWorker(2).addReplica("model", 0, 0, () -> 20 * MILLISECOND);
        pool.clock.advanceBy(MILLISECOND);
        // These occupy both slots, so that the later requests wait and are joined.
        for (int slotIndex = 0; slotIndex < 2; slotIndex++) {
            pool.sendRequest(0, "model");
            pool.clock.advanceBy(5 * MILLISECOND);
        }

        pool.sendRequest(0, "model").serviceNanos = 100 * SECOND;
        List<VirtualPool.Request> others =
                Stream.generate(() -> pool.sendRequest(0, "model")).limit(4).toList();
        pool.clock.advanceBy(3 * SECOND);

        return others.stream().filter(request -> !request.hasResult()).count();
    }
}
