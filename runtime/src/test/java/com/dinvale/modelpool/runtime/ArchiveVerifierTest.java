package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveVerifierTest {
    private static final FileTime UNPACK_TIME = FileTime.fromMillis(0);

    @Test
    void filesWithOneFingerprintAreCountedSeparately(@TempDir Path directory) throws IOException {
        Path files = Files.createDirectory(directory.resolve("files"));
        ArchiveVerifier verifier = new ArchiveVerifier(files, WriteDetection.TIMESTAMP, 0);

        // These names have one hash code.
        for (String name : List.of("Aa", "BB")) {
            verifier.addFile(Files.setLastModifiedTime(Files.createFile(files.resolve(name)), UNPACK_TIME));
        }

        assertThat(verifier.hasExpectedEntries()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"TIMESTAMP, false", "TIMESTAMP, true", "CHECKSUM, false", "CHECKSUM, true"})
    void writeThroughAHardLinkToAnOpenFileIsDetectedWithoutLeases(
            WriteDetection detection, boolean resetsTime, @TempDir Path directory) throws IOException {
        Path files = Files.createDirectory(directory.toRealPath().resolve("files"));
        Path file = Files.setLastModifiedTime(Files.writeString(files.resolve("weights"), "approved"), UNPACK_TIME);
        ArchiveVerifier verifier = new ArchiveVerifier(files, detection, 1 << 20);
        verifier.addFile(file);
        verifier.beginLoad(true);

        try (FileChannel _ = FileChannel.open(file)) {
            verifier.finishLoad();
            Path link = Files.createLink(directory.resolve("link"), file);
            Files.setPosixFilePermissions(link, PosixFilePermissions.fromString("rw-------"));
            assertThat(verifier.findChange()).isNull();

            // The clock of a file system may advance only every few milliseconds.
            Object changeTime = Files.getAttribute(link, "unix:ctime");
            while (Files.getAttribute(link, "unix:ctime").equals(changeTime)) {
                Files.writeString(link, "appended", WRITE);
            }
            if (resetsTime) {
                Files.setLastModifiedTime(link, UNPACK_TIME);
            }

            assertThat(verifier.findChange()).isNotNull();
        }
    }

    @Test
    void checksumDetectsAMappedWriteThatSetsNoTimestamp(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.toRealPath().resolve("weights"), "approved");
        try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
            // Only the first write to a page sets the timestamps.
            ByteBuffer page = channel.map(FileChannel.MapMode.READ_WRITE, 0, 8).put(0, (byte) 'a');
            ArchiveVerifier verifier = new ArchiveVerifier(directory.toRealPath(), WriteDetection.CHECKSUM, 1 << 20);
            verifier.addFile(file);
            verifier.beginLoad(true);
            verifier.finishLoad();
            assertThat(verifier.findChange()).isNull();

            page.put(UTF_8.encode("appended"));

            assertThat(verifier.findChange()).isNotNull();
        }
    }
}
