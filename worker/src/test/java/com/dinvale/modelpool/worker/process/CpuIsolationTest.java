package com.dinvale.modelpool.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuIsolationTest {
    private static final int POLICY_FIELD_INDEX = 40;

    /** Policy 0 is the normal one, and 5 is {@code SCHED_IDLE}. */
    @ParameterizedTest
    @CsvSource({"CRITICAL, 0", "STANDARD, 5", "BULK, 5"})
    void verifiesOnlyACriticalModelAboveTheSharedSlots(Priority priority, String expectedPolicy) throws Exception {
        CpuIsolation isolation = new CpuIsolation(CpuIsolation.Mode.IDLE, 1, 0);
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            thread.execute(() -> isolation.registerVerifierThread(priority));
            String stat = thread.submit(() -> Files.readString(Path.of("/proc/thread-self/stat")))
                    .get();

            assertThat(stat.split(" ", -1)[POLICY_FIELD_INDEX]).isEqualTo(expectedPolicy);
        }
    }
}
