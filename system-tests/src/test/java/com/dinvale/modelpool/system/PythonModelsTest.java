package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Deploys a model of each Python format, and checks its answers with {@code tritonclient}. The variable {@code
 * MODELPOOL_TEST_PYTHON_PREFIX} names an environment with the libraries, which every user can read; {@code .ci/run} creates it.
 */
class PythonModelsTest {
    private static final String UNPRIVILEGED_ID = "65534";
    private static final Path SCRIPTS = TestCluster.CHECKOUT.resolve("system-tests/src/test/python");

    /** Each seed uses other wrappers, of which there are seven. The last has a LightGBM model that omits a category column. */
    private static final int SEED_COUNT = 8;

    private static String runCommand(List<String> prefix, Object... arguments) {
        return CommandResult.runCommand(
                        Stream.concat(prefix.stream(), Stream.of(arguments).map(Object::toString))
                                .toList())
                .requireSuccess();
    }

    /** An installation that is still under way holds the lock that this waits for. */
    private static String runScript(String name, Object... arguments) {
        String prefix = System.getenv("MODELPOOL_TEST_PYTHON_PREFIX");
        assumeTrue(prefix != null, "needs MODELPOOL_TEST_PYTHON_PREFIX");
        return runCommand(
                List.of(
                        "flock",
                        "--shared",
                        prefix + ".lock",
                        prefix + "/bin/python",
                        SCRIPTS.resolve(name).toString()),
                arguments);
    }

    @Test
    void adapterGivesTheLibrariesAnswersForGeneratedModels(@TempDir Path directory) {
        assertThat(runScript("compare_adapter.py", directory, SEED_COUNT)).contains("\n0 answers differ");
    }

    @Test
    void eachFormatGivesItsLibrarysAnswersToAnUnprivilegedCluster(@TempDir Path directory) throws IOException {
        Path models = Files.createDirectory(directory.resolve("models"));
        runScript("build_python_models.py", models);
        String prefix = System.getenv("MODELPOOL_TEST_PYTHON_PREFIX");
        // The checkout may be in a directory that only its owner can enter.
        Path home = Files.createDirectory(directory.resolve("installation"));
        for (String name : List.of("BUILD", "COMMIT", "bin", "conf", "lib")) {
            runCommand(List.of("cp", "-a"), TestCluster.INSTALLATION.home().resolve(name), home);
        }
        List<String> modelpool = new ArrayList<>();
        if (System.getProperty("user.name").equals("root")) {
            runCommand(List.of("chown", "-hR", UNPRIVILEGED_ID + ":" + UNPRIVILEGED_ID), directory);
            modelpool.addAll(
                    List.of("setpriv", "--reuid", UNPRIVILEGED_ID, "--regid", UNPRIVILEGED_ID, "--clear-groups"));
        }
        modelpool.addAll(List.of(
                "env",
                "--chdir=" + models,
                "HOME=" + directory,
                "PATH=" + prefix + "/bin:" + System.getenv("PATH"),
                "MODELPOOL_AUTO_TRAIN=false",
                home.resolve("bin/modelpool").toString()));
        Path cluster = directory.resolve("cluster");
        try {
            runCommand(
                    modelpool,
                    "up",
                    "--dir",
                    cluster,
                    "--empty",
                    "--controllers=1",
                    "--gateways=1",
                    "--workers=1",
                    "--worker-slots=2",
                    "--worker-memory=8GiB",
                    "--worker-max-models=8");

            String output = runCommand(
                    List.of(
                            "python3",
                            SCRIPTS.resolve("check_python_models.py").toString(),
                            models.toString(),
                            cluster.toString()),
                    modelpool.toArray());

            assertThat(output).contains("7 models gave their libraries' answers");
        } finally {
            runCommand(modelpool, "down", "--dir", cluster);
        }
    }
}
