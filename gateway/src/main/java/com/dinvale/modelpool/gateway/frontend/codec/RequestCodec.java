package com.dinvale.modelpool.gateway.frontend.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The wire format of one inference request and its result. The methods are called in the order of their declaration,
 * on any thread, and throw {@link InvalidInputException} for a request that is wrong. A body starts at index 0.
 */
public abstract class RequestCodec {
    /** Usually enough for the parts of a response that are not tensor contents. */
    private static final int ENVELOPE_BYTES = 512;

    /** Checking the length prefixes of this many {@code BYTES} elements takes about as long as a small body. */
    private static final int MAX_SHARED_ELEMENT_COUNT = 1024;

    /** Parameters of Triton's extensions that change a result, and that the pool does not implement. */
    static final Set<String> UNSUPPORTED_PARAMETERS = Set.of(
            "sequence_id",
            "sequence_start",
            "sequence_end",
            "shared_memory_region",
            "shared_memory_byte_size",
            "shared_memory_offset");

    /** A result has the pool's values for these keys, whatever its program returns. */
    private static final Set<String> POOL_RESULT_KEYS = Set.of(
            "digest",
            RequestTrace.WORKER,
            RequestTrace.ATTEMPTS,
            RequestTrace.GATEWAY_MICROS,
            RequestTrace.QUEUE_MICROS,
            RequestTrace.MODEL_MICROS);

    private static final byte[] ALL_OUTPUTS = {};
    /** Exceeds the names and parameters that may follow the tensors of a batch. */
    private static final int MAX_RECORD_BYTES = 4 << 20;

    /** The allocator pools buffers of this size, and takes much larger ones from new pages. */
    private static final int REPLY_CHUNK_BYTES = 256 << 10;

    /** Longer names of requested outputs wait in direct memory. */
    private static final int MAX_HEAP_NAME_BYTES = 256;

    String modelName = "";
    String modelVersion = "";
    String requestId = "";
    RequestTrace trace = RequestTrace.NONE;

    @Nullable
    ModelSignature signature;

    /** Whether the body has more than a small one's worth of anything but raw contents. */
    boolean needsLongConversion;

    private int classifiedCount;
    private boolean lowPriority;
    private long bytesElementCount;
    private long timeoutNanos = Long.MAX_VALUE;
    /** The index of each requested output, until the inputs are decoded. */
    @Nullable
    Map<String, Integer> requestedOutputs;
    /** The entries from which {@link #requestedOutputs} was made, duplicates included. */
    private int outputEntryCount;

    /** The names of the requested outputs once the inputs are decoded, as in a {@link TensorBatch}. */
    private ByteBuf outputNames = Unpooled.EMPTY_BUFFER;

    /** The parameters for the model, only during {@link #decodeInputs}. */
    private final List<Parameter> parameters = new ArrayList<>(0);

    /** The size, as sent, of the parameters for the model. */
    long parameterBytes;

    /** Why the parameters cannot be passed on. Only a model that reads parameters refuses the request for that. */
    private @Nullable InvalidInputException parameterError;

    /** Takes the model's name and version from the first bytes of a body, if they are there and not known yet. */
    public void peekHead(ByteBuf prefix) {}

    /** Whether {@link #readHead} takes little time for a body of {@code bodyBytes}. */
    public abstract boolean isHeadSmall(int bodyBytes);

    /** Reads what admission needs, and skips the contents of tensors. */
    public abstract void readHead(ByteBuf body);

    /** Whether {@link #decodeInputs} takes little time however large the body is, because it shares the contents. */
    public final boolean sharesAllContents() {
        return !needsLongConversion && bytesElementCount <= MAX_SHARED_ELEMENT_COUNT;
    }

    /** Counts the elements of a {@code BYTES} input, whose length prefixes {@link #decodeInputs} has to visit. */
    final void countBytesElements(long[] shape) {
        long elementCount = 1;
        for (long size : shape) {
            elementCount = Math.min(elementCount * Math.clamp(size, 0, Integer.MAX_VALUE), Integer.MAX_VALUE);
        }
        bytesElementCount += elementCount;
    }

