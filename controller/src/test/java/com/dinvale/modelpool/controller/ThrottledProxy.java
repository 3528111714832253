package com.dinvale.modelpool.controller;

import com.dinvale.modelpool.api.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.locks.LockSupport;

/** Forwards TCP connections on loopback, at a limited rate in each direction. */
final class ThrottledProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final long bytesPerSecond;

    ThrottledProxy(Address target, long bytesPerSecond) throws IOException {
        this.bytesPerSecond = bytesPerSecond;
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Thread.startVirtualThread(() -> forwardConnection(client, target));
                }
            } catch (IOException e) {
                // The listener is closed.
            }
        });
    }

    Address getAddress() {
        return new Address("127.0.0.1", listener.getLocalPort());
    }

    private void forwardConnection(Socket client, Address target) {
        try (client;
                Socket server = new Socket(target.host(), target.port())) {
            Thread.startVirtualThread(() -> copyBytes(server, client));
            copyBytes(client, server);
        } catch (IOException e) {
            // The target does not listen, so the client's connection is closed.
        }
    }

    private void copyBytes(Socket source, Socket destination) {
        byte[] buffer = new byte[4096];
        try (destination) {
            for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
                LockSupport.parkNanos(count * 1_000_000_000L / bytesPerSecond);
                destination.getOutputStream().write(buffer, 0, count);
            }
        } catch (IOException e) {
            // One side has closed the connection.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
