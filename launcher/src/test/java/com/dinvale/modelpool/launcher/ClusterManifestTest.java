package com.dinvale.modelpool.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterManifestTest {
    @Test
    void copyIsRefusedWhileItsOriginalExists(@TempDir Path directory) throws IOException {
        Path original = Files.createDirectory(directory.resolve("original"));
        Path copy = Files.createDirectory(directory.resolve("copy"));
        ClusterManifest manifest = new ClusterManifest(
                ClusterManifest.FORMAT_VERSION,
                original.resolve("admin.token").toString(),
                null,
                "",
                true,
                ClusterSpec.createSmall(1, 1, 1),
                null,
                List.of());
        manifest.writeTo(original);
        manifest.writeTo(copy);

        assertThatThrownBy(() -> ClusterManifest.readFrom(copy)).hasMessageContaining("is a copy of " + original);
        assertThat(ClusterManifest.readFrom(Files.createSymbolicLink(directory.resolve("link"), original)))
                .isEqualTo(manifest);

        Directories.deleteDirectory(original);

        assertThat(ClusterManifest.readFrom(copy)).isEqualTo(manifest);
    }
}
