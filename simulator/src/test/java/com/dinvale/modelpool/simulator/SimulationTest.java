package com.dinvale.modelpool.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.*;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimulationTest {
    @Test
    void everyPromiseHoldsForTheFirstSeeds() {
        List<Simulation.Result> results = LongStream.rangeClosed(1, 1500)
                .parallel()
                .mapToObj(seed -> Simulation.runSeed(seed, PlantedBug.NONE, null))
                .toList();

        assertThat(results).filteredOn(result -> result.violation() != null).isEmpty();
        assertThat(results.stream().mapToLong(Simulation.Result::faultCount).sum())
                .isGreaterThan(10_000);
        assertThat(results.stream().mapToLong(Simulation.Result::resultCount).sum())
                .isGreaterThan(10_000);
        assertThat(results.stream()
                        .mapToLong(Simulation.Result::acknowledgementCount)
                        .sum())
                .isGreaterThan(3_000);
    }

    @Test
    void seedReplaysExactly() {
        for (long seed = 1; seed <= 60; seed++) {
            List<String> trace = new ArrayList<>();
            assertThat(Simulation.runSeed(seed, PlantedBug.NONE, trace::add))
                    .isEqualTo(Simulation.runSeed(seed, PlantedBug.NONE, null));
            assertThat(trace).isNotEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "SKIPPED_LEASE_WAIT, P5",
        "EVICTED_PINNED_REPLICA, P6",
        "EARLY_SHARE_RAISE, P3",
        "UNEXPIRED_LOAN, P3",
        "WHOLE_SHARE_LOAN, P6",
        "EARLY_CONFIRMATION, P5"
    })
    void plantedBugIsFound(PlantedBug bug, String promise) {
        Optional<String> violation = LongStream.rangeClosed(1, 10_000)
                .mapToObj(seed -> Simulation.runSeed(seed, bug, null).violation())
                .filter(Objects::nonNull)
                .findFirst();

        assertThat(violation).get().asString().startsWith(promise);
    }

    @Test
    void moveBreaksNoReserveThatItHasMadeSatisfied() {
        assertThat(List.of(2_009_036, 2_039_635, 2_041_726))
                .allSatisfy(seed -> assertThat(
                                Simulation.runSeed(seed, PlantedBug.NONE, null).violation())
                        .isNull());
    }

    @Test
    void restartOfAWorkerUnpinsNoReplicaOnAnother() {
        assertThat(Simulation.runSeed(3_010_674, PlantedBug.NONE, null).violation())
                .isNull();
    }

    @Test
    void lateWorkerReportsAfterALeaderChangeEvictNoPinnedReplica() {
        assertThat(Simulation.runSeed(6_123_775, PlantedBug.NONE, null).violation())
                .isNull();
    }

    @Test
    void rolloutThatCompletesDuringAPartitionEvictsNoPinnedReplicaEarly() {
        assertThat(Simulation.runSeed(6_206_310, PlantedBug.NONE, null).violation())
                .isNull();
    }
}
