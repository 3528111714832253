package com.dinvale.modelpool.gateway.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogShedderTest {
    private static final long MILLISECOND = 1_000_000;

    private final BacklogShedder shedder = new BacklogShedder();

    /** Reads one request of a model whose deadline is 200 ms if it is critical, and otherwise 2 s. */
    private boolean readRequest(boolean critical, long waitMillis, long nowMillis) {
        return shedder.shouldRefuse(
                critical, (critical ? 200 : 2000) * MILLISECOND, waitMillis * MILLISECOND, nowMillis * MILLISECOND);
    }

    @Test
    void backlogOfAPauseIsServedAlsoIfItShrinksSlowly() {
        for (int waitMillis = 150; waitMillis >= 0; waitMillis -= 10) {
            assertThat(readRequest(waitMillis % 20 != 0, waitMillis, 4L * (150 - waitMillis)))
                    .isFalse();
        }
    }

    @Test
    void standingBacklogRefusesOthersBeforeCriticalRequestsAndUntilItEnds() {
        assertThat(readRequest(true, 30, 0)).isFalse();
        assertThat(readRequest(false, 30, 40)).isFalse();
        assertThat(readRequest(false, 30, 60)).isTrue();
        assertThat(readRequest(true, 90, 70)).isFalse();
        assertThat(readRequest(true, 110, 80)).isTrue();
        assertThat(readRequest(false, 15, 90)).isTrue();
        assertThat(readRequest(false, 10, 100)).isFalse();
    }

    @Test
    void withoutRecentCriticalRequestsOnlyTheOwnDeadlineCounts() {
        readRequest(true, 0, 0);
        assertThat(readRequest(false, 400, 2000)).isFalse();
        assertThat(readRequest(false, 400, 3000)).isFalse();
        assertThat(readRequest(false, 600, 3100)).isTrue();
    }
}
