package com.dinvale.modelpool.testing;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Loopback ports for a server that binds later, or again after a restart. The kernel may give a released ephemeral port to
 * any other process, so these lie below that range, the default ports of the nodes and the launcher's range. Ports come in
 * blocks, and holding the first port of a block keeps other test processes out of it. Thread-safe.
 */
public final class TestPorts {
    private static final int FIRST_PORT = 2000;
    private static final int END_PORT = 8000;
    private static final int BLOCK_SIZE = 50;

    /** Held until the process exits. */
    private static final List<ServerSocket> BLOCK_SOCKETS = new ArrayList<>();

    private static int nextPort = FIRST_PORT;

    private TestPorts() {}

    /** Returns a free port that no other call gets while this process runs. */
    public static synchronized int reservePort() {
        while (nextPort < END_PORT) {
            int port = nextPort++;
            boolean startsBlock = port % BLOCK_SIZE == 0;
            try {
                ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
                if (!startsBlock) {
                    socket.close();
                    return port;
                }
                BLOCK_SOCKETS.add(socket);
            } catch (IOException e) {
                nextPort = startsBlock ? port + BLOCK_SIZE : nextPort;
            }
        }
        throw new IllegalStateException("no free port from " + FIRST_PORT + " to " + (END_PORT - 1));
    }
}
