package com.dinvale.modelpool.gateway.frontend.codec;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.api.proto.inference.InferParameter;
import com.dinvale.modelpool.api.proto.inference.InferTensorContents;
import com.dinvale.modelpool.api.proto.inference.ModelInferRequest;
import com.dinvale.modelpool.api.proto.inference.ModelInferRequest.InferInputTensor;
import com.dinvale.modelpool.api.proto.inference.ModelInferRequest.InferRequestedOutputTensor;
import com.dinvale.modelpool.api.proto.inference.ModelInferResponse;
import com.dinvale.modelpool.api.proto.inference.ModelInferResponse.InferOutputTensor;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.GrpcParameters;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.Parameter.Scope;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code ModelInferRequest} and {@code ModelInferResponse}. A result is typed or raw as its request was. */
public final class GrpcCodec extends RequestCodec {
    /** Bounds the time of {@link #readHead}. */
    private static final int MAX_FIELD_COUNT = 4 * Limits.MAX_TENSOR_COUNT;

    private static final int MAX_TIMEOUT_ENTRY_BYTES = 64;
    /** The tag and the length of a text of up to 127 bytes. */
    private static final int TEXT_HEADER_BYTES = 2;

    private static final int MAP_KEY = 1;
    private static final int MAP_VALUE = 2;

    private boolean raw;

    /** Every protobuf library writes the name first and the version, if there is one, second. */
    @Override
    public void peekHead(ByteBuf prefix) {
        int nameBytes = measureText(prefix, 0, ModelInferRequest.MODEL_NAME_FIELD_NUMBER);
        if (nameBytes > 0) {
            modelName = prefix.toString(TEXT_HEADER_BYTES, nameBytes, UTF_8);
            int versionIndex = TEXT_HEADER_BYTES + nameBytes;
            int versionBytes = measureText(prefix, versionIndex, ModelInferRequest.MODEL_VERSION_FIELD_NUMBER);
            modelVersion =
                    versionBytes > 0 ? prefix.toString(versionIndex + TEXT_HEADER_BYTES, versionBytes, UTF_8) : "";
        }
    }

    /** Returns the length of the text at {@code index}; not positive if that is another field, long or incomplete. */
    private static int measureText(ByteBuf prefix, int index, int fieldNumber) {
        int availableBytes = prefix.writerIndex() - index - TEXT_HEADER_BYTES;
        if (availableBytes < 0 || prefix.getByte(index) != (fieldNumber << 3 | WIRETYPE_LENGTH_DELIMITED)) {
            return 0;
        }
        int lengthByte = prefix.getByte(index + 1);
        return lengthByte <= availableBytes ? lengthByte : 0;
    }

    @Override
    public boolean convertsOutputs() {
        return !raw;
    }

    @Override
    public boolean isHeadSmall(int bodyBytes) {
        return true;
    }

    @Override
    public void readHead(ByteBuf body) {
        ProtoReader request = new ProtoReader(body, 0, body.writerIndex());
        long convertedBytes = 0;
        // Only the last value of a repeated field is decoded, because this runs on an event loop.
        ProtoReader name = new ProtoReader(body, 0, 0);
        ProtoReader version = name;
        for (int fieldCount = 1; request.readField(); fieldCount++) {
            if (fieldCount > MAX_FIELD_COUNT) {
                throw new TooLargeException("the request has more than " + MAX_FIELD_COUNT + " fields");
            }
            if (request.getFieldNumber() != ModelInferRequest.RAW_INPUT_CONTENTS_FIELD_NUMBER) {
                convertedBytes += request.getValueLength();
            }
            needsLongConversion = convertedBytes > Limits.INLINE_BYTES;
            switch (request.getFieldNumber()) {
                case ModelInferRequest.MODEL_NAME_FIELD_NUMBER -> name = request.getMessage();
                case ModelInferRequest.MODEL_VERSION_FIELD_NUMBER -> version = request.getMessage();
                case ModelInferRequest.PARAMETERS_FIELD_NUMBER -> {
                    if (request.getValueLength() <= MAX_TIMEOUT_ENTRY_BYTES) {
                        readSchedulingParameter(new MapEntry(request.getMessage()));
                    }
                }
                case ModelInferRequest.INPUTS_FIELD_NUMBER -> {
                    if (!needsLongConversion && body.writerIndex() > Limits.INLINE_BYTES) {
                        Input input = new Input(request.getMessage());
                        if (input.dataTypeName.equals(DataType.BYTES.name())) {
                            countBytesElements(input.shape);
                        }
                    }
                }
                default -> {}
            }
        }
        modelName = name.readText("model_name");
        modelVersion = version.readText("model_version");
    }

    /** An entry of a map of parameters. */
    private static final class MapEntry {
        String key = "";

        @Nullable
        ProtoReader value;

        int valueIndex;
        int valueBytes;

