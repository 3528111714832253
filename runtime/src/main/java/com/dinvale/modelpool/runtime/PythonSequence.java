package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.tensor.Tensor;
import java.io.IOException;
import java.util.List;

/**
 * Short requests that pass to an interpreter in one frame, and run one after another. All replies but the last go to a pipe
 * on which nothing waits, which saves two context switches for each (journal/python-runtime.md). The interpreter may end
 * the sequence after any request, and does once it has taken longer than expected.
 */
final class PythonSequence implements PythonModel.Exchange, Model.OutputSink {
    /** The interpreter starts no request after 3 ms. The one that then runs must be known, in case the batch is split. */
    private static final int POLL_MILLIS = 4;

    private final PythonModel model;
    private final List<BatchMember> members;
    private final List<PythonInterpreter.Request> requests;
    private final RequestControl control;
    private int runningIndex;

    /** False once a split or a cancellation has given up the running request. */
    private boolean needed = true;

    /** {@code requests} are those of the first of {@code members}, of which the very first has been started. */
    PythonSequence(
            PythonModel model,
            List<BatchMember> members,
            List<PythonInterpreter.Request> requests,
            RequestControl control) {
        this.model = model;
        this.members = members;
        this.requests = requests;
        this.control = control;
    }

    @Override
    public void beginExchange(PythonInterpreter interpreter) throws IOException {
        interpreter.sendSequence(requests);
        for (boolean ended = false; !ended; ) {
            ended = interpreter.waitForFrame(POLL_MILLIS);
            for (PythonInterpreter.Frame reply : interpreter.readEarlyReplies()) {
                try {
                    model.writeOutcome(reply, getRowCount(), this);
                } catch (RuntimeException | OutOfMemoryError e) {
                    setError(e);
                }
                needed = members.get(++runningIndex).tryStart(control);
            }
        }
    }

    @Override
    public long getRowCount() {
        return DeclaredOutputs.countRows(requests.get(runningIndex).inputs());
    }

    @Override
    public boolean isNeeded() {
        return needed;
    }

    @Override
    public void writeOutputs(List<Tensor> outputs, byte[] parameterRecords) {
        if (needed) {
            members.get(runningIndex).writeOutputs(outputs, parameterRecords);
        }
    }

    void setError(Throwable error) {
        members.get(runningIndex).setError(error);
    }

    /** Returns how many members have their outcome, once the exchange has ended. */
    int countFinished() {
        return runningIndex + 1;
    }
}
