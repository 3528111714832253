package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Libc;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The connection to one process of the Python adapter, which runs one request at a time. One thread uses it at a time.
 *
 * <p>A frame is little-endian: the 4-byte kind, the 4-byte size of its text, the 8-byte size of its payload, the 8-byte
 * deadline of a request on the monotonic clock, the 8-byte number of its request, the UTF-8 text, and the payload, which has
 * tensors as in a {@link TensorBatch}. Requests are numbered from 1. Each end rejects a frame for another request than the
 * running one, and the process is then ended.
 */
final class PythonInterpreter implements BatchContext.ResultSink, AutoCloseable {
    /**
     * From the adapter, first: JSON with the model's metadata, {@code pid}, {@code pipe}, {@code forked} and {@code checked}.
     * It may have {@code joinable}, and has {@code declares_outputs} if the outputs must match the metadata.
     */
    static final int READY = 0;

    /** To the adapter: JSON with {@code tenant}, {@code outputs} and {@code parameters}, and the inputs. */
    static final int REQUEST = 1;

    /** The outputs of a request or of a call. From the adapter, any text is the JSON of the response's parameters. */
    static final int RESULT = 2;

    /** The text of these three is the message. */
    static final int INVALID_INPUT = 3;

    static final int FAILED = 4;
    static final int DEPENDENCY_FAILED = 6;
    static final int OUT_OF_MEMORY = 5;

    /**
     * From the adapter: a JSON array with the {@code model}, {@code version}, {@code parameters} and {@code byte_count} of
     * each call, and their inputs. Each gets a {@link #RESULT} or a {@link #FAILED}.
     */
    static final int CALLS = 7;

    /** To the adapter: the payload has the frames of a {@link PythonSequence}. */
    private static final int SEQUENCE = 8;

    private static final int HEADER_BYTES = 32;
    private static final int REQUEST_NUMBER_OFFSET = HEADER_BYTES - Long.BYTES;
    private static final int BUFFER_BYTES = 128 << 10;
    static final int MAX_SEQUENCE_BYTES = BUFFER_BYTES - HEADER_BYTES;
    private static final MemorySegment READ = Libc.findFunction("read");

    /** Text is decoded on the small heap. */
    private static final int MAX_TEXT_BYTES = 1 << 20;

    /** A new interpreter also repeats what libraries do at their first use, which the time of its start does not show. */
    private static final long MIN_REPLACEMENT_NANOS = 20_000_000;

