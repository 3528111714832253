package com.dinvale.modelpool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.SecretFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InvalidInputTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"controller_0", "a%b", "a/b"})
    void controllerHostThatNoUrlCanNameIsRefused(String host) {
        assertUsageError("--controllers has '" + host + ":8100'", "status", "--controllers", host, createTokenOption());
    }

    @Test
    void storePortOutOfRangeIsRefused() throws IOException {
        String url = "http://127.0.0.1:65536";
        Path artifact = Files.writeString(directory.resolve("artifact"), "{}");

        assertUsageError("store URL '" + url, "push", artifact.toString(), "--store", url, createTokenOption());
    }

    @Test
    void incompleteManifestIsRefused() throws IOException {
        Files.writeString(directory.resolve("cluster.json"), "{\"format_version\": 1}");

        assertUsageError("admin_token_file", "down", "--dir", directory.toString());
    }

    private String createTokenOption() {
        Path file = directory.resolve("token");
        SecretFiles.writeSecret(file, SecretFiles.generateToken());
        return "--token-file=" + file;
    }

    private static void assertUsageError(String expectedText, String... arguments) {
        StringWriter errors = new StringWriter();

        int status = Main.createCommandLine(arguments)
                .setErr(new PrintWriter(errors))
                .execute(arguments);

        assertThat(errors.toString()).contains(expectedText).hasLineCount(1);
        assertThat(status).isEqualTo(2);
    }
}
