package com.dinvale.modelpool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.SecretFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatchedFilesTest {
    @TempDir
    Path directory;

    @Test
    void failedReadIsRepeated() throws IOException {
        Path file = directory.resolve("token");
        WatchedFiles<String> watched = watchToken(file);
        Files.writeString(file, "new");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
        watched.reloadChangedFiles();

        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
        watched.reloadChangedFiles();

        assertThat(watched.getValue()).isEqualTo("new");
    }

    @Test
    void replacementWithTheSameModificationTimeIsRead() throws IOException {
        Path file = directory.resolve("token");
        WatchedFiles<String> watched = watchToken(file);
        writeToken(directory.resolve("next"), "new");

        Files.move(directory.resolve("next"), file, StandardCopyOption.ATOMIC_MOVE);
        watched.reloadChangedFiles();

        assertThat(watched.getValue()).isEqualTo("new");
    }

    private static WatchedFiles<String> watchToken(Path file) throws IOException {
        writeToken(file, "old");
        return new WatchedFiles<>("token", List.of(file), () -> SecretFiles.readToken(file));
    }

    private static void writeToken(Path file, String token) throws IOException {
        SecretFiles.writeSecret(file, token);
        Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
    }
}
