package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A model process's blocking end of one {@link ModelProtocol} connection, confined to one thread except for {@link #sendFrame} and {@link #sendSplit}. */
final class ModelChannel implements AutoCloseable {
    /** Only the pages that frames have used are resident. */
    private static final int BUFFER_BYTES = 128 << 10;

    static final int MAX_TEXT_LENGTH = 1000;

    private final UnixSocket socket;
    private final NativeBlock input = new NativeBlock(BUFFER_BYTES);
    private final NativeBlock output = new NativeBlock(BUFFER_BYTES);

    /** The range of {@link #input} that has been received, and not yet returned. */
    private int inputStart;

    private int inputEnd;
    private int outputEnd;

    /** The frames that {@link #sendReplies} sends. */
    private @Nullable Reply[] replies = new Reply[1];

    private int replyCount;

    /** Holds the frames that exceed the buffers, until the next read. */
    private final List<NativeBlock> largeFrames = new ArrayList<>(0);

    /** The size of the received frame in {@link #largeFrames}. */
    private int largeInputBytes;

    /** Counts the {@link ModelProtocol#REQUEST} frames that have arrived. */
    private long batchNumber;

    /** A frame, whose body is valid until the next read. */
    record Frame(byte kind, ByteBuffer body) {}

    private record Reply(NativeBlock block, int offset, int byteCount) {}

    ModelChannel(String socketName, long launchId, int threadIndex, int threadId) throws IOException {
        socket = new UnixSocket(socketName);
        startFrame(0, ModelProtocol.HELLO, 16)
                .putLong(launchId)
                .putInt(threadIndex)
                .putInt(threadId);
        sendReply();
    }

    /** Throws {@link EOFException} when the worker has closed the connection, and {@link OutOfMemoryError} after it has skipped a frame for which there is no memory. */
    Frame readFrame() throws IOException {
        if (!largeFrames.isEmpty() || largeInputBytes > 0) {
            freeLargeFrames();
        }
        if (inputStart == inputEnd) {
            inputStart = 0;
            inputEnd = 0;
            socket.waitForInput(-1);
        }
        fillInput(ModelProtocol.PREFIX_BYTES);
        int bodyBytes = input.bytes.getInt(inputStart);
        byte kind = input.bytes.get(inputStart + Integer.BYTES);
        inputStart += ModelProtocol.PREFIX_BYTES;
        batchNumber += kind == ModelProtocol.REQUEST ? 1 : 0;
        if (bodyBytes > BUFFER_BYTES) {
            return new Frame(kind, readLargeBody(bodyBytes));
        }
        fillInput(bodyBytes);
        inputStart += bodyBytes;
        return new Frame(kind, input.bytes.slice(inputStart - bodyBytes, bodyBytes));
    }

    long getBatchNumber() {
        return batchNumber;
    }

    private ByteBuffer readLargeBody(int bodyBytes) throws IOException {
        largeInputBytes = bodyBytes;
        ProcessMemory.addInputs(bodyBytes);
        NativeBlock body;
        try {
            body = allocateLargeFrame(bodyBytes);
        } catch (OutOfMemoryError e) {
            for (int remaining = bodyBytes; remaining > 0; remaining -= BUFFER_BYTES) {
                fillInput(Math.min(remaining, BUFFER_BYTES));
                inputStart += Math.min(remaining, BUFFER_BYTES);
            }
            throw e;
        }
        int bufferedBytes = inputEnd - inputStart;
        body.bytes.put(0, input.bytes, inputStart, bufferedBytes);
        inputStart = inputEnd;
        socket.receiveAtLeast(body.address + bufferedBytes, bodyBytes - bufferedBytes, bodyBytes - bufferedBytes);
        return body.bytes;
    }

    private void freeLargeFrames() {
        largeFrames.forEach(NativeBlock::close);
        largeFrames.clear();
        ProcessMemory.removeInputs(largeInputBytes);
        largeInputBytes = 0;
    }

