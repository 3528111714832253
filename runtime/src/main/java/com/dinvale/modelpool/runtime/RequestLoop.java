package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.tensor.Tensor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;

/** Serves the batches that the worker sends to one thread, and is confined to that thread except for a split. */
final class RequestLoop {
    /** Where the body of a {@link ModelProtocol#REQUEST} has the sizes of its requests. */
    private static final int SIZES_OFFSET = 4 * Integer.BYTES;

    private final ModelChannel channel;
    private final RequestControl control;
    private final RequestMeter meter;
    private final IntFunction<BatchRunner> runners;
    private final SharedModels sharedModels;
    private final List<BatchMember> members = new ArrayList<>();

    /** The request of the batch that has started last, or -1. This and the next two are guarded by the control's lock. */
    private int runningIndex = -1;

    /** Whether the batch has given up all other requests. */
    private boolean split;

    private long startEvictionCount;
    private boolean joins;
    private int modelId;

    /** {@code runners} takes a model's id, and is called only once a batch has arrived. */
    RequestLoop(
            ModelChannel channel,
            RequestControl control,
            RequestMeter meter,
            IntFunction<BatchRunner> runners,
            SharedModels sharedModels) {
        this.channel = channel;
        this.control = control;
        this.meter = meter;
        this.runners = runners;
        this.sharedModels = sharedModels;
        control.setSplitHandler(this::splitBatch);
    }

    /** Ends with an {@link IOException} when the worker closes the connection. */
    void serveBatches() throws IOException {
        while (true) {
            serveFrame();
        }
    }

    private void serveFrame() throws IOException {
        ModelChannel.Frame frame;
        try {
            frame = channel.readFrame();
        } catch (OutOfMemoryError e) {
            channel.setReply(ModelProtocol.BATCH_TOO_LARGE, new byte[0]);
            channel.sendReply();
            return;
        }
        if (frame.kind() == ModelProtocol.REQUEST) {
            serveBatch(channel.getBatchNumber(), frame.body());
        } else {
            sharedModels.serveFrame(channel, frame, control.getThreadId());
        }
    }

    private void serveBatch(long number, ByteBuffer body) throws IOException {
        modelId = body.getInt(0);
        BatchRunner runner = runners.apply(modelId);
        ModelProtocol.Suspension suspension = runner.getModel().getSuspension();
        meter.startBatch(suspension);
        control.beginRequest(number, body.getInt(Integer.BYTES), suspension != ModelProtocol.Suspension.SIGNAL);
        joins = body.getInt(2 * Integer.BYTES) != 0;
        int memberCount = body.getInt(3 * Integer.BYTES);
        int offset = SIZES_OFFSET + memberCount * Integer.BYTES;
        int trailerOffset = offset;
        for (int index = 0; index < memberCount; index++) {
            trailerOffset += body.getInt(SIZES_OFFSET + index * Integer.BYTES);
        }
        BatchContext context = control.getContext();
        context.beginBatch(channel, body.slice(trailerOffset, body.limit() - trailerOffset), memberCount);
        for (int index = 0; index < memberCount; index++) {
            int inputBytes = body.getInt(SIZES_OFFSET + index * Integer.BYTES);
            Position position = new Position(index);
            members.add(
                    new BatchMember(body.slice(offset, inputBytes), position, position, context.getStopNanos(index)));
            offset += inputBytes;
        }
        startEvictionCount = runner.getEvictionCount();
        runner.runBatch(members, joins, control);
        int keptIndex;
        synchronized (control) {
            keptIndex = split ? runningIndex : -1;
            runningIndex = -1;
            split = false;
        }
        for (int index = 0; index < memberCount; index++) {
            Throwable error = members.get(index).getError();
            if (error != null) {
                channel.setErrorReply(index, error);
            }
        }
        if (keptIndex >= 0) {
            channel.retainReply(keptIndex);
        }
        members.clear();
        meter.finishBatch(runner.getModel().getDelegatedShares());
        channel.sendReplies(meter.getCpuNanos(), meter.getBlockedNanos());
    }

    /** Keeps a slow request from holding up the others of its sequence. Any thread may call this, with the control's lock. */
    private void splitBatch() {
        if (runningIndex < 0 || split) {
            return;
        }
        split = true;
        BatchRunner runner = runners.apply(modelId);
        runner.exitIfArchiveChanged();
        // The frame of an error does not exist yet, and a result that an eviction makes suspect must be computed again.
        int finishedCount = 0;
        while (finishedCount < runningIndex
                && members.get(finishedCount).getError() == null
                && runner.getEvictionCount() == startEvictionCount) {
            finishedCount++;
        }
        try {
            channel.sendSplit(finishedCount, runningIndex);
        } catch (IOException expected) {
            // The worker has closed the connection.
        }
    }

    /** Connects the request at one index of the batch to this loop. */
    private final class Position implements Model.OutputSink, BooleanSupplier {
        private final int index;

        Position(int index) {
            this.index = index;
        }

        /** Returns whether the request may start. */
        @Override
        public boolean getAsBoolean() {
            synchronized (control) {
                if (!split) {
                    runningIndex = index;
                    if (!joins && members.size() > 1 && channel.holdsLargeReply()) {
                        // Each request must have the memory that it would have alone.
                        splitBatch();
                        channel.freeLargeReplies();
                    }
                }
                control.getContext().setRunningIndex(index);
                return runningIndex == index;
            }
        }

        @Override
        public void writeOutputs(List<Tensor> outputs, byte[] parameterRecords) {
            channel.setResultReply(index, outputs, parameterRecords);
        }
    }
}
