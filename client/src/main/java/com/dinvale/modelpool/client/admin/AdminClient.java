package com.dinvale.modelpool.client.admin;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.TrustedAuthorities;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Calls the admin API. Each call goes to the first controller that reports itself ready, so a dead or paused one costs
 * no timeout, and a change is sent only once. Thread-safe.
 */
public final class AdminClient implements AutoCloseable {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

    private final List<Address> controllers;
    private final String token;
    private final String scheme;
    private final HttpClient http;

    /** {@code controllers} are HTTP addresses. With an {@code authorityFile}, the client uses TLS. */
    public AdminClient(List<Address> controllers, String token, @Nullable Path authorityFile) {
        this.controllers = List.copyOf(controllers);
        this.token = token;
        scheme = authorityFile == null ? "http://" : "https://";
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .connectTimeout(PROBE_TIMEOUT)
                // Without a context, the client would load the JDK's trust store, also for plaintext.
                .sslContext(
                        authorityFile == null
                                ? TrustedAuthorities.createClientContext(List.of())
                                : TrustedAuthorities.createClientContext(authorityFile))
                .build();
    }

    /** Returns the body of a successful GET, or throws. */
    public JsonNode getJson(String path) {
        return sendRequest("GET", path, null).requireSuccess();
    }

    public AdminReply sendRequest(String method, String path, @Nullable String jsonBody) {
        return sendRequest(method, path, jsonBody, Map.of(), DEFAULT_TIMEOUT);
    }

    /** Returns the reply, whatever its status. Throws {@link OperationFailedException} if there is none. */
    public AdminReply sendRequest(
            String method, String path, @Nullable String jsonBody, Map<String, String> headers, Duration timeout) {
        Address controller = selectController();
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(scheme + controller + path))
                .timeout(timeout)
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/json")
                .method(
                        method,
                        jsonBody == null
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofString(jsonBody));
        headers.forEach(request::setHeader);
        try {
            HttpResponse<String> response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
            return new AdminReply(response.statusCode(), response.body());
        } catch (IOException e) {
            throw new OperationFailedException(
                    "no reply from controller " + controller + " to " + method + " " + path
                            + (method.equals("GET") ? "" : "; the outcome is unknown") + ": "
                            + ErrorMessages.describeError(e),
                    e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new OperationFailedException("interrupted during " + method + " " + path, e);
        }
    }

    /** Completes with the status of the readiness endpoint of the node with that HTTP address; 0 if it does not answer. */
    public CompletableFuture<Integer> probeReadiness(Address node) {
        return sendProbe(node).exceptionally(cause -> 0);
    }

    private CompletableFuture<Integer> sendProbe(Address node) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(scheme + node + "/v2/health/ready"))
                .timeout(PROBE_TIMEOUT)
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.discarding()).thenApply(HttpResponse::statusCode);
    }

    /** Returns a ready controller, or else one that answers and can say why it is not ready. */
    private Address selectController() {
        CompletableFuture<Address> selected = new CompletableFuture<>();
        List<CompletableFuture<Address>> probes = controllers.stream()
                .map(controller -> sendProbe(controller).thenApply(status -> {
                    if (status == 200) {
                        selected.complete(controller);
                    }
                    return controller;
                }))
                .toList();
        CompletableFuture.allOf(probes.toArray(CompletableFuture[]::new))
                .whenComplete((unused, cause) -> probes.stream()
                        .filter(probe -> !probe.isCompletedExceptionally())
                        .findFirst()
                        .ifPresentOrElse(
                                probe -> selected.complete(probe.join()), () -> selected.completeExceptionally(cause)));
        try {
            return selected.join();
        } catch (CompletionException e) {
            throw new OperationFailedException(
                    "no controller answers at " + controllers + " over " + scheme.replace("://", "") + ": "
                            + ErrorMessages.describeError(e),
                    e);
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
