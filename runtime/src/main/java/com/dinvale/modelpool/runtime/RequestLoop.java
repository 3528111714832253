package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.tensor.Tensor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Serves the batches that the worker sends to one thread, and is confined to that thread. */
final class RequestLoop {
    private final ModelChannel channel;
    private final RequestControl control;
    private final RequestMeter meter;
    private final Supplier<BatchRunner> runnerSupplier;
    private final List<BatchMember> members = new ArrayList<>();

    /** {@code runnerSupplier} is called only once a batch has arrived. */
    RequestLoop(
            ModelChannel channel, RequestControl control, RequestMeter meter, Supplier<BatchRunner> runnerSupplier) {
        this.channel = channel;
        this.control = control;
        this.meter = meter;
        this.runnerSupplier = runnerSupplier;
    }

    /** Ends with an {@link IOException} when the worker closes the connection. */
    void serveBatches() throws IOException {
        for (long number = 1; ; number++) {
            serveBatch(number);
        }
    }

    private void serveBatch(long number) throws IOException {
        ByteBuffer body;
        try {
            body = channel.readFrame().body();
        } catch (OutOfMemoryError e) {
            channel.setReply(ModelProtocol.BATCH_TOO_LARGE, new byte[0]);
            channel.sendReply();
            return;
        }
        BatchRunner runner = runnerSupplier.get();
        meter.startBatch(runner.getModel().getSuspension());
        control.beginRequest(
                number, body.getInt(), runner.getModel().getSuspension() != ModelProtocol.Suspension.SIGNAL);
        boolean joins = body.getInt() != 0;
        int memberCount = body.getInt();
        int offset = body.position() + memberCount * Integer.BYTES;
        for (int index = 0; index < memberCount; index++) {
            int inputBytes = body.getInt();
            members.add(new BatchMember(body.slice(offset, inputBytes), new ReplySink(index)));
            offset += inputBytes;
        }
        runner.runBatch(members, joins, control);
        for (int index = 0; index < memberCount; index++) {
            Throwable error = members.get(index).getError();
            if (error != null) {
                channel.setErrorReply(index, error);
            }
        }
        members.clear();
        meter.finishBatch(runner.getModel().getDelegatedShares());
        channel.sendReplies(meter.getCpuNanos(), meter.getBlockedNanos());
    }

    private final class ReplySink implements Model.OutputSink {
        private final int index;

        ReplySink(int index) {
            this.index = index;
        }

        @Override
        public void writeOutputs(List<Tensor> outputs, byte[] parameterRecords) {
            channel.setResultReply(index, outputs, parameterRecords);
        }
    }
}
