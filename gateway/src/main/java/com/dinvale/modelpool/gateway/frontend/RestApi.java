package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.gateway.frontend.codec.JsonCodec;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.http.HttpCall;
import com.dinvale.modelpool.transport.http.HttpHandler;
import com.dinvale.modelpool.transport.http.HttpReply;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The REST routes of one connection, independent of its HTTP version. Confined to the event loop. */
final class RestApi {
    static final String JSON_LENGTH_HEADER = "Inference-Header-Content-Length";
    static final AsciiString JSON_LENGTH_NAME =
            AsciiString.of(JSON_LENGTH_HEADER).toLowerCase();
    private static final Logger LOG = LoggerFactory.getLogger(RestApi.class);

    private final FrontendState state;
    private final HttpHandler endpoints;
    private final Channel channel;
    private String lastUri = "";
    private @Nullable ModelPath lastModelPath;

    /** {@code endpoints} gets the requests that are not for a model or for server metadata, without their headers. */
    RestApi(FrontendState state, HttpHandler endpoints, Channel channel) {
        this.state = state;
        this.endpoints = endpoints;
        this.channel = channel;
    }

    private @Nullable ModelPath findModelPath(String uri) {
        if (!uri.equals(lastUri)) {
            lastModelPath = ModelPath.parseUri(uri);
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
            throw new InvalidInputException("inference takes POST, not " + method);
        }
        int jsonBytes = jsonLength == null ? JsonCodec.WHOLE_BODY : parseJsonLength(jsonLength);
        ModelSignature signature = jsonBytes == 0
                ? state.backend.findSignature(modelPath.modelName(), Metadata.toDigest(modelPath.version()))
                : null;
        return new JsonCodec(modelPath.modelName(), modelPath.version(), jsonBytes, signature);
    }

    private static int parseJsonLength(CharSequence text) {
        try {
            int length = Integer.parseUnsignedInt(text, 0, text.length(), 10);
            return length < 0 ? Integer.MAX_VALUE : length;
        } catch (NumberFormatException e) {
            throw new InvalidInputException(JSON_LENGTH_HEADER + " '" + text + "' is not a number of bytes", e);
        }
    }

    /** Answers a request for metadata, health or metrics. {@code writer} gets the reply during this call or later. */
    void answerRequest(
            HttpMethod method, String uri, @Nullable CharSequence authorization, Consumer<RestReply> writer) {
        ModelPath modelPath = findModelPath(uri);
        QueryStringDecoder decodedUri = new QueryStringDecoder(uri);
        String path = decodedUri.rawPath();
        if (modelPath == null && !path.equals("/v2") && !path.equals("/v2/")) {
            callEndpoints(method, decodedUri, writer);
            return;
        }
        if (!method.equals(HttpMethod.GET) && !method.equals(HttpMethod.HEAD)) {
            throw new InvalidInputException(
                    path + " takes GET, not " + method + "; inference is at /v2/models/NAME/infer");
        }
        Failure failure = modelPath == null
                ? state.clientKeys.checkAccess(authorization, null)
                : Metadata.checkModel(state, authorization, modelPath.modelName(), modelPath.version());
        if (failure != null) {
            writer.accept(state.restReplies.encodeFailure(failure));
        } else if (modelPath == null) {
            writer.accept(RestReplies.encodeServerMetadata());
        } else if (modelPath.action().isEmpty()) {
            writer.accept(RestReplies.encodeModelMetadata(
                    Metadata.describeModel(state, modelPath.modelName(), modelPath.version())));
        } else {
            writer.accept(RestReplies.encodeModelReadiness(
                    modelPath.modelName(),
                    state.backend.isModelReady(modelPath.modelName(), Metadata.toDigest(modelPath.version()))));
        }
    }

    private void callEndpoints(HttpMethod method, QueryStringDecoder uri, Consumer<RestReply> writer) {
        endpoints
                .handleCall(new HttpCall(
                        method,
                        uri,
                        EmptyHttpHeaders.INSTANCE,
                        ByteBuffer.allocate(0),
                        TlsCredentials.findPeerRole(channel)))
                .exceptionally(cause -> {
                    LOG.error("HTTP handler failed", cause);
                    return HttpReply.createError(500, "internal error: " + cause.getMessage());
                })
                .thenAcceptAsync(
                        response -> {
                            String contentType = response.headers().get(HttpHeaderNames.CONTENT_TYPE);
                            writer.accept(new RestReply(
                                    response.status().code(),
                                    contentType,
                                    List.of(),
                                    ByteBufUtil.getBytes(response.content())));
                            response.release();
                        },
                        state.loop);
    }
}
