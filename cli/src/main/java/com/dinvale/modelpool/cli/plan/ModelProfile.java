package com.dinvale.modelpool.cli.plan;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.JsonErrors;
import com.dinvale.modelpool.core.capacity.ServiceTimes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What {@code measure --json} and {@code describe --json} have measured of a model.
 *
 * @param peakMemoryBytes 0 if unknown
 * @param threadCount the model's {@code threads} during the measurement
 * @param batchTimeFactors by number of requests, how many times as long as one request a batch takes
 * @param rowsPerRequest the first dimension of those requests
 */
public record ModelProfile(
        ServiceTimes serviceTimes,
        long peakMemoryBytes,
        int threadCount,
        NavigableMap<Integer, Double> batchTimeFactors,
        int rowsPerRequest) {
    public static final String THREADS_KEY = "threads";
    public static final String BATCH_TIMES_KEY = "service_ms_by_request_count";
    public static final String ROWS_KEY = "rows_per_request";
    public static final String SAMPLES_KEY = "service_samples_ms";
    public static final String MEMORY_KEY = "peak_memory_bytes";

    private static NavigableMap<Integer, Double> readBatchTimeFactors(JsonNode millis) {
        NavigableMap<Integer, Double> factors = new TreeMap<>();
        millis.properties()
                .forEach(entry -> factors.put(
                        Integer.valueOf(entry.getKey()),
                        entry.getValue().asDouble(0) / millis.path("1").asDouble(0)));
        return factors;
    }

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
                    root.findPath(MEMORY_KEY).asLong(0),
                    Math.max(1, root.findPath(THREADS_KEY).asInt(1)),
                    readBatchTimeFactors(root.findPath(BATCH_TIMES_KEY)),
                    Math.max(1, root.findPath(ROWS_KEY).asInt(1)));
        } catch (NumberFormatException e) {
            throw new InvalidInputException(
                    file + " has a key in " + BATCH_TIMES_KEY + " that is not a whole number", e);
        } catch (JacksonException e) {
            throw new InvalidInputException(file + " is not valid JSON: " + JsonErrors.describeError(e), e);
        } catch (IOException e) {
            throw new InvalidInputException("cannot read " + file + ": " + ErrorMessages.describeError(e), e);
        }
    }
}
