package com.dinvale.modelpool.artifact.transfer;

import static com.dinvale.modelpool.artifact.TransferFleet.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class PagePrefaulterTest {
    @Test
    void holdsBoundedMemoryDuringWritesAndNoneAfterwards() {
        assumeTrue(Runtime.getRuntime().availableProcessors() > 1);
        Set<Thread> threads = ConcurrentHashMap.newKeySet();
        PagePrefaulter prefaulter = new PagePrefaulter(() -> threads.add(Thread.currentThread()), () -> true);
        for (int fetchIndex = 0; fetchIndex < 2; fetchIndex++) {
            waitUntil(() -> {
                prefaulter.supplyPage();
                return prefaulter.getResidentBytes() >= 16 << 20;
            });
            for (int writeIndex = 0; writeIndex < 100; writeIndex++) {
                prefaulter.supplyPage();
                assertThat(prefaulter.getResidentBytes()).isLessThanOrEqualTo(32 << 20);
            }
            assertThat(threads).isNotEmpty();
            waitUntil(
                    () -> prefaulter.getResidentBytes() == 0 && threads.stream().noneMatch(Thread::isAlive));
        }
    }
}