    /** Whether {@link #decodeInputs} needs {@link #setSignature}. */
    public boolean needsSignature() {
        return false;
    }

    /** Whether an output returns as text or as typed contents, which can take several times its size. Valid after {@link #decodeInputs}. */
    public abstract boolean convertsOutputs();

    public final void setSignature(@Nullable ModelSignature signature) {
        this.signature = signature;
    }

    /** Returns the input {@code TensorBatch}, which the caller must release. */
    public final ByteBuf decodeInputs(ByteBuf body, ByteBufAllocator allocator) {
        try (InputBatch batch = new InputBatch(allocator, body.readableBytes())) {
            readInputs(body, batch);
            byte[] names =
                    requestedOutputs == null ? ALL_OUTPUTS : TensorBatch.encodeOutputNames(requestedOutputs.keySet());
            outputNames = names.length <= MAX_HEAP_NAME_BYTES
                    ? Unpooled.wrappedBuffer(names)
                    : allocator.directBuffer(names.length).writeBytes(names);
            return batch.assemble(appendRecords(names));
        } finally {
            parameters.clear();
            discardTensorHeads();
        }
    }

    private byte[] appendRecords(byte[] names) {
        if (parameterBytes == 0 && requestId.isEmpty()) {
            return names;
        }
        byte[] records = encodeParameters();
        byte[] id = ParameterRecords.encodeRequestId(requestId);
        return ByteBuffer.allocate(names.length + records.length + id.length)
                .put(names)
                .put(records)
                .put(id)
                .array();
    }

    private byte[] encodeParameters() {
        try {
            if (parameterError != null) {
                throw parameterError;
            }
            if (!areParametersWithinLimit()) {
                throw ParameterRecords.createSizeError();
            }
            return ParameterRecords.encodeParameters(parameters);
        } catch (InvalidInputException e) {
            if (classifiedCount > 0) {
                throw e;
            }
            return ParameterRecords.encodeRefusal(String.valueOf(e.getMessage()));
        }
    }

    final boolean areParametersWithinLimit() {
        return parameterBytes <= ParameterRecords.MAX_BYTES;
    }

    /** Returns false for a parameter that the pool itself interprets. */
    static boolean isForModel(Parameter.Scope scope, String key) {
        return !(scope == Parameter.Scope.MESSAGE && key.equals("timeout"))
                && !Parameter.ENCODING_KEYS.contains(key)
                && !UNSUPPORTED_PARAMETERS.contains(key);
    }

    /** {@code value} may throw {@link InvalidInputException}. */
    final void addParameter(Parameter.Scope scope, String tensorName, String key, Supplier<Object> value) {
        try {
            if (key.equals(Parameter.REQUEST_ID)) {
                throw new InvalidInputException("parameter '" + key + "' is reserved for the request's 'id'");
            }
            parameters.add(new Parameter(scope, tensorName, key, value.get()));
        } catch (InvalidInputException e) {
            parameterError = e;
            return;
        }
        if (scope == Parameter.Scope.OUTPUT && key.equals(Parameter.CLASSIFICATION)) {
            if (!(parameters.getLast().value() instanceof Long classCount) || classCount < 0) {
                throw new InvalidInputException(
                        "parameter '" + key + "' of output '" + tensorName + "' must be a number of classes");
            }
            classifiedCount += Long.signum(classCount);
        }
    }

    abstract void readInputs(ByteBuf body, InputBatch batch);

    /** Drops the objects that describe inputs and requested outputs, which take far more heap than their encoding. */
    void discardTensorHeads() {
        requestedOutputs = null;
    }

    /** Returns the memory that the request's texts hold between two steps, beside the body. */
    public long getRetainedBytes() {
        return (long) Character.BYTES * (modelName.length() + modelVersion.length() + requestId.length())
                + outputNames.capacity();
    }

