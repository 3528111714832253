package com.dinvale.modelpool.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortReservationTest {
    @ParameterizedTest
    @CsvSource({"32768,32768", "49152,32768", "16384,16384", "1024,32768"})
    void portsEndWhereTheEphemeralRangeBegins(int firstEphemeralPort, int expectedEndPort, @TempDir Path directory)
            throws IOException {
        Path rangeFile = Files.writeString(directory.resolve("range"), firstEphemeralPort + "\t60999\n");
        assertThat(PortReservation.selectEndPort(rangeFile)).isEqualTo(expectedEndPort);
    }
}
