package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataResponse;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import com.dinvale.modelpool.gateway.frontend.codec.JsonCodec;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.http.HttpCall;
import com.dinvale.modelpool.transport.http.HttpHandler;
import com.dinvale.modelpool.transport.http.HttpReply;
import com.dinvale.modelpool.transport.http.StreamedResponse;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The REST routes of one connection, independent of its HTTP version. */
final class RestApi {
    static final String JSON_LENGTH_HEADER = "Inference-Header-Content-Length";
    static final AsciiString JSON_LENGTH_NAME =
            AsciiString.of(JSON_LENGTH_HEADER).toLowerCase();
    private static final Logger LOG = LoggerFactory.getLogger(RestApi.class);

    /** What precedes the path in the absolute form of a request target, which clients send to proxies. */
    private static final Pattern SCHEME_AND_AUTHORITY = Pattern.compile("(?i)^https?://[^/?]*");

    private final ClientConnection client;
    private final FrontendState state;
    private final HttpHandler endpoints;
    private String lastUri = "";
    private @Nullable ModelPath lastModelPath;

    /** {@code endpoints} gets the requests that are not for a model or for server metadata, without their headers. */
    RestApi(ClientConnection client, HttpHandler endpoints) {
        this.client = client;
        this.endpoints = endpoints;
        state = client.state;
    }

    private static String toOriginForm(String uri) {
        return uri.startsWith("/") ? uri : SCHEME_AND_AUTHORITY.matcher(uri).replaceFirst("");
    }

    private @Nullable ModelPath findModelPath(String uri) {
        if (!uri.equals(lastUri)) {
            lastModelPath = ModelPath.parseUri(toOriginForm(uri));
            lastUri = uri;
        }
        return lastModelPath;
    }

    /** Returns the codec of an inference request, or null for a request that {@link #answerRequest} has to get. */
    @Nullable
    JsonCodec createCodec(HttpMethod method, String uri, @Nullable CharSequence jsonLength) {
        ModelPath modelPath = findModelPath(uri);
        if (modelPath == null || !modelPath.action().equals("infer")) {
            return null;
        }
        if (!method.equals(HttpMethod.POST)) {
            throw HttpStatusException.createMethodNotAllowed("POST", "inference takes POST, not " + method);
        }
        int jsonBytes = jsonLength == null ? JsonCodec.WHOLE_BODY : parseJsonLength(jsonLength);
        return new JsonCodec(modelPath.modelName(), modelPath.version(), jsonBytes);
    }

    static Compression parseContentEncoding(@Nullable CharSequence name) {
        Compression compression = Compression.findByName(name);
        if (compression == null) {
            throw HttpStatusException.createUnsupportedEncoding(name);
        }
        return compression;
    }

    private static int parseJsonLength(CharSequence text) {
        try {
            int length = Integer.parseUnsignedInt(text, 0, text.length(), 10);
            return length < 0 ? Integer.MAX_VALUE : length;
        } catch (NumberFormatException e) {
            throw new InvalidInputException(JSON_LENGTH_HEADER + " '" + text + "' is not a number of bytes", e);
        }
    }

    /** Counts a malformed request, and returns its reply. */
    RestReply encodeInvalidRequest(InvalidInputException cause) {
        Failure failure = state.recordInvalidRequest(cause);
        return cause instanceof HttpStatusException specific
                ? RestReplies.encodeFailure(failure, specific.status, specific.headers)
                : client.getLoop().restReplies.encodeFailure(failure);
    }

    /** Answers a request for metadata, health or metrics. {@code writer} gets the reply later. */
    void answerRequest(HttpMethod method, String uri, @Nullable String clientKey, Consumer<RestReply> writer) {
        ModelPath modelPath = findModelPath(uri);
        QueryStringDecoder decodedUri = new QueryStringDecoder(toOriginForm(uri));
        String path = decodedUri.rawPath();
        if (modelPath == null && !path.equals("/v2") && !path.equals("/v2/")) {
            callEndpoints(method, decodedUri, writer);
        } else if (method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD)) {
            client.queryBackend(() -> answerMetadata(modelPath, clientKey), writer);
        } else {
            throw HttpStatusException.createMethodNotAllowed(
                    "GET, HEAD", path + " takes GET, not " + method + "; inference is at /v2/models/NAME/infer");
        }
    }

    /** Called on the routing loop. */
    private RestReply answerMetadata(@Nullable ModelPath modelPath, @Nullable String clientKey) {
        Failure failure = modelPath == null
                ? Metadata.checkServer(state, clientKey)
                : Metadata.checkModel(state, clientKey, modelPath.modelName(), modelPath.version());
        if (failure != null) {
            return state.routingLoop.restReplies.encodeFailure(failure);
        }
        if (modelPath == null) {
            return RestReplies.encodeServerMetadata();
        }
        String name = modelPath.modelName();
        if (modelPath.action().equals("ready")) {
            return RestReplies.encodeModelReadiness(
                    Objects.requireNonNull(state.backend.getPolicy().findModel(name)),
                    state.backend.isModelReady(name, Metadata.toDigest(modelPath.version())));
        }
        ModelMetadataResponse model = Metadata.describeModel(state, name, modelPath.version());
        return modelPath.action().isEmpty()
                ? RestReplies.encodeModelMetadata(model)
                : RestReplies.encodeModelConfig(Metadata.createConfig(model));
    }

    private void callEndpoints(HttpMethod method, QueryStringDecoder uri, Consumer<RestReply> writer) {
        HttpCall call = new HttpCall(
                method,
                uri,
                EmptyHttpHeaders.INSTANCE,
                ByteBuffer.allocate(0),
                TlsCredentials.findPeerRole(client.channel));
        CompletableFuture.completedFuture(call)
                .thenComposeAsync(endpoints::handleCall, state.routingLoop.loop)
                .exceptionally(cause -> {
                    LOG.error("HTTP handler failed", cause);
                    return HttpReply.createError(500, "internal error: " + cause.getMessage());
                })
                .thenAcceptAsync(
                        response -> {
                            String contentType = response.headers().get(HttpHeaderNames.CONTENT_TYPE);
                            RestReply reply = new RestReply(
                                    response.status().code(),
                                    contentType,
                                    List.of(),
                                    ByteBufUtil.getBytes(response.content()));
                            reply.chunks = response instanceof StreamedResponse streamed ? streamed.getChunks() : null;
                            response.release();
                            writer.accept(reply);
                        },
                        client);
    }
}
