package com.dinvale.modelpool.core.slots;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.VirtualScheduler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MassEvictionTest {
    private static final int REPLICA_COUNT = 1000;

    private long executorCallCount;

    @SuppressWarnings("unchecked")
    private ReplicaExecutor<String> createCountingExecutor() {
        return (ReplicaExecutor<String>) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ReplicaExecutor.class}, (_, method, _) -> {
                    executorCallCount++;
                    return method.getReturnType() == boolean.class ? false : null;
                });
    }

    @Test
    void evictionOfIdleReplicasVisitsNoOtherReplica() {
        SlotScheduler<String> slots = new SlotScheduler<>(new VirtualScheduler(), 2);
        List<SlotReplica<String>> replicas = new ArrayList<>();
        List<Integer> drainedIndexes = new ArrayList<>();
        for (int index = 0; index < REPLICA_COUNT; index++) {
            int replicaIndex = index;
            replicas.add(slots.addReplica("model-" + index, "digest", Priority.BULK, createCountingExecutor(), () -> {
                drainedIndexes.add(replicaIndex);
                slots.removeReplica(replicas.get(replicaIndex), "evicted");
            }));
            slots.startServing(replicas.getLast(), 1);
            slots.applyChanges();
        }
        executorCallCount = 0;

        replicas.forEach(slots::drainReplica);
        slots.applyChanges();

        assertThat(drainedIndexes).hasSize(REPLICA_COUNT).doesNotHaveDuplicates();
        assertThat(executorCallCount).isLessThanOrEqualTo(REPLICA_COUNT);
    }
}
