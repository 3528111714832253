package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Defaults of the files under deploy/ that would expose a secret, lose data or shrink a running pool. */
class DeploymentFilesTest {
    /** What bin/release takes from the installation. */
    private static final List<String> INSTALLED_PATHS = List.of("bin", "conf", "lib", "BUILD", "COMMIT");

    private static String readFile(String path) throws IOException {
        return Files.readString(TestCluster.CHECKOUT.resolve("deploy").resolve(path));
    }

    private static CommandResult runHelm(String values) {
        assumeTrue(CommandResult.runCommand(List.of("env", "helm", "version")).exitStatus() == 0);
        String chart = TestCluster.CHECKOUT.resolve("deploy/helm").toString();
        // Without --dry-run=server, this contacts no cluster.
        return CommandResult.runCommand(
                List.of("helm", "template", chart, "--set", "image.repository=modelpool", "--set", values));
    }

    /** Returns the StatefulSets and Deployments by name. */
    private static Map<String, JsonNode> renderWorkloads(String values) {
        Map<String, JsonNode> workloads = new TreeMap<>();
        for (Object document : new Load(LoadSettings.builder().build())
                .loadAllFromString(runHelm(values).requireSuccess())) {
            JsonNode manifest = JsonMapper.shared().valueToTree(document);
            if (manifest.at("/spec/template").isObject()) {
                workloads.put(manifest.at("/metadata/name").asString(), manifest);
            }
        }
        return workloads;
    }

    private static List<String> listArguments(JsonNode workload) {
        return workload.at("/spec/template/spec/containers/0/args")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
    }

    @Test
    void imageGetsOnlyTheInstallationFromItsBuildContext() throws IOException {
        List<String> copiedPaths = readFile("Dockerfile")
                .lines()
                .map(line -> List.of(line.strip().split("\\s+")))
                .filter(words -> words.getFirst().matches("(?i)COPY|ADD"))
                .flatMap(words -> words.subList(1, words.size() - 1).stream())
                .toList();

        assertThat(copiedPaths).isEqualTo(INSTALLED_PATHS);
        assertThat(readFile("Dockerfile.dockerignore").lines().filter(line -> !line.startsWith("#")))
                .containsExactlyElementsOf(
                        Stream.concat(Stream.of("*"), INSTALLED_PATHS.stream().map(path -> "!" + path))
                                .toList());
    }

    @Test
    void chartLeavesTheNumberOfWorkersAlone() {
        JsonNode workers = renderWorkloads("").get("worker-default");

        assertThat(workers.path("kind").asString()).isEqualTo("Deployment");
        assertThat(workers.path("spec").has("replicas")).isFalse();
        assertThat(workers.at("/metadata/annotations")
                        .path("helm.sh/resource-policy")
                        .asString())
                .isEqualTo("keep");
        assertThat(listArguments(workers)).contains("--zone=$(NODE_NAME)", "--slots=2", "--cache-size=12GiB");
        assertThat(workers.at("/spec/template/spec/containers/0/resources/requests/ephemeral-storage")
                        .asString())
                .isEqualTo("15Gi");
    }

    @Test
    void everyNodeKnowsAllThreeStores() {
        Map<String, JsonNode> workloads = renderWorkloads("");

        assertThat(workloads.get("store").at("/spec/replicas").asInt()).isEqualTo(3);
        assertThat(listArguments(workloads.get("store")))
                .contains(
                        "--store-peers=store-0=store-0.store:8300,store-1=store-1.store:8300,store-2=store-2.store:8300");
        for (String name : List.of("controller", "worker-default")) {
            assertThat(listArguments(workloads.get(name)))
                    .contains(
                            "--store=https://store-0.store:8300,https://store-1.store:8300,https://store-2.store:8300");
        }
    }

    @Test
    void groupOverridesTheDefaultsInEachZone() {
        Map<String, JsonNode> workloads =
                renderWorkloads("zones={a,b},workerGroups.large.slots=8,workerGroups.default=null");

        assertThat(workloads).containsOnlyKeys("store", "controller", "gateway", "worker-large-a", "worker-large-b");
        assertThat(listArguments(workloads.get("worker-large-b")))
                .contains("--zone=b", "--slots=8", "--memory=3GiB", "--label=group=large");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "zones={a,b},tls.enabled=false,worker.python=true,worker.allowProcessRuntime=true",
                "s3.url=s3://models/pool,s3.endpoint=https://s3.example.com"
            })
    void nodesAcceptTheirArguments(String values) {
        assertThat(renderWorkloads(values).values()).isNotEmpty().allSatisfy(workload -> {
            String[] arguments = listArguments(workload).stream()
                    .map(argument -> argument.replaceAll("\\$\\(\\w+\\)", "name"))
                    .toArray(String[]::new);
            assertThat(Main.createCommandLine(arguments).parseArgs(arguments).hasSubcommand())
                    .isTrue();
        });
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "worker.autoscaling.enabled=true,worker.autoscaling.prometheusUrl=http://prometheus:9090 | a namespace",
                "worker.python=true | allowProcessRuntime",
                "worker.replicas=10 | replicas",
                "controller.replicas=2 | replicas"
            })
    void unusableValuesAreRefused(String values, String expectedText) {
        CommandResult result = runHelm(values);

        assertThat(result.exitStatus()).isNotZero();
        assertThat(result.errors()).contains(expectedText);
    }
}
