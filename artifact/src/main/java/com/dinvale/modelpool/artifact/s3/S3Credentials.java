package com.dinvale.modelpool.artifact.s3;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.*;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;

/**
 * Keys from a credentials file or the environment, and from nowhere else: the SDK's default chain would also call an
 * instance-metadata service. The file is read for each request, so that keys can be rotated.
 */
final class S3Credentials implements AwsCredentialsProvider {
    private static final Logger LOG = LoggerFactory.getLogger(S3Credentials.class);

    private final @Nullable Path file;
    private volatile AwsCredentials current;

    S3Credentials(@Nullable Path file) {
        this.file = file;
        current = readCredentials(file);
    }

    @Override
    public AwsCredentials resolveCredentials() {
        try {
            current = readCredentials(file);
        } catch (InvalidInputException e) {
            LOG.warn("keeping the previous S3 credentials: {}", e.getMessage());
        }
        return current;
    }

    @SuppressWarnings("UnusedException") // The parser's message may quote a key.
    private static AwsCredentials readCredentials(@Nullable Path file) {
        if (file == null) {
            return createCredentials(
                    name -> System.getenv(name.toUpperCase(Locale.ROOT)),
                    "an s3:// store needs --s3-credentials-file, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        }
        String message =
                "S3 credentials file " + file + " needs [default] with aws_access_key_id and aws_secret_access_key";
        try {
            Map<String, String> keys = ProfileFile.builder()
                    .type(ProfileFile.Type.CREDENTIALS)
                    .content(Files.readString(file).replace("\uFEFF", ""))
                    .build()
                    .profile("default")
                    .map(Profile::properties)
                    .orElse(Map.of());
            Map<String, String> anyCase = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
            anyCase.putAll(keys);
            return createCredentials(anyCase::get, message);
        } catch (IOException e) {
            throw new InvalidInputException(
                    "cannot read S3 credentials file " + file + ": " + ErrorMessages.describeError(e), e);
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException(message);
        }
    }

    private static AwsCredentials createCredentials(Function<String, @Nullable String> values, String errorMessage) {
        String keyId = values.apply("aws_access_key_id");
        String secret = values.apply("aws_secret_access_key");
        String sessionToken = values.apply("aws_session_token");
        if (keyId == null || secret == null || keyId.isBlank() || secret.isBlank()) {
            throw new InvalidInputException(errorMessage);
        }
        return sessionToken == null || sessionToken.isBlank()
                ? AwsBasicCredentials.create(keyId, secret)
                : AwsSessionCredentials.create(keyId, secret, sessionToken);
    }
}
