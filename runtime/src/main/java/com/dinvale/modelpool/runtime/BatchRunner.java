package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs batches on a loaded model, and withholds results that unverified bytes of its files may have caused. Thread-safe. */
final class BatchRunner {
    private static final int MAX_RUN_COUNT = 3;
    private static final long REPEATED_WARM_UP_LIMIT_NANOS = 250_000_000;

    private final Model model;
    private final @Nullable UnpackedArchive archive;
    private final BatchJoiner joiner;
    private final Classifier classifier;

    BatchRunner(Model model, @Nullable UnpackedArchive archive) throws IOException {
        classifier = archive == null
                ? Classifier.WITHOUT_LABELS
                : Classifier.readLabels(
                        archive.findLabelsParent(), model.getSignature().listOutputNames());
        this.model = model;
        this.archive = archive;
        joiner = new BatchJoiner(model);
    }

    Model getModel() {
        return model;
    }

    /** Gives each of {@code members} its outcome. {@code control} has begun the batch. {@code joins}: they may run as one. */
    void runBatch(List<BatchMember> members, boolean joins, RequestControl control) {
        for (int runCount = 0; runCount < MAX_RUN_COUNT; runCount++) {
            long evictionCount = getEvictionCount();
            runOnce(members, joins, control);
            // A page that was read from the disk during the run may have been evicted again before its check.
            if (getEvictionCount() == evictionCount) {
                return;
            }
        }
        // While a backup reads evicted files, every run is suspect. A transient fault does not repeat its result.
        for (BatchMember member : members) {
            if (member.getError() == null && !member.hasRepeatedOutputs()) {
                member.setError(new OperationFailedException(
                        "the model's files were evicted from memory during each of " + MAX_RUN_COUNT
                                + " runs, whose results differ; raise its memory and the worker's RLIMIT_MEMLOCK"));
            }
        }
    }

    private void runOnce(List<BatchMember> members, boolean joins, RequestControl control) {
        List<BatchMember> valid = new ArrayList<>(members.size());
        for (int index = 0; index < members.size(); index++) {
            if (members.get(index)
                    .decodeRequest(
                            model.getSignature(), model.checksOwnInputs(), classifier, joins && members.size() > 1)) {
                valid.add(members.get(index));
            }
        }
        try {
            model.beginBatch(control);
            if (joins && valid.size() > 1 && model.allowsJoining()) {
                joiner.runBatch(valid, control);
            } else if (!valid.isEmpty()) {
                model.runBatch(valid, control);
            }
        } catch (RuntimeException | LinkageError | OutOfMemoryError e) {
            valid.forEach(member -> member.setError(e));
        } finally {
            model.endBatch(control);
        }
        // A cancelled batch has no result, and its thread may be too starved to hold a lock.
        if (!control.isCancelled()) {
            exitIfArchiveChanged();
        }
    }

    /** Runs the model on the calling thread, whose id is {@code threadId}, and returns the time of one request. */
    long warmUp(int threadId) {
        try (NativeBlock inputs = encodeTensors(model.createWarmUpInputs())) {
            long nanos = runWarmUpRequest(inputs.bytes, threadId);
            // The first run includes class loading and lazy initialization, so only the second shows the service time.
            return nanos < REPEATED_WARM_UP_LIMIT_NANOS
                    ? Math.min(nanos, runWarmUpRequest(inputs.bytes, threadId))
                    : nanos;
        }
    }

    /** Runs a request through the same code as a request thread does, and returns its duration. */
    private long runWarmUpRequest(ByteBuffer inputs, int threadId) {
        BatchMember member = new BatchMember(
                inputs.duplicate(), (outputs, _) -> encodeTensors(outputs).close());
        RequestControl control = new RequestControl(threadId);
        long startNanos = System.nanoTime();
        control.beginRequest(1, 1, model.getSuspension() != ModelProtocol.Suspension.SIGNAL);
        runBatch(List.of(member), false, control);
        Throwable error = member.getError();
        if (error instanceof InvalidInputException || error instanceof OperationFailedException) {
            // A signature does not say which values or sizes are valid, so a sound model may reject these inputs.
            System.err.println("the model rejects its warm-up inputs: " + error.getMessage());
        } else if (error instanceof Error fatal) {
            throw fatal;
        } else if (error != null) {
            throw (RuntimeException) error;
        }
        return System.nanoTime() - startNanos;
    }

    private static NativeBlock encodeTensors(List<Tensor> tensors) {
        NativeBlock batch = new NativeBlock(TensorBatch.getEncodedSize(tensors));
        TensorBatch.encodeTensors(tensors, batch.bytes);
        batch.bytes.flip();
        return batch;
    }

    long getEvictionCount() {
        return archive == null ? 0 : archive.getEvictionCount();
    }

    void exitIfArchiveChanged() {
        String change = archive == null ? null : archive.findChange();
        if (change != null) {
            ReplicaExit.exitProcess(ModelProtocol.ARTIFACT_CHANGED_STATUS, change);
        }
    }
}
