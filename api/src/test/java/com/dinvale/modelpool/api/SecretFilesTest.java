package com.dinvale.modelpool.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretFilesTest {
    @TempDir
    Path directory;

    @Test
    void writeFollowsASymbolicLinkAlsoToAMissingFile() throws IOException {
        Path target = Files.createDirectory(directory.resolve("volume")).resolve("backup");
        Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("volume/backup"));

        for (String content : List.of("first", "second")) {
            SecretFiles.writeSecret(link, content);

            assertThat(link).isSymbolicLink();
            assertThat(target).hasContent(content);
        }
    }

    @Test
    void writeRefusesToReplaceAPipe() throws Exception {
        Path pipe = directory.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();

        assertThatThrownBy(() -> SecretFiles.writeSecret(pipe, "secret")).hasMessageContaining("not a regular file");
        assertThat(directory.toFile().list()).containsExactly("pipe");
    }

    @Test
    void contentIsSyncedUnderItsTemporaryNameAndThenTheDirectory() throws IOException {
        Path events = directory.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            SecretFiles.writeSecret(directory.resolve("backup"), "secret");
            recording.dump(events);
        }

        assertThat(RecordingFile.readAllEvents(events))
                .extracting(
                        event -> Path.of(event.getString("path")).getFileName().toString())
                .satisfiesExactly(
                        name -> assertThat(name).startsWith(".secret"),
                        name -> assertThat(directory).hasFileName(name));
    }

    @Test
    void readsATokenAsKubernetesMountsIt() throws IOException {
        Path file = Files.writeString(directory.resolve("token"), "secret");
        assumeTrue(Files.getAttribute(file, "unix:uid").equals(0), "needs root");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));

        assertThat(SecretFiles.readToken(file)).isEqualTo("secret");

        Files.setAttribute(file, "unix:uid", 1000);

        assertThatThrownBy(() -> SecretFiles.readToken(file)).hasMessageContaining("chmod 600");
    }
}
