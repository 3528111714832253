package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The JSON in the frames of a {@link PythonInterpreter}. */
final class PythonMessages {
    private PythonMessages() {}

    static byte[] encodeRequest(String tenant, TensorBatch request) throws IOException {
        StringWriter text = new StringWriter();
        JsonWriter writer = new JsonWriter(text).beginObject().name("tenant").value(tenant);
        writer.name("outputs").beginArray();
        for (String name : request.outputNames()) {
            writer.value(name);
        }
        JsonParameters.writeValues(
                writer.endArray(),
                Parameter.selectValues(
                        ParameterRecords.decodeParameters(request.parameterRecords()), Parameter.Scope.MESSAGE, ""));
        writer.endObject();
        return text.toString().getBytes(UTF_8);
    }

    /** Returns the records of a response's parameters. */
    static byte[] decodeParameters(String text) {
        try {
            return text.isEmpty()
                    ? ParameterRecords.NONE
                    : readParameters(new JsonReader(new StringReader(text)), false);
        } catch (IOException | InvalidInputException e) {
            throw new OperationFailedException(
                    "the response's parameters are invalid: "
                            + String.valueOf(e.getMessage()).lines().findFirst().orElse(""),
                    e);
        }
    }

    private static byte[] readParameters(JsonReader reader, boolean keepsRequestId) throws IOException {
        Map<String, Object> values = new LinkedHashMap<>();
        new JsonParameters().readValues(reader, values);
        Object requestId = values.remove(Parameter.REQUEST_ID);
        byte[] records = ParameterRecords.encodeParameters(values.entrySet().stream()
                .map(entry -> new Parameter(Parameter.Scope.MESSAGE, "", entry.getKey(), entry.getValue()))
                .toList());
        String id = keepsRequestId && requestId instanceof String text ? text : "";
        // A record has a 2-byte size, and a character takes up to 3 bytes.
        if (id.length() >= ParameterRecords.MAX_BYTES / 4) {
            throw ParameterRecords.createSizeError();
        }
        byte[] idRecord = ParameterRecords.encodeRequestId(id);
        return ByteBuffer.allocate(records.length + idRecord.length)
                .put(records)
                .put(idRecord)
                .array();
    }

    /**
     * Passes each call of {@code frame} to {@code consumer}, and returns their number. The calls share the frame's payload.
     * The parameters of all of them would not fit the heap, if many requests wait.
     */
    static int decodeCalls(PythonInterpreter.Frame frame, Consumer<BatchContext.Call> consumer) {
        int callCount = 0;
        int offset = 0;
        try (JsonReader reader = new BoundedJsonReader(frame.encodedText())) {
            for (reader.beginArray(); reader.peek() != JsonToken.END_ARRAY; reader.endObject()) {
                reader.beginObject();
                // The adapter writes the keys in this order.
                String model = skipName(reader).nextString();
                String version = skipName(reader).nextString();
                byte[] parameterRecords = readParameters(skipName(reader), true);
                ByteBuffer inputs =
                        frame.payload().slice(offset, skipName(reader).nextInt());
                TensorBatch.decodeBatch(inputs);
                consumer.accept(new BatchContext.Call(model, version, inputs, parameterRecords));
                callCount++;
                offset += inputs.limit();
            }
        } catch (IOException | InvalidInputException e) {
            throw new OperationFailedException(
                    "a call to another model is invalid: "
                            + String.valueOf(e.getMessage()).lines().findFirst().orElse(""),
                    e);
        }
        return callCount;
    }

    private static JsonReader skipName(JsonReader reader) throws IOException {
        String _ = reader.nextName();
        return reader;
    }
}
