package com.dinvale.modelpool.artifact.s3;

import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ServiceClientConfiguration;
import software.amazon.awssdk.services.s3.auth.scheme.S3AuthSchemeProvider;
import software.amazon.awssdk.services.s3.model.DeleteObjectRequest;

/**
 * The deletion of one object. Every attempt is signed with the time of its creation, so the server refuses every attempt after
 * {@link #VALIDITY}, however long this process or the network delays it.
 */
final class S3Deletion {
    /** The most that S3 lets a signature's time differ from its own clock. */
    static final Duration VALIDITY = Duration.ofMinutes(15);

    private static final ExecutionAttribute<S3Deletion> DELETION = new ExecutionAttribute<>("modelpool.deletion");

    /** The client that sends the deletions must have this interceptor. */
    static final ExecutionInterceptor INTERCEPTOR = new ExecutionInterceptor() {
        @Override
        public void beforeTransmission(Context.BeforeTransmission context, ExecutionAttributes attributes) {
            S3Deletion deletion = attributes.getAttribute(DELETION);
            if (deletion != null && deletion.attemptCount++ > 0) {
                deletion.retryCheck.run();
            }
        }
    };

    private final DeleteObjectRequest request;
    private final Runnable retryCheck;
    private int attemptCount;

    /** {@code retryCheck} runs before each further attempt, and throws to prevent it. */
    S3Deletion(String bucket, String key, Runnable retryCheck) {
        this.retryCheck = retryCheck;
        Clock clock = Clock.fixed(Instant.now(), ZoneOffset.UTC);
        S3AuthSchemeProvider schemes =
                parameters -> S3AuthSchemeProvider.defaultProvider().resolveAuthScheme(parameters).stream()
                        .map(option -> option.toBuilder()
                                .putSignerProperty(HttpSigner.SIGNING_CLOCK, clock)
                                .build())
                        .toList();
        request = DeleteObjectRequest.builder()
                .bucket(bucket)
                .key(key)
                .overrideConfiguration(configuration -> configuration
                        .addPlugin(
                                client -> ((S3ServiceClientConfiguration.Builder) client).authSchemeProvider(schemes))
                        .putExecutionAttribute(DELETION, this))
                .build();
    }

    /** Deletes the object, and returns false if a failed attempt may still take effect. */
    boolean sendRequest(S3Client client) {
        client.deleteObject(request);
        return attemptCount == 1;
    }
}
