package com.dinvale.modelpool.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.core.slots.ReplicaExecutor;
import com.dinvale.modelpool.core.slots.ReplicaExecutor.ModelCall;
import com.dinvale.modelpool.core.slots.RequestOutcome;
import com.dinvale.modelpool.runtime.ModelProtocol;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The calls to other models that one request makes at once, from its process's frames to those of their results. */
final class ModelCalls {
    private static final int MAX_FAILURE_LENGTH = 1000;

    private List<ModelCall<ByteBuf>> calls = new ArrayList<>();
    private List<RequestOutcome<ByteBuf>> outcomes = List.of();
    private boolean closed;

    /** Returns what follows the inputs of a {@link ModelProtocol#REQUEST} for Python. */
    static ByteBuf encodeContext(ReplicaExecutor.Completion<ByteBuf> completion, int requestCount) {
        byte[] tenant = completion.getDispatch(0).getTenant().getBytes(UTF_8);
        ByteBuffer context = ByteBuffer.allocate(requestCount * Long.BYTES + tenant.length);
        for (int index = 0; index < requestCount; index++) {
            context.putLong(completion.getDispatch(index).getStopNanos());
        }
        return Unpooled.wrappedBuffer(context.put(tenant).array());
    }

    /** {@code body} is that of a {@link ModelProtocol#CHILD_CALL}. */
    void addCall(ByteBuf body) {
        String[] names = body.readString(body.readInt(), UTF_8).split("\0", 2);
        calls.add(new ModelCall<>(names[0], names[1], body.retainedSlice()));
    }

    void startCalls(ReplicaExecutor.Completion<ByteBuf> completion, int maxBatchCount) {
        List<ModelCall<ByteBuf>> started = calls;
        calls = List.of();
        completion.callModels(started, maxBatchCount, finished -> {
            outcomes = finished;
            if (closed) {
                close();
            }
        });
    }

    /** Sends the results. Calls that were not started fail, because their request has been cancelled. */
    void sendResults(ModelConnection connection) {
        calls.forEach(_ -> sendResult(connection, "DEADLINE: the request has ended", Unpooled.EMPTY_BUFFER));
        for (RequestOutcome<ByteBuf> outcome : outcomes) {
            sendResult(
                    connection,
                    outcome.errorMessage(),
                    Objects.requireNonNullElse(outcome.output(), Unpooled.EMPTY_BUFFER));
        }
        outcomes = List.of();
        close();
    }

    private static void sendResult(ModelConnection connection, String failure, ByteBuf outputs) {
        byte[] text = failure.substring(0, Math.min(failure.length(), MAX_FAILURE_LENGTH))
                .getBytes(UTF_8);
        connection.writeFrame(
                ModelProtocol.CHILD_RESULT,
                ByteBuffer.allocate(ModelProtocol.CHILD_RESULT_HEADER_BYTES + text.length)
                        .putLong(connection.getBatchNumber())
                        .putInt(text.length)
                        .put(text)
                        .array(),
                outputs);
    }

    /** Releases what it holds, also later outcomes. */
    void close() {
        closed = true;
        calls.forEach(call -> call.inputs().release());
        calls = List.of();
        for (RequestOutcome<ByteBuf> outcome : outcomes) {
            Objects.requireNonNullElse(outcome.output(), Unpooled.EMPTY_BUFFER).release();
        }
        outcomes = List.of();
    }
}
