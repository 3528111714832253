package com.dinvale.modelpool.gateway.frontend.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.api.proto.TensorSpec;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.Parameter.Scope;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.transport.json.JsonException;
import com.dinvale.modelpool.transport.json.JsonNumber;
import com.dinvale.modelpool.transport.json.JsonReader;
import com.dinvale.modelpool.transport.json.JsonReader.Kind;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * REST requests and results: JSON, optionally followed by binary tensors. The first pass reads everything but the
 * {@code data} arrays, so keys may come in any order; the second, after admission, reads only those. An array
 * of one string without escapes needs no second pass.
 */
public final class JsonCodec extends RequestCodec {
    /** Stands for a body without the header {@code Inference-Header-Content-Length}. */
    public static final int WHOLE_BODY = -1;

    /** Approximates the objects that describe one tensor, without its name and shape. */
    private static final int TENSOR_OVERHEAD_BYTES = 128;

    /** Larger descriptions of tensors are not kept on the heap during admission, but read again. */
    private static final int MAX_KEPT_HEAD_BYTES = 8 << 10;

    private static final class Input {
        String name = "";

        @Nullable
        DataType dataType;

        long @Nullable [] shape;

        /** Where the array {@code data} starts; -1 without one. */
        int dataOffset = -1;

        long binaryBytes = -1;

        /** Where the text starts if {@code data} is a single string that the body has as plain UTF-8; otherwise -1. */
        int textIndex = -1;

        int textBytes;
    }

    private final int requestJsonBytes;
    private List<Input> inputs = new ArrayList<>(1);

    /** By index in the result: the outputs that have the parameter {@code binary_data}, and its values. */
    private final BitSet flaggedOutputs = new BitSet(0);

    private final BitSet binaryOutputs = new BitSet(0);

    /** The heap that {@link #inputs} and {@link #requestedOutputs} take. */
    private long tensorHeadBytes;

    private boolean tensorHeadsDiscarded;
    /** The first pass only measures the parameters for the model, so that a waiting request holds none on the heap. */
    private boolean readsParameterValues;

    /** The parameter {@code binary_data} of the requested output that is being read. */
    private @Nullable Boolean outputBinaryFlag;

    private boolean hasUnflaggedOutput;
    private boolean binaryByDefault;
    private int resultJsonBytes = WHOLE_BODY;

    /** @param requestJsonBytes the length of the JSON part, or {@link #WHOLE_BODY} */
    public JsonCodec(String modelName, String modelVersion, int requestJsonBytes) {
        this.modelName = modelName;
        this.modelVersion = modelVersion;
        this.requestJsonBytes = requestJsonBytes;
    }

    /** Returns the length of the result's JSON part, or {@link #WHOLE_BODY} if it has no binary tensor. */
    public int getResultJsonBytes() {
        return resultJsonBytes;
    }

    private int getJsonBytes(int bodyBytes) {
        return requestJsonBytes == WHOLE_BODY ? bodyBytes : requestJsonBytes;
    }

    @Override
    public boolean isHeadSmall(int bodyBytes) {
        return getJsonBytes(bodyBytes) <= Limits.INLINE_BYTES;
    }

    @Override
    public void readHead(ByteBuf body) {
        if (requestJsonBytes > body.readableBytes()) {
            throw new InvalidInputException("Inference-Header-Content-Length is " + requestJsonBytes
                    + ", but the body has " + body.readableBytes() + " bytes");
        }
        if (requestJsonBytes != 0) {
            readRequest(body);
        }
        needsLongConversion = requestJsonBytes == 0 || !isHeadSmall(body.readableBytes());
        for (Input input : inputs) {
            if (input.dataType == DataType.BYTES && input.shape != null) {
                countBytesElements(input.shape);
            }
        }
        readsParameterValues = parameterBytes > 0 && areParametersWithinLimit();
        if (tensorHeadBytes > MAX_KEPT_HEAD_BYTES || readsParameterValues) {
            discardTensorHeads();
        }
    }

    @Override
    void discardTensorHeads() {
        super.discardTensorHeads();
        inputs = new ArrayList<>(0);
        tensorHeadBytes = 0;
        tensorHeadsDiscarded = true;
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes() + tensorHeadBytes;
    }

