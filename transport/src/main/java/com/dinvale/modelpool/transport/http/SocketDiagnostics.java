package com.dinvale.modelpool.transport.http;

import com.dinvale.modelpool.api.Libc;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.FileDescriptor;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Queries TCP sockets by sock_diag(7). The kernel filters them, while /proc/net/tcp formats every socket of the host. */
final class SocketDiagnostics implements Closeable {
    private static final int AF_NETLINK = 16;
    private static final int SOCK_DGRAM = 2;
    private static final int NETLINK_SOCK_DIAG = 4;
    private static final short NLMSG_DONE = 3;
    /** Unlike its successor, covers IPv4 and IPv6 in one pass. */
    private static final short TCPDIAG_GETSOCK = 18;
    /** NLM_F_REQUEST and NLM_F_DUMP. */
    private static final short DUMP_FLAGS = 0x301;
    /** ESTABLISHED, SYN_RECV and CLOSE_WAIT. */
    private static final int PENDING_STATES = (1 << 1) | (1 << 3) | (1 << 8);

    // struct nlmsghdr, which starts with the length of its message.
    private static final int TYPE_OFFSET = 4;
    private static final int FLAGS_OFFSET = 6;
    private static final int HEADER_BYTES = 16;
    // struct inet_diag_req.
    private static final int PORT_OFFSET = HEADER_BYTES + 4;
    private static final int STATES_OFFSET = HEADER_BYTES + 52;
    private static final int REQUEST_BYTES = HEADER_BYTES + 60;
    // struct inet_diag_msg.
    private static final int INODE_OFFSET = HEADER_BYTES + 68;

    private final ByteBuffer reply = ByteBuffer.allocateDirect(32 << 10).order(ByteOrder.nativeOrder());
    private final FileDescriptor socket;

    SocketDiagnostics() throws IOException {
        // Loads the native methods of FileDescriptor.
        Epoll.ensureAvailability();
        int descriptor = Libc.callFunction(Libc.findFunction("socket"), AF_NETLINK, SOCK_DGRAM, NETLINK_SOCK_DIAG, 0);
        if (descriptor < 0) {
            throw new IOException("cannot open a NETLINK_SOCK_DIAG socket");
        }
        socket = new FileDescriptor(descriptor);
    }

    /** Whether a connection to the local {@code port} is in its handshake or in the accept queue. Those have no inode. */
    boolean hasPendingConnection(int port) throws IOException {
        ByteBuffer request = ByteBuffer.allocateDirect(REQUEST_BYTES)
                .putShort(PORT_OFFSET, (short) port)
                .order(ByteOrder.nativeOrder())
                .putInt(0, REQUEST_BYTES)
                .putShort(TYPE_OFFSET, TCPDIAG_GETSOCK)
                .putShort(FLAGS_OFFSET, DUMP_FLAGS)
                .putInt(STATES_OFFSET, PENDING_STATES);
        socket.write(request, 0, REQUEST_BYTES);
        boolean pending = false;
        while (true) {
            int replyBytes = socket.read(reply, 0, reply.capacity());
            for (int offset = 0; offset < replyBytes; offset += reply.getInt(offset)) {
                short type = reply.getShort(offset + TYPE_OFFSET);
                if (type == TCPDIAG_GETSOCK) {
                    pending |= reply.getInt(offset + INODE_OFFSET) == 0;
                } else if (type == NLMSG_DONE && reply.getInt(offset + HEADER_BYTES) == 0) {
                    return pending;
                } else {
                    throw new IOException("sock_diag failed with errno " + -reply.getInt(offset + HEADER_BYTES));
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
