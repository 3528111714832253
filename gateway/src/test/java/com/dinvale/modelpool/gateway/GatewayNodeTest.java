package com.dinvale.modelpool.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.core.routing.RoutingOptions;
import com.dinvale.modelpool.gateway.frontend.KeyMode;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.Security;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When a starting gateway opens its ports. */
class GatewayNodeTest {
    private static final String HOST = "127.0.0.1";

    @TempDir
    Path directory;

    /** Keeps a port from other processes without listening on it, as do the next two. */
    @AutoClose
    private final Socket httpReservation = new Socket();

    @AutoClose
    private final Socket grpcReservation = new Socket();

    @AutoClose
    private final Socket controllerReservation = new Socket();

    private final CompletableFuture<Runnable> warmUp = new CompletableFuture<>();

    @BeforeEach
    void reservePorts() throws IOException {
        for (Socket reservation : List.of(httpReservation, grpcReservation, controllerReservation)) {
            reservation.setReuseAddress(true);
            reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        }
    }

    private GatewayNode startGateway(int httpPort) {
        return GatewayNode.start(
                new NodeSettings("gateway", directory, HOST, HOST, httpPort, Security.LOOPBACK),
                new GatewaySettings(
                        grpcReservation.getLocalPort(),
                        /* linkPort= */ 0,
                        List.of(new Address(HOST, controllerReservation.getLocalPort())),
                        KeyMode.OPTIONAL,
                        /* maxConnectionAge= */ Duration.ZERO,
                        /* criticalIoThreads= */ 0,
                        /* bulkIoThreads= */ 1,
                        RoutingOptions.createDefault("gateway"),
                        /* accessLogRatio= */ null,
                        /* exportsSpans= */ false,
                        /* drainDelay= */ Duration.ZERO,
                        /* drainTimeout= */ Duration.ZERO,
                        /* warmUpLimit= */ Duration.ZERO),
                warmUp::complete);
    }

    private static boolean acceptsConnections(Socket reservation) throws IOException {
        try (Socket client = new Socket(InetAddress.getLoopbackAddress(), reservation.getLocalPort())) {
            return client.isConnected();
        } catch (ConnectException refused) {
            return false;
        }
    }

    @Test
    void opensItsPortsOnlyOnceTheWarmUpHasLoadedTheRequestPath() throws Exception {
        var started = CompletableFuture.supplyAsync(
                () -> startGateway(httpReservation.getLocalPort()), Thread::startVirtualThread);
        CompletableFuture.anyOf(warmUp, started).join();
        // A gateway that does not wait for its warm-up opens its ports in this time.
        started.copy().completeOnTimeout(null, 2, TimeUnit.SECONDS).join();
        try {
            assertThat(acceptsConnections(httpReservation)).isFalse();
            assertThat(acceptsConnections(grpcReservation)).isFalse();
            warmUp.join().run();
            started.join();
            assertThat(acceptsConnections(httpReservation)).isTrue();
            assertThat(acceptsConnections(grpcReservation)).isTrue();
        } finally {
            started.get(30, TimeUnit.SECONDS).drainAndStop();
        }
    }

    @Test
    void failsBeforeItJoinsThePoolIfItsPortIsTaken() throws IOException {
        try (ServerSocket other = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> startGateway(other.getLocalPort())).hasMessageStartingWith("cannot listen on");
        }
        assertThat(warmUp).isNotDone();
        assertThat(directory).isEmptyDirectory();
    }
}