    private void countTensorHead(String name, int rank) {
        tensorHeadBytes += TENSOR_OVERHEAD_BYTES + (long) Character.BYTES * name.length() + (long) Long.BYTES * rank;
    }

    /** The signature describes the only input of a body without a JSON part. */
    @Override
    public boolean needsSignature() {
        return requestJsonBytes == 0;
    }

    private JsonReader createReader(ByteBuf body) {
        return new JsonReader(body, getJsonBytes(body.readableBytes()));
    }

    private static InvalidInputException convertError(JsonException error) {
        return error.exceedsLimit()
                ? new TooLargeException("the JSON body exceeds a limit: " + error.getMessage(), error)
                : new InvalidInputException("the body is not valid JSON: " + error.getMessage(), error);
    }

    private static void startObject(JsonReader reader, String description) {
        if (reader.peekKind() != Kind.OBJECT) {
            throw new InvalidInputException(description + " must be a JSON object");
        }
        reader.startObject();
    }

    private static void startArray(JsonReader reader, String key) {
        if (reader.peekKind() != Kind.ARRAY) {
            throw new InvalidInputException("'" + key + "' must be an array");
        }
        reader.startArray();
    }

    /** Moves to the next value of an object that is not null, and returns its key; returns null at the end. */
    private static @Nullable String readKey(JsonReader reader) {
        String key = reader.readKey();
        while (key != null && reader.peekKind() == Kind.NULL) {
            reader.skipValue();
            key = reader.readKey();
        }
        return key;
    }

    private static String readText(JsonReader reader, String key) {
        String text = reader.peekKind() == Kind.STRING ? reader.readString(Limits.MAX_TEXT_BYTES) : null;
        if (text == null || hasUnpairedSurrogate(text)) {
            throw new InvalidInputException("'" + key + "' must be a string of at most " + Limits.MAX_TEXT_BYTES
                    + " characters, without an unpaired surrogate");
        }
        return text;
    }

