package com.dinvale.modelpool.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.Posix;
import com.dinvale.modelpool.launcher.ProcessStat;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The example of the process runtime in a cluster. Needs a {@code python3} with Pillow. */
class ProcessExampleTest {
    private static void runPython(String code) {
        CommandResult.runCommand(List.of("python3", "-c", code)).requireSuccess();
    }

    private static HttpResponse<String> sendImage(ClusterNode gateway, byte[] image)
            throws IOException, InterruptedException {
        byte[] header = """
                {"inputs": [{"name": "image", "datatype": "BYTES", "shape": [1], "parameters": {"binary_data_size": %d}}]}
                """.formatted(Integer.BYTES + image.length).getBytes(UTF_8);
        ByteBuffer body = ByteBuffer.allocate(header.length + Integer.BYTES + image.length)
                .order(ByteOrder.LITTLE_ENDIAN);
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + gateway.http() + "/v2/models/color/infer"))
                .header("Inference-Header-Content-Length", Integer.toString(header.length))
                .POST(HttpRequest.BodyPublishers.ofByteArray(
                        body.put(header).putInt(image.length).put(image).array()))
                .build();
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return client.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }

    private static boolean isReady(ClusterNode node) {
        try {
            URI.create("http://" + node.http() + "/v2/health/ready")
                    .toURL()
                    .openStream()
                    .close();
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Each of the program's two processes is within the limit of 80 MiB, but their sum is not. */
    private static void assertExcessMemoryIsReported(TestCluster cluster, Path directory) throws IOException {
        Path archive = directory.resolve("oversized.zip");
        try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(archive))) {
            zip.putNextEntry(new ZipEntry("modelpool.json"));
            zip.write("""
                    {"protocol_version": 1, "command":
                     ["python3", "-c", "import os, time; os.fork(); data = os.urandom(60 << 20); time.sleep(600)"]}
                    """.getBytes(UTF_8));
        }
        cluster.applyPool("""
                models:
                  - {name: oversized, runtime: process, approved_digests: %s, memory: 16MiB, quota: {rate: 100},
                     reserve: {replicas: 1}}
                """.formatted(cluster.getCluster().pushFiles(List.of(archive))));
        TestCluster.waitUntil(
                "memory_exceeded",
                () -> cluster.getAdminClient()
                        .getJson("/v1/events?model=oversized")
                        .toString()
                        .contains("the program needs more than the model's memory of 16"));
    }

    @Test
    void servesAJpegAndDiesWithItsWorkerEvenWhileStopped(@TempDir Path directory) throws Exception {
        assumeTrue(
                CommandResult.runCommand(List.of("python3", "-c", "import PIL")).exitStatus() == 0, "needs Pillow");
        Path jpeg = directory.resolve("gray.jpg");
        runPython("from PIL import Image; Image.new('RGB', (64, 64), (128, 128, 128)).save('%s')".formatted(jpeg));
        runPython("import shutil; shutil.make_archive('%s/color', 'zip', '%s/examples/process')"
                .formatted(directory, TestCluster.CHECKOUT));
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"), ClusterSpec.createSmall(1, 1, 1))) {
            ClusterNode node = cluster.getProcesses().getNode("worker-0");
            Posix.sendSignal(node.pid(), Posix.SIGKILL);
            cluster.getProcesses().waitForExit(node.id());
            List<String> command = new ArrayList<>(node.command());
            command.add("--allow-process-runtime");
            Process worker = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(directory.resolve("worker.log").toFile())
                    .start();
            try {
                TestCluster.waitUntil("the worker to be ready", () -> isReady(node));
                assertExcessMemoryIsReported(cluster, directory);
                cluster.applyPool(
                        """
                        models:
                          - {name: color, runtime: process, approved_digests: %s, memory: 16MiB, quota: {rate: 100},
                             reserve: {replicas: 1}}
                        """.formatted(cluster.getCluster().pushFiles(List.of(directory.resolve("color.zip")))));
                ClusterNode gateway = cluster.getProcesses().getNode("gateway-0");
                cluster.waitForReplicas("color", 1);

                assertThat(sendImage(gateway, Files.readAllBytes(jpeg)).body()).contains("[128.0,128.0,128.0]");
                assertThat(sendImage(gateway, new byte[9]).body()).contains("BAD_REQUEST", "cannot identify image");

                List<ProcessHandle> descendants = worker.descendants().toList();
                assertThat(descendants)
                        .hasSizeGreaterThanOrEqualTo(3)
                        .allSatisfy(process -> Posix.sendSignal(process.pid(), Posix.SIGSTOP));
                worker.destroyForcibly();
                TestCluster.waitUntil(
                        "the program to exit",
                        () -> descendants.stream().noneMatch(process -> ProcessStat.isAlive(process.pid())));
            } finally {
                worker.destroyForcibly();
            }
        }
    }
}
