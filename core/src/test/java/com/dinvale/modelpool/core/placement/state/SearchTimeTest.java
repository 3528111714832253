package com.dinvale.modelpool.core.placement.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.core.VirtualScheduler;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchTimeTest {
    private static final long MILLISECOND = 1_000_000;

    @ParameterizedTest
    @CsvSource({"10, 25", "25, 25", "120, 120", "3000, 200"})
    void lateRoundSearchesForAsLongAsItHasWaited(int gapMillis, int expectedMillis) {
        VirtualScheduler scheduler = new VirtualScheduler();
        ClusterState state = new ClusterState(scheduler);

        for (int round = 0; round < 3; round++) {
            scheduler.advanceBy(gapMillis * MILLISECOND);
            state.startRound();
            int searchMillis = 0;
            for (; state.hasSearchTime(); searchMillis++) {
                scheduler.advanceBy(MILLISECOND);
                state.chargeSearch(MILLISECOND);
            }
            if (round > 0) {
                assertThat(searchMillis).isEqualTo(expectedMillis);
            }
        }
    }
}