    private static boolean hasUnpairedSurrogate(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (Character.isSurrogate(text.charAt(index))) {
                return !UTF_8.newEncoder().canEncode(text);
            }
        }
        return false;
    }

    /** Returns -1 for any value but an integer. */
    private static long readInteger(JsonReader reader) {
        JsonNumber number = reader.peekKind() == Kind.NUMBER ? reader.readNumber() : null;
        return number != null && number.isLong() ? number.getLong() : -1;
    }

    private static long readSize(JsonReader reader, String key) {
        long size = readInteger(reader);
        if (size < 0) {
            throw new InvalidInputException("'" + key + "' takes only non-negative integers");
        }
        return size;
    }

    private static boolean readFlag(JsonReader reader, String key) {
        if (reader.peekKind() != Kind.BOOLEAN) {
            throw new InvalidInputException("parameter '" + key + "' must be true or false");
        }
        return reader.readBoolean();
    }

    private void readRequest(ByteBuf body) {
        parameterBytes = 0;
        try {
            JsonReader reader = createReader(body);
            if (reader.isAtEnd()) {
                throw new InvalidInputException("the body must be a JSON object, but is empty");
            }
            startObject(reader, "the body");
            for (String key = readKey(reader); key != null; key = readKey(reader)) {
                readRequestEntry(reader, key);
            }
            if (!reader.isAtEnd()) {
                throw new InvalidInputException("the body continues after its JSON object");
            }
        } catch (JsonException e) {
            throw convertError(e);
        }
    }

    private void readRequestEntry(JsonReader reader, String key) {
        switch (key) {
            case "id" -> requestId = readText(reader, key);
            case "parameters" -> addParameters(Scope.MESSAGE, "", readParameters(reader, Scope.MESSAGE, null, null));
            case "inputs" -> {
                startArray(reader, key);
                while (reader.findElement()) {
                    Limits.checkTensorCount(key, inputs.size());
                    inputs.add(readInput(reader));
                }
            }
            case "outputs" -> {
                startArray(reader, key);
                while (reader.findElement()) {
                    readRequestedOutput(reader);
                }
            }
            default -> reader.skipValue();
        }
    }

    /** Returns {@code earlierValues} with the parameters for the model; null if there are none. */
    private @Nullable Map<String, Object> readParameters(
            JsonReader reader, Scope scope, @Nullable Input input, @Nullable Map<String, Object> earlierValues) {
        int startOffset = reader.getOffset();
        startObject(reader, "'parameters'");
        Map<String, Object> values = earlierValues;
        boolean hasModelParameter = false;
        for (String key = readKey(reader); key != null; key = readKey(reader)) {
            if (input != null && key.equals("binary_data_size")) {
                input.binaryBytes = readSize(reader, key);
            } else if (scope == Scope.OUTPUT && key.equals("binary_data")) {
                outputBinaryFlag = readFlag(reader, key);
            } else if (scope == Scope.MESSAGE && key.equals("binary_data_output")) {
                binaryByDefault = readFlag(reader, key);
            } else if (scope == Scope.MESSAGE && key.equals("timeout")) {
                setTimeoutMicros(readInteger(reader));
            } else if (!isForModel(scope, key)) {
                skipParameter(reader, key);
            } else if (!readsParameterValues
                    && scope == Scope.MESSAGE
                    && key.equals("priority")
                    && reader.peekKind() == Kind.NUMBER) {
                hasModelParameter = true;
                JsonNumber priority = reader.readNumber();
                setPriority(priority.isLong() ? Math.max(0, priority.getLong()) : 0);
            } else if (readsParameterValues) {
                hasModelParameter = true;
                values = values == null ? new LinkedHashMap<>() : values;
                values.put(key, JsonParameters.readValue(reader));
            } else {
                hasModelParameter = true;
                reader.skipValue();
            }
        }
        parameterBytes += hasModelParameter ? reader.getOffset() - 1 - startOffset : 0;
        return values;
    }

    private void addParameters(Scope scope, String tensorName, @Nullable Map<String, Object> values) {
        if (values != null) {
            values.forEach((key, value) -> addParameter(scope, tensorName, key, () -> value));
        }
    }

    private static void skipParameter(JsonReader reader, String key) {
        if (!UNSUPPORTED_PARAMETERS.contains(key)) {
            reader.skipValue();
            return;
        }
        boolean unset = switch (reader.peekKind()) {
            case BOOLEAN -> !reader.readBoolean();
            case NUMBER -> readInteger(reader) == 0;
            case STRING -> reader.readString(0) != null;
            default -> false;
        };
        if (!unset) {
            checkParameter(key);
        }
    }

    private Input readInput(JsonReader reader) {
        startObject(reader, "each entry of 'inputs'");
        Input input = new Input();
        Map<String, Object> parameters = null;
        for (String key = readKey(reader); key != null; key = readKey(reader)) {
            switch (key) {
                case "name" -> input.name = readText(reader, key);
                case "datatype" -> input.dataType = DataType.parseName(readText(reader, key));
                case "shape" -> input.shape = readShape(reader);
                case "parameters" -> parameters = readParameters(reader, Scope.INPUT, input, parameters);
                case "data" -> locateData(reader, input);
                default -> reader.skipValue();
            }
        }
        addParameters(Scope.INPUT, input.name, parameters);
        countTensorHead(input.name, input.shape == null ? 0 : input.shape.length);
        return input;
    }

    private static long[] readShape(JsonReader reader) {
        startArray(reader, "shape");
        long[] shape = {};
        while (reader.findElement()) {
            shape = Arrays.copyOf(shape, Math.min(shape.length, Tensor.MAX_RANK) + 1);
            shape[shape.length - 1] = readSize(reader, "shape");
        }
        return shape;
    }

    private static void locateData(JsonReader reader, Input input) {
        input.dataOffset = reader.getOffset();
        input.textIndex = -1;
        startArray(reader, "data");
        if (!reader.findElement()) {
            return;
        }
        if (reader.peekKind() == Kind.STRING) {
            int textIndex = reader.getOffset() + 1;
            boolean plain = reader.readString(null) && reader.isUtf8();
            input.textBytes = reader.getOffset() - 1 - textIndex;
            if (!reader.findElement()) {
                input.textIndex = plain ? textIndex : -1;
                return;
            }
        }
        reader.skipArrayUnvalidated();
    }

    private void readRequestedOutput(JsonReader reader) {
        startObject(reader, "each entry of 'outputs'");
        String name = "";
        outputBinaryFlag = null;
        Map<String, Object> parameters = null;
        for (String key = readKey(reader); key != null; key = readKey(reader)) {
            switch (key) {
                case "name" -> name = readText(reader, key);
                case "parameters" -> parameters = readParameters(reader, Scope.OUTPUT, null, parameters);
                default -> reader.skipValue();
            }
        }
        int index = addRequestedOutput(name);
        addParameters(Scope.OUTPUT, name, parameters);
        countTensorHead(name, 0);
        hasUnflaggedOutput |= outputBinaryFlag == null;
        if (outputBinaryFlag != null) {
            flaggedOutputs.set(index);
            binaryOutputs.set(index, outputBinaryFlag);
        }
    }

    @Override
    void readInputs(ByteBuf body, InputBatch batch) {
        if (requestJsonBytes == 0) {
            readRawBody(body, batch);
            return;
        }
        if (tensorHeadsDiscarded) {
            readRequest(body);
        }
        JsonReader reader = null;
        int binaryIndex = getJsonBytes(body.readableBytes());
        for (Input input : inputs) {
            if (input.dataType == null || input.shape == null || (input.dataOffset >= 0) == (input.binaryBytes >= 0)) {
                throw new InvalidInputException("input '" + input.name
                        + "' needs 'datatype', 'shape', and either 'data' or the parameter 'binary_data_size'");
            }
            if (input.textIndex >= 0 && input.dataType == DataType.BYTES) {
                // The element's length overwrites the end of "data":[", so that the text needs no copy.
                int lengthIndex = input.textIndex - Integer.BYTES;
                body.setIntLE(lengthIndex, input.textBytes);
                batch.addRaw(
                        input.name, input.dataType, input.shape, body, lengthIndex, Integer.BYTES + input.textBytes);
            } else if (input.dataOffset >= 0) {
                int startIndex = batch.getConversionWriter().getIndex();
                try {
                    reader = reader == null ? createReader(body) : reader;
                    reader.skipTo(input.dataOffset);
                    JsonElements.readArray(reader, input.name, input.dataType, input.shape, batch);
                } catch (JsonException e) {
                    throw convertError(e);
                }
                batch.addConverted(input.name, input.dataType, input.shape, startIndex);
            } else if (input.binaryBytes > body.writerIndex() - binaryIndex) {
                throw new InvalidInputException(
                        "'binary_data_size' of input '" + input.name + "' is " + input.binaryBytes + ", but only "
                                + (body.writerIndex() - binaryIndex) + " bytes remain in the body");
            } else {
                batch.addRaw(input.name, input.dataType, input.shape, body, binaryIndex, (int) input.binaryBytes);
                binaryIndex += (int) input.binaryBytes;
            }
        }
        if (binaryIndex != body.writerIndex()) {
            throw new InvalidInputException(
                    (body.writerIndex() - binaryIndex) + " bytes of the body belong to no 'binary_data_size'");
        }
    }

    /** Reads a body without a JSON part, whose length determines the variable dimension of the model's only input. */
    private void readRawBody(ByteBuf body, InputBatch batch) {
        if (signature == null || signature.getInputsCount() != 1) {
            throw new InvalidInputException(
                    "a body without a JSON part needs a loaded model with exactly one input, which '" + modelName
                            + "' is not");
        }
        binaryByDefault = true;
        TensorSpec input = signature.getInputs(0);
        DataType dataType = DataType.parseName(input.getDatatype());
        if (dataType == DataType.BYTES) {
            batch.getConversionWriter().writeLittleEndian(body.readableBytes(), Integer.BYTES);
            batch.getConversionWriter().writeBytes(body, 0, body.readableBytes());
            batch.addConverted(input.getName(), dataType, new long[] {1}, 0);
            return;
        }
        if (input.getShapeList().stream().filter(size -> size < 0).count() > 1) {
            throw new InvalidInputException("a body without a JSON part allows one variable dimension, but input '"
                    + input.getName() + "' has shape " + input.getShapeList());
        }
        long sliceBytes = input.getShapeList().stream()
                .filter(size -> size > 0)
                .reduce((long) dataType.getElementBytes(), Math::multiplyExact);
        long[] shape = input.getShapeList().stream()
                .mapToLong(size -> size < 0 ? body.readableBytes() / sliceBytes : size)
                .toArray();
        batch.addRaw(input.getName(), dataType, shape, body, 0, body.readableBytes());
    }

    @Override
    public boolean convertsOutputs() {
        return !flaggedOutputs.equals(binaryOutputs)
                || (!binaryByDefault && (flaggedOutputs.isEmpty() || hasUnflaggedOutput));
    }

    private boolean isBinary(int outputIndex) {
        return flaggedOutputs.get(outputIndex) ? binaryOutputs.get(outputIndex) : binaryByDefault;
    }

    @Override
    void writeOutputs(String digest, List<OutputTensor> outputs, List<Parameter> parameters, ByteBuf target) {
        int startIndex = target.writerIndex();
        JsonWriter json = new JsonWriter(target);
        json.writeAscii("{\"model_name\":");
        json.writeString(modelName);
        json.writeAscii(",\"model_version\":");
        json.writeString(digest);
        if (!requestId.isEmpty()) {
            json.writeAscii(",\"id\":");
            json.writeString(requestId);
        }
        json.writeAscii(",\"parameters\":{\"digest\":");
        json.writeString(digest);
        json.writeAscii(",\"" + RequestTrace.WORKER + "\":");
        json.writeString(trace.worker());
        json.writeAscii(",\"" + RequestTrace.ATTEMPTS + "\":");
        json.writeInteger(trace.attemptCount());
        json.writeAscii(",\"" + RequestTrace.GATEWAY_MICROS + "\":");
        json.writeInteger(trace.gatewayMicros());
        json.writeAscii(",\"" + RequestTrace.QUEUE_MICROS + "\":");
        json.writeInteger(trace.queueMicros());
        json.writeAscii(",\"" + RequestTrace.MODEL_MICROS + "\":");
        json.writeInteger(trace.modelMicros());
        if (!parameters.isEmpty()) {
            JsonParameters.writeValues(json, ",", Parameter.selectValues(parameters, Scope.MESSAGE, ""));
        }
        json.writeAscii("},\"outputs\":[");
        for (int index = 0; index < outputs.size(); index++) {
            json.writeAscii(index == 0 ? "{\"name\":" : ",{\"name\":");
            writeOutput(json, outputs.get(index), isBinary(index), parameters);
        }
        json.writeAscii("]}");
        int jsonBytes = json.getIndex() - startIndex;
        for (int index = 0; index < outputs.size(); index++) {
            if (isBinary(index)) {
                resultJsonBytes = jsonBytes;
                outputs.get(index).writeContents(json);
            }
        }
        json.flush();
    }

    /** Writes the rest of an output's object, from the value of its name on. */
    private static void writeOutput(JsonWriter json, OutputTensor output, boolean binary, List<Parameter> parameters) {
        json.writeString(output.name());
        json.writeAscii(",\"datatype\":\"");
        json.writeAscii(output.dataType().name());
        json.writeAscii("\",\"shape\":[");
        long[] shape = output.shape();
        for (int index = 0; index < shape.length; index++) {
            json.writeAscii(index == 0 ? "" : ",");
            json.writeInteger(shape[index]);
        }
        json.writeByte(']');
        Map<String, Object> values =
                parameters.isEmpty() ? Map.of() : Parameter.selectValues(parameters, Scope.OUTPUT, output.name());
        if (binary) {
            json.writeAscii(",\"parameters\":{\"binary_data_size\":");
            json.writeInteger(output.byteCount());
            JsonParameters.writeValues(json, ",", values);
            json.writeAscii("}}");
            return;
        }
        if (!values.isEmpty()) {
            JsonParameters.writeValues(json, ",\"parameters\":{", values);
            json.writeByte('}');
        }
        json.writeAscii(",\"data\":");
        JsonElements.writeArray(json, output);
        json.writeByte('}');
    }
}
