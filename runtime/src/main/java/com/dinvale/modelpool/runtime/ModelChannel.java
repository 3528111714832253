package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A model process's blocking end of one {@link ModelProtocol} connection, confined to one thread except for {@link #sendDetail}. */
final class ModelChannel implements AutoCloseable {
    private static final int BUFFER_BYTES = 16 << 10;
    private static final int MAX_TEXT_LENGTH = 1000;

    private final SocketChannel socket;
    private final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTES).flip();
    private final ByteBuffer output = ByteBuffer.allocateDirect(BUFFER_BYTES);

    /** The frames that {@link #sendReplies} sends. */
    private final List<@Nullable ByteBuffer> replies = new ArrayList<>();

    /** Holds the frames that exceed the buffers, until the next read. */
    private @Nullable Arena largeFrames;

    /** The size of the received frame in {@link #largeFrames}. */
    private int largeInputBytes;

    /** A frame, whose body is valid until the next read. */
    record Frame(byte kind, ByteBuffer body) {}

    ModelChannel(String socketName, long launchId, int threadIndex, int threadId) throws IOException {
        socket = SocketChannel.open(UnixDomainSocketAddress.of(socketName));
        startFrame(0, ModelProtocol.HELLO, 16)
                .putLong(launchId)
                .putInt(threadIndex)
                .putInt(threadId);
        sendReply();
    }

    /** Throws {@link EOFException} when the worker has closed the connection, and {@link OutOfMemoryError} after it has skipped a frame for which there is no memory. */
    Frame readFrame() throws IOException {
        freeLargeFrames();
        fillInput(ModelProtocol.PREFIX_BYTES);
        int bodyBytes = input.getInt();
        byte kind = input.get();
        if (bodyBytes <= BUFFER_BYTES) {
            fillInput(bodyBytes);
            ByteBuffer body = input.slice(input.position(), bodyBytes);
            input.position(input.position() + bodyBytes);
            return new Frame(kind, body);
        }
        largeInputBytes = bodyBytes;
        ProcessMemory.addInputs(bodyBytes);
        ByteBuffer body;
        try {
            body = allocateLargeFrame(bodyBytes).put(input);
        } catch (OutOfMemoryError e) {
            skipBytes(bodyBytes);
            throw e;
        }
        readAtLeast(body, bodyBytes);
        return new Frame(kind, body.flip());
    }

    private void freeLargeFrames() {
        if (largeFrames != null) {
            largeFrames.close();
            largeFrames = null;
            ProcessMemory.removeInputs(largeInputBytes);
            largeInputBytes = 0;
        }
    }

    private void skipBytes(int byteCount) throws IOException {
        for (int remaining = byteCount; remaining > 0; remaining -= BUFFER_BYTES) {
            fillInput(Math.min(remaining, BUFFER_BYTES));
            input.position(input.position() + Math.min(remaining, BUFFER_BYTES));
        }
    }

    private void fillInput(int byteCount) throws IOException {
        if (input.remaining() < byteCount) {
            readAtLeast(input.compact(), byteCount);
            input.flip();
        }
    }

    private void readAtLeast(ByteBuffer target, int byteCount) throws IOException {
        while (target.position() < byteCount) {
            if (socket.read(target) < 0) {
                throw new EOFException("the worker closed the connection");
            }
        }
    }

    @SuppressWarnings("MustBeClosedChecker") // The next read closes the arena.
    private ByteBuffer allocateLargeFrame(int byteCount) {
        if (largeFrames == null) {
            largeFrames = Arena.ofConfined();
        }
        return ProcessMemory.allocateBuffer(largeFrames, byteCount).asByteBuffer();
    }

    private ByteBuffer startFrame(int index, byte kind, int bodyBytes) {
        int frameBytes = ModelProtocol.REPLY_PREFIX_BYTES + bodyBytes;
        ByteBuffer frame;
        if (frameBytes <= output.remaining()) {
            frame = output.slice(output.position(), frameBytes);
            output.position(output.position() + frameBytes);
        } else {
            frame = allocateLargeFrame(frameBytes);
        }
        while (replies.size() <= index) {
            replies.add(null);
        }
        replies.set(index, frame);
        return frame.putInt(bodyBytes).put(kind).putLong(0).putLong(0);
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
            case OutOfMemoryError _ -> startFrame(index, ModelProtocol.OUT_OF_MEMORY, 0);
            case OperationFailedException _ -> setReply(index, ModelProtocol.FAILED, message);
            default -> setReply(index, ModelProtocol.FAILED, encodeText(error.toString()));
        }
    }

    private static byte[] encodeText(String text) {
        return text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH)).getBytes(UTF_8);
    }

    void sendDetail(String detail) throws IOException {
        byte[] body = encodeText(detail);
        writeFrame(ByteBuffer.allocate(ModelProtocol.REPLY_PREFIX_BYTES + body.length)
                .putInt(0, body.length)
                .put(Integer.BYTES, ModelProtocol.DETAIL)
                .put(ModelProtocol.REPLY_PREFIX_BYTES, body));
    }

    void setResultReply(int index, List<Tensor> outputs, byte[] parameterRecords) {
        int bodyBytes = TensorBatch.getEncodedSize(outputs) + parameterRecords.length;
        if (bodyBytes > ModelProtocol.MAX_BODY_BYTES) {
            throw new OutputsTooLargeException("the outputs for these inputs have " + bodyBytes
                    + " bytes; the limit is " + ModelProtocol.MAX_BODY_BYTES);
        }
        ByteBuffer frame = startFrame(index, ModelProtocol.RESULT, bodyBytes);
        TensorBatch.encodeTensors(outputs, frame);
        frame.put(parameterRecords);
    }

    void sendReply() throws IOException {
        sendReplies(0, 0);
    }

    /** Sends the replies to a batch, which has had these times. */
    synchronized void sendReplies(long cpuNanos, long blockedNanos) throws IOException {
        ByteBuffer[] frames = new ByteBuffer[replies.size()];
        for (int index = 0; index < frames.length; index++) {
            frames[index] = Objects.requireNonNull(replies.get(index), "a request has no outcome")
                    .order(ByteOrder.BIG_ENDIAN)
                    .putLong(ModelProtocol.PREFIX_BYTES, cpuNanos)
                    .putLong(ModelProtocol.PREFIX_BYTES + Long.BYTES, blockedNanos)
                    .flip();
        }
        replies.clear();
        output.clear();
        if (frames.length == 1) {
            writeFrame(frames[0]);
        }
        while (frames[frames.length - 1].hasRemaining()) {
            socket.write(frames);
        }
    }

    private synchronized void writeFrame(ByteBuffer frame) throws IOException {
        while (frame.hasRemaining()) {
            socket.write(frame);
        }
    }

    @Override
    public void close() throws IOException {
        freeLargeFrames();
        socket.close();
    }
}
