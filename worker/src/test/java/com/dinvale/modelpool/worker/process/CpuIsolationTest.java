package com.dinvale.modelpool.worker.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.api.Libc;
import com.dinvale.modelpool.api.ThreadScheduling;
import com.dinvale.modelpool.api.proto.Priority;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuIsolationTest {
    private static final int POLICY_FIELD_INDEX = 40;
    private static final int CAPABILITY_VERSION = 0x20080522;

    /** Policy 0 is the normal one, and 5 is {@code SCHED_IDLE}. */
    @ParameterizedTest
    @CsvSource({"CRITICAL, 0", "STANDARD, 5", "BULK, 5"})
    void verifiesOnlyACriticalModelAboveTheSharedSlots(Priority priority, String expectedPolicy) throws Exception {
        CpuIsolation isolation = new CpuIsolation(CpuIsolation.Mode.IDLE, 1, 0);
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            thread.execute(() -> isolation.registerVerifierThread(priority));
            assertThat(readPolicy(thread)).isEqualTo(expectedPolicy);
        }
    }

    @Test
    void handshakesAreNotIdleWork() throws Exception {
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            thread.execute(new CpuIsolation(CpuIsolation.Mode.IDLE, 1, 0)::registerHandshakeThread);

            assertThat(readPolicy(thread)).isEqualTo("0");
        }
    }

    private static String readPolicy(ExecutorService thread) throws Exception {
        return thread.submit(() -> Files.readString(Path.of("/proc/thread-self/stat")))
                .get()
                .split(" ", -1)[POLICY_FIELD_INDEX];
    }

    /** The outcome also depends on {@code RLIMIT_NICE}. */
    @ParameterizedTest
    @CsvSource({"NICE, true", "NICE, false", "IDLE, true", "IDLE, false", "NONE, true"})
    void knowsWhetherAModelThatBecomesCriticalNeedsANewProcess(CpuIsolation.Mode mode, boolean unprivileged)
            throws Exception {
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            if (unprivileged) {
                thread.execute(CpuIsolationTest::dropCapabilities);
            }
            CpuIsolation isolation =
                    thread.submit(() -> new CpuIsolation(mode, 1, 0)).get();
            thread.execute(() -> isolation.setRank(0, CpuRank.SHARED));

            assertThat(thread.submit(() -> isolation.setRank(0, CpuRank.CRITICAL))
                            .get())
                    .as("whether the priority was raised")
                    .isEqualTo(isolation.canPromoteThreads());
        }
    }

    @Test
    void unprivilegedWorkerThatStartsWithALowPriorityCannotPromote() throws Exception {
        assumeTrue(
                Files.readString(Path.of("/proc/self/limits")).matches("(?s).*Max nice priority +0 .*"),
                "RLIMIT_NICE permits it");
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            thread.execute(CpuIsolationTest::dropCapabilities);
            thread.execute(() -> ThreadScheduling.setScheduling(0, false, 5, 0));

            assertThat(thread.submit(() -> new CpuIsolation(CpuIsolation.Mode.NICE, 1, 0).canPromoteThreads())
                            .get())
                    .isFalse();
        }
    }

    private static void dropCapabilities() {
        try (Arena arena = Arena.ofConfined()) {
            Libc.callFunction(
                    Libc.findFunction("capset"),
                    arena.allocateFrom(JAVA_INT, CAPABILITY_VERSION, 0).address(),
                    arena.allocate(JAVA_INT, 6).address(),
                    0,
                    0);
        }
    }
}
