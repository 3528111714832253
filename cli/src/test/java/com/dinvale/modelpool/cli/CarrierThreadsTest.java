package com.dinvale.modelpool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/bugs/pinned-carriers.md. */
class CarrierThreadsTest {
    @ParameterizedTest
    @ValueSource(strings = {"store", "controller"})
    void virtualThreadRunsWhileOthersWaitInClassLoaders(String role) throws IOException, InterruptedException {
        assertThat(runPinningProgram(role, 32, 100)).isZero();
    }

    /** No wait is long enough, so the outcome does not depend on the timeout. */
    @Test
    @ExpectedFailure(journal = "pinned-carriers.md", message = "exit status with every carrier pinned")
    void virtualThreadRunsWhileOthersWaitInClassLoadersOnEveryCarrier() throws IOException, InterruptedException {
        assertThat(runPinningProgram("controller", 64, 2))
                .as("exit status with every carrier pinned")
                .isNotEqualTo(PinningProgram.STARVED_STATUS);
    }

    private static int runPinningProgram(String role, int pinnedThreadCount, int timeoutSeconds)
            throws IOException, InterruptedException {
        Path options = Path.of(System.getProperty("modelpool.checkout"), "distribution", "conf", role + ".options");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@" + options,
                        "-XX:ActiveProcessorCount=2",
                        "-cp",
                        System.getProperty("java.class.path"),
                        PinningProgram.class.getName(),
                        Integer.toString(pinnedThreadCount),
                        Integer.toString(timeoutSeconds))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
            return process.exitValue();
        } finally {
            process.destroyForcibly();
        }
    }

    /** Runs a virtual thread beside others that never release their carriers. Its arguments are their count and a timeout in seconds. */
    static final class PinningProgram {
        static final int STARVED_STATUS = 3;

        private PinningProgram() {}

        public static void main(String[] arguments) throws InterruptedException {
            Semaphore pinned = new Semaphore(0);
            for (int index = 0; index < Integer.parseInt(arguments[0]); index++) {
                Thread.startVirtualThread(() -> blockInClassLoader(pinned));
                pinned.acquire();
            }
            Duration timeout = Duration.ofSeconds(Integer.parseInt(arguments[1]));
            System.exit(Thread.startVirtualThread(pinned::release).join(timeout) ? 0 : STARVED_STATUS);
        }

        private static void blockInClassLoader(Semaphore pinned) {
            ClassLoader loader = new ClassLoader() {
                @Override
                protected Class<?> findClass(String name) throws ClassNotFoundException {
                    pinned.release();
                    new Semaphore(0).acquireUninterruptibly();
                    throw new ClassNotFoundException(name);
                }
            };
            try {
                Class.forName("Absent", false, loader);
            } catch (ClassNotFoundException e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