    /** Makes the buffer hold {@code byteCount} bytes from {@link #inputStart}. */
    private void fillInput(int byteCount) throws IOException {
        if (inputStart + byteCount > BUFFER_BYTES) {
            input.bytes.put(0, input.bytes, inputStart, inputEnd - inputStart);
            inputEnd -= inputStart;
            inputStart = 0;
        }
        inputEnd += socket.receiveAtLeast(
                input.address + inputEnd, inputStart + byteCount - inputEnd, BUFFER_BYTES - inputEnd);
    }

    private NativeBlock allocateLargeFrame(int byteCount) {
        largeFrames.add(new NativeBlock(byteCount));
        return largeFrames.getLast();
    }

    /** Returns a buffer whose position is that of the body. */
    private ByteBuffer startFrame(int index, byte kind, int bodyBytes) {
        Reply reply = startReply(index, kind, bodyBytes);
        return reply.block.bytes.position(reply.offset + ModelProtocol.REPLY_PREFIX_BYTES);
    }

    private synchronized Reply startReply(int index, byte kind, int bodyBytes) {
        int frameBytes = ModelProtocol.REPLY_PREFIX_BYTES + bodyBytes;
        Reply reply;
        if (frameBytes <= BUFFER_BYTES - outputEnd) {
            reply = new Reply(output, outputEnd, frameBytes);
            outputEnd += frameBytes;
        } else {
            reply = new Reply(allocateLargeFrame(frameBytes), 0, frameBytes);
        }
        if (index >= replies.length) {
            replies = Arrays.copyOf(replies, 2 * index);
        }
        replies[index] = reply;
        replyCount = Math.max(replyCount, index + 1);
        ByteBuffer frame = reply.block.bytes.order(ByteOrder.BIG_ENDIAN);
        frame.putInt(reply.offset, bodyBytes).put(reply.offset + Integer.BYTES, kind);
        writeLong(frame, reply.offset + ModelProtocol.REPLY_PREFIX_BYTES - Long.BYTES, batchNumber);
        return reply;
    }

    /** Spares a request the methods behind {@code putLong}, as in {@link TensorBatch}. */
    private static void writeLong(ByteBuffer target, int offset, long value) {
        target.putInt(offset, (int) (value >>> Integer.SIZE)).putInt(offset + Integer.BYTES, (int) value);
    }

    /** Replaces the frame that {@link #sendReply} sends. */
    void setReply(byte kind, byte[] body) {
        setReply(0, kind, body);
    }

    private void setReply(int index, byte kind, byte[] body) {
        startFrame(index, kind, body.length).put(body);
    }

    /** Replaces the reply to request {@code index} of a batch, or with index 0 the reply to a load. */
    void setErrorReply(int index, Throwable error) {
        byte[] message = encodeText(String.valueOf(error.getMessage()));
        switch (error) {
            case OutputsTooLargeException _ -> setReply(index, ModelProtocol.OUTPUTS_TOO_LARGE, message);
            case InvalidInputException _ -> setReply(index, ModelProtocol.INVALID_INPUT, message);
            case UnpackedArchive.DiskFullException e ->
                startFrame(index, ModelProtocol.DISK_FULL, Long.BYTES).putLong(e.neededBytes);
            case UnpackedArchive.FilesEvictedException _ -> startFrame(index, ModelProtocol.FILES_EVICTED, 0);
            case DependencyFailedException _ -> setReply(index, ModelProtocol.DEPENDENCY_FAILED, message);
            case OutOfMemoryError _ -> startFrame(index, ModelProtocol.OUT_OF_MEMORY, 0);
            case OperationFailedException _ -> setReply(index, ModelProtocol.FAILED, message);
            default -> setReply(index, ModelProtocol.FAILED, encodeText(ErrorMessages.describeError(error)));
        }
    }

    static byte[] encodeText(String text) {
        return ErrorMessages.abbreviateMessage(text, MAX_TEXT_LENGTH).getBytes(UTF_8);
    }

    void sendFrame(byte kind, byte[] body) throws IOException {
        sendFrame(kind, body, output.bytes.slice(0, 0), new byte[0]);
    }

