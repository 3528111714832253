package com.dinvale.modelpool.cli.plan;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.core.capacity.ServiceTimes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What {@code measure --json} and {@code describe --json} have measured of a model.
 *
 * @param peakMemoryBytes 0 if unknown
 */
public record ModelProfile(ServiceTimes serviceTimes, long peakMemoryBytes) {
    public static final String SAMPLES_KEY = "service_samples_ms";
    public static final String MEMORY_KEY = "peak_memory_bytes";

    /** {@code -} is standard input. */
    static ModelProfile readFile(Path file) {
        try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
            JsonNode root = JsonMapper.shared().readTree(input);
            JsonNode samples = root.findPath(SAMPLES_KEY);
            if (!samples.isArray()
                    || samples.isEmpty()
                    || !samples.valueStream().allMatch(JsonNode::isNumber)) {
                throw new InvalidInputException(
                        file + " has no list of numbers named " + SAMPLES_KEY
                                + "; expected the output of 'measure --json', or of 'describe --json' for a model with traffic");
            }
            return new ModelProfile(
                    new ServiceTimes(samples.valueStream()
                            .mapToDouble(millis -> millis.asDouble() * 1e6)
                            .toArray()),
                    root.findPath(MEMORY_KEY).asLong(0));
        } catch (JacksonException e) {
            throw new InvalidInputException(file + " is not valid JSON: " + e.getOriginalMessage(), e);
        } catch (IOException e) {
            throw new InvalidInputException("cannot read " + file + ": " + e, e);
        }
    }
}
