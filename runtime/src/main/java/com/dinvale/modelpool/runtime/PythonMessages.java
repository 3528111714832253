package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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
            return text.isEmpty() ? ParameterRecords.NONE : readParameters(new JsonReader(new StringReader(text)));
        } catch (IOException | InvalidInputException e) {
            throw new OperationFailedException(
                    "the response's parameters are invalid: "
                            + String.valueOf(e.getMessage()).lines().findFirst().orElse(""),
                    e);
        }
    }

    private static byte[] readParameters(JsonReader reader) throws IOException {
        Map<String, Object> values = new LinkedHashMap<>();
        new JsonParameters().readValues(reader, values);
        values.remove(Parameter.REQUEST_ID);
        return ParameterRecords.encodeParameters(values.entrySet().stream()
                .map(entry -> new Parameter(Parameter.Scope.MESSAGE, "", entry.getKey(), entry.getValue()))
                .toList());
    }

    /** The calls share the payload of {@code frame}. */
    static List<BatchContext.Call> decodeCalls(PythonInterpreter.Frame frame) {
        List<BatchContext.Call> calls = new ArrayList<>();
        int offset = 0;
        try (JsonReader reader = new JsonReader(new StringReader(frame.text()))) {
            for (reader.beginArray(); reader.hasNext(); reader.endObject()) {
                reader.beginObject();
                // The adapter writes the keys in this order.
                String model = skipName(reader).nextString();
                String version = skipName(reader).nextString();
                byte[] parameterRecords = readParameters(skipName(reader));
                ByteBuffer inputs =
                        frame.payload().slice(offset, skipName(reader).nextInt());
                TensorBatch.decodeBatch(inputs);
                calls.add(new BatchContext.Call(model, version, inputs, parameterRecords));
                offset += inputs.limit();
            }
        } catch (IOException | InvalidInputException e) {
            throw new OperationFailedException(
                    "a call to another model is invalid: "
                            + String.valueOf(e.getMessage()).lines().findFirst().orElse(""),
                    e);
        }
        return calls;
    }

    private static JsonReader skipName(JsonReader reader) throws IOException {
        String _ = reader.nextName();
        return reader;
    }
}
