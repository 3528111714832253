package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.Parameter.Scope;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.gson.stream.JsonWriter;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.StringReader;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The client's side of the Open Inference Protocol's REST bodies, with or without its binary tensor extension. */
final class InferenceMessages {
    /** Gson writes each token separately, and every write to a charset encoder allocates. */
    private static final int WRITE_BUFFER_CHARS = 512;

    private static final int MAX_ID_OFFSET = 1024;

    /** In place of an output's index, for a field of the response itself. */
    private static final int RESPONSE_INDEX = -1;

    private InferenceMessages() {}

    static JsonObject parseObject(ByteBuffer json) {
        return JsonParser.parseReader(new BoundedJsonReader(json)).getAsJsonObject();
    }

    /** Reads a model's metadata. An input without a {@code shape} accepts any. */
    static Signature parseSignature(JsonObject metadata) {
        JsonElement platform = metadata.get("platform");
        return new Signature(
                platform == null || platform.isJsonNull() ? "process" : platform.getAsString(),
                parseEntries(metadata, "inputs"),
                parseEntries(metadata, "outputs"));
    }

    private static List<Signature.Entry> parseEntries(JsonObject metadata, String key) {
        List<Signature.Entry> entries = new ArrayList<>();
        if (!metadata.has(key)) {
            throw new InvalidInputException("the model's metadata has no " + key);
        }
        for (JsonElement element : metadata.getAsJsonArray(key)) {
            JsonObject entry = element.getAsJsonObject();
            if (!entry.has("name") || !entry.has("datatype")) {
                throw new InvalidInputException(
                        "the model's metadata lists " + entry + ", without a name or a datatype");
            }
            boolean ranked = entry.has("shape");
            entries.add(new Signature.Entry(
                    entry.get("name").getAsString(),
                    DataType.parseName(entry.get("datatype").getAsString()),
                    ranked
                            ? entry.getAsJsonArray("shape").asList().stream()
                                    .map(JsonElement::getAsLong)
                                    .toList()
                            : List.of(),
                    ranked,
                    new JsonPrimitive(true).equals(entry.get("optional"))));
        }
        return entries;
    }

    /** Returns the JSON of a request and, if {@code binary}, the contents of the tensors after it. */
    static List<ByteBuffer> encodeRequest(String id, TensorBatch request, boolean binary, Arena arena)
            throws IOException {
        List<Parameter> parameters = ParameterRecords.decodeParameters(request.parameterRecords());
        NativeBuffer json = new NativeBuffer(arena);
        List<ByteBuffer> parts = new ArrayList<>();
        try (JsonWriter writer =
                new JsonWriter(new BufferedWriter(new OutputStreamWriter(json, UTF_8), WRITE_BUFFER_CHARS))) {
            writer.beginObject().name("id").value(id).name("inputs").beginArray();
            for (Tensor input : request.tensors()) {
                writer.beginObject().name("name").value(input.getName());
                writer.name("datatype")
                        .value(input.getDataType().name())
                        .name("shape")
                        .beginArray();
                for (long dimension : input.getShape()) {
                    writer.value(dimension);
                }
                writer.endArray();
                Map<String, Object> values = Parameter.selectValues(parameters, Scope.INPUT, input.getName());
                if (binary) {
                    values.put("binary_data_size", input.getByteCount());
                    parts.add(input.getData());
                } else {
                    JsonElements.writeElements(writer.name("data"), input);
                }
                JsonParameters.writeValues(writer, values);
                writer.endObject();
            }
            writer.endArray();
            if (!request.outputNames().isEmpty()) {
                writer.name("outputs").beginArray();
                for (String name : request.outputNames()) {
                    writer.beginObject().name("name").value(name);
                    JsonParameters.writeValues(writer, Parameter.selectValues(parameters, Scope.OUTPUT, name));
                    writer.endObject();
                }
                writer.endArray();
            }
            Map<String, Object> values = Parameter.selectValues(parameters, Scope.MESSAGE, "");
            if (binary) {
                values.put("binary_data_output", true);
            }
            JsonParameters.writeValues(writer, values);
            writer.endObject();
        }
        parts.addFirst(json.getContents());
        return parts;
    }

    record Response(List<Tensor> outputs, List<Parameter> parameters) {}

    /** The first {@code jsonBytes} of {@code body} are JSON. The tensors use memory of {@code body} and {@code arena}. */
    static Response decodeResponse(ByteBuffer body, int jsonBytes, Arena arena) throws IOException {
        ByteBuffer json = body.slice(0, jsonBytes);
        ByteBuffer binary = body.slice(jsonBytes, body.limit() - jsonBytes);
        List<Output> outputs = new ArrayList<>();
        JsonParameters parameterReader = new JsonParameters();
        Map<String, Object> values = new LinkedHashMap<>();
        readResponse(json, (index, key, reader) -> {
            if (index == RESPONSE_INDEX) {
                if (key.equals("parameters")) {
                    parameterReader.readValues(reader, values);
                } else {
                    reader.skipValue();
                }
                return;
            }
            if (index == outputs.size()) {
                outputs.add(new Output());
            }
            outputs.get(index).readField(key, reader, parameterReader, arena);
        });
        for (Output output : outputs) {
            if (output.dataSkipped) {
                readSkippedData(json, outputs, arena);
            }
        }
        List<Tensor> tensors = new ArrayList<>();
        List<Parameter> parameters = new ArrayList<>();
        values.forEach((key, value) -> parameters.add(new Parameter(Scope.MESSAGE, "", key, value)));
        Set<String> names = new HashSet<>();
        for (Output output : outputs) {
            if (!names.add(output.name)) {
                throw new IOException("it has output '" + output.name + "' twice");
            }
            tensors.add(output.createTensor(binary));
            output.parameters.forEach(
                    (key, value) -> parameters.add(new Parameter(Scope.OUTPUT, output.name, key, value)));
        }
        if (binary.hasRemaining()) {
            throw new IOException(binary.remaining() + " bytes belong to no binary_data_size");
        }
        return new Response(tensors, parameters);
    }

