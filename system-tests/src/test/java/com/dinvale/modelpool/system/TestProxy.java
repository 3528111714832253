package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A proxy process with plaintext listeners on free ports. */
record TestProxy(Process process, String httpAddress, String grpcAddress) implements AutoCloseable {
    static TestProxy start(Path logFile, String gatewayOption) throws IOException {
        String executable = TestCluster.INSTALLATION.getExecutable().toString();
        Process process = new ProcessBuilder(executable, "proxy", "--http-port=0", "--grpc-port=0", gatewayOption)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        Matcher ports =
                Pattern.compile("REST on port (\\d+) and gRPC on port (\\d+)").matcher("");
        TestCluster.waitUntil(
                "the proxy's ports", () -> ports.reset(readText(logFile)).find());
        return new TestProxy(process, "127.0.0.1:" + ports.group(1), "127.0.0.1:" + ports.group(2));
    }

    private static String readText(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        process.destroy();
        assertThat(process.onExit().join().exitValue()).isZero();
    }
}
