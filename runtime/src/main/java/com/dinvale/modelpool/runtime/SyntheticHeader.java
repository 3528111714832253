package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.InvalidInputException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** The first line of a synthetic artifact. {@code burn}: a request costs thread CPU time; otherwise it waits. */
record SyntheticHeader(long computeNanos, long loadNanos, boolean burn) {
    private static final double MAX_MILLIS = 3_600_000;

    static SyntheticHeader parseHeader(byte[] line) {
        long computeNanos = -1;
        long loadNanos = 0;
        String compute = "burn";
        try (JsonParser parser = new JsonFactory().createParser(ObjectReadContext.empty(), line)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw new InvalidInputException("the first line of a synthetic artifact must be a JSON object");
            }
            while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
                String name = parser.currentName();
                parser.nextToken();
                switch (name) {
                    case "compute_ms" -> computeNanos = readNanos(parser, name);
                    case "load_ms" -> loadNanos = readNanos(parser, name);
                    case "compute" -> compute = parser.getString();
                    default -> parser.skipChildren();
                }
            }
        } catch (JacksonException e) {
            throw new InvalidInputException(
                    "the first line of a synthetic artifact is not JSON: " + e.getOriginalMessage(), e);
        }
        if (computeNanos < 0) {
            throw new InvalidInputException("the synthetic artifact's header has no compute_ms");
        }
        if (!compute.equalsIgnoreCase("burn") && !compute.equalsIgnoreCase("wait")) {
            throw new InvalidInputException("compute is '" + compute + "'; expected 'burn' or 'wait'");
        }
        return new SyntheticHeader(computeNanos, loadNanos, compute.equalsIgnoreCase("burn"));
    }

    private static long readNanos(JsonParser parser, String name) {
        if (!parser.currentToken().isNumeric() || parser.getDoubleValue() < 0 || parser.getDoubleValue() > MAX_MILLIS) {
            throw new InvalidInputException(
                    name + " is '" + parser.getString() + "'; expected a number from 0 to " + (long) MAX_MILLIS);
        }
        return Math.round(parser.getDoubleValue() * 1e6);
    }
}