    /** Sets the trace that the result reports. */
    public final void setTrace(RequestTrace trace) {
        this.trace = trace;
    }

    /**
     * Returns a buffer, which the caller must release, with {@code prefixBytes} of space and then the body of the response
     * for the output {@code batch}.
     */
    public final ByteBuf encodeReply(String digest, ByteBuf batch, int prefixBytes, ByteBufAllocator allocator) {
        int batchBytes = batch.readableBytes();
        // Raw contents are copied from the parts in which they arrived; only a conversion needs them contiguous.
        ByteBuf source = batch.nioBufferCount() == 1 || !convertsOutputs()
                ? batch.retainedSlice()
                : allocator.directBuffer(batchBytes).writeBytes(batch, batch.readerIndex(), batchBytes);
        ByteBuf reply = Unpooled.EMPTY_BUFFER;
        try {
            List<OutputTensor> outputs = new ArrayList<>(1);
            List<Parameter> modelParameters = readOutputs(source, outputs);
            reply = createReplyBuffer(
                    allocator, Math.min(prefixBytes + batchBytes + ENVELOPE_BYTES, Limits.MAX_REPLY_BYTES));
            writeResult(digest, outputs, modelParameters, reply.writerIndex(prefixBytes));
            return reply.retain();
        } catch (IndexOutOfBoundsException e) {
            throw new TooLargeException(
                    "the encoded result exceeds the limit of " + Limits.MAX_REPLY_BYTES
                            + " bytes; request raw or binary outputs",
                    e);
        } finally {
            source.release();
            reply.release();
        }
    }

    /** A large reply grows by adding chunks, because each copy would double the memory that no budget counts yet. */
    private static ByteBuf createReplyBuffer(ByteBufAllocator allocator, int initialBytes) {
        if (initialBytes <= REPLY_CHUNK_BYTES) {
            return allocator.directBuffer(initialBytes, Limits.MAX_REPLY_BYTES);
        }
        return new CompositeByteBuf(allocator, /* direct= */ true, Integer.MAX_VALUE) {
            @Override
            public CompositeByteBuf capacity(int byteCount) {
                Objects.checkIndex(byteCount, Limits.MAX_REPLY_BYTES + 1);
                while (byteCount - capacity() > REPLY_CHUNK_BYTES) {
                    super.capacity(capacity() + REPLY_CHUNK_BYTES);
                }
                return super.capacity(byteCount);
            }
        }.capacity(initialBytes);
    }

    /** Adds the tensors of {@code batch} to {@code outputs}, and returns its parameters. */
    private static List<Parameter> readOutputs(ByteBuf batch, List<OutputTensor> outputs) {
        ByteBuffer records;
        try {
            for (int count = batch.readIntLE(); count > 0; count--) {
                outputs.add(OutputTensor.readTensor(batch));
            }
            if (!batch.isReadable()) {
                return List.of();
            }
            // What follows the tensors is decoded as a batch without any.
            byte[] rest = new byte[Integer.BYTES + Objects.checkIndex(batch.readableBytes(), MAX_RECORD_BYTES)];
            batch.readBytes(rest, Integer.BYTES, batch.readableBytes());
            records = TensorBatch.decodeBatch(ByteBuffer.wrap(rest)).parameterRecords();
        } catch (InvalidInputException | IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new IllegalStateException("the model's outputs are malformed: " + e.getMessage(), e);
        }
        return ParameterRecords.decodeParameters(records);
    }

    /** Appends the body of the response, with the requested ones of {@code outputs}, to {@code target}. */
    public final void encodeResult(
            String digest, List<Tensor> outputs, List<Parameter> modelParameters, ByteBuf target) {
        writeResult(digest, outputs.stream().map(OutputTensor::wrapTensor).toList(), modelParameters, target);
    }

