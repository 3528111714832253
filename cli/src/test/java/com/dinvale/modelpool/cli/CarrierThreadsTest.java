package com.dinvale.modelpool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/bugs/pinned-carriers.md. */
class CarrierThreadsTest {
    @ParameterizedTest
    @ValueSource(strings = {"store", "controller"})
    void virtualThreadRunsWhileOthersWaitInClassLoaders(String role) throws IOException, InterruptedException {
        Path options = Path.of(System.getProperty("modelpool.checkout"), "distribution", "conf", role + ".options");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@" + options,
                        "-XX:ActiveProcessorCount=2",
                        "-cp",
                        System.getProperty("java.class.path"),
                        PinningProgram.class.getName())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
            assertThat(process.exitValue()).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    /** Exits once a virtual thread has run beside {@code PINNED_THREAD_COUNT} that never release their carriers. */
    static final class PinningProgram {
        private static final int PINNED_THREAD_COUNT = 32;

        private PinningProgram() {}

        public static void main(String[] arguments) throws InterruptedException {
            Semaphore pinned = new Semaphore(0);
            for (int index = 0; index < PINNED_THREAD_COUNT; index++) {
                Thread.startVirtualThread(() -> blockInClassLoader(pinned));
                pinned.acquire();
            }
            Thread.startVirtualThread(pinned::release).join();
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
