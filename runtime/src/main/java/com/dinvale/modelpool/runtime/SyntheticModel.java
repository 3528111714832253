package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** A model with a chosen size, load time and compute time. It answers with the SHA-256 of its header and the input. */
final class SyntheticModel implements Model {
    private static final int MAX_HEADER_BYTES = 1 << 20;
    private static final int REGION_BYTES = 1 << 30;
    private static final int WARM_UP_INPUT_BYTES = 8 << 10;
    private static final Signature SIGNATURE = new Signature(
            "synthetic",
            List.of(new Signature.Entry("input", DataType.BYTES, List.of(1L), true)),
            List.of(new Signature.Entry("output", DataType.BYTES, List.of(1L), true)));

    /** Has hashed the header line. Copying it spares each request the lookup of a provider. */
    private final MessageDigest headerDigest = Digests.createSha256();

    private final SyntheticHeader header;

    /** Keeps the artifact mapped. One {@link MemorySegment} would do, but its first use generates classes for 10 ms. */
    private final List<MappedByteBuffer> regions = new ArrayList<>();

    /** Makes the artifact, and {@code memoryBytes} in all, resident for the life of the process. */
    SyntheticModel(Path artifact, long memoryBytes) throws IOException {
        long sizeBytes;
        try (FileChannel file = FileChannel.open(artifact)) {
            sizeBytes = file.size();
            byte[] headerLine = readFirstLine(mapRegion(file, 0, MAX_HEADER_BYTES));
            headerDigest.update(headerLine);
            header = SyntheticHeader.parseHeader(headerLine);
            for (long offset = 0; offset < sizeBytes; offset += REGION_BYTES) {
                regions.add(mapRegion(file, offset, REGION_BYTES).load());
            }
        }
        if (memoryBytes > sizeBytes) {
            // Allocation writes zeros, which makes every page resident.
            Arena.global().allocate(memoryBytes - sizeBytes);
        }
    }

    private static MappedByteBuffer mapRegion(FileChannel file, long offset, int maxBytes) throws IOException {
        return file.map(FileChannel.MapMode.READ_ONLY, offset, Math.min(maxBytes, file.size() - offset));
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
            control.throwIfCancelled();
        }
    }
}