        MapEntry(ProtoReader entry) {
            while (entry.readField()) {
                if (entry.getFieldNumber() == MAP_KEY) {
                    key = entry.getText("parameters");
                } else if (entry.getFieldNumber() == MAP_VALUE) {
                    value = entry.getMessage();
                    valueIndex = entry.getValueIndex();
                    valueBytes = entry.getValueLength();
                }
            }
        }

        Object decodeValue(ByteBuf body) {
            try {
                return GrpcParameters.decodeValue(
                        key, InferParameter.parseFrom(body.nioBuffer(valueIndex, valueBytes)));
            } catch (InvalidProtocolBufferException e) {
                throw new InvalidInputException("parameter '" + key + "' is malformed: " + e.getMessage(), e);
            }
        }

        void checkSupported() {
            while (value != null && value.readField()) {
                if (value.getWireType() == WIRETYPE_VARINT ? value.getVarint() != 0 : value.getValueLength() > 0) {
                    checkParameter(key);
                }
            }
        }
    }

    /** An {@code InferInputTensor}. */
    private static final class Input {
        String name = "";
        String dataTypeName = "";
        long[] shape = {};

        @Nullable
        ProtoReader contents;

        Input(ProtoReader input) {
            while (input.readField()) {
                switch (input.getFieldNumber()) {
                    case InferInputTensor.NAME_FIELD_NUMBER -> name = input.getText("inputs.name");
                    case InferInputTensor.DATATYPE_FIELD_NUMBER -> dataTypeName = input.getText("inputs.datatype");
                    case InferInputTensor.SHAPE_FIELD_NUMBER -> {
                        for (ProtoReader sizes = input.getVarints();
                                sizes.hasRemaining() && shape.length <= Tensor.MAX_RANK; ) {
                            shape = Arrays.copyOf(shape, shape.length + 1);
                            shape[shape.length - 1] = sizes.readVarint();
                        }
                    }
                    case InferInputTensor.CONTENTS_FIELD_NUMBER -> contents = input.getMessage();
                    default -> {}
                }
            }
        }
    }

    private void readSchedulingParameter(MapEntry parameter) {
        ProtoReader value = parameter.value;
        if (parameter.key.equals("priority")
                && value != null
                && value.readField()
                && value.getWireType() == WIRETYPE_VARINT) {
            setPriority(value.getVarint());
        }
        while (parameter.key.equals("timeout") && value != null && value.readField()) {
            switch (value.getFieldNumber()) {
                case InferParameter.INT64_PARAM_FIELD_NUMBER -> setTimeoutMicros(value.getVarint());
                case InferParameter.UINT64_PARAM_FIELD_NUMBER -> setTimeoutMicros(Math.max(0, value.getVarint()));
                default -> throw createTimeoutError();
            }
        }
    }

    @Override
    void readInputs(ByteBuf body, InputBatch batch) {
        List<ProtoReader> inputs = new ArrayList<>(1);
        int rawCount = 0;
        for (ProtoReader request = new ProtoReader(body, 0, body.writerIndex()); request.readField(); ) {
            switch (request.getFieldNumber()) {
                case ModelInferRequest.ID_FIELD_NUMBER -> requestId = request.getText("id");
                case ModelInferRequest.PARAMETERS_FIELD_NUMBER -> readParameter(body, request, Scope.MESSAGE, "");
                case ModelInferRequest.INPUTS_FIELD_NUMBER -> {
                    Limits.checkTensorCount("inputs", inputs.size());
                    inputs.add(request.getMessage());
                }
                case ModelInferRequest.OUTPUTS_FIELD_NUMBER -> readRequestedOutput(body, request);
                case ModelInferRequest.RAW_INPUT_CONTENTS_FIELD_NUMBER -> rawCount++;
                default -> {}
            }
        }
        raw = rawCount > 0 || inputs.isEmpty();
        if (raw && rawCount != inputs.size()) {
            throw new InvalidInputException(
                    "'raw_input_contents' has " + rawCount + " entries, but 'inputs' has " + inputs.size());
        }
        ProtoReader rawContents = new ProtoReader(body, 0, body.writerIndex());
        for (ProtoReader input : inputs) {
            Input head = new Input(input.duplicate());
            readParameters(body, input, InferInputTensor.PARAMETERS_FIELD_NUMBER, Scope.INPUT, head.name);
            readInput(body, head, rawContents, batch);
        }
    }

    private void readRequestedOutput(ByteBuf body, ProtoReader field) {
        String name = "";
        for (ProtoReader output = field.getMessage(); output.readField(); ) {
            if (output.getFieldNumber() == InferRequestedOutputTensor.NAME_FIELD_NUMBER) {
                name = output.getText("outputs.name");
            }
        }
        readParameters(
                body, field.getMessage(), InferRequestedOutputTensor.PARAMETERS_FIELD_NUMBER, Scope.OUTPUT, name);
        addRequestedOutput(name);
    }

