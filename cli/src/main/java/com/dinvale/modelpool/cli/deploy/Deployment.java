package com.dinvale.modelpool.cli.deploy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.format.ModelFormat;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What {@code deploy} or {@code import} makes of one model's files.
 *
 * @param versions the one to activate comes first; a second is held as a canary of 0%, so that requests can name it
 * @param maxBatchSize 0 without batching; null leaves the model's setting
 * @param externalEnvironment the path of an environment that the model needs and that is not among its files
 * @param notes one line for each setting or file that is not carried over
 */
record Deployment(
        String name,
        List<Version> versions,
        @Nullable Integer maxBatchSize,
        @Nullable Path environment,
        @Nullable String externalEnvironment,
        List<String> notes) {
    /** One artifact. Without a {@code label}, it gets the next number. */
    record Version(Path file, ModelFormat format, @Nullable String label) {}

    /** Throws if the model needs an environment, and {@code environmentDigest} is empty. */
    void checkEnvironment(String environmentDigest) {
        if (externalEnvironment != null && environmentDigest.isEmpty()) {
            throw new InvalidInputException("parameters." + TritonConfig.ENVIRONMENT_PARAMETER + " is '"
                    + externalEnvironment + "', which is not a file in the repository; pass it with --environment");
        }
    }
}
