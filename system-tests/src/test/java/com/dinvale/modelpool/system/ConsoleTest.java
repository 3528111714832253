package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.Polling;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The console and the commands that share its data, on a pool in which one model is over its quota. */
class ConsoleTest {
    private static final String MARKUP = "<img/src=x>";

    @TempDir
    static Path directory;

    private static TestCluster cluster;
    private static Path poolFile;
    private static CompletableFuture<Void> traffic;
    private static volatile boolean stopped;

    @BeforeAll
    static void startTraffic() throws IOException {
        cluster = new TestCluster(directory.resolve("cluster"), ClusterSpec.createSmall(1, 1, 1));
        poolFile = Files.writeString(directory.resolve("pool.yaml"), """
                models:
                  - {name: triage, priority: critical, deadline: 60s, approved_digests: [%1$s], quota: {rate: 1000}, reserve: {replicas: 1, slots: 1}}
                  - {name: limited, deadline: 60s, approved_digests: [%1$s], quota: {rate: 0.01, burst: 1}}
                """.formatted(cluster.pushModel("model", 20, 0)));
        cluster.applyPool(Files.readString(poolFile).replace("rate: 1000", "rate: 999"));
        cluster.getAdminClient()
                .sendRequest(
                        "PUT",
                        "/v1/pool/models/empty?summary=%3Cimg/src=x%3E",
                        "{\"approved_digests\": [], \"memory\": \"1MiB\", \"quota\": {\"rate\": 1}}")
                .requireSuccess();
        traffic = CompletableFuture.runAsync(
                () -> {
                    while (!stopped) {
                        List.of("triage", "limited").forEach(model -> cluster.sendInference("gateway-0", model, "x"));
                        LockSupport.parkNanos(50_000_000);
                    }
                },
                Thread.ofPlatform().daemon()::start);
    }

    @AfterAll
    static void stopCluster() {
        stopped = true;
        try (TestCluster _ = cluster) {
            traffic.join();
        }
    }

    private static void waitForText(Supplier<String> source, String... patterns) {
        Polling.waitUntil(TestCluster.TIMEOUT, () -> List.of(patterns) + " in:\n" + source.get(), () -> {
            String text = source.get();
            return Stream.of(patterns)
                    .allMatch(pattern -> Pattern.compile(pattern).matcher(text).find());
        });
    }

    private static void signIn(HeadlessBrowser browser, String token) {
        waitForText(browser::readText, "Enter an admin token");
        browser.evaluateScript("document.querySelector('#token').value = '" + token + "'");
        browser.evaluateScript("document.querySelector('#sign-in button').click()");
    }

    private static void openLink(HeadlessBrowser browser, String fragment) {
        browser.evaluateScript("document.querySelector('a[href=\"#/" + fragment + "\"]').click()");
    }

    @Test
    void operatorFindsTheLimitAndItsRemedy() throws IOException {
        assumeTrue(HeadlessBrowser.isInstalled());
        String token = cluster.getAdminClient()
                .sendRequest("POST", "/v1/tokens", "{\"name\": \"viewer\", \"role\": \"view\"}")
                .requireSuccess()
                .path("token")
                .asString();
        try (HeadlessBrowser browser = new HeadlessBrowser(directory.resolve("browser"))) {
            browser.openUrl(
                    cluster.createRequest("controller-0", "/ui").build().uri().toString());
            signIn(browser, "wrong");
            waitForText(browser::readText, "the bearer token is not valid");
            signIn(browser, token);
            waitForText(
                    browser::readText,
                    "limited\\s+[\\d.]+/s\\s+quota",
                    "modelpool set quota limited --rate N",
                    "triage\\s+p99 at \\d+% of the deadline",
                    "live\\s*2",
                    "of 2\\s+slots are busy");

            openLink(browser, "models/triage");
            waitForText(
                    browser::readText,
                    "p99\\s*[\\d.,]+ ms",
                    "worker-0\\s+pinned\\s+ready",
                    "printed nothing|Newest first");
            assertThat(browser.evaluateScript("document.querySelectorAll('canvas').length")
                            .asInt())
                    .isEqualTo(3);
            openLink(browser, "workers");
            waitForText(browser::readText, "[\\d.]+ of 2 slots busy, 1 reserved", "triage");
            openLink(browser, "events");
            waitForText(browser::readText, "ready\\s+triage\\s+worker-0");
            openLink(browser, "models");
            waitForText(browser::readText, "3 of 3 models");
            browser.evaluateScript("const input = document.querySelector('input[type=search]');"
                    + " input.value = 'mit'; input.dispatchEvent(new Event('input'))");
            waitForText(browser::readText, "1 of 1 model", "QUOTA_EXCEEDED");
            openLink(browser, "history");
            waitForText(browser::readText, MARKUP);

            cluster.getAdminClient()
                    .sendRequest("DELETE", "/v1/tokens/viewer", null)
                    .requireSuccess();
            openLink(browser, "pool");
            waitForText(browser::readText, "Enter an admin token");
            assertThat(browser.readText()).doesNotContain("triage");
            assertThat(browser.getScriptErrors()).isEmpty();
        }
    }

    @Test
    void onlyTheFilesNeedNoToken() {
        HttpResponse<String> page = cluster.sendHttp(cluster.createRequest("controller-0", "/ui/"));
        assertThat(page.headers().firstValue("content-security-policy").orElseThrow())
                .contains("default-src 'self'", "require-trusted-types-for");
        assertThat(getStatus("/ui/uPlot.esm.js")).isEqualTo(200);
        assertThat(Stream.of("/ui/missing.js", "/ui/../META-INF/MANIFEST.MF").map(ConsoleTest::getStatus))
                .containsOnly(404);
        assertThat(Stream.of("/v1/overview", "/v1/traffic", "/v1/traffic/triage", "/v1/utilization")
                        .map(ConsoleTest::getStatus))
                .containsOnly(401);
    }

    private static int getStatus(String path) {
        return cluster.sendHttp(cluster.createRequest("controller-0", path)).statusCode();
    }

    @Test
    void commandsShowLatencyErrorsAndUtilization() {
        waitForText(
                () -> cluster.runCommand("status").requireSuccess(),
                "ERRORS/S +P50_MS +P99_MS",
                "triage +critical +(\\S+ +){5}0 +[\\d.]+ +[\\d.]+ ",
                "limited +standard +(\\S+ +){5}[1-9]");
        waitForText(() -> cluster.runCommand("workers", "list").requireSuccess(), "worker-0 +live +2 +\\d+% +\\d+%");
    }

    @Test
    void statusOmitsThePoolsFiguresForALimitedToken() {
        String tokenFile = directory.resolve("limited.token").toString();
        cluster.runCommand(
                        "tokens", "create", "team", "--role", "view", "--models", "triage", "--secret-file", tokenFile)
                .requireSuccess();
        assertThat(cluster.runCommand("status", "--token-file", tokenFile).requireSuccess())
                .contains("triage")
                .doesNotContain("limited");
    }

    @Test
    void diffExitsWithThreeOnlyOnRequest() throws IOException {
        assertThat(cluster.runCommand("diff", "-f", poolFile.toString()).exitStatus())
                .isZero();
        assertThat(cluster.runCommand("diff", "-f", poolFile.toString(), "--exit-code")
                        .exitStatus())
                .isEqualTo(3);
        Path unchanged = Files.writeString(
                directory.resolve("unchanged.yaml"), Files.readString(poolFile).replace("rate: 1000", "rate: 999"));
        assertThat(cluster.runCommand("diff", "-f", unchanged.toString(), "--merge", "--exit-code")
                        .exitStatus())
                .isZero();
    }
}
