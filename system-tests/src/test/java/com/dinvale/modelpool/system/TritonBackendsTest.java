package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the adapter without a cluster, with the libraries that {@link PythonModelsTest} uses. */
class TritonBackendsTest {
    @Test
    void filAndPytorchGiveTheAnswersThatTheirConfigurationDefines(@TempDir Path directory) {
        String prefix = System.getenv("MODELPOOL_TEST_PYTHON_PREFIX");
        assumeTrue(prefix != null, "needs MODELPOOL_TEST_PYTHON_PREFIX");

        String output = CommandResult.runCommand(List.of(
                        "flock",
                        "--shared",
                        prefix + ".lock",
                        prefix + "/bin/python",
                        TestCluster.CHECKOUT + "/system-tests/src/test/python/check_triton_backends.py",
                        TestCluster.CHECKOUT + "/runtime/src/main/python",
                        directory.toString()))
                .requireSuccess();

        assertThat(output).contains("all outputs match");
    }
}