    /** Its buffers are valid until the next call of the interpreter. */
    record Frame(int kind, ByteBuffer encodedText, ByteBuffer payload) {
        String decodeText() {
            return encodedText.hasRemaining()
                    ? UTF_8.decode(encodedText.duplicate()).toString()
                    : "";
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // It is neither compared nor hashed.
    record Request(byte[] text, List<Tensor> inputs, long deadlineNanos, int payloadBytes) {
        Request(byte[] text, List<Tensor> inputs, long deadlineNanos) {
            this(text, inputs, deadlineNanos, TensorBatch.getEncodedSize(inputs));
        }

        int getFrameBytes() {
            return HEADER_BYTES + text.length + payloadBytes;
        }

        private void writeFrame(ByteBuffer target, long number) {
            TensorBatch.encodeTensors(inputs, writeHeader(target, REQUEST, text, payloadBytes, deadlineNanos, number));
        }
    }

    private final UnixSocket socket;
    private final NativeBlock buffer = new NativeBlock(BUFFER_BYTES);
    private final List<NativeBlock> largeFrames = new ArrayList<>(0);
    private int pid;
    private int pipeDescriptor = -1;
    private long replacementNanos;

    /** The number in the frame of the last request that was sent. */
    private long sentNumber;

    /** The number that the adapter's next frame must have. */
    private long expectedNumber;

    /** Identifies the running request; 0 for none. This and the next are guarded by the lock of this object. */
    private long runningNumber;

    private boolean killed;
    private long requestCount;
    private volatile boolean outOfMemory;

    /** Takes ownership of {@code socket}. */
    PythonInterpreter(UnixSocket socket) {
        this.socket = socket;
        buffer.bytes.order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the JSON of {@link #READY}, once the interpreter has its model. */
    JsonObject waitUntilReady() throws IOException {
        long startNanos = System.nanoTime();
        Frame frame = readFrame();
        if (frame.kind != READY) {
            throw new OperationFailedException(frame.decodeText());
        }
        JsonObject metadata = JsonParser.parseString(frame.decodeText()).getAsJsonObject();
        pid = metadata.get("pid").getAsInt();
        pipeDescriptor = Linux.openReadOnly(
                Path.of("/proc/" + pid + "/fd/" + metadata.get("pipe").getAsInt()), Linux.O_NONBLOCK);
        replacementNanos = metadata.get("forked").getAsBoolean()
                ? MIN_REPLACEMENT_NANOS
                : Math.max(MIN_REPLACEMENT_NANOS, System.nanoTime() - startNanos);
        return metadata;
    }

    synchronized void beginRequest() {
        runningNumber = ++requestCount;
    }

    /** Returns whether the interpreter can run another request. */
    synchronized boolean endRequest() {
        runningNumber = 0;
        freeLargeFrames();
        return !killed;
    }

    /**
     * Kills the process unless the request ends within the time that a replacement would take. An exception in its place
     * could leave the model's state half changed, and would not stop native code. Any thread may call this.
     */
    synchronized void cancelRequest() {
        long number = runningNumber;
        CompletableFuture.delayedExecutor(replacementNanos, TimeUnit.NANOSECONDS, Runnable::run)
                .execute(() -> killIfRunning(number));
    }

    private synchronized void killIfRunning(long number) {
        if (number == runningNumber && number != 0) {
            killProcess();
        }
    }

    /** Returns the process's {@code /proc/PID/status}, or an empty text once it is gone. */
    String readStatus() {
        return ProcessTree.readFile(pid, "status");
    }

    void killForMemory() {
        outOfMemory = true;
        killProcess();
    }

    boolean isOutOfMemory() {
        return outOfMemory;
    }

    synchronized void killProcess() {
        if (!killed) {
            killed = true;
            Linux.sendSignal(pid, Linux.SIGKILL);
            // A child of the interpreter may hold the other end.
            socket.shutdownBoth();
        }
    }

    void sendRequest(Request request) throws IOException {
        int frameBytes = request.getFrameBytes();
        NativeBlock frame = frameBytes <= BUFFER_BYTES ? buffer : allocateLargeFrame(frameBytes);
        expectedNumber = ++sentNumber;
        request.writeFrame(frame.bytes.clear(), sentNumber);
        socket.sendBytes(frame.address, frameBytes);
        freeLargeFrames();
    }

    /** The frames of {@code requests} have at most {@link #MAX_SEQUENCE_BYTES}. */
    void sendSequence(List<Request> requests) throws IOException {
        ByteBuffer frame = buffer.bytes.clear().position(HEADER_BYTES);
        expectedNumber = sentNumber + 1;
        for (Request request : requests) {
            request.writeFrame(frame, ++sentNumber);
        }
        int frameBytes = frame.position();
        writeHeader(frame.clear(), SEQUENCE, new byte[0], frameBytes - HEADER_BYTES, 0, expectedNumber);
        socket.sendBytes(buffer.address, frameBytes);
    }

    boolean waitForFrame(int timeoutMillis) {
        return socket.waitForInput(timeoutMillis);
    }

    /** Returns the replies that are in the pipe. The adapter writes each at once, and the buffer holds a full pipe. */
    List<Frame> readEarlyReplies() {
        int byteCount = Libc.callFunction(READ, pipeDescriptor, buffer.address, BUFFER_BYTES, 0);
        List<Frame> frames = new ArrayList<>();
        for (int offset = 0; offset < byteCount; ) {
            checkRequestNumber(buffer.bytes.clear(), offset);
            expectedNumber++;
            frames.add(parseFrame(buffer.bytes, offset));
            offset += HEADER_BYTES
                    + buffer.bytes.getInt(offset + Integer.BYTES)
                    + frames.getLast().payload.limit();
        }
        return frames;
    }

    @Override
    public void beginResult(String failure, int byteCount) {
        int kind = failure.isEmpty() ? RESULT : FAILED;
        freeLargeFrames();
        writeBytes(
                buffer.address,
                writeHeader(buffer.bytes.clear(), kind, failure.getBytes(UTF_8), byteCount, 0, expectedNumber)
                        .position());
    }

    @Override
    public void writeBytes(long address, int byteCount) {
        try {
            socket.sendBytes(address, byteCount);
        } catch (IOException expected) {
            // The process is gone, which the next read reports.
        }
    }

    private static ByteBuffer writeHeader(
            ByteBuffer frame, int kind, byte[] text, int payloadBytes, long deadlineNanos, long requestNumber) {
        return frame.order(ByteOrder.LITTLE_ENDIAN)
                .putInt(kind)
                .putInt(text.length)
                .putLong(payloadBytes)
                .putLong(deadlineNanos)
                .putLong(requestNumber)
                .put(text);
    }

    /** The adapter sends one frame, and then waits. After an exception, the process must be killed. */
    Frame readFrame() throws IOException {
        socket.waitForInput(-1);
        int receivedBytes = socket.receiveAtLeast(buffer.address, HEADER_BYTES, BUFFER_BYTES);
        ByteBuffer header = buffer.bytes.clear();
        checkRequestNumber(header, 0);
        int textBytes = header.getInt(Integer.BYTES);
        long payloadBytes = header.getLong(2 * Integer.BYTES);
        if (payloadBytes < 0 || payloadBytes > ModelProtocol.MAX_BODY_BYTES) {
            throw new OutputsTooLargeException("the tensors that the model makes of these inputs have " + payloadBytes
                    + " bytes; the limit is " + ModelProtocol.MAX_BODY_BYTES);
        }
        int frameBytes = HEADER_BYTES + textBytes + (int) payloadBytes;
        if (textBytes < 0 || textBytes > MAX_TEXT_BYTES) {
            throw new OperationFailedException("the model's parameters exceed " + MAX_TEXT_BYTES + " bytes");
        }
        if (receivedBytes > frameBytes) {
            throw new OperationFailedException("the interpreter has sent more than one reply to a request");
        }
        NativeBlock frame = buffer;
        if (frameBytes > BUFFER_BYTES) {
            frame = allocateLargeFrame(frameBytes);
            frame.bytes.put(0, header, 0, receivedBytes);
        }
        socket.receiveAtLeast(frame.address + receivedBytes, frameBytes - receivedBytes, frameBytes - receivedBytes);
        return parseFrame(frame.bytes.order(ByteOrder.LITTLE_ENDIAN), 0);
    }

    private void checkRequestNumber(ByteBuffer source, int frameOffset) {
        long number = source.getLong(frameOffset + REQUEST_NUMBER_OFFSET);
        if (number != expectedNumber || number > sentNumber) {
            throw new OperationFailedException(
                    "the interpreter has sent a frame for request " + number + "; expected " + expectedNumber);
        }
    }

    private static Frame parseFrame(ByteBuffer source, int offset) {
        int textBytes = source.getInt(offset + Integer.BYTES);
        return new Frame(
                source.getInt(offset),
                source.slice(offset + HEADER_BYTES, textBytes),
                source.slice(offset + HEADER_BYTES + textBytes, (int) source.getLong(offset + 2 * Integer.BYTES)));
    }

    private NativeBlock allocateLargeFrame(int byteCount) {
        largeFrames.add(new NativeBlock(byteCount));
        return largeFrames.getLast();
    }

    private void freeLargeFrames() {
        while (!largeFrames.isEmpty()) {
            largeFrames.removeLast().close();
        }
    }

    /** An idle interpreter exits when its connection closes. */
    @Override
    public void close() {
        freeLargeFrames();
        buffer.close();
        socket.close();
        Linux.closeDescriptor(pipeDescriptor);
    }
}
