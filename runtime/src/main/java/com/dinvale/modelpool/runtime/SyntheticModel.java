package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;

/** A model with a chosen size, load time and compute time. It answers with the SHA-256 of its header and the input. */
final class SyntheticModel implements Model {
    private static final int MAX_HEADER_BYTES = 1 << 20;
    /** A smaller artifact is copied, because a process may have only 65,530 mappings. */
    private static final int MIN_MAPPED_BYTES = 4 << 20;

    private static final int WARM_UP_INPUT_BYTES = 8 << 10;
    private static final Signature SIGNATURE = new Signature(
            "synthetic",
            List.of(new Signature.Entry("input", DataType.BYTES, List.of(1L), true)),
            List.of(new Signature.Entry("output", DataType.BYTES, List.of(1L), true)));

    /** Has hashed the header line. Copying it spares each request the lookup of a provider. */
    private final MessageDigest headerDigest = Digests.createSha256();

    private final SyntheticHeader header;

    private final Arena arena = Arena.ofShared();

    /** Makes the artifact, and {@code memoryBytes} in all, resident until the model is unloaded. */
    SyntheticModel(Path artifact, long memoryBytes) throws IOException {
        try (FileChannel file = FileChannel.open(artifact)) {
            MemorySegment contents = loadContents(file);
            byte[] headerLine = readFirstLine(contents.asSlice(0, Math.min(MAX_HEADER_BYTES, contents.byteSize()))
                    .asByteBuffer());
            headerDigest.update(headerLine);
            header = SyntheticHeader.parseHeader(headerLine);
            if (memoryBytes > contents.byteSize()) {
                // Allocation writes zeros, which makes every page resident.
                arena.allocate(memoryBytes - contents.byteSize());
            }
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            arena.close();
            throw e;
        }
    }

    private MemorySegment loadContents(FileChannel file) throws IOException {
        if (file.size() >= MIN_MAPPED_BYTES) {
            MemorySegment mapping = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
            mapping.load();
            return mapping;
        }
        MemorySegment copy = arena.allocate(file.size());
        for (ByteBuffer target = copy.asByteBuffer(); target.hasRemaining(); ) {
            if (file.read(target) < 0) {
                throw new EOFException("the artifact has fewer than " + copy.byteSize() + " bytes");
            }
        }
        return copy;
    }

    @Override
    public void unloadModel() {
        arena.close();
    }

    private static byte[] readFirstLine(ByteBuffer start) {
        for (int offset = 0; offset < start.limit(); offset++) {
            if (start.get(offset) == '\n') {
                byte[] line = new byte[offset];
                start.get(line);
                return line;
            }
        }
        throw new InvalidInputException("a synthetic artifact starts with a line of JSON, but its first "
                + start.limit() + " bytes have no newline");
    }

    @Override
    public Signature getSignature() {
        return SIGNATURE;
    }

    @Override
    public long getMinLoadNanos() {
        return header.loadNanos();
    }

    @Override
    public List<Tensor> createWarmUpInputs() {
        return List.of(Tensor.createBytes("input", new byte[WARM_UP_INPUT_BYTES]));
    }

    @Override
    public ModelProtocol.Suspension getSuspension() {
        return header.burn() ? ModelProtocol.Suspension.SIGNAL : ModelProtocol.Suspension.TIMER;
    }

    /** Hashing the input is part of the compute time. */
    @Override
    public void runInference(TensorBatch request, RequestControl control, OutputSink sink) {
        long endNanos = control.getCostNanos() + header.computeNanos();
        sink.writeOutputs(computeOutputs(request.tensors()), ParameterRecords.NONE);
        if (!header.burn()) {
            control.waitForTimer(endNanos);
            return;
        }
        // Reading the CPU clock is a system call, so the spin itself uses the monotonic clock.
        for (long remainingNanos = endNanos - control.getCostNanos();
                remainingNanos > 0;
                remainingNanos = endNanos - control.getCostNanos()) {
            spinUntil(System.nanoTime() + remainingNanos, control);
        }
    }

    private List<Tensor> computeOutputs(List<Tensor> inputs) {
        MessageDigest sha256;
        try {
            sha256 = (MessageDigest) headerDigest.clone();
        } catch (CloneNotSupportedException e) {
            throw new AssertionError("the JDK's SHA-256 is cloneable", e);
        }
        sha256.update(inputs.getFirst().getData().position(Integer.BYTES));
        return List.of(Tensor.createBytes(
                "output", HexFormat.of().formatHex(sha256.digest()).getBytes(US_ASCII)));
    }

    private static void spinUntil(long endNanos, RequestControl control) {
        while (System.nanoTime() - endNanos < 0) {
            control.waitWhileSuspended();
            control.throwIfCancelled();
        }
    }
}