    /** Returns whether {@code response} has {@code id} near its start; its outputs may be too large to read twice. */
    static boolean hasId(ByteBuffer response, String id) {
        byte[] start = new byte[Math.min(response.limit(), MAX_ID_OFFSET)];
        response.get(0, start);
        // The decoder of a BoundedJsonReader reads ahead, and would refuse the binary data after the JSON.
        JsonReader reader = new JsonReader(new StringReader(new String(start, ISO_8859_1)));
        try {
            reader.beginObject();
            while (!reader.nextName().equals("id")) {
                reader.skipValue();
            }
            return reader.nextString().equals(id);
        } catch (IOException | IllegalStateException e) {
            return false;
        }
    }

    /** The data of a tensor may precede its datatype, and then needs a second pass. */
    private static void readSkippedData(ByteBuffer json, List<Output> outputs, Arena arena) throws IOException {
        readResponse(json, (index, key, reader) -> {
            if (index != RESPONSE_INDEX && key.equals("data") && outputs.get(index).dataSkipped) {
                outputs.get(index).readData(reader, arena);
            } else {
                reader.skipValue();
            }
        });
    }

    private static void readResponse(ByteBuffer json, FieldReader fieldReader) throws IOException {
        JsonReader reader = new BoundedJsonReader(json);
        // Python writes NaN and Infinity, which are not JSON.
        reader.setStrictness(Strictness.LENIENT);
        boolean hasOutputs = false;
        for (reader.beginObject(); reader.hasNext(); ) {
            String key = reader.nextName();
            if (!key.equals("outputs")) {
                fieldReader.readField(RESPONSE_INDEX, key, reader);
            } else if (hasOutputs) {
                throw new IOException("it has the key 'outputs' twice");
            } else {
                hasOutputs = true;
                readOutputs(reader, fieldReader);
            }
        }
        if (!hasOutputs) {
            throw new IOException("it has no 'outputs'");
        }
    }

    private static void readOutputs(JsonReader reader, FieldReader fieldReader) throws IOException {
        reader.beginArray();
        for (int index = 0; reader.hasNext(); index++) {
            for (reader.beginObject(); reader.hasNext(); ) {
                fieldReader.readField(index, reader.nextName(), reader);
            }
            reader.endObject();
        }
        reader.endArray();
    }

    private interface FieldReader {
        void readField(int outputIndex, String key, JsonReader reader) throws IOException;
    }

    private static final class Output {
        String name = "";
        String datatype = "";
        long[] shape = {};
        final Map<String, Object> parameters = new LinkedHashMap<>();
        ByteBuffer data = ByteBuffer.allocate(0);
        boolean dataSkipped;

        void readData(JsonReader reader, Arena arena) throws IOException {
            data = JsonElements.readElements(reader, DataType.parseName(datatype), arena);
            dataSkipped = false;
        }

        /** Takes its contents from the position of {@code binary}, if it has them there. */
        Tensor createTensor(ByteBuffer binary) throws IOException {
            Object binarySize = parameters.remove("binary_data_size");
            if (binarySize != null) {
                if (!(binarySize instanceof Number size) || data.hasRemaining()) {
                    throw new IOException("output '" + name + "' needs either data or an integer binary_data_size");
                }
                data = binary.slice(binary.position(), Math.toIntExact(size.longValue()));
                binary.position(binary.position() + data.limit());
            }
            return new Tensor(name, DataType.parseName(datatype), shape, data);
        }

        void readField(String key, JsonReader reader, JsonParameters parameterReader, Arena arena) throws IOException {
            switch (reader.peek() == JsonToken.NULL ? "" : key) {
                case "name" -> name = reader.nextString();
                case "datatype" -> datatype = reader.nextString();
                case "data" -> {
                    dataSkipped = datatype.isEmpty();
                    if (dataSkipped) {
                        reader.skipValue();
                    } else {
                        readData(reader, arena);
                    }
                }
                case "shape" -> {
                    shape = new long[0];
                    // A tensor rejects a rank above its limit.
                    for (reader.beginArray(); reader.hasNext() && shape.length <= Tensor.MAX_RANK; ) {
                        shape = Arrays.copyOf(shape, shape.length + 1);
                        shape[shape.length - 1] = reader.nextLong();
                    }
                    Tensor.countElements(name, shape);
                    reader.endArray();
                }
                case "parameters" -> parameterReader.readValues(reader, parameters);
                default -> reader.skipValue();
            }
        }
    }
}
