package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.transport.NodeLoop;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Unix socket to which a worker's model processes connect, and what its connections share. Confined to the loop. */
final class ModelSocket implements EpollIoHandle {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int ADDRESS_BYTES = 26;
    private static final long ACCEPT_RETRY_NANOS = 1_000_000_000;
    private static final Logger LOG = LoggerFactory.getLogger(ModelSocket.class);

    final NodeLoop loop;
    final LongFunction<ModelConnection.@Nullable Listener> processesByLaunchId;

    /** These hold nothing between two calls of a connection. */
    final ByteBuffer readBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);

    final ByteBuffer writeBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);

    private final Socket socket = Socket.newSocketDomain();
    private final IoRegistration registration;

    ModelSocket(NodeLoop loop, String path, LongFunction<ModelConnection.@Nullable Listener> processesByLaunchId)
            throws IOException {
        this.loop = loop;
        this.processesByLaunchId = processesByLaunchId;
        try {
            socket.bind(new DomainSocketAddress(path));
            socket.listen(NetUtil.SOMAXCONN);
        } catch (IOException e) {
            socket.close();
            throw e;
        }
        registration = registerReader(this);
    }

    IoRegistration registerReader(EpollIoHandle handle) {
        IoRegistration added =
                ((IoEventLoop) loop.getEventLoop()).register(handle).resultNow();
        added.submit(EpollIoOps.EPOLLIN);
        return added;
    }

    @Override
    public FileDescriptor fd() {
        return socket;
    }

    @Override
    public void handle(IoRegistration unused, IoEvent event) {
        try {
            int descriptor = socket.accept(new byte[ADDRESS_BYTES]);
            if (descriptor >= 0) {
                new ModelConnection(this, new Socket(descriptor));
            }
        } catch (IOException e) {
            LOG.warn("cannot accept the connection of a model process: {}", e.toString());
            registration.submit(EpollIoOps.NONE);
            loop.schedule(ACCEPT_RETRY_NANOS, () -> registration.submit(EpollIoOps.EPOLLIN));
        }
    }

    @Override
    public void close() {
        closeSocket(registration, socket);
    }

    static void closeSocket(IoRegistration registration, Socket socket) {
        registration.cancel();
        try {
            socket.close();
        } catch (IOException expected) {
            // The descriptor is free nevertheless.
        }
    }
}
