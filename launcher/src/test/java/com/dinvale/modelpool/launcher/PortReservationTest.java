package com.dinvale.modelpool.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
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

    @Test
    void blockOfARestartedNodeIsHeldAndItsPortsAreFree() throws IOException {
        int port;
        try (PortReservation first = new PortReservation(Set.of())) {
            port = first.reservePorts();
        }
        try (PortReservation _ = new PortReservation(Set.of(port))) {
            assertThatThrownBy(() -> new ServerSocket(port - 1, 1, InetAddress.getLoopbackAddress()).close())
                    .isInstanceOf(BindException.class);
            new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
        }
    }
}
