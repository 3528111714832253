package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import java.io.IOException;
import java.io.StringReader;

/** The first line of a synthetic artifact. {@code burn}: a request costs thread CPU time; otherwise it waits. */
record SyntheticHeader(long computeNanos, long loadNanos, boolean burn) {
    private static final double MAX_MILLIS = 3_600_000;

    /** Uses Gson, because initializing Jackson would be a fifth of a process's start (journal/start-permits.md). */
    static SyntheticHeader parseHeader(byte[] line) {
        long computeNanos = -1;
        long loadNanos = 0;
        String compute = "burn";
        try (JsonReader reader = new JsonReader(new StringReader(new String(line, UTF_8)))) {
            reader.setStrictness(Strictness.STRICT);
            if (reader.peek() != JsonToken.BEGIN_OBJECT) {
                throw new InvalidInputException("the first line of a synthetic artifact must be a JSON object");
            }
            reader.beginObject();
            while (reader.hasNext()) {
                String name = reader.nextName();
                switch (name) {
                    case "compute_ms" -> computeNanos = readNanos(reader, name);
                    case "load_ms" -> loadNanos = readNanos(reader, name);
                    case "compute" -> compute = readText(reader);
                    default -> reader.skipValue();
                }
            }
        } catch (IOException e) {
            throw new InvalidInputException(
                    "the first line of a synthetic artifact is not JSON: " + BoundedJsonReader.describeError(e), e);
        }
        if (computeNanos < 0) {
            throw new InvalidInputException("the synthetic artifact's header has no compute_ms");
        }
        if (!compute.equalsIgnoreCase("burn") && !compute.equalsIgnoreCase("wait")) {
            throw new InvalidInputException("compute is '" + compute + "'; expected 'burn' or 'wait'");
        }
        return new SyntheticHeader(computeNanos, loadNanos, compute.equalsIgnoreCase("burn"));
    }

    private static long readNanos(JsonReader reader, String name) throws IOException {
        boolean numeric = reader.peek() == JsonToken.NUMBER;
        String text = readText(reader);
        double millis = numeric ? Double.parseDouble(text) : -1;
        if (millis < 0 || millis > MAX_MILLIS) {
            throw new InvalidInputException(
                    name + " is '" + text + "'; expected a number from 0 to " + (long) MAX_MILLIS);
        }
        return Math.round(millis * 1e6);
    }

    /** Returns a string's or a number's text, and the kind of any other value. */
    private static String readText(JsonReader reader) throws IOException {
        JsonToken token = reader.peek();
        if (token == JsonToken.STRING || token == JsonToken.NUMBER) {
            return reader.nextString();
        }
        reader.skipValue();
        return token.name();
    }
}
