package com.dinvale.modelpool.system;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.launcher.Posix;
import com.dinvale.modelpool.transport.Security;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A proxy that gets no CPU time while a request waits in its socket. */
class StarvedProxyTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(4);

    /** Shorter than {@link #TIMEOUT}, so that the proxy runs when the reply is due. */
    private static final Duration PAUSE = Duration.ofSeconds(3);

    private static final String BODY = "{\"parameters\":{\"timeout\":" + TIMEOUT.toNanos() / 1000 + "},\"inputs\":[]}";
    private static final String REQUEST =
            "POST /v2/models/hold/infer HTTP/1.1\r\nContent-Length: " + BODY.length() + "\r\n\r\n" + BODY;

    private static Socket sendRequest(TestProxy proxy, String request) throws IOException {
        URI address = URI.create("http://" + proxy.httpAddress());
        Socket socket = new Socket(address.getHost(), address.getPort());
        socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
        socket.getOutputStream().write(request.getBytes(US_ASCII));
        return socket;
    }

    private static String readStatus(Socket socket) throws IOException {
        socket.getInputStream().skipNBytes("HTTP/1.1 ".length());
        return new String(socket.getInputStream().readNBytes(3), US_ASCII);
    }

    private static boolean isReady(TestProxy proxy) {
        try (Socket socket = sendRequest(proxy, "GET /v2/health/ready HTTP/1.1\r\n\r\n")) {
            return readStatus(socket).equals("200");
        } catch (IOException refused) {
            return false;
        }
    }

    @Test
    void timeBeforeTheRequestIsReadCountsAgainstItsTimeout(@TempDir Path directory) throws Exception {
        try (InProcessGateway gateway = new InProcessGateway(Security.LOOPBACK);
                TestProxy proxy = TestProxy.start(
                        directory.resolve("proxy.log"),
                        "--gateway-addresses=127.0.0.1:" + gateway.frontend.getGrpcPort())) {
            TestCluster.waitUntil("the proxy's readiness", () -> isReady(proxy));
            long pid = proxy.process().pid();
            assertThat(Posix.sendSignal(pid, Posix.SIGSTOP)).isTrue();
            try {
                TestCluster.waitUntilStopped(pid);
                long startNanos = System.nanoTime();
                try (Socket socket = sendRequest(proxy, REQUEST)) {
                    Thread.sleep(PAUSE);
                    Posix.sendSignal(pid, Posix.SIGCONT);
                    assertThat(readStatus(socket)).isEqualTo("504");
                }
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                        .as("the time from sending to the fallback")
                        .isLessThan(TIMEOUT.plus(PAUSE.dividedBy(2)));
            } finally {
                Posix.sendSignal(pid, Posix.SIGCONT);
            }
        }
    }
}
