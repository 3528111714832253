package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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

    private static JsonNode readStatefulSet(String role) throws IOException {
        Object first = new Load(LoadSettings.builder().build())
                .loadAllFromString(readFile("kubernetes/" + role + ".yaml"))
                .iterator()
                .next();
        JsonNode manifest = JsonMapper.shared().valueToTree(first);
        assertThat(manifest.path("kind").asString()).isEqualTo("StatefulSet");
        return manifest;
    }

    private static List<String> readOptionValues(String role, String option) throws IOException {
        return readStatefulSet(role)
                .at("/spec/template/spec/containers/0/args")
                .valueStream()
                .map(JsonNode::asString)
                .filter(argument -> argument.startsWith(option + "="))
                .flatMap(argument ->
                        Stream.of(argument.substring(option.length() + 1).split(",")))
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
    void manifestsLeaveTheNumberOfWorkersAlone() throws IOException {
        assertThat(readStatefulSet("worker").path("spec").has("replicas")).isFalse();
        assertThat(readFile("kubernetes/kustomization.yaml")).doesNotContain("replicas");
    }

    @Test
    void everyNodeKnowsAllThreeStores() throws IOException {
        List<String> ids =
                IntStream.range(0, 3).mapToObj(index -> "store-" + index).toList();

        assertThat(readStatefulSet("store").at("/spec/replicas").asInt()).isEqualTo(ids.size());
        assertThat(readOptionValues("store", "--store-peers"))
                .isEqualTo(ids.stream().map(id -> id + "=" + id + ".store:8300").toList());
        for (String role : List.of("controller", "worker")) {
            assertThat(readOptionValues(role, "--store"))
                    .isEqualTo(ids.stream()
                            .map(id -> "https://" + id + ".store:8300")
                            .toList());
        }
    }
}
