package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the {@code sh} blocks of a guide as one script, whose output must have each line of its {@code text} blocks in order. */
class GuidesTest {
    /** Also ends the background jobs of a script that fails. */
    private static final String PROLOGUE = """
            exec 2>&1
            trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
            """;

    @BeforeAll
    static void assumeTools() {
        String check = "jq --version && python3 -c 'import onnx, onnxruntime, tritonclient.grpc, tritonclient.http'";
        assumeTrue(
                CommandResult.runCommand(List.of("sh", "-c", check)).exitStatus() == 0,
                "needs the tools that .ci/run installs");
    }

    private static List<String> listBlocks(String guide, String language) {
        return Pattern.compile("^```" + language + "\n(.*?)^```$", Pattern.MULTILINE | Pattern.DOTALL)
                .matcher(guide)
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    /** {@code checks} run before the last block, which stops the cluster. */
    private static String runGuide(String name, Path directory, String checks) throws IOException {
        String guide = Files.readString(TestCluster.CHECKOUT.resolve("docs").resolve(name));
        List<String> blocks = listBlocks(guide, "sh");
        String script = PROLOGUE + String.join("", blocks.subList(0, blocks.size() - 1)) + checks + blocks.getLast();
        try {
            String output = CommandResult.runCommand(List.of(
                            "env",
                            "--chdir=" + directory,
                            "CHECKOUT=" + TestCluster.CHECKOUT,
                            "PATH=" + TestCluster.INSTALLATION.home().resolve("bin") + ":" + System.getenv("PATH"),
                            // A first request on a loaded machine may take longer than the default deadline.
                            "MODELPOOL_DEADLINE=60s",
                            "ORT_DISABLE_TELEMETRY=1",
                            "no_proxy=127.0.0.1",
                            "bash",
                            "-euc",
                            script))
                    .requireSuccess();
            assertThat(output)
                    .containsSubsequence(
                            String.join("", listBlocks(guide, "text")).lines().toList());
            return output;
        } catch (AssertionError e) {
            TestCluster.runModelpool("down", "--dir", directory.resolve("pool").toString());
            throw e;
        }
    }

    @Test
    void tutorialWorksAndVersionsHaveNamesInCommands(@TempDir Path directory) throws IOException {
        String checks = """
                failed=$(modelpool events --kind failure --limit 1 | grep -o 'sha256:[0-9a-f]*')
                modelpool revoke flagger "$failed"
                modelpool revoke flagger 2
                modelpool rollout start flagger 1
                """;

        assertThat(runGuide("tutorial.md", directory, checks))
                .containsSubsequence(
                        "~ flagger: revoke sha256:", "version_labels.2 sha256:", "~ flagger: active_digest");
    }

    @Test
    void conceptsPageShowsThePolicyAndTheWorker(@TempDir Path directory) throws IOException {
        assertThat(runGuide("concepts.md", directory, "")).containsSubsequence("REPLICAS", "worker-0");
    }

    @Test
    void monthEndReserveMovesOffTheKilledWorkerAndEachLoadGetsResults(@TempDir Path directory) throws IOException {
        String checks = """
                count_pinned='[.workers[] | select(.id != $id).replicas[] | select(.class == "pinned")] | length'
                until (($(modelpool workers list --json | jq --arg id "$worker" "$count_pinned") >= 4)); do sleep 1; done
                for log in receipts invoices surge; do
                  until grep -m 1 ' [1-9][0-9]* results' $log.log; do sleep 1; done
                done
                """;

        assertThat(runGuide("month-end.md", directory, checks))
                .containsSubsequence("quota.rate 60 -> 150", "receipt-triage: ", "invoice-classifier: ", "is stopped");
    }

    @Test
    void importedRepositoryAnswersAsItsLibraryDoes(@TempDir Path directory) throws IOException {
        String checks = """
                python3 "$CHECKOUT/system-tests/src/test/python/check_triton.py" .
                modelpool deploy converted classifier.ort
                """;

        assertThat(runGuide("triton.md", directory, checks))
                .contains("all outputs match", "converted: pushed an ORT-format model", "converted: version 1 serves");
    }
}
