package com.dinvale.modelpool.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.dinvale.modelpool.bench.history.HistoryEvent.ModelPolicy;
import com.dinvale.modelpool.bench.history.RunClock;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionBoundTest {
    @Test
    void largestExcessEqualsThatOfAnExhaustiveSearch() {
        SplittableRandom random = new SplittableRandom(1);
        for (int iteration = 0; iteration < 200; iteration++) {
            AdmissionBound bound = new AdmissionBound(List.of(
                    new PolicyTimeline.Version(new ModelPolicy(0, 80, List.of()), 0, RunClock.NEVER, RunClock.NEVER)));
            long[] sent = random.longs(random.nextInt(1, 50), 0, 40)
                    .map(tick -> tick * 10_000)
                    .toArray();
            long[] ends = Arrays.stream(sent)
                    .map(micros -> micros + random.nextInt(100_000))
                    .toArray();
            IntStream.range(0, sent.length).forEach(index -> bound.addAdmission(sent[index], ends[index]));
            double expected = Double.NEGATIVE_INFINITY;
            for (long from : sent) {
                for (long to : ends) {
                    long count = IntStream.range(0, sent.length)
                            .filter(index -> sent[index] >= from && ends[index] <= to)
                            .count();
                    expected = count == 0
                            ? expected
                            : Math.max(expected, (double) count - 20 - 80e-6 * (double) (to - from));
                }
            }
            assertThat(bound.findLargestExcess().requestCount()).isCloseTo(expected, within(1e-6));
        }
    }
}
