package com.dinvale.modelpool.bench.load;

import com.dinvale.modelpool.launcher.ClusterSpec;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The zones that have clients. A zone that fails as a whole has none, and its load moves to the others. Thread-safe. */
public final class ClientZones {
    private final int count;
    private final Set<String> failedZones = new HashSet<>();
    private volatile List<Integer> activeIndexes;

    /** With a {@code zoneCount} of 0, all clients count as one zone. */
    public ClientZones(int zoneCount) {
        count = Math.max(1, zoneCount);
        activeIndexes = IntStream.range(0, count).boxed().toList();
    }

    public int getCount() {
        return count;
    }

    public synchronized void setFailed(String zone, boolean failed) {
        if (failed) {
            failedZones.add(zone);
        } else {
            failedZones.remove(zone);
        }
        // The load is offered even if no zone is left.
        activeIndexes = IntStream.range(0, count)
                .filter(index -> failedZones.size() == count || !failedZones.contains(ClusterSpec.formatZone(index)))
                .boxed()
                .toList();
    }

    int drawZone(SplittableRandom random) {
        List<Integer> indexes = activeIndexes;
        return indexes.size() == 1 ? indexes.getFirst() : indexes.get(random.nextInt(indexes.size()));
    }
}
