package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.WORK;

import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Selects the workers among which a search for loads chooses, so that its cost does not grow with the pool. */
public final class WorkerSampler {
    private static final long PRIME_STRIDE = 1_000_003;

    private WorkerSampler() {}

    /**
     * Offers workers to {@code collector}: those with the artifact on disk until it has accepted {@code sampleSize}, and
     * then the others, from an offset that moves each round, until it has accepted twice as many. The time is charged to
     * the round.
     */
    public static void sampleWorkers(
            ClusterState state,
            ModelState model,
            ReplicaVersion version,
            int sampleSize,
            Predicate<WorkerState> collector) {
        long beginNanos = state.getNanos();
        Set<WorkerState> holders = state.getArtifacts().getHolders(version.getDigest());
        int count = 0;
        for (Iterator<WorkerState> iterator = holders.iterator(); count < sampleSize && iterator.hasNext(); ) {
            count += collector.test(iterator.next()) ? 1 : 0;
        }
        List<Occupancy> all = state.getOccupancies();
        long offset = model.getName().hashCode() + (long) state.getRound().index() * WORK.sampleSize();
        for (int index = 0; count < 2 * sampleSize && index < all.size(); index++) {
            WorkerState worker = selectScattered(all, offset, index).getWorker();
            count += !holders.contains(worker) && collector.test(worker) ? 1 : 0;
        }
        state.chargeSearch(state.getNanos() - beginNanos);
    }

    /** Returns each of {@code items} for one {@code index} below their number. Neighbours, which are often alike, are far apart. */
    static <T> T selectScattered(List<T> items, long offset, int index) {
        return items.get(Math.floorMod(offset + index * PRIME_STRIDE, items.size()));
    }
}
