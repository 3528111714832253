package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.OperationFailedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Whom the running request of one thread serves, and its calls to other models. Confined to that thread. */
final class BatchContext {
    /** In place of a request's index, while several run as one. */
    static final int JOINED_INDEX = -1;

    private static final long WARM_UP_TIMEOUT_NANOS = 60_000_000_000L;
    private static final int MAX_NAME_LENGTH = 256;
    private static final int RELAY_BYTES = 128 << 10;

    /** {@code inputs} is in native memory, and has the tensors of a tensor batch. */
    @SuppressWarnings("ArrayRecordComponent") // It is neither compared nor hashed.
    record Call(String model, String version, ByteBuffer inputs, byte[] parameterRecords) {
        Call {
            if (model.length() + version.length() > MAX_NAME_LENGTH) {
                throw new OperationFailedException(
                        "the model and version of a call have more than " + MAX_NAME_LENGTH + " characters");
            }
        }
    }

    /** Receives the result of each call in parts. */
    interface ResultSink {
        /** {@code failure} is empty if {@code byteCount} bytes of a tensor batch follow. */
        void beginResult(String failure, int byteCount);

        void writeBytes(long address, int byteCount);
    }

    private final RequestControl control;
    private @Nullable ModelChannel channel;
    private ByteBuffer trailer = ByteBuffer.allocate(0);
    private @Nullable String tenant;
    private int requestCount;
    private int runningIndex;
    private boolean awaitsResults;

    BatchContext(RequestControl control) {
        this.control = control;
    }

    /** {@code nextTrailer} is what follows the inputs in the batch's {@link ModelProtocol#REQUEST}. */
    void beginBatch(ModelChannel nextChannel, ByteBuffer nextTrailer, int nextRequestCount) {
        channel = nextChannel;
        trailer = nextTrailer;
        requestCount = nextRequestCount;
        tenant = null;
    }

    void setRunningIndex(int index) {
        runningIndex = index;
    }

    boolean isJoined() {
        return runningIndex == JOINED_INDEX;
    }

    String getTenant() {
        if (tenant == null) {
            int offset = Math.min(trailer.limit(), requestCount * Long.BYTES);
            tenant = UTF_8.decode(trailer.slice(offset, trailer.limit() - offset))
                    .toString();
        }
        return tenant;
    }

    /** Returns when request {@code index} is stopped, or 0 if the batch does not say. */
    long getStopNanos(int index) {
        return trailer.hasRemaining() ? trailer.getLong(index * Long.BYTES) : 0;
    }

    /** Returns when the running request is stopped; for joined ones, the last, because the batch goes on until then. */
    long getStopNanos() {
        if (!trailer.hasRemaining()) {
            return System.nanoTime() + WARM_UP_TIMEOUT_NANOS;
        }
        long stopNanos = getStopNanos(Math.max(0, runningIndex));
        for (int index = 1; isJoined() && index < requestCount; index++) {
            stopNanos += Math.max(0, getStopNanos(index) - stopNanos);
        }
        return stopNanos;
    }

    /** Gives up the batch's other requests. {@link #waitForCalls} must follow the last call. */
    void sendCall(Call call) {
        if (requestCount > 1) {
            control.splitRunningBatch();
        }
        byte[] names = (call.model + '\0' + call.version).getBytes(UTF_8);
        byte[] header = ByteBuffer.allocate(Integer.BYTES + names.length)
                .putInt(names.length)
                .put(names)
                .array();
        try {
            getChannel().sendFrame(ModelProtocol.CHILD_CALL, header, call.inputs, call.parameterRecords);
        } catch (IOException expected) {
            // The worker has closed the connection, which waitForCalls reports.
        }
    }

    /**
     * Gives up the batch's slots, and returns when it has slots again. {@link #relayResults} must follow.
     *
     * @param maxBatchCount how many batches the model can hold at once, waiting ones included
     */
    void waitForCalls(int maxBatchCount) throws IOException {
        control.setWaiting(true);
        getChannel()
                .sendFrame(
                        ModelProtocol.CHILD_WAIT,
                        ByteBuffer.allocate(Integer.BYTES).putInt(maxBatchCount).array());
        awaitsResults = true;
        getChannel().getSocket().waitForInput(-1);
        control.setWaiting(false);
    }

    /** Ends the process if an error has left results of calls unread, which a later request would take for its own. */
    void exitIfResultsRemain() {
        if (awaitsResults) {
            ReplicaExit.exitProcess(1, "a request has ended before it has read the results of its calls");
        }
    }

    private ModelChannel getChannel() {
        if (channel == null) {
            throw new IllegalStateException("a warm-up request has no connection");
        }
        return channel;
    }

    /** Uses a buffer of its own, because the channel's still holds the request's inputs. */
    void relayResults(int callCount, ResultSink sink) throws IOException {
        UnixSocket socket = getChannel().getSocket();
        try (NativeBlock buffer = new NativeBlock(RELAY_BYTES)) {
            for (int index = 0; index < callCount; index++) {
                int headerBytes = ModelProtocol.PREFIX_BYTES + ModelProtocol.CHILD_RESULT_HEADER_BYTES;
                socket.receiveAtLeast(buffer.address, headerBytes, headerBytes);
                long batchNumber = buffer.bytes.getLong(ModelProtocol.PREFIX_BYTES);
                if (buffer.bytes.get(Integer.BYTES) != ModelProtocol.CHILD_RESULT
                        || batchNumber != getChannel().getBatchNumber()) {
                    throw new IllegalStateException("a frame is not the result of a call of batch "
                            + getChannel().getBatchNumber());
                }
                int failureBytes = buffer.bytes.getInt(headerBytes - Integer.BYTES);
                int remainingBytes = buffer.bytes.getInt(0) - ModelProtocol.CHILD_RESULT_HEADER_BYTES - failureBytes;
                socket.receiveAtLeast(buffer.address, failureBytes, failureBytes);
                sink.beginResult(
                        UTF_8.decode(buffer.bytes.slice(0, failureBytes)).toString(), remainingBytes);
                while (remainingBytes > 0) {
                    int byteCount = socket.receiveAtLeast(buffer.address, 1, Math.min(remainingBytes, RELAY_BYTES));
                    sink.writeBytes(buffer.address, byteCount);
                    remainingBytes -= byteCount;
                }
            }
        } catch (IOException e) {
            // Nothing more arrives, because the worker has closed the connection.
            awaitsResults = false;
            throw e;
        }
        awaitsResults = false;
    }
}
