package com.dinvale.modelpool.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.launcher.ClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ImportTest {
    /** Enough of an ONNX file to detect its format. No replica loads it. */
    private static final String ONNX = "\10\11\22\1a";

    private static void writeFile(Path file, String content) throws IOException {
        Files.createDirectories(file.resolve("..").normalize());
        Files.writeString(file, content, ISO_8859_1);
    }

    @Test
    void identicalVersionsShareADigestAndAStepWithAnUnservedVersionIsReported(@TempDir Path directory)
            throws IOException {
        Path repository = directory.resolve("repository");
        for (int version = 1; version <= 3; version++) {
            writeFile(repository.resolve("scorer/" + version + "/model.onnx"), ONNX);
        }
        writeFile(repository.resolve("scorer/config.pbtxt"), "version_policy { latest { num_versions: 2 } }");
        writeFile(repository.resolve("chain/config.pbtxt"), """
                ensemble_scheduling { step [
                  { model_name: "scorer" model_version: 1 },
                  { model_name: "scorer" model_version: 2 },
                  { model_name: "scorer" model_version: -1 }
                ] }
                """);
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"), ClusterSpec.createSmall(1, 1, 1))) {
            String output = cluster.runCommand("import", repository.toString(), "--no-wait")
                    .requireSuccess();

            assertThat(output.lines().filter(line -> line.contains("a step names")))
                    .singleElement()
                    .asString()
                    .startsWith("chain: a step names version 1 of model 'scorer'");
            JsonNode model = cluster.getAdminClient().getJson("/v1/pool/models/scorer");
            assertThat(model.path("version_labels").propertyNames()).containsExactly("2", "3");
            assertThat(model.path("version_labels").values()).containsOnly(model.path("active_digest"));
        }
    }
}
