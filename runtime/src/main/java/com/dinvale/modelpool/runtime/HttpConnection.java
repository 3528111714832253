package com.dinvale.modelpool.runtime;

import static java.net.HttpURLConnection.HTTP_NOT_MODIFIED;
import static java.net.HttpURLConnection.HTTP_NO_CONTENT;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * A blocking HTTP/1.1 connection on a Unix socket, which the JDK's client cannot use. Bodies stay off the heap. Confined
 * to one thread, except for {@link #shutdownOutput}.
 */
final class HttpConnection implements AutoCloseable {
    private static final int BUFFER_BYTES = 16 << 10;
    private static final int MAX_HEADER_COUNT = 100;

    /** JSON takes several bytes for each byte of a tensor. */
    private static final int MAX_BODY_BYTES = 4 * ModelProtocol.MAX_BODY_BYTES;

    private final UnixSocket socket;

    /** Holds small parts of a request, so that they share a system call, and then each read of the response. */
    private final NativeBlock transfer;

    private final ByteBuffer input = ByteBuffer.allocate(BUFFER_BYTES).flip();
    private boolean reusable = true;
    private boolean answered;

    /** The names of the {@code headers} are in lower case. */
    record Response(int status, Map<String, String> headers, ByteBuffer body) {}

    HttpConnection(Path path) throws IOException {
        socket = new UnixSocket(path.toString());
        transfer = new NativeBlock(BUFFER_BYTES);
    }

    boolean isReusable() {
        return reusable;
    }

    /** Returns whether the server has neither sent anything since the last response nor closed the connection. */
    boolean isIdle() {
        return !input.hasRemaining() && !socket.waitForInput(0);
    }

    /** Returns whether any byte of a response to the last request has arrived. */
    boolean isAnswered() {
        return answered;
    }

    /** Each of {@code headerLines} ends with CRLF. The response's body is in memory of {@code arena}. */
    Response sendRequest(String methodAndPath, String headerLines, List<ByteBuffer> body, Arena arena)
            throws IOException {
        answered = false;
        long bodyBytes = 0;
        for (ByteBuffer part : body) {
            bodyBytes += part.remaining();
        }
        transfer.bytes.clear();
        writeBytes(ByteBuffer.wrap((methodAndPath + " HTTP/1.1\r\nHost: localhost\r\n" + headerLines
                        + "Content-Length: " + bodyBytes + "\r\n\r\n")
                .getBytes(ISO_8859_1)));
        boolean sent = true;
        try {
            for (ByteBuffer part : body) {
                writeBytes(part);
            }
            flushBytes();
        } catch (IOException e) {
            // A server may reject a request by its headers, and close the connection before it has read the body.
            if (!socket.waitForInput(0)) {
                throw e;
            }
            sent = false;
        }
        socket.waitForInput(-1);
        Response response = readResponse(arena);
        while (response.status() < HTTP_OK) {
            response = readResponse(arena);
        }
        reusable &= sent;
        return response;
    }

    private void writeBytes(ByteBuffer source) throws IOException {
        if (source.isDirect() && source.remaining() > BUFFER_BYTES) {
            flushBytes();
            try {
                socket.sendBytes(MemorySegment.ofBuffer(source).address(), source.remaining());
            } finally {
                Reference.reachabilityFence(source);
            }
            return;
        }
        ByteBuffer target = transfer.bytes;
        for (int offset = source.position(); offset < source.limit(); ) {
            if (!target.hasRemaining()) {
                flushBytes();
            }
            int byteCount = Math.min(source.limit() - offset, target.remaining());
            target.put(target.position(), source, offset, byteCount).position(target.position() + byteCount);
            offset += byteCount;
        }
    }

    private void flushBytes() throws IOException {
        socket.sendBytes(transfer.address, transfer.bytes.position());
        transfer.bytes.clear();
    }

    private Response readResponse(Arena arena) throws IOException {
        String statusLine = readLine();
        if (!statusLine.startsWith("HTTP/1.") || statusLine.length() < 12) {
            throw new IOException("the response does not start with an HTTP status line");
        }
        Map<String, String> headers = readHeaders();
        reusable = statusLine.startsWith("HTTP/1.1") && !"close".equalsIgnoreCase(headers.get("connection"));
        NativeBuffer body = new NativeBuffer(arena);
        String length = headers.get("content-length");
        int status = Integer.parseInt(statusLine, 9, 12, 10);
        if (status < HTTP_OK || status == HTTP_NO_CONTENT || status == HTTP_NOT_MODIFIED) {
            return new Response(status, headers, body.getContents());
        }
        if ("chunked".equalsIgnoreCase(headers.get("transfer-encoding"))) {
            for (long size = readChunkSize(); size > 0; size = readChunkSize()) {
                readBody(body, size);
                readLine();
            }
            readHeaders();
        } else if (length != null) {
            readBody(body, Long.parseLong(length));
        } else {
            reusable = false;
            while (input.hasRemaining() || fillInput()) {
                readBody(body, input.remaining());
            }
        }
        return new Response(status, headers, body.getContents());
    }

    private Map<String, String> readHeaders() throws IOException {
        Map<String, String> headers = new HashMap<>();
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            int colon = line.indexOf(':');
            if (colon < 0 || headers.size() == MAX_HEADER_COUNT) {
                throw new IOException("the response has a malformed header, or more than " + MAX_HEADER_COUNT);
            }
            headers.put(
                    line.substring(0, colon).toLowerCase(Locale.ROOT),
                    line.substring(colon + 1).strip());
        }
        return headers;
    }

    private long readChunkSize() throws IOException {
        return Long.parseLong(readLine().split(";", -1)[0].strip(), 16);
    }

    private void readBody(NativeBuffer body, long byteCount) throws IOException {
        if (byteCount < 0 || byteCount > MAX_BODY_BYTES - body.getByteCount()) {
            throw new OutputsTooLargeException(
                    "the response to these inputs has more than " + MAX_BODY_BYTES + " bytes");
        }
        ByteBuffer target = body.reserveBytes((int) byteCount);
        int bufferedBytes = Math.min(input.remaining(), target.remaining());
        target.put(input.array(), input.position(), bufferedBytes);
        input.position(input.position() + bufferedBytes);
        if (target.hasRemaining()) {
            socket.receiveAtLeast(MemorySegment.ofBuffer(target).address(), target.remaining(), target.remaining());
            target.position(target.limit());
        }
    }

    private String readLine() throws IOException {
        while (true) {
            byte[] bytes = input.array();
            for (int start = input.position(), end = start; end < input.limit(); end++) {
                if (bytes[end] == '\n') {
                    input.position(end + 1);
                    return new String(bytes, start, end - start, ISO_8859_1).strip();
                }
            }
            if (input.remaining() == BUFFER_BYTES) {
                throw new IOException("a line of the response has more than " + BUFFER_BYTES + " bytes");
            }
            if (!fillInput()) {
                throw new EOFException("the connection was closed before the end of the response");
            }
        }
    }

    /** Returns false at the end of the stream. */
    private boolean fillInput() throws IOException {
        int byteCount = socket.receiveBytes(transfer.address, BUFFER_BYTES - input.remaining());
        input.compact().put(input.position(), transfer.bytes, 0, byteCount);
        input.limit(input.position() + byteCount).position(0);
        answered |= byteCount > 0;
        return byteCount > 0;
    }

    /** Tells the server that nobody awaits the response, and still shows when it has finished. */
    void shutdownOutput() {
        socket.shutdownOutput();
    }

    @Override
    public void close() {
        transfer.close();
        socket.close();
    }
}
