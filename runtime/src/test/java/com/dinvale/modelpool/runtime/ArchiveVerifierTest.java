package com.dinvale.modelpool.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveVerifierTest {
    @Test
    void filesWithOneFingerprintAreCountedSeparately(@TempDir Path directory) throws IOException {
        Path files = Files.createDirectory(directory.resolve("files"));
        ArchiveVerifier verifier = new ArchiveVerifier(files, 0);

        // These names have one hash code.
        for (String name : List.of("Aa", "BB")) {
            verifier.addFile(Files.setLastModifiedTime(Files.createFile(files.resolve(name)), FileTime.fromMillis(0)));
        }

        assertThat(verifier.hasExpectedFileCount()).isTrue();
    }
}
