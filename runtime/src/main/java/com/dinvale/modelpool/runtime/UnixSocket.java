package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.Libc;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * A blocking Unix stream socket of the C library. A request would pass through some eighty methods of the JDK's socket
 * channel, which on cold caches cost several times the system calls (journal/request-cost.md). One thread may read, and
 * one may write. The JVM's signal handlers let an interrupted call restart.
 */
final class UnixSocket implements AutoCloseable {
    private static final int AF_UNIX = 1;
    private static final int SOCK_STREAM_CLOEXEC = 0x80001;
    private static final int MSG_NOSIGNAL = 0x4000;
    private static final int MAX_ADDRESS_BYTES = 110;
    private static final short POLLIN = 1;
    private static final int SHUT_WR = 1;
    private static final int SHUT_RDWR = 2;

    private static final MemorySegment POLL = Libc.findFunction("poll");
    private static final MemorySegment RECV = Libc.findFunction("recv");
    private static final MemorySegment SEND = Libc.findFunction("send");

    private final int descriptor = Libc.callFunction(Libc.findFunction("socket"), AF_UNIX, SOCK_STREAM_CLOEXEC, 0, 0);

    /** First the address, and then the argument of {@code poll}. */
    private final NativeBlock arguments = new NativeBlock(MAX_ADDRESS_BYTES);

    UnixSocket(String path) throws IOException {
        ByteBuffer address = arguments
                .bytes
                .order(ByteOrder.nativeOrder())
                .putShort((short) AF_UNIX)
                .put(path.getBytes(StandardCharsets.UTF_8));
        if (Libc.callFunction(Libc.findFunction("connect"), descriptor, arguments.address, address.position(), 0)
                != 0) {
            close();
            throw new IOException("cannot connect to " + path);
        }
        address.clear().putInt(descriptor).putShort(POLLIN);
    }

    /**
     * Returns whether a read would not block, after at most {@code timeoutMillis}; -1 is no limit. A thread that waits in a
     * read instead is also woken, in vain, when the peer reads what it has sent.
     */
    boolean waitForInput(int timeoutMillis) {
        return Libc.callFunction(POLL, arguments.address, 1, timeoutMillis, 0) != 0;
    }

    /** Returns at least 1, or 0 at the end of the stream. */
    int receiveBytes(long address, int maxBytes) throws IOException {
        int byteCount = Libc.callFunction(RECV, descriptor, address, maxBytes, 0);
        if (byteCount < 0) {
            throw new IOException("the connection was reset");
        }
        return byteCount;
    }

    /** Returns the number of bytes, from {@code minBytes} to {@code maxBytes}. */
    int receiveAtLeast(long address, int minBytes, int maxBytes) throws IOException {
        int totalBytes = 0;
        while (totalBytes < minBytes) {
            int byteCount = receiveBytes(address + totalBytes, maxBytes - totalBytes);
            if (byteCount == 0) {
                throw new EOFException("the connection was closed within a message");
            }
            totalBytes += byteCount;
        }
        return totalBytes;
    }

    void sendBytes(long address, int totalBytes) throws IOException {
        for (int offset = 0; offset < totalBytes; ) {
            int byteCount = Libc.callFunction(SEND, descriptor, address + offset, totalBytes - offset, MSG_NOSIGNAL);
            if (byteCount < 0) {
                throw new IOException("the connection is closed");
            }
            offset += byteCount;
        }
    }

    /** Any thread may call this, but not after {@link #close}. */
    void shutdownOutput() {
        Libc.callFunction(Libc.findFunction("shutdown"), descriptor, SHUT_WR, 0, 0);
    }

    /** As {@link #shutdownOutput}, and also ends a read. */
    void shutdownBoth() {
        Libc.callFunction(Libc.findFunction("shutdown"), descriptor, SHUT_RDWR, 0, 0);
    }

    /** Must be called once. */
    @Override
    public void close() {
        Linux.closeDescriptor(descriptor);
        arguments.close();
    }
}