    private void writeResult(
            String digest, List<OutputTensor> outputs, List<Parameter> modelParameters, ByteBuf target) {
        List<Parameter> resultParameters = modelParameters.isEmpty()
                ? modelParameters
                : modelParameters.stream().filter(RequestCodec::isForCaller).toList();
        if (!outputNames.isReadable()) {
            writeOutputs(digest, outputs, resultParameters, target);
            return;
        }
        Map<String, OutputTensor> outputsByName = new LinkedHashMap<>();
        for (OutputTensor output : outputs) {
            outputsByName.putIfAbsent(output.name(), output);
        }
        List<OutputTensor> selected = new ArrayList<>();
        for (ByteBuf names = outputNames.duplicate(); names.isReadable(); ) {
            String name = names.readString(names.readUnsignedShortLE(), UTF_8);
            OutputTensor output = outputsByName.get(name);
            if (output == null) {
                throw new InvalidInputException(
                        "model '" + modelName + "' has no output '" + name + "'; it has " + outputsByName.keySet());
            }
            selected.add(output);
        }
        if (classifiedCount > 0
                && selected.stream()
                                .filter(output -> output.dataType() == DataType.BYTES)
                                .count()
                        < Math.min(classifiedCount, selected.size())) {
            throw new InvalidInputException(
                    "parameter 'classification' is not supported by the worker's older release");
        }
        writeOutputs(digest, selected, resultParameters, target);
    }

    private static boolean isForCaller(Parameter parameter) {
        return !Parameter.ENCODING_KEYS.contains(parameter.key())
                && !(parameter.scope() == Parameter.Scope.MESSAGE && POOL_RESULT_KEYS.contains(parameter.key()));
    }

    /** Frees what {@link #decodeInputs} has kept for the result. */
    public final void release() {
        outputNames.release();
        outputNames = Unpooled.EMPTY_BUFFER;
        discardTensorHeads();
    }

    abstract void writeOutputs(String digest, List<OutputTensor> outputs, List<Parameter> parameters, ByteBuf target);

    /** Returns the index that the output has in the result. */
    final int addRequestedOutput(String name) {
        if (requestedOutputs == null) {
            requestedOutputs = new LinkedHashMap<>(2);
            outputEntryCount = 0;
        }
        int nextIndex = requestedOutputs.size();
        Limits.checkTensorCount("outputs", outputEntryCount++);
        return Objects.requireNonNullElse(requestedOutputs.putIfAbsent(name, nextIndex), nextIndex);
    }

    /** Throws if ignoring the parameter, whose value is not 0, false or empty, would give a wrong result. */
    static void checkParameter(String key) {
        if (UNSUPPORTED_PARAMETERS.contains(key)) {
            throw new InvalidInputException("parameter '" + key + "' is not supported: the pool has no "
                    + "sequence or shared-memory extension");
        }
    }

    /** Applies the parameter {@code timeout}, in which 0 stands for the model's deadline. */
    final void setTimeoutMicros(long timeoutMicros) {
        if (timeoutMicros < 0) {
            throw createTimeoutError();
        }
        timeoutNanos = timeoutMicros == 0 ? Long.MAX_VALUE : TimeUnit.MICROSECONDS.toNanos(timeoutMicros);
    }

    /** Applies Triton's parameter {@code priority}, in which 0 is the default and 1 the highest. Nothing raises a request. */
    final void setPriority(long priority) {
        lowPriority = Long.compareUnsigned(priority, 1) > 0;
    }

    /** Returns whether the request ranks itself below the model's others. Valid after {@link #readHead}. */
    public final boolean hasLowPriority() {
        return lowPriority;
    }

    static InvalidInputException createTimeoutError() {
        return new InvalidInputException("parameter 'timeout' must be a non-negative integer number of microseconds");
    }

    public final String getRequestId() {
        return requestId;
    }

    public final String getModelName() {
        return modelName;
    }

    public final String getModelVersion() {
        return modelVersion;
    }

    /** Returns {@link Long#MAX_VALUE} if the request has no {@code timeout} parameter. */
    public final long getTimeoutNanos() {
        return timeoutNanos;
    }
}
