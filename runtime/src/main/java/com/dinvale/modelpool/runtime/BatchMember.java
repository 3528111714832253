package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** One request of a batch. Its outcome is that of the last call of {@link #writeOutputs} or {@link #setError}. */
final class BatchMember implements Model.OutputSink {
    private final ByteBuffer input;
    private final Model.OutputSink sink;
    private final BooleanSupplier startPermit;
    private final long stopNanos;
    private @Nullable ByteBuffer requestParameters;

    /** Null if each use decodes it again. */
    private @Nullable TensorBatch request;

    private @Nullable Throwable error;
    private Classifier classifier = Classifier.WITHOUT_LABELS;

    /** Null during the first run. */
    private @Nullable List<Long> checksums;

    BatchMember(ByteBuffer input, Model.OutputSink sink) {
        this(input, sink, () -> true, 0);
    }

    /** {@code startPermit} is asked before each run alone, and refuses it if the batch has given this request up. */
    BatchMember(ByteBuffer input, Model.OutputSink sink, BooleanSupplier startPermit, long stopNanos) {
        this.stopNanos = stopNanos;
        this.startPermit = startPermit;
        this.input = input;
        this.sink = sink;
    }

    /**
     * Precedes each run. Returns false, and sets the error, if the inputs do not match {@code signature}.
     *
     * @param joins whether this is one of a batch that may be joined, whose tensors together may not fit the heap
     */
    boolean decodeRequest(Signature signature, boolean acceptsAny, Classifier modelClassifier, boolean joins) {
        classifier = modelClassifier;
        if (requestParameters != null && checksums == null) {
            checksums = new ArrayList<>();
        }
        try {
            TensorBatch decoded = signature.decodeRequest(input, acceptsAny);
            requestParameters = decoded.parameterRecords();
            request = joins ? null : decoded;
        } catch (RuntimeException | OutOfMemoryError e) {
            setError(e);
        }
        return error == null;
    }

    TensorBatch getRequest() {
        return request == null ? TensorBatch.decodeBatch(input) : request;
    }

    /** Runs this request by itself. Whatever the model throws becomes its error. */
    void runAlone(Model model, RequestControl control) {
        runAlone(model, control, this);
    }

    /** {@code observer} must pass the outputs on to this member. */
    void runAlone(Model model, RequestControl control, Model.OutputSink observer) {
        try {
            if (tryStart(control)) {
                model.runInference(getRequest(), control, observer);
            }
        } catch (RuntimeException | LinkageError | OutOfMemoryError e) {
            setError(e);
        }
    }

    /** Makes this the batch's running request. Returns false, and sets the error, if its outcome is no longer needed. */
    boolean tryStart(RequestControl control) {
        boolean cancelled = control.isCancelled();
        if (!cancelled && startPermit.getAsBoolean()) {
            return true;
        }
        error = new CancellationException(cancelled ? "the request was cancelled" : "the batch was split");
        return false;
    }

    /** Returns when the worker stops this request of a Python model, on the monotonic clock. */
    long getStopNanos() {
        return stopNanos;
    }

    /** Throws nothing: outputs that cannot be sent fail only this request. */
    @Override
    public void writeOutputs(List<Tensor> outputs, byte[] parameterRecords) {
        try {
            if (checksums != null) {
                checksums.add(computeChecksum(outputs));
            }
            ByteBuffer requested = Objects.requireNonNull(requestParameters);
            if (requested.hasRemaining()) {
                try (Arena arena = Arena.ofConfined()) {
                    sink.writeOutputs(classifier.classifyOutputs(outputs, requested, arena), parameterRecords);
                }
            } else {
                sink.writeOutputs(outputs, parameterRecords);
            }
            error = null;
        } catch (RuntimeException | OutOfMemoryError e) {
            error = e;
        }
    }

    /** {@code next} is unchecked. A message may quote the inputs, so it is shortened before the heap has one for each member. */
    void setError(Throwable next) {
        String message = String.valueOf(next.getMessage());
        String shortened = ErrorMessages.abbreviateMessage(message, ModelChannel.MAX_TEXT_LENGTH);
        error = switch (next) {
            case OutputsTooLargeException _, DependencyFailedException _ -> next;
            case InvalidInputException _
            when shortened.length() < message.length() -> new InvalidInputException(shortened);
            case OperationFailedException _
            when shortened.length() < message.length() -> new OperationFailedException(shortened);
            default -> next;
        };
    }

    @Nullable
    Throwable getError() {
        return error;
    }

    /** Returns whether two of the runs after the first have had the outputs of the last. */
    boolean hasRepeatedOutputs() {
        return checksums != null && Collections.frequency(checksums, checksums.getLast()) > 1;
    }

    private static long computeChecksum(List<Tensor> tensors) {
        CRC32 checksum = new CRC32();
        for (Tensor tensor : tensors) {
            checksum.update((tensor.getName() + Arrays.toString(tensor.getShape())).getBytes(UTF_8));
            checksum.update(tensor.getData());
        }
        return checksum.getValue();
    }
}
