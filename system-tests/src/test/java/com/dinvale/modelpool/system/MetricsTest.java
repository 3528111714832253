package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.launcher.ClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scrapes every role of a TLS cluster, and a proxy, before and after events of many kinds. */
class MetricsTest {
    private static final String REQUEST = """
            {"inputs": [{"name": "input", "datatype": "BYTES", "shape": [1], "data": ["x"]}]}""";

    @TempDir
    static Path directory;

    private static Map<String, String> initialScrapes;
    private static Map<String, String> finalScrapes;

    @BeforeAll
    static void recordScrapes() throws IOException {
        try (TestCluster cluster = new TestCluster(
                        directory, ClusterSpec.createSmall(1, 1, 1).withNetwork(false, true));
                TestProxy proxy = TestProxy.start(directory.resolve("proxy.log"), "--dir=" + directory)) {
            String digest = cluster.pushModel("active", 1, 0);
            String inactiveDigest = cluster.pushModel("inactive", 1, 0);
            String unreadDigest = cluster.pushModel("unread", 1, 0);
            cluster.applyPool("""
                    models:
                      - {name: served, priority: critical, deadline: 20s, approved_digests: [%1$s, %2$s], active_digest: %1$s, quota: {rate: 1000}, reserve: {replicas: 1}}
                      - {name: closed, approved_digests: [], memory: 1MiB, quota: {rate: 10}}
                    """.formatted(digest, inactiveDigest));
            Map<String, String> urls = new TreeMap<>(Map.of("proxy", "http://" + proxy.httpAddress()));
            for (NodeRole role : List.of(NodeRole.STORE, NodeRole.CONTROLLER, NodeRole.GATEWAY, NodeRole.WORKER)) {
                urls.put(
                        role.getLabel(),
                        "https://" + cluster.getNodes(role).getFirst().http());
            }
            String modelsUrl = urls.get("proxy") + "/v2/models/";
            TestCluster.waitUntil("a ready replica", () -> getStatus(modelsUrl + "served/ready") == 200);
            initialScrapes = scrapeMetrics(urls);

            assertThat(getStatus(modelsUrl + "served/infer", "--data", REQUEST)).isEqualTo(200);
            assertThat(getStatus(modelsUrl + "served/infer", "--data", REQUEST.replace("\"input\"", "\"other\"")))
                    .isEqualTo(400);
            assertThat(getStatus(modelsUrl + "closed/infer", "--data", REQUEST)).isEqualTo(429);
            assertThat(getStatus(urls.get("store") + "/v1/artifacts/" + unreadDigest))
                    .isEqualTo(200);
            assertThat(getStatus(urls.get("controller") + "/v1/pool")).isEqualTo(401);
            assertThat(cluster.runCommand("describe", "unknown").exitStatus()).isNotZero();
            ProcessHandle.of(cluster.getNodes(NodeRole.WORKER).getFirst().pid())
                    .orElseThrow()
                    .descendants()
                    .forEach(ProcessHandle::destroyForcibly);
            TestCluster.waitUntil(
                    "the replica's failure",
                    () -> runCurl(urls.get("worker") + "/metrics").contains("{kind=\"crashed\"} 1.0"));
            TestCluster.waitUntil("the leader's gauges", () -> {
                finalScrapes = scrapeMetrics(urls);
                return finalScrapes.get("controller").contains("placement_replicas{");
            });
        }
    }

    private static String runCurl(String... arguments) {
        Path tls = directory.resolve("tls/worker");
        List<String> command = new ArrayList<>(List.of("curl", "--silent", "--show-error", "--noproxy", "*"));
        command.addAll(List.of("--cacert", tls + "/ca.crt", "--cert", tls + "/tls.crt", "--key", tls + "/tls.key"));
        command.addAll(List.of(arguments));
        return CommandResult.runCommand(command).requireSuccess();
    }

    private static int getStatus(String... arguments) {
        Stream<String> options = Stream.of("--output", "/dev/null", "--write-out", "%{http_code}");
        return Integer.parseInt(
                runCurl(Stream.concat(options, Stream.of(arguments)).toArray(String[]::new)));
    }

    private static Map<String, String> scrapeMetrics(Map<String, String> urls) {
        Map<String, String> scrapes = new TreeMap<>();
        urls.forEach((role, url) -> scrapes.put(role, runCurl("--fail", url + "/metrics")));
        return scrapes;
    }

    /** Returns group 1 of each match. */
    private static Set<String> findMatches(String regex, String text) {
        Set<String> matches = new TreeSet<>();
        Pattern.compile(regex, Pattern.MULTILINE)
                .matcher(text)
                .results()
                .forEach(result -> matches.add(result.group(1)));
        return matches;
    }

    private static Set<String> findInFinalScrapes(String regex) {
        return findMatches(regex, String.join("\n", finalScrapes.values()));
    }

    private static String readFile(String path) throws IOException {
        return Files.readString(TestCluster.CHECKOUT.resolve(path));
    }

    @ParameterizedTest
    @ValueSource(strings = {"store", "controller", "gateway", "worker", "proxy"})
    void promtoolAcceptsTheScrape(String role) throws IOException {
        assumeTrue(CommandResult.runCommand(List.of("sh", "-c", "command -v promtool"))
                        .exitStatus()
                == 0);
        Path file = Files.writeString(directory.resolve(role + ".prom"), finalScrapes.get(role));
        CommandResult.runCommand(List.of("sh", "-c", "promtool check metrics <\"$0\"", file.toString()))
                .requireSuccess();
    }

    @ParameterizedTest
    @ValueSource(strings = {"store", "controller", "gateway", "worker", "proxy"})
    void countersExistBeforeTheirFirstEvent(String role) {
        String counterSeries = "^(modelpool_\\w+_(total|count|sum|bucket)(\\{.*})?) ";
        assertThat(findMatches(counterSeries, finalScrapes.get(role)))
                .isNotEmpty()
                .isSubsetOf(findMatches(counterSeries, initialScrapes.get(role)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"prometheus/alerts.yml", "grafana/modelpool.json", "helm/values.yaml"})
    void queriesUseExportedMetrics(String path) throws IOException {
        assertThat(findMatches("\\b((modelpool|jvm|process)_\\w+)", readFile("deploy/" + path)))
                .isNotEmpty()
                .isSubsetOf(findInFinalScrapes("^(\\w+)"));
    }

    @Test
    void referenceListsExactlyTheExportedMetrics() throws IOException {
        Set<String> documentedNames = new TreeSet<>();
        for (String section : readFile("docs/metrics.md").split("\n## `", -1)) {
            String prefix = section.substring(0, section.indexOf('`'));
            findMatches("^\\| (`.*?) \\|", section).stream()
                    .flatMap(cell -> findMatches("`(\\w+)[^`]*`", cell).stream())
                    .forEach(name -> documentedNames.add(prefix + name));
        }
        assertThat(documentedNames).hasSameElementsAs(findInFinalScrapes("^# TYPE (modelpool_\\w+)"));
    }

    @Test
    void runbookCoversEveryAlert() throws IOException {
        assertThat(findMatches("`(Modelpool\\w+)`", readFile("docs/runbook.md")))
                .hasSameElementsAs(findMatches("alert: (\\w+)", readFile("deploy/prometheus/alerts.yml")));
    }
}
