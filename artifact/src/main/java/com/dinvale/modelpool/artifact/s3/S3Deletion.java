package com.dinvale.modelpool.artifact.s3;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.metrics.CoreMetric;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.metrics.MetricCollection;
import software.amazon.awssdk.metrics.MetricPublisher;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectRequest;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/**
 * The deletion of one object. It is signed once, in advance, so the server refuses every attempt after
 * {@link #VALIDITY}, however long this process or the network delays it.
 */
final class S3Deletion implements MetricPublisher {
    static final Duration VALIDITY = Duration.ofMinutes(5);

    /** Gives deletions an empty body. Without one, HttpURLConnection repeats a request unnoticed after a closed connection. */
    static final ExecutionInterceptor EMPTY_BODY = new ExecutionInterceptor() {
        @Override
        public Optional<RequestBody> modifyHttpContent(
                Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
            return context.request() instanceof DeleteObjectRequest
                    ? Optional.of(RequestBody.empty())
                    : context.requestBody();
        }
    };

    private final DeleteObjectRequest request;
    private volatile boolean retried = true;

    S3Deletion(S3Presigner presigner, String bucket, String key) {
        DeleteObjectRequest unsigned =
                DeleteObjectRequest.builder().bucket(bucket).key(key).build();
        Map<String, List<String>> signature = presigner
                .presignDeleteObject(
                        presigned -> presigned.signatureDuration(VALIDITY).deleteObjectRequest(unsigned))
                .httpRequest()
                .rawQueryParameters();
        request = unsigned.toBuilder()
                .overrideConfiguration(configuration -> configuration
                        .credentialsProvider(AnonymousCredentialsProvider.create())
                        .rawQueryParameters(signature)
                        .putHeader("Content-Length", "0")
                        .addMetricPublisher(this))
                .build();
    }

    /** Deletes the object, and returns false if a failed attempt may still take effect. */
    boolean sendRequest(S3Client client) {
        client.deleteObject(request);
        return !retried;
    }

    @Override
    public void publish(MetricCollection metrics) {
        retried = !metrics.metricValues(CoreMetric.RETRY_COUNT).equals(List.of(0));
    }

    @Override
    public void close() {}
}
