package com.dinvale.modelpool.controller;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowCatchUpTest {
    private static final long BYTES_PER_SECOND = 150_000;

    @Test
    void slowTransferOfASnapshotAndEntriesDeposesNoLeader(@TempDir Path directory) throws IOException {
        try (ControllerGroup group = new ControllerGroup(directory);
                ThrottledProxy proxy = new ThrottledProxy(group.getRaftAddress("c"), BYTES_PER_SECOND)) {
            group.setRaftAddress("c", proxy.getAddress());
            group.createCluster(1, "a", "b", "c");
            group.stopControllers("c");
            // Each change adds about 3 KB to the history.
            LongStream.range(2, RAFT.entriesPerSnapshot() * 3L / 2)
                    .forEach(rate -> group.applyPool("a", formatPool(rate)));
            long term = readTerm(group);

            group.startController("c", "a", "b");
            ControllerGroup.waitUntil("c to be ready", () -> {
                boolean ready = group.isReady("c");
                assertThat(readTerm(group)).as("term").isEqualTo(term);
                return ready;
            });
        }
    }

    private static long readTerm(ControllerGroup group) {
        return group.getJson("a", "/v1/members").requiredAt("/members/0/term").asLong();
    }

    private static String formatPool(long rate) {
        return IntStream.range(0, 20)
                .mapToObj(index ->
                        "{\"name\":\"%0120d\",\"approved_digests\":[],\"quota\":{\"rate\":%d}}".formatted(index, rate))
                .collect(Collectors.joining(",", "{\"models\":[", "]}"));
    }
}
