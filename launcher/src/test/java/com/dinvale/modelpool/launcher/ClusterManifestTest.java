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
        ClusterManifest manifest = createManifest(original, "127.0.0.1:9000");
        manifest.writeTo(original);
        manifest.writeTo(copy);

        assertThatThrownBy(() -> ClusterManifest.readFrom(copy)).hasMessageContaining("is a copy of " + original);
        assertThat(ClusterManifest.readFrom(Files.createSymbolicLink(directory.resolve("link"), original)))
                .isEqualTo(manifest);

        Directories.deleteDirectory(original);

        assertThat(ClusterManifest.readFrom(copy)).isEqualTo(manifest);
    }

    @Test
    void renamedDirectoryNamesNoFileOfANewClusterAtItsOldPath(@TempDir Path directory) throws IOException {
        Path original = Files.createDirectory(directory.resolve("original"));
        createManifest(original, "127.0.0.1:9000").writeTo(original);
        Path renamed = Files.move(original, directory.resolve("renamed"));
        createManifest(original, "127.0.0.1:9100").writeTo(Files.createDirectory(original));

        assertThat(ClusterManifest.readFrom(renamed)).isEqualTo(createManifest(renamed, "127.0.0.1:9000"));
    }

    @Test
    void fileOfAReleaseWithoutZonesOpens(@TempDir Path directory) throws IOException {
        ClusterManifest manifest = createManifest(directory, "127.0.0.1:9000");
        manifest.writeTo(directory);
        Path file = directory.resolve("cluster.json");
        Files.writeString(file, Files.readString(file).replaceAll(",\\s*\"zones?\" : \\w+", ""));

        assertThat(Files.readString(file)).doesNotContain("\"zone");
        assertThat(ClusterManifest.readFrom(directory)).isEqualTo(manifest);
    }

    @Test
    void addressesOfDeletedNamespacesAreRefused(@TempDir Path directory) {
        ClusterManifest loopback = createManifest(directory, "127.0.0.1:9000");
        ClusterManifest stopped = new ClusterManifest(
                loopback.formatVersion(),
                loopback.adminTokenFile(),
                null,
                loopback.store(),
                true,
                loopback.spec(),
                new NamespaceNetwork("modelpool-deleted", 0),
                loopback.nodes());

        assertThat(loopback.requireLocalAddresses()).isEqualTo(loopback);
        assertThatThrownBy(stopped::requireLocalAddresses)
                .hasMessage("the cluster is not running; start it with: modelpool up --dir " + directory);
    }

    private static ClusterManifest createManifest(Path directory, String address) {
        ClusterNode store = new ClusterNode(
                "store-0",
                "store",
                0,
                List.of(),
                directory + "/nodes/store-0",
                null,
                null,
                address,
                directory + "/logs/store-0.log");
        return new ClusterManifest(
                ClusterManifest.FORMAT_VERSION,
                directory + "/admin.token",
                directory + "/tls/ca.crt",
                "https://" + address,
                true,
                ClusterSpec.createSmall(1, 1, 1),
                null,
                List.of(store));
    }
}