    /** This is a second pass over {@code tensor}, because its name may follow its parameters. */
    private void readParameters(ByteBuf body, ProtoReader tensor, int fieldNumber, Scope scope, String tensorName) {
        while (tensor.readField()) {
            if (tensor.getFieldNumber() == fieldNumber) {
                readParameter(body, tensor, scope, tensorName);
            }
        }
    }

    private void readParameter(ByteBuf body, ProtoReader field, Scope scope, String tensorName) {
        MapEntry entry = new MapEntry(field.getMessage());
        entry.checkSupported();
        if (isForModel(scope, entry.key)) {
            // The field's header counts, so that the number of empty entries is bounded too.
            parameterBytes += TEXT_HEADER_BYTES + field.getValueLength();
            if (areParametersWithinLimit()) {
                addParameter(scope, tensorName, entry.key, () -> entry.decodeValue(body));
            }
        }
    }

    private void readInput(ByteBuf body, Input input, ProtoReader rawContents, InputBatch batch) {
        String name = input.name;
        long[] shape = input.shape;
        ProtoReader contents = input.contents;
        DataType dataType = DataType.parseName(input.dataTypeName);
        if (!raw) {
            int startIndex = batch.getConversionWriter().getIndex();
            while (contents != null && contents.readField()) {
                convertContents(body, name, dataType, contents, batch);
            }
            batch.addConverted(name, dataType, shape, startIndex);
            return;
        }
        if (contents != null && contents.hasRemaining()) {
            throw new InvalidInputException("input '" + name + "' has both 'contents' and 'raw_input_contents'");
        }
        do {
            rawContents.readField();
        } while (rawContents.getFieldNumber() != ModelInferRequest.RAW_INPUT_CONTENTS_FIELD_NUMBER);
        rawContents.checkWireType(WIRETYPE_LENGTH_DELIMITED);
        batch.addRaw(name, dataType, shape, body, rawContents.getValueIndex(), rawContents.getValueLength());
    }

    private static void convertContents(
            ByteBuf body, String name, DataType dataType, ProtoReader field, InputBatch batch) {
        if (field.getFieldNumber() != getContentsField(dataType)) {
            throw new InvalidInputException("input '" + name + "' of datatype " + dataType + " needs "
                    + (getContentsField(dataType) == 0
                            ? "'raw_input_contents'"
                            : "'"
                                    + InferTensorContents.getDescriptor()
                                            .findFieldByNumber(getContentsField(dataType))
                                            .getName()
                                    + "'"));
        }
        StagedWriter target = batch.getConversionWriter();
        InputBatch.checkSize(target.getIndex());
        switch (dataType) {
            case BYTES -> {
                int length = field.checkWireType(WIRETYPE_LENGTH_DELIMITED).getValueLength();
                target.writeLittleEndian(length, Integer.BYTES);
                target.writeBytes(body, field.getValueIndex(), length);
            }
            case FP32, FP64 -> {
                if (field.getWireType() != WIRETYPE_LENGTH_DELIMITED) {
                    field.checkWireType(dataType == DataType.FP32 ? WIRETYPE_FIXED32 : WIRETYPE_FIXED64);
                }
                target.writeBytes(body, field.getValueIndex(), field.getValueLength());
            }
            default -> {
                for (ProtoReader values = field.getVarints(); values.hasRemaining(); ) {
                    Elements.writeInteger(name, dataType, values.readVarint(), target);
                    InputBatch.checkSize(target.getIndex());
                }
            }
        }
    }

    /** Returns the field of {@code InferTensorContents} that holds {@code dataType}, or 0 if there is none. */
    private static int getContentsField(DataType dataType) {
        return switch (dataType) {
            case BOOL -> InferTensorContents.BOOL_CONTENTS_FIELD_NUMBER;
            case INT8, INT16, INT32 -> InferTensorContents.INT_CONTENTS_FIELD_NUMBER;
            case INT64 -> InferTensorContents.INT64_CONTENTS_FIELD_NUMBER;
            case UINT8, UINT16, UINT32 -> InferTensorContents.UINT_CONTENTS_FIELD_NUMBER;
            case UINT64 -> InferTensorContents.UINT64_CONTENTS_FIELD_NUMBER;
            case FP32 -> InferTensorContents.FP32_CONTENTS_FIELD_NUMBER;
            case FP64 -> InferTensorContents.FP64_CONTENTS_FIELD_NUMBER;
            case BYTES -> InferTensorContents.BYTES_CONTENTS_FIELD_NUMBER;
            case FP16, BF16 -> 0;
        };
    }

