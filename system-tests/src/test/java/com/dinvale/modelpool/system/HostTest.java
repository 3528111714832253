package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.transport.CertificateAuthority;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A run on two hosts, for which loopback addresses stand in. */
@Tag("deadlines")
class HostTest {
    static final String SCENARIO = TestCluster.CHECKOUT
            .resolve("system-tests/src/test/resources/production-conditions.json")
            .toString();

    /** Addresses of this test's own, so that the fixed ports are free. */
    private final String subnet = "127." + ThreadLocalRandom.current().nextInt(1, 255) + "."
            + ThreadLocalRandom.current().nextInt(256) + ".";

    private final long startAtUnixS = Instant.now().getEpochSecond() + 300;

    @TempDir
    Path directory;

    @BeforeEach
    void writeToken() {
        SecretFiles.writeSecret(directory.resolve("admin.token"), SecretFiles.generateToken());
    }

    private CommandResult runHost(int hostNumber, String protocol) {
        return runHost(hostNumber, protocol, directory.resolve("results/" + hostNumber));
    }

    private CommandResult runHost(int hostNumber, String protocol, Path outputDirectory, String... options) {
        Stream<String> arguments = Stream.of(
                "host",
                SCENARIO,
                "--name",
                subnet + hostNumber,
                "--hosts",
                subnet + "1=store+controller*3+worker," + subnet + "2=gateway+worker+generator",
                "--token-file",
                directory.resolve("admin.token").toString(),
                "--authority-dir",
                directory.resolve("authority").toString(),
                "--start-at",
                Long.toString(startAtUnixS),
                "--start-when-ready",
                "--protocol",
                protocol,
                "--warm-up",
                "3",
                "--compute",
                "wait",
                "--size-scale",
                "1/256",
                "--output",
                outputDirectory.toString());
        return TestCluster.runModelpool(
                Stream.concat(arguments, Stream.of(options)).toArray(String[]::new));
    }

    @ParameterizedTest
    @ValueSource(strings = {"grpc", "proxy"})
    void historiesOfAllHostsGiveOneReportAndADuplicateHostIsRefused(String protocol) {
        new CertificateAuthority(directory.resolve("authority"));
        CompletableFuture<CommandResult> secondHost =
                CompletableFuture.supplyAsync(() -> runHost(2, protocol), Thread::startVirtualThread);
        Path dataDirectory = directory.resolve("results/2");
        TestCluster.waitUntil("the second host's history", () -> Files.exists(dataDirectory.resolve("history.bin")));
        CommandResult duplicate =
                runHost(2, protocol, directory.resolve("duplicate"), "--data-dir", dataDirectory.toString());
        List.of(runHost(1, protocol), secondHost.join()).forEach(CommandResult::requireSuccess);
        assertThat(duplicate.exitStatus()).isEqualTo(2);
        assertThat(duplicate.errors()).contains("belongs to another run with the same --name and --start-at");
        JsonNode report = JsonMapper.shared()
                .readTree(TestCluster.runModelpool(
                                "check", "--json", directory.resolve("results").toString())
                        .requireSuccess());
        assertThat(report.at("/run/protocol").asString()).isEqualToIgnoringCase(protocol);
        assertThat(report.at("/run/tls").asBoolean()).isTrue();
        assertThat(report.path("expectations")
                        .valueStream()
                        .map(goal -> goal.path("met").asBoolean()))
                .containsExactly(true, true);
        assertThat(report.path("faults")
                        .valueStream()
                        .map(fault -> fault.path("action").asString()))
                .containsExactly("slow");

        CommandResult incomplete =
                TestCluster.runModelpool("check", directory.resolve("results/1").toString());
        assertThat(incomplete.exitStatus()).isEqualTo(1);
        assertThat(incomplete.output()).contains("only 1 of the run's 2 histories");
    }

    @Test
    void tlsWithoutASharedAuthorityIsAUsageError() {
        CommandResult result = runHost(1, "grpc");
        assertThat(result.exitStatus()).isEqualTo(2);
        assertThat(result.errors()).contains("--authority-dir");
    }
}
