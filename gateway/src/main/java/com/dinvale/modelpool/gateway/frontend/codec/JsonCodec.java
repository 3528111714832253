package com.dinvale.modelpool.gateway.frontend.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.api.proto.TensorSpec;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.Parameter.Scope;
import com.dinvale.modelpool.api.tensor.Tensor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.core.util.JsonRecyclerPools;

/**
 * REST requests and results: JSON, optionally followed by binary tensors. The first pass reads everything but the
 * {@code data} arrays, so keys may come in any order; the second, after admission, reads those. An array
 * of one string without escapes needs no second pass.
 */
public final class JsonCodec extends RequestCodec {
    /** Stands for a body without the header {@code Inference-Header-Content-Length}. */
    public static final int WHOLE_BODY = -1;

    /** Applies to an element of a {@code BYTES} tensor. */
    static final int MAX_STRING_LENGTH = 16 << 20;

    /** Approximates the objects that describe one tensor, without its name and shape. */
    private static final int TENSOR_OVERHEAD_BYTES = 128;

    /** Larger descriptions of tensors are not kept on the heap during admission, but read again. */
    private static final int MAX_KEPT_HEAD_BYTES = 8 << 10;

    private static final JsonFactory FACTORY = createFactory(MAX_STRING_LENGTH);

    /** The first pass skips long strings, so its limit bounds the heap that any other token takes. */
    private static final JsonFactory HEAD_FACTORY = createFactory(64 << 10);

