package com.dinvale.modelpool.artifact.store;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** Exchanges single requests with bundled stores. Thread-safe. */
final class StoreHttpClient implements AutoCloseable {
    static final Duration REPLY_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration PROBE_PERIOD = Duration.ofMillis(500);
    static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    private final Supplier<Optional<SSLContext>> tlsContexts;
    private @Nullable HttpClient http;

    /** A request has no reply, or one with an unexpected status. */
    static final class RequestFailedException extends OperationFailedException {
        static final int NO_REPLY = 0;

        private final int status;

        RequestFailedException(int status, String message) {
            super(message);
            this.status = status;
        }

        int getStatus() {
            return status;
        }
    }

    /** {@code tlsContexts} is called for every request. Another TLS context replaces the open connections. */
    StoreHttpClient(Supplier<Optional<SSLContext>> tlsContexts) {
        this.tlsContexts = tlsContexts;
    }

    /**
     * Throws {@link RequestFailedException} unless the reply has status 200 or {@code otherStatus}.
     *
     * @param abandoned is asked repeatedly while there is no reply, and ends the request if it returns true
     */
    HttpResponse<InputStream> sendRequest(HttpRequest request, int otherStatus, BooleanSupplier abandoned) {
        try {
            HttpResponse<InputStream> response = exchangeRequest(request, abandoned);
            if (response.statusCode() != 200 && response.statusCode() != otherStatus) {
                throw new RequestFailedException(
                        response.statusCode(),
                        describeStore(request.uri()) + " answered " + response.statusCode() + readError(response));
            }
            return response;
        } catch (IOException e) {
            RequestFailedException failure = new RequestFailedException(
                    RequestFailedException.NO_REPLY,
                    "no reply from " + describeStore(request.uri()) + ": " + ErrorMessages.describeError(e));
            failure.initCause(e);
            throw failure;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new OperationFailedException("interrupted during a request to " + describeStore(request.uri()), e);
        }
    }

    static String describeStore(URI url) {
        return "the store at " + url.getScheme() + "://" + url.getRawAuthority();
    }

    /**
     * Returns whether the store answers promptly, which tells a long request from a paused or partitioned store. With
     * {@code checksDisk}, its disk must complete a write too.
     */
    boolean probeStore(URI url, boolean checksDisk) {
        HttpRequest request = HttpRequest.newBuilder(
                        url.resolve(checksDisk ? StoreRoutes.DISK_PROBE_PATH : "/v2/health/live"))
                .timeout(PROBE_TIMEOUT)
                .build();
        try {
            int status = getHttpClient()
                    .send(request, HttpResponse.BodyHandlers.discarding())
                    .statusCode();
            // A store of release 0.5.0 has no probe of its disk.
            return status == 200 || (checksDisk && status == 404);
        } catch (IOException e) {
            return false;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** Under TLS, repeats a failed request once with the current certificates. Every request is idempotent. */
    private HttpResponse<InputStream> exchangeRequest(HttpRequest request, BooleanSupplier abandoned)
            throws IOException, InterruptedException {
        HttpClient client = getHttpClient();
        try {
            return awaitResponse(client, request, abandoned);
        } catch (IOException e) {
            if (!request.uri().getScheme().equals("https") || e instanceof HttpTimeoutException) {
                throw e;
            }
            discardHttpClient(client);
            return awaitResponse(getHttpClient(), request, abandoned);
        }
    }

    private static HttpResponse<InputStream> awaitResponse(
            HttpClient client, HttpRequest request, BooleanSupplier abandoned)
            throws IOException, InterruptedException {
        CompletableFuture<HttpResponse<InputStream>> response =
                client.sendAsync(request, HttpResponse.BodyHandlers.ofInputStream());
        try {
            while (true) {
                try {
                    return response.get(PROBE_PERIOD.toNanos(), TimeUnit.NANOSECONDS);
                } catch (TimeoutException _) {
                    if (abandoned.getAsBoolean() && !response.isDone()) {
                        throw new HttpTimeoutException(
                                "it answered no probe within " + PROBE_TIMEOUT.toSeconds() + " s");
                    }
                }
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        } finally {
            if (!response.isDone()) {
                response.cancel(true);
            }
        }
    }

    private static String readError(HttpResponse<InputStream> response) {
        try {
            return ": "
                    + JsonMapper.shared()
                            .readTree(readBody(response))
                            .path("error")
                            .asString("");
        } catch (JacksonException e) {
            return ", without a JSON error message";
        }
    }

    static byte[] readBody(HttpResponse<InputStream> response) {
        try (InputStream body = openBody(response)) {
            return body.readAllBytes();
        } catch (IOException e) {
            throw new OperationFailedException(
                    "incomplete reply from " + describeStore(response.uri()) + ": " + ErrorMessages.describeError(e),
                    e);
        }
    }

    static InputStream openBody(HttpResponse<InputStream> response) {
        return new TimedInputStream(response.body(), REPLY_TIMEOUT);
    }

    private synchronized HttpClient getHttpClient() {
        Optional<SSLContext> context = tlsContexts.get();
        if (http != null && context.isPresent() && !context.get().equals(http.sslContext())) {
            discardHttpClient(http);
        }
        if (http == null) {
            HttpClient.Builder builder = HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .proxy(HttpClient.Builder.NO_PROXY)
                    .connectTimeout(REPLY_TIMEOUT);
            context.ifPresent(builder::sslContext);
            http = builder.build();
        }
        return http;
    }

    private synchronized void discardHttpClient(HttpClient failed) {
        if (failed.equals(http)) {
            failed.shutdown();
            http = null;
        }
    }

    @Override
    public synchronized void close() {
        if (http != null) {
            http.shutdownNow();
        }
    }
}
