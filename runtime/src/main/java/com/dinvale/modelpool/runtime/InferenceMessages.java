package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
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
import java.util.List;
import java.util.stream.LongStream;

/** The client's side of the Open Inference Protocol's REST bodies, with or without its binary tensor extension. */
final class InferenceMessages {
    /** Gson writes each token separately, and every write to a charset encoder allocates. */
    private static final int WRITE_BUFFER_CHARS = 512;

    private static final int MAX_ID_OFFSET = 1024;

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
                    ranked));
        }
        return entries;
    }

    /** Returns the JSON of a request and, if {@code binary}, the contents of the tensors after it. */
    static List<ByteBuffer> encodeRequest(
            String id, List<Tensor> inputs, List<String> outputNames, boolean binary, Arena arena) throws IOException {
        NativeBuffer json = new NativeBuffer(arena);
        List<ByteBuffer> parts = new ArrayList<>();
        try (JsonWriter writer =
                new JsonWriter(new BufferedWriter(new OutputStreamWriter(json, UTF_8), WRITE_BUFFER_CHARS))) {
            writer.beginObject().name("id").value(id).name("inputs").beginArray();
            for (Tensor input : inputs) {
                writer.beginObject().name("name").value(input.getName());
                writer.name("datatype")
                        .value(input.getDataType().name())
                        .name("shape")
                        .beginArray();
                for (long dimension : input.getShape()) {
                    writer.value(dimension);
                }
                writer.endArray();
                if (binary) {
                    writer.name("parameters")
                            .beginObject()
                            .name("binary_data_size")
                            .value(input.getByteCount())
                            .endObject();
                    parts.add(input.getData());
                } else {
                    JsonElements.writeElements(writer.name("data"), input);
                }
                writer.endObject();
            }
            writer.endArray();
            if (!outputNames.isEmpty()) {
                writer.name("outputs").beginArray();
                for (String name : outputNames) {
                    writer.beginObject().name("name").value(name).endObject();
                }
                writer.endArray();
            }
            if (binary) {
                writer.name("parameters")
                        .beginObject()
                        .name("binary_data_output")
                        .value(true)
                        .endObject();
            }
            writer.endObject();
        }
        parts.addFirst(json.getContents());
        return parts;
    }

    /** The first {@code jsonBytes} of {@code body} are JSON. The tensors use memory of {@code body} and {@code arena}. */
    static List<Tensor> decodeResponse(ByteBuffer body, int jsonBytes, Arena arena) throws IOException {
        ByteBuffer json = body.slice(0, jsonBytes);
        ByteBuffer binary = body.slice(jsonBytes, body.limit() - jsonBytes);
        List<Output> outputs = new ArrayList<>();
        readOutputs(json, (index, key, reader) -> {
            if (index == outputs.size()) {
                outputs.add(new Output());
            }
            outputs.get(index).readField(key, reader, arena);
        });
        for (Output output : outputs) {
            if (output.dataSkipped) {
                readSkippedData(json, outputs, arena);
            }
        }
        List<Tensor> tensors = new ArrayList<>();
        for (Output output : outputs) {
            if (output.binaryBytes >= 0) {
                output.data = binary.slice(binary.position(), output.binaryBytes);
                binary.position(binary.position() + output.binaryBytes);
            }
            tensors.add(new Tensor(output.name, DataType.parseName(output.datatype), output.shape, output.data));
        }
        return tensors;
    }

    /** Returns whether {@code response} has {@code id} near its start; its outputs may be too large to read twice. */
    static boolean hasId(ByteBuffer response, String id) {
        // The decoder of a BoundedJsonReader reads ahead, and would refuse the binary data after the JSON.
        JsonReader reader = new JsonReader(new StringReader(ISO_8859_1
                .decode(response.slice(0, Math.min(response.limit(), MAX_ID_OFFSET)))
                .toString()));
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
        readOutputs(json, (index, key, reader) -> {
            Output output = outputs.get(index);
            if (key.equals("data") && output.dataSkipped) {
                output.readData(reader, arena);
            } else {
                reader.skipValue();
            }
        });
    }

    private static void readOutputs(ByteBuffer json, FieldReader fieldReader) throws IOException {
        JsonReader reader = new BoundedJsonReader(json);
        // Python writes NaN and Infinity, which are not JSON.
        reader.setStrictness(Strictness.LENIENT);
        for (reader.beginObject(); !reader.nextName().equals("outputs"); ) {
            reader.skipValue();
        }
        reader.beginArray();
        for (int index = 0; reader.hasNext(); index++) {
            for (reader.beginObject(); reader.hasNext(); ) {
                fieldReader.readField(index, reader.nextName(), reader);
            }
            reader.endObject();
        }
    }

    private interface FieldReader {
        void readField(int outputIndex, String key, JsonReader reader) throws IOException;
    }

    private static final class Output {
        String name = "";
        String datatype = "";
        long[] shape = {};
        int binaryBytes = -1;
        ByteBuffer data = ByteBuffer.allocate(0);
        boolean dataSkipped;

        void readData(JsonReader reader, Arena arena) throws IOException {
            data = JsonElements.readElements(reader, DataType.parseName(datatype), arena);
            dataSkipped = false;
        }

        void readField(String key, JsonReader reader, Arena arena) throws IOException {
            switch (reader.peek() == JsonToken.NULL ? "" : key) {
                case "name" -> name = reader.nextString();
                case "datatype" -> datatype = reader.nextString();
                case "binary_data_size" -> binaryBytes = reader.nextInt();
                case "data" -> {
                    dataSkipped = datatype.isEmpty();
                    if (dataSkipped) {
                        reader.skipValue();
                    } else {
                        readData(reader, arena);
                    }
                }
                case "shape" -> {
                    LongStream.Builder dimensions = LongStream.builder();
                    for (reader.beginArray(); reader.hasNext(); ) {
                        dimensions.add(reader.nextLong());
                    }
                    reader.endArray();
                    shape = dimensions.build().toArray();
                }
                case "parameters" -> {
                    for (reader.beginObject(); reader.hasNext(); ) {
                        String parameter = reader.nextName();
                        readField(parameter.equals("binary_data_size") ? parameter : "", reader, arena);
                    }
                    reader.endObject();
                }
                default -> reader.skipValue();
            }
        }
    }
}