    private static JsonFactory createFactory(int maxStringLength) {
        return JsonFactory.builder()
                .recyclerPool(JsonRecyclerPools.threadLocalPool())
                .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxStringLength(maxStringLength)
                        .maxNameLength(Limits.MAX_TEXT_BYTES)
                        .build())
                .build();
    }

    private static final class Input {
        String name = "";

        @Nullable
        DataType dataType;

        long @Nullable [] shape;
        boolean hasData;
        long binaryBytes = -1;
        /** The offset of the opening quote if {@code data} is a single string, else -1. */
        int quoteIndex = -1;
        /** The length of that string if the body has it in the raw encoding of {@code BYTES}, else -1. */
        int plainBytes = -1;

        int convertedIndex;
        int convertedBytes;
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

    private boolean binaryByDefault;
    private int resultJsonBytes = WHOLE_BODY;

    /** @param requestJsonBytes the length of the JSON part, or {@link #WHOLE_BODY} */
    public JsonCodec(String modelName, String modelVersion, int requestJsonBytes) {
        this.modelName = modelName;
        this.modelVersion = modelVersion;
        this.requestJsonBytes = requestJsonBytes;
    }

    public static JsonGenerator createGenerator(ByteBuf target) {
        return FACTORY.createGenerator(ObjectWriteContext.empty(), (OutputStream) new ByteBufOutputStream(target));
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
            parseObject(HEAD_FACTORY, body, this::readRequest);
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

    private void parseObject(JsonFactory factory, ByteBuf body, Consumer<JsonParser> reader) {
        InputStream json = new ByteBufInputStream(body.slice(0, getJsonBytes(body.readableBytes())));
        // A factory keeps the keys that its parsers have read, so each parser gets a copy without any.
        try (JsonParser parser = new BoundedJsonParser(factory.copy().createParser(ObjectReadContext.empty(), json))) {
            parser.nextToken();
            checkToken(parser, JsonToken.START_OBJECT, "the body must be a JSON object");
            reader.accept(parser);
            if (parser.nextToken() != null) {
                throw new InvalidInputException("the body continues after its JSON object");
            }
        } catch (JacksonException e) {
            if (e instanceof StreamConstraintsException) {
                throw new TooLargeException("the JSON body exceeds a limit: " + e.getOriginalMessage(), e);
            }
            throw new InvalidInputException("the body is not valid JSON: " + e.getOriginalMessage(), e);
        }
    }

    private static void checkToken(JsonParser parser, JsonToken expected, String message) {
        if (parser.currentToken() != expected) {
            throw new InvalidInputException(message);
        }
    }

    /** Moves to the next value of an object that is not null, and returns its key; returns null at the end. */
    private static @Nullable String readKey(JsonParser parser) {
        String key = parser.nextName();
        while (key != null && parser.nextToken() == JsonToken.VALUE_NULL) {
            key = parser.nextName();
        }
        return key;
    }

    private static String readText(JsonParser parser, String key) {
        String text = parser.currentToken() == JsonToken.VALUE_STRING
                ? BoundedJsonParser.readShortText(parser, Limits.MAX_TEXT_BYTES)
                : null;
        // Encoding replaces an unpaired surrogate.
        if (text == null || !text.equals(new String(text.getBytes(UTF_8), UTF_8))) {
            throw new InvalidInputException("'" + key + "' must be a string of at most " + Limits.MAX_TEXT_BYTES
                    + " characters, without an unpaired surrogate");
        }
        return text;
    }

    private static long readSize(JsonParser parser, String key) {
        if (parser.currentToken() != JsonToken.VALUE_NUMBER_INT || parser.getLongValue() < 0) {
            throw new InvalidInputException("'" + key + "' takes only non-negative integers");
        }
        return parser.getLongValue();
    }

    private static boolean readFlag(JsonParser parser, String key) {
        if (!parser.currentToken().isBoolean()) {
            throw new InvalidInputException("parameter '" + key + "' must be true or false");
        }
        return parser.getBooleanValue();
    }

    private void readRequest(JsonParser parser) {
        parameterBytes = 0;
        for (String key = readKey(parser); key != null; key = readKey(parser)) {
            switch (key) {
                case "id" -> requestId = readText(parser, key);
                case "parameters" ->
                    addParameters(
                            Scope.MESSAGE, "", readParameters(parser, Scope.MESSAGE, name -> readOption(parser, name)));
                case "inputs" -> {
                    checkToken(parser, JsonToken.START_ARRAY, "'inputs' must be an array");
                    while (parser.nextToken() != JsonToken.END_ARRAY) {
                        Limits.checkTensorCount(key, inputs.size());
                        inputs.add(readInput(parser));
                    }
                }
                case "outputs" -> {
                    checkToken(parser, JsonToken.START_ARRAY, "'outputs' must be an array");
                    while (parser.nextToken() != JsonToken.END_ARRAY) {
                        readRequestedOutput(parser);
                    }
                }
                default -> parser.skipChildren();
            }
        }
    }

    private void readOption(JsonParser parser, String key) {
        switch (key) {
            case "timeout" ->
                setTimeoutMicros(parser.currentToken() == JsonToken.VALUE_NUMBER_INT ? parser.getLongValue() : -1);
            case "binary_data_output" -> binaryByDefault = readFlag(parser, key);
            default -> {}
        }
    }

    /** Returns the parameters for the model, and passes each other key to {@code optionReader} at its value. */
    private Map<String, Object> readParameters(JsonParser parser, Scope scope, Consumer<String> optionReader) {
        checkToken(parser, JsonToken.START_OBJECT, "'parameters' must be an object");
        Map<String, Object> values = new LinkedHashMap<>();
        long startOffset = getTokenOffset(parser);
        boolean hasModelParameter = false;
        for (String key = readKey(parser); key != null; key = readKey(parser)) {
            if (!isForModel(scope, key)) {
                optionReader.accept(key);
                skipParameter(parser, key);
                continue;
            }
            hasModelParameter = true;
            if (readsParameterValues) {
                values.put(key, JsonParameters.readValue(parser));
            } else {
                parser.skipChildren();
            }
        }
        parameterBytes += hasModelParameter ? getTokenOffset(parser) - startOffset : 0;
        return values;
    }

    /** The parser counts characters instead of bytes in a body that is not UTF-8. */
    private static long getTokenOffset(JsonParser parser) {
        TokenStreamLocation location = parser.currentTokenLocation();
        return Math.max(location.getByteOffset(), location.getCharOffset());
    }

    private void addParameters(Scope scope, String tensorName, Map<String, Object> values) {
        values.forEach((key, value) -> addParameter(scope, tensorName, key, () -> value));
    }

    private static void skipParameter(JsonParser parser, String key) {
        boolean unset = !UNSUPPORTED_PARAMETERS.contains(key)
                || switch (parser.currentToken()) {
                    case VALUE_FALSE -> true;
                    case VALUE_NUMBER_INT -> parser.getString().equals("0");
                    case VALUE_STRING -> BoundedJsonParser.readShortText(parser, 0) != null;
                    default -> false;
                };
        if (!unset) {
            checkParameter(key);
        }
        parser.skipChildren();
    }

    private Input readInput(JsonParser parser) {
        checkToken(parser, JsonToken.START_OBJECT, "each entry of 'inputs' must be an object");
        Input input = new Input();
        Map<String, Object> parameters = new LinkedHashMap<>();
        for (String key = readKey(parser); key != null; key = readKey(parser)) {
            switch (key) {
                case "name" -> input.name = readText(parser, key);
                case "datatype" -> input.dataType = DataType.parseName(readText(parser, key));
                case "shape" -> {
                    checkToken(parser, JsonToken.START_ARRAY, "'shape' must be an array");
                    long[] shape = {};
                    while (parser.nextToken() != JsonToken.END_ARRAY) {
                        shape = Arrays.copyOf(shape, Math.min(shape.length, Tensor.MAX_RANK) + 1);
                        shape[shape.length - 1] = readSize(parser, key);
                    }
                    input.shape = shape;
                }
                case "parameters" ->
                    parameters.putAll(readParameters(parser, Scope.INPUT, name -> {
                        if (name.equals("binary_data_size")) {
                            input.binaryBytes = readSize(parser, name);
                        }
                    }));
                case "data" -> {
                    checkToken(parser, JsonToken.START_ARRAY, "'data' must be an array");
                    input.hasData = true;
                    input.quoteIndex = JsonElements.skipArray(parser);
                }
                default -> parser.skipChildren();
            }
        }
        addParameters(Scope.INPUT, input.name, parameters);
        countTensorHead(input.name, input.shape == null ? 0 : input.shape.length);
        return input;
    }

    private void readRequestedOutput(JsonParser parser) {
        checkToken(parser, JsonToken.START_OBJECT, "each entry of 'outputs' must be an object");
        String name = "";
        List<Boolean> binaryFlags = new ArrayList<>(1);
        Map<String, Object> parameters = new LinkedHashMap<>();
        for (String key = readKey(parser); key != null; key = readKey(parser)) {
            switch (key) {
                case "name" -> name = readText(parser, key);
                case "parameters" ->
                    parameters.putAll(readParameters(parser, Scope.OUTPUT, option -> {
                        if (option.equals("binary_data")) {
                            binaryFlags.clear();
                            binaryFlags.add(readFlag(parser, option));
                        }
                    }));
                default -> parser.skipChildren();
            }
        }
        int index = addRequestedOutput(name);
        addParameters(Scope.OUTPUT, name, parameters);
        countTensorHead(name, 0);
        if (!binaryFlags.isEmpty()) {
            flaggedOutputs.set(index);
            binaryOutputs.set(index, binaryFlags.getFirst());
        }
    }

    @Override
    void readInputs(ByteBuf body, InputBatch batch) {
        if (requestJsonBytes == 0) {
            readRawBody(body, batch);
            return;
        }
        if (tensorHeadsDiscarded) {
            parseObject(HEAD_FACTORY, body, this::readRequest);
        }
        boolean needsConversion = false;
        for (Input input : inputs) {
            if (input.dataType == DataType.BYTES) {
                input.plainBytes = JsonElements.measurePlainText(body, input.quoteIndex);
            }
            needsConversion |= input.hasData && input.plainBytes < 0;
        }
        if (needsConversion) {
            parseObject(FACTORY, body, parser -> convertData(parser, body, batch));
        }
        int binaryIndex = getJsonBytes(body.readableBytes());
        for (Input input : inputs) {
            if (input.dataType == null || input.shape == null || input.hasData == (input.binaryBytes >= 0)) {
                throw new InvalidInputException("input '" + input.name
                        + "' needs 'datatype', 'shape', and either 'data' or the parameter 'binary_data_size'");
            }
            if (input.plainBytes >= 0) {
                // The element's length overwrites the end of "data":[", so that the text needs no copy.
                int lengthIndex = input.quoteIndex + 1 - Integer.BYTES;
                body.setIntLE(lengthIndex, input.plainBytes);
                batch.addRaw(
                        input.name, input.dataType, input.shape, body, lengthIndex, Integer.BYTES + input.plainBytes);
            } else if (input.hasData) {
                batch.addRaw(
                        input.name,
                        input.dataType,
                        input.shape,
                        batch.getConversionBuffer(),
                        input.convertedIndex,
                        input.convertedBytes);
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

    /** The second pass, over a structure that the first has validated. */
    private void convertData(JsonParser parser, ByteBuf body, InputBatch batch) {
        int inputIndex = 0;
        for (String key = readKey(parser); key != null; key = readKey(parser)) {
            while (key.equals("inputs") && parser.nextToken() != JsonToken.END_ARRAY) {
                Input input = inputs.get(inputIndex++);
                for (String inputKey = readKey(parser); inputKey != null; inputKey = readKey(parser)) {
                    if (inputKey.equals("data")
                            && input.dataType != null
                            && input.shape != null
                            && input.plainBytes < 0) {
                        input.convertedIndex = batch.getConversionBuffer().writerIndex();
                        JsonElements.readArray(parser, body, input.name, input.dataType, input.shape, batch);
                        input.convertedBytes = batch.getConversionBuffer().writerIndex() - input.convertedIndex;
                    }
                    parser.skipChildren();
                }
            }
            parser.skipChildren();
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
            batch.getConversionBuffer().writeIntLE(body.readableBytes()).writeBytes(body, 0, body.readableBytes());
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
        return flaggedOutputs.isEmpty() ? !binaryByDefault : !flaggedOutputs.equals(binaryOutputs);
    }

    private boolean isBinary(int outputIndex) {
        return flaggedOutputs.get(outputIndex) ? binaryOutputs.get(outputIndex) : binaryByDefault;
    }

    @Override
    void writeOutputs(String digest, List<Tensor> outputs, List<Parameter> parameters, ByteBuf target) {
        int startIndex = target.writerIndex();
        try (JsonGenerator json = createGenerator(target)) {
            json.writeStartObject()
                    .writeStringProperty("model_name", modelName)
                    .writeStringProperty("model_version", digest);
            if (!requestId.isEmpty()) {
                json.writeStringProperty("id", requestId);
            }
            json.writeObjectPropertyStart("parameters")
                    .writeStringProperty("digest", digest)
                    .writeStringProperty(RequestTrace.WORKER, trace.worker())
                    .writeNumberProperty(RequestTrace.ATTEMPTS, trace.attemptCount())
                    .writeNumberProperty(RequestTrace.GATEWAY_MICROS, trace.gatewayMicros())
                    .writeNumberProperty(RequestTrace.QUEUE_MICROS, trace.queueMicros())
                    .writeNumberProperty(RequestTrace.MODEL_MICROS, trace.modelMicros());
            JsonParameters.writeValues(json, Parameter.selectValues(parameters, Scope.MESSAGE, ""));
            json.writeEndObject();
            json.writeArrayPropertyStart("outputs");
            for (int index = 0; index < outputs.size(); index++) {
                Tensor output = outputs.get(index);
                long[] shape = output.getShape();
                json.writeStartObject()
                        .writeStringProperty("name", output.getName())
                        .writeStringProperty("datatype", output.getDataType().name());
                json.writeName("shape").writeArray(shape, 0, shape.length);
                Map<String, Object> values = Parameter.selectValues(parameters, Scope.OUTPUT, output.getName());
                if (isBinary(index)) {
                    values.put("binary_data_size", (long) output.getByteCount());
                }
                if (!values.isEmpty()) {
                    JsonParameters.writeValues(json.writeObjectPropertyStart("parameters"), values);
                    json.writeEndObject();
                }
                if (!isBinary(index)) {
                    JsonElements.writeArray(json.writeName("data"), output);
                }
                json.writeEndObject();
            }
            json.writeEndArray().writeEndObject();
        }
        int jsonBytes = target.writerIndex() - startIndex;
        for (int index = 0; index < outputs.size(); index++) {
            if (isBinary(index)) {
                resultJsonBytes = jsonBytes;
                target.writeBytes(outputs.get(index).getData());
            }
        }
    }
}
