package com.dinvale.modelpool.gateway.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayDirectoriesTest {
    @TempDir
    Path directory;

    private GatewayDirectories createDirectories(String id) {
        return new GatewayDirectories(directory, id);
    }

    private PolicyStore startGateway(String id) {
        PolicyStore store = new PolicyStore(createDirectories(id).getPolicyDirectory());
        createDirectories(id).recordMount();
        return store;
    }

    @Test
    void newIdTakesOverTheDirectoriesOnceTheirGatewayHasExited() throws IOException {
        long storageId;
        try (PolicyStore store = startGateway("old")) {
            storageId = store.getStorageId();
            Files.createDirectory(createDirectories("old").getUsageDirectory());
            assertThat(createDirectories("new").takeOverDirectories()).isEmpty();
        }
        assertThat(createDirectories("old").takeOverDirectories()).isEmpty();
        assertThat(createDirectories("old").wasRenamed()).isFalse();

        assertThat(createDirectories("new").takeOverDirectories()).isEqualTo("old");

        try (PolicyStore store = startGateway("new")) {
            assertThat(store.getStorageId()).isEqualTo(storageId);
        }
        assertThat(createDirectories("new").getUsageDirectory()).exists();
        assertThat(createDirectories("old").wasRenamed()).isTrue();
    }

    @Test
    void directoryOfSeveralGatewaysIsNotTakenOver() {
        startGateway("first").close();
        startGateway("second").close();

        assertThat(createDirectories("new").takeOverDirectories()).isEmpty();
    }

    @Test
    void cloneFromAnotherMachineIsNotTakenOver() throws IOException {
        startGateway("old").close();
        Path file = createDirectories("old").getPolicyDirectory().resolve("mount");
        Files.writeString(file, Files.readString(file).replace(SocketIds.readBootId(), "other\n"));

        assertThat(createDirectories("new").takeOverDirectories()).isEmpty();
    }
}