    /** Sends a frame at once, whose body has three parts. {@code middle} is in native memory, and is not copied. */
    synchronized void sendFrame(byte kind, byte[] start, ByteBuffer middle, byte[] end) throws IOException {
        int startBytes = ModelProtocol.REPLY_PREFIX_BYTES + start.length;
        try (NativeBlock frame = new NativeBlock(startBytes + end.length)) {
            frame.bytes.putInt(start.length + middle.remaining() + end.length).put(kind);
            frame.bytes.putLong(0).putLong(0).putLong(batchNumber).put(start).put(end);
            socket.sendBytes(frame.address, startBytes);
            if (middle.hasRemaining()) {
                socket.sendBytes(MemorySegment.ofBuffer(middle).address(), middle.remaining());
            }
            socket.sendBytes(frame.address + startBytes, end.length);
        }
    }

    /** For the frames that answer those of {@link #sendFrame} within a batch. */
    UnixSocket getSocket() {
        return socket;
    }

    /** Sends the first {@code finishedCount} replies, which are final, while request {@code keptIndex} is running. */
    synchronized void sendSplit(int finishedCount, int keptIndex) throws IOException {
        for (int index = 0; index < finishedCount; index++) {
            Reply reply = Objects.requireNonNull(replies[index], "a request has no outcome");
            socket.sendBytes(reply.block.address + reply.offset, reply.byteCount);
        }
        sendFrame(
                ModelProtocol.SPLIT,
                ByteBuffer.allocate(Integer.BYTES).putInt(keptIndex).array());
    }

    boolean holdsLargeReply() {
        return largeFrames.size() > (largeInputBytes > 0 ? 1 : 0);
    }

    /** Must follow a split, and precede the reply to the request that it has kept. */
    void freeLargeReplies() {
        while (holdsLargeReply()) {
            largeFrames.removeLast().close();
        }
    }

    /** Discards the replies to all requests but {@code keptIndex}. */
    synchronized void retainReply(int keptIndex) {
        replies[0] = replies[keptIndex];
        Arrays.fill(replies, 1, replyCount, null);
        replyCount = 1;
    }

    void setResultReply(int index, List<Tensor> outputs, byte[] parameterRecords) {
        int bodyBytes = TensorBatch.getEncodedSize(outputs) + parameterRecords.length;
        if (bodyBytes > ModelProtocol.MAX_BODY_BYTES) {
            throw new OutputsTooLargeException("the outputs for these inputs have " + bodyBytes
                    + " bytes; the limit is " + ModelProtocol.MAX_BODY_BYTES);
        }
        Reply reply = startReply(index, ModelProtocol.RESULT, bodyBytes);
        int endOffset =
                TensorBatch.encodeTensors(outputs, reply.block.bytes, reply.offset + ModelProtocol.REPLY_PREFIX_BYTES);
        if (parameterRecords.length > 0) {
            reply.block.bytes.put(endOffset, parameterRecords);
        }
    }

    void sendReply() throws IOException {
        sendReplies(0, 0);
    }

    /** Sends the replies to a batch, which has had these times. Frames that follow one another in memory share a call. */
    synchronized void sendReplies(long cpuNanos, long blockedNanos) throws IOException {
        long start = output.address;
        int byteCount = 0;
        for (int index = 0; index < replyCount; index++) {
            Reply reply = Objects.requireNonNull(replies[index], "a request has no outcome");
            replies[index] = null;
            ByteBuffer frame = reply.block.bytes.order(ByteOrder.BIG_ENDIAN);
            writeLong(frame, reply.offset + ModelProtocol.PREFIX_BYTES, cpuNanos);
            writeLong(frame, reply.offset + ModelProtocol.PREFIX_BYTES + Long.BYTES, blockedNanos);
            if (reply.block.address + reply.offset != start + byteCount) {
                socket.sendBytes(start, byteCount);
                start = reply.block.address + reply.offset;
                byteCount = 0;
            }
            byteCount += reply.byteCount;
        }
        replyCount = 0;
        outputEnd = 0;
        socket.sendBytes(start, byteCount);
    }

    @Override
    public void close() {
        freeLargeFrames();
        input.close();
        output.close();
        socket.close();
    }
}
