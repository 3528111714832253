package com.dinvale.modelpool.artifact;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Forwards loopback connections to one port, and can slow or stop what comes back, as a gray link does. */
final class ThrottledRelay implements AutoCloseable {
    static final long UNLIMITED = Long.MAX_VALUE;

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
    private final Queue<Socket> silentSockets = new ConcurrentLinkedQueue<>();
    private final AtomicLong replyBytes = new AtomicLong();
    private volatile int targetPort;
    /** Of each connection's replies; 0 forwards nothing. */
    private volatile long bytesPerSecond = UNLIMITED;

    ThrottledRelay() throws IOException {
        Thread.ofPlatform().daemon().start(this::acceptConnections);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    int countConnections() {
        return sockets.size() / 2;
    }

    long getReplyBytes() {
        return replyBytes.get();
    }

    /** Port 0 closes every new connection. */
    void setTargetPort(int port) {
        targetPort = port;
    }

    void setRate(long nextBytesPerSecond) {
        bytesPerSecond = nextBytesPerSecond;
    }

    /** The connections that are open now discard their bytes, as after the loss of a host. Later ones work. */
    void silenceConnections() {
        silentSockets.addAll(sockets);
    }

    private void acceptConnections() {
        try {
            while (true) {
                connectTarget(listener.accept());
            }
        } catch (IOException e) {
            // The relay has been closed.
        }
    }

    private void connectTarget(Socket client) throws IOException {
        sockets.add(client);
        try {
            Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
            sockets.add(server);
            client.setTcpNoDelay(true);
            server.setTcpNoDelay(true);
            Thread.ofPlatform().daemon().start(() -> copyBytes(client, server, false));
            Thread.ofPlatform().daemon().start(() -> copyBytes(server, client, true));
        } catch (IOException e) {
            client.close();
        }
    }

    private void copyBytes(Socket from, Socket to, boolean throttled) {
        try (from;
                to) {
            InputStream input = from.getInputStream();
            byte[] buffer = new byte[4096];
            for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
                long rate = throttled ? bytesPerSecond : UNLIMITED;
                for (; rate == 0 && !listener.isClosed(); rate = bytesPerSecond) {
                    Thread.sleep(10);
                }
                Thread.sleep(count * 1000L / Math.max(1, rate));
                replyBytes.addAndGet(throttled ? count : 0);
                to.getOutputStream().write(buffer, 0, silentSockets.contains(to) ? 0 : count);
            }
        } catch (IOException | InterruptedException e) {
            // Either end has closed the connection.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