    @Override
    void writeOutputs(String digest, List<OutputTensor> outputs, List<Parameter> parameters, ByteBuf target) {
        ProtoWriter writer = new ProtoWriter(target);
        writer.writeText(ModelInferResponse.MODEL_NAME_FIELD_NUMBER, modelName);
        writer.writeText(ModelInferResponse.MODEL_VERSION_FIELD_NUMBER, digest);
        writer.writeText(ModelInferResponse.ID_FIELD_NUMBER, requestId);
        writeParameter(writer, "digest", digest);
        writeParameter(writer, RequestTrace.WORKER, trace.worker());
        writeParameter(writer, RequestTrace.ATTEMPTS, trace.attemptCount());
        writeParameter(writer, RequestTrace.GATEWAY_MICROS, trace.gatewayMicros());
        writeParameter(writer, RequestTrace.QUEUE_MICROS, trace.queueMicros());
        writeParameter(writer, RequestTrace.MODEL_MICROS, trace.modelMicros());
        writeValues(writer, ModelInferResponse.PARAMETERS_FIELD_NUMBER, parameters, Scope.MESSAGE, "");
        boolean typed = !raw && outputs.stream().allMatch(output -> getContentsField(output.dataType()) != 0);
        for (int index = 0; index < outputs.size(); index++) {
            OutputTensor output = outputs.get(index);
            int outputIndex = writer.startField(ModelInferResponse.OUTPUTS_FIELD_NUMBER);
            writer.writeText(InferOutputTensor.NAME_FIELD_NUMBER, output.name());
            writer.writeAsciiField(
                    InferOutputTensor.DATATYPE_FIELD_NUMBER, output.dataType().name());
            for (long dimension : output.shape()) {
                writer.writeVarintField(InferOutputTensor.SHAPE_FIELD_NUMBER, dimension);
            }
            writeValues(writer, InferOutputTensor.PARAMETERS_FIELD_NUMBER, parameters, Scope.OUTPUT, output.name());
            if (typed) {
                int contentsIndex = writer.startField(InferOutputTensor.CONTENTS_FIELD_NUMBER);
                writeContents(writer, output.dataType(), output.getData());
                writer.endField(contentsIndex);
            }
            writer.endField(outputIndex);
        }
        for (int index = 0; !typed && index < outputs.size(); index++) {
            writer.writeFieldHeader(
                    ModelInferResponse.RAW_OUTPUT_CONTENTS_FIELD_NUMBER,
                    outputs.get(index).byteCount());
            outputs.get(index).writeContents(writer);
        }
        writer.flush();
    }

    private static void writeValues(
            ProtoWriter writer, int fieldNumber, List<Parameter> parameters, Scope scope, String tensorName) {
        if (parameters.isEmpty()) {
            return;
        }
        Parameter.selectValues(parameters, scope, tensorName).forEach((key, value) -> {
            int entryIndex = writer.startField(fieldNumber);
            writer.writeText(MAP_KEY, key);
            writer.writeBytesField(
                    MAP_VALUE, ByteBuffer.wrap(GrpcParameters.encodeValue(value).toByteArray()));
            writer.endField(entryIndex);
        });
    }

    private static void writeParameter(ProtoWriter writer, String key, String value) {
        int entryIndex = writer.startField(ModelInferResponse.PARAMETERS_FIELD_NUMBER);
        writer.writeAsciiField(MAP_KEY, key);
        int valueIndex = writer.startField(MAP_VALUE);
        writer.writeText(InferParameter.STRING_PARAM_FIELD_NUMBER, value);
        writer.endField(valueIndex);
        writer.endField(entryIndex);
    }

    private static void writeParameter(ProtoWriter writer, String key, long value) {
        int valueBytes = CodedOutputStream.computeInt64Size(InferParameter.INT64_PARAM_FIELD_NUMBER, value);
        // The key is short and ASCII, so both fields of the entry have a header of the same size.
        writer.writeFieldHeader(
                ModelInferResponse.PARAMETERS_FIELD_NUMBER, 2 * TEXT_HEADER_BYTES + key.length() + valueBytes);
        writer.writeAsciiField(MAP_KEY, key);
        writer.writeFieldHeader(MAP_VALUE, valueBytes);
        writer.writeVarintField(InferParameter.INT64_PARAM_FIELD_NUMBER, value);
    }

    private static void writeContents(ProtoWriter writer, DataType dataType, ByteBuffer data) {
        int fieldNumber = getContentsField(dataType);
        switch (dataType) {
            case BYTES -> {
                while (data.hasRemaining()) {
                    writer.writeBytesField(fieldNumber, Elements.readBytes(data));
                }
            }
            case FP32, FP64 -> writer.writeBytesField(fieldNumber, data);
            default -> {
                int startIndex = writer.startField(fieldNumber);
                while (data.hasRemaining()) {
                    writer.writeVarint(Elements.readInteger(dataType, data));
                }
                writer.endField(startIndex);
            }
        }
    }
}
