package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A superseded version stays in service while the only replicas of a reserve may be on workers that do not report. */
class OutgoingVersionTest {
    private static final String MODEL = "model";
    private static final long PAUSE_NANOS = 20_000_000_000L;

    private final SimulatedPool pool = new SimulatedPool(1);

    private List<String> listOutgoingDigests() {
        return RolloutRecords.getRecord(Objects.requireNonNull(pool.policy.findModel(MODEL))).getOutgoingList().stream()
                .map(ReplicaVersion::getDigest)
                .toList();
    }

    /** Undoes a rollout to model.1, and returns its worker, which has no capacity for model.0. */
    private SimulatedWorker startBlockedRollout() {
        pool.addWorkers(2, SimulatedPool.createSpec(2, 1024, 1));
        pool.addModels(pool.createModel(MODEL, Priority.BULK, 100, 30, 0.5, 1).setStandbyReplicas(0));
        pool.waitUntilSettled();
        pool.startRollout(MODEL, "model.1");
        pool.advanceSeconds(20);
        pool.workersById.values().stream()
                .filter(worker -> worker.listReady(MODEL).isEmpty())
                .forEach(SimulatedWorker::kill);
        pool.updatePolicy(
                RolloutRecords.formatUndoSummary(MODEL),
                policy -> policy.getModelsBuilder(0).setActiveDigest("model.0"));
        pool.advanceSeconds(10);
        assertThat(pool.countReady(MODEL, "model.1")).isOne();
        assertThat(listOutgoingDigests()).containsExactly("model.1");
        pool.evictionCount = 0;
        return pool.listHolders(MODEL).getFirst();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void pinnedReplicaIsNotEvictedWhenItsWorkerReportsLate(boolean leaderChanges) {
        startBlockedRollout().pause(PAUSE_NANOS);
        if (leaderChanges) {
            pool.replaceLeader(0.1);
        }
        pool.advanceSeconds(40);

        assertThat(pool.evictionCount).isZero();
        assertThat(pool.isReserveSatisfied(MODEL)).isTrue();
        assertThat(listOutgoingDigests()).containsExactly("model.1");
    }

    @Test
    void versionWithoutReplicasLeavesServiceOnceAnotherIsReady() {
        pool.restartWorker(startBlockedRollout(), 1);
        pool.advanceSeconds(20);

        assertThat(pool.describeModel(MODEL).rollout().phase()).isEqualTo("complete");
        assertThat(listOutgoingDigests()).isEmpty();
    }
}
