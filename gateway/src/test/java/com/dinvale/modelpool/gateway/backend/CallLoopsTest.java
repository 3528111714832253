package com.dinvale.modelpool.gateway.backend;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.transport.NodeLoop;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallLoopsTest {
    @AutoClose
    private final NodeLoop routingLoop = new NodeLoop("routing");

    @AutoClose
    private final CallLoops loops = new CallLoops(routingLoop, 2);

    @ParameterizedTest
    @CsvSource({"0.8, 50, true", "0.95, 2000, false", "0.5, 0, false"})
    void startOnlyAfterTwoSamplesOfAThreadThatNeitherSleepsNorStarves(
            double cpuCount, double sleepsPerSecond, boolean expected) {
        loops.recordUtilization(cpuCount, sleepsPerSecond);
        assertThat(loops.isActive()).isFalse();
        loops.recordUtilization(cpuCount, sleepsPerSecond);
        assertThat(loops.isActive()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"1.2, false", "1.3, true"})
    void stopWhenOneThreadWouldSuffice(double cpuCount, boolean expected) {
        loops.recordUtilization(1, 0);
        loops.recordUtilization(1, 0);
        loops.recordUtilization(cpuCount, 2000);
        loops.recordUtilization(cpuCount, 2000);
        assertThat(loops.isActive()).isEqualTo(expected);
    }

    @Test
    void socketsReturnInGroupsWhileTheRoutingLoopHasCapacityLeft() {
        recordSamples(2, 1, 0);
        recordSamples(100, 2, 600);
        assertThat(countSpreadGroups()).isEqualTo(4);
        recordSamples(4, 2, 2000);
        assertThat(countSpreadGroups()).isEqualTo(3);
        recordSamples(12, 2, 2000);
        assertThat(loops.isActive()).isFalse();
    }

    @Test
    void returnThatSaturatesTheRoutingLoopIsUndoneAndDelaysTheNextOne() {
        recordSamples(2, 1, 0);
        recordSamples(4, 2, 2000);
        recordSamples(2, 2, 0);
        recordSamples(7, 2, 2000);
        assertThat(countSpreadGroups()).isEqualTo(4);
        recordSamples(1, 2, 2000);
        assertThat(countSpreadGroups()).isEqualTo(3);
    }

    private void recordSamples(int sampleCount, double cpuCount, double sleepsPerSecond) {
        for (int index = 0; index < sampleCount; index++) {
            loops.recordUtilization(cpuCount, sleepsPerSecond);
        }
    }

    private long countSpreadGroups() {
        return LongStream.range(0, 4).filter(loops::isSpread).count();
    }
}
