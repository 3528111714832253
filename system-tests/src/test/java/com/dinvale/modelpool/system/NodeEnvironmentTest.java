package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.launcher.ClusterSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes whose standard error is a full pipe, and whose JVM would cache a name's address for ever. */
@Timeout(300)
class NodeEnvironmentTest {
    private static final String WORKER_NAME = "moving.worker";

    private final List<Process> processes = new ArrayList<>();
    private TestCluster cluster;

    @TempDir
    Path directory;

    @AfterEach
    void stopNodes() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
        cluster.close();
    }

    @Test
    void workerThatChangesItsAddressIsReadyOnlyOnceTheGatewayReachesIt() throws Exception {
        cluster = new TestCluster(directory.resolve("cluster"), ClusterSpec.createSmall(1, 1, 1));
        cluster.applyPool("models: [{name: triage, approved_digests: ['" + cluster.pushModel("a", 1, 0)
                + "'], quota: {rate: 100}, reserve: {replicas: 1}}]");
        for (String id : List.of("gateway-0", "worker-0")) {
            cluster.getProcesses().killNode(id);
            cluster.getProcesses().waitForExit(id);
        }
        writeHosts("127.0.77.1");
        startNode(cluster.getProcesses().getNode("gateway-0").command());
        Process first = startWorker("127.0.77.1");
        waitForResult();

        first.destroyForcibly().waitFor();
        startWorker("127.0.77.2");
        TestCluster.waitUntil(
                "the leader to know the new worker",
                () -> readWorker("127.0.77.2", "/metrics").matches("(?s).*\nmodelpool_worker_policy_revision [1-9].*"));
        assertThat(readWorker("127.0.77.2", "/v2/health/ready")).contains("\"ready\":false");

        writeHosts("127.0.77.2");
        TestCluster.waitUntil(
                "the worker to be ready",
                () -> readWorker("127.0.77.2", "/v2/health/ready").contains("\"ready\":true"));
        waitForResult();
    }

    private void writeHosts(String workerHost) throws IOException {
        Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost\n" + workerHost + " " + WORKER_NAME + "\n");
    }

    private Process startWorker(String host) throws IOException {
        List<String> command =
                new ArrayList<>(cluster.getProcesses().getNode("worker-0").command());
        command.set(command.indexOf("--host") + 1, host);
        command.addAll(List.of("--advertise-host", WORKER_NAME));
        return startNode(command);
    }

    private Process startNode(List<String> command) throws IOException {
        // Nothing reads the pipe, which holds 64 KiB.
        ProcessBuilder builder = new ProcessBuilder("sh", "-c", "head -c 65536 /dev/zero >&2; exec \"$@\"", "sh");
        builder.command().addAll(command);
        builder.environment()
                .merge(
                        "MODELPOOL_JAVA_OPTIONS",
                        "-Xlog:safepoint:stderr -Dsun.net.inetaddr.ttl=-1 -Djdk.net.hosts.file="
                                + directory.resolve("hosts"),
                        (existing, added) -> existing + " " + added);
        processes.add(builder.start());
        return processes.getLast();
    }

    /** Returns an empty string while the worker does not listen. */
    private String readWorker(String host, String path) {
        int port = cluster.getProcesses().getNode("worker-0").parseHttpAddress().port();
        try {
            return cluster.sendHttp(HttpRequest.newBuilder(URI.create("http://" + host + ":" + port + path)))
                    .body();
        } catch (UncheckedIOException e) {
            return "";
        }
    }

    private void waitForResult() {
        TestCluster.waitUntil("a result", () -> {
            try {
                return cluster.sendInference("gateway-0", "triage", "x").statusCode() == 200;
            } catch (UncheckedIOException e) {
                return false;
            }
        });
    }
}
