package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.InvalidInputException;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The {@code modelpool.json} of an artifact of the {@code process} runtime.
 *
 * @param modelName the name under which the program serves its model
 */
record ProgramManifest(List<String> command, String modelName, Map<String, String> environment) {
    static final String FILE_NAME = "modelpool.json";
    static final int PROTOCOL_VERSION = 1;

    static ProgramManifest readManifest(Path file) {
        Set<String> keys = new HashSet<>();
        int version = 0;
        List<String> command = new ArrayList<>();
        String modelName = "model";
        Map<String, String> environment = new LinkedHashMap<>();
        try (JsonReader reader = new JsonReader(new StringReader(Files.readString(file)))) {
            reader.setStrictness(Strictness.STRICT);
            for (reader.beginObject(); reader.hasNext(); ) {
                String key = reader.nextName();
                if (!keys.add(key)) {
                    throw new InvalidInputException(FILE_NAME + " has the key '" + key + "' twice");
                }
                switch (key) {
                    case "protocol_version" -> version = reader.nextInt();
                    case "model" -> modelName = reader.nextString();
                    case "command" -> {
                        for (reader.beginArray(); reader.hasNext(); ) {
                            command.add(reader.nextString());
                        }
                        reader.endArray();
                    }
                    case "environment" -> {
                        for (reader.beginObject(); reader.hasNext(); ) {
                            environment.put(reader.nextName(), reader.nextString());
                        }
                        reader.endObject();
                    }
                    default ->
                        throw new InvalidInputException(FILE_NAME + " has the unknown key '" + key
                                + "'; its keys are protocol_version, command, model and environment");
                }
            }
        } catch (IOException | IllegalStateException | NumberFormatException e) {
            // Further lines of the message refer to Gson's own documentation.
            throw new InvalidInputException(FILE_NAME + " is malformed: " + BoundedJsonReader.describeError(e), e);
        }
        if (version != PROTOCOL_VERSION) {
            throw new InvalidInputException(
                    FILE_NAME + " has protocol_version " + version + "; expected " + PROTOCOL_VERSION);
        }
        if (command.isEmpty()) {
            throw new InvalidInputException(FILE_NAME + " has no command");
        }
        return new ProgramManifest(command, modelName, environment);
    }
}
