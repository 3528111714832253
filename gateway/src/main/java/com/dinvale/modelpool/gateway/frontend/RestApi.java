package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataResponse;
import com.dinvale.modelpool.api.proto.inference.ModelStatisticsResponse;
import com.dinvale.modelpool.api.proto.inference.RepositoryIndexResponse;
import com.dinvale.modelpool.core.routing.Router;
import com.dinvale.modelpool.gateway.frontend.MetadataLimit.Kind;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import com.dinvale.modelpool.gateway.frontend.codec.JsonCodec;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.http.HttpCall;
import com.dinvale.modelpool.transport.http.HttpHandler;
import com.dinvale.modelpool.transport.http.HttpHead;
import com.dinvale.modelpool.transport.http.ServerExchange;
import com.dinvale.modelpool.transport.http.StreamedResponse;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The REST routes of one connection, independent of its HTTP version. */
final class RestApi {
    static final String JSON_LENGTH_HEADER = "Inference-Header-Content-Length";
    private static final AsciiString JSON_LENGTH_NAME =
            AsciiString.of(JSON_LENGTH_HEADER).toLowerCase();
    private static final ModelPath STATISTICS_PATH = new ModelPath("stats", "", "");

    private final ClientConnection client;
    private final FrontendState state;
    private final HttpHandler endpoints;
    private String lastTarget = "";
    private @Nullable ModelPath lastModelPath;

    /** {@code endpoints} gets the requests that are not for a model or for server metadata, without their headers. */
    RestApi(ClientConnection client, HttpHandler endpoints) {
        this.client = client;
        this.endpoints = endpoints;
        state = client.state;
    }

    private @Nullable ModelPath findModelPath(CharSequence target) {
        if (!lastTarget.contentEquals(target)) {
            lastModelPath = ModelPath.parseUri(target.toString());
            lastTarget = target.toString();
        }
        return lastModelPath;
    }

    /** Throws {@link InvalidInputException} only before {@code exchange} has a reply. */
    void startCall(ServerExchange exchange, HttpHead head) {
        RequestHeaders headers = RequestHeaders.parseHead(head);
        ModelPath modelPath = findModelPath(head.getTarget());
        if (modelPath == null || !modelPath.action().equals("infer")) {
            answerRequest(head, modelPath, headers.clientKey(), exchange);
            return;
        }
        if (!HttpMethod.POST.asciiName().contentEquals(head.getMethod())) {
            throw HttpStatusException.createMethodNotAllowed("POST", "inference takes POST, not " + head.getMethod());
        }
        CharSequence jsonLength = head.findHeader(JSON_LENGTH_NAME);
        int jsonBytes = jsonLength == null ? JsonCodec.WHOLE_BODY : parseJsonLength(jsonLength);
        CharSequence encodingName = head.findHeader(HttpHeaderNames.CONTENT_ENCODING);
        Compression compression = Compression.findByName(encodingName);
        if (compression == null) {
            throw HttpStatusException.createUnsupportedEncoding(encodingName);
        }
        RestCall call = new RestCall(
                client, exchange, new JsonCodec(modelPath.modelName(), modelPath.version(), jsonBytes), headers);
        exchange.setListener(call);
        long bodyBytes = head.getBodyBytes();
        call.startBody(bodyBytes < 0 ? RequestBody.UNKNOWN_LENGTH : bodyBytes, compression);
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

    /** Starts the call of a request for metadata, health or metrics. */
    private void answerRequest(
            HttpHead head, @Nullable ModelPath modelPath, @Nullable String clientKey, ServerExchange exchange) {
        HttpMethod method = HttpMethod.valueOf(head.getMethod().toString());
        QueryStringDecoder decodedUri = new QueryStringDecoder(head.getTarget().toString());
        String path = decodedUri.rawPath();
        if (path.equals("/v2/repository/index")) {
            new RestMetadataCall(client, exchange, Kind.LISTING, clientKey)
                    .answerWith(QueryQueue.Source.fromSupplier(
                            () -> encodeAnswer(ModelRepository.listIndex(state, clientKey, false))));
        } else if (path.startsWith("/v2/repository/models/")) {
            MetadataReservation.writeFailure(
                    client, exchange, client.getLoop().restReplies.encodeFailure(ModelRepository.CONTROL_REFUSAL));
        } else if (modelPath == null && !path.equals("/v2") && !path.equals("/v2/")) {
            new RestMetadataCall(client, exchange, Kind.HEALTH, null).answerWith(callEndpoints(method, decodedUri));
        } else if (method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD)) {
            new RestMetadataCall(
                            client,
                            exchange,
                            isStatisticsListing(modelPath) ? Kind.LISTING : Kind.DESCRIPTION,
                            clientKey)
                    .answerWith(receiver -> answerMetadata(modelPath, clientKey, receiver));
        } else {
            throw HttpStatusException.createMethodNotAllowed(
                    "GET, HEAD", path + " takes GET, not " + method + "; inference is at /v2/models/NAME/infer");
        }
    }

    private boolean isStatisticsListing(@Nullable ModelPath modelPath) {
        return STATISTICS_PATH.equals(modelPath) && !state.backend.getPolicy().hasModel("stats");
    }

    /** Implements a {@link QueryQueue.Source}. */
    private Runnable answerMetadata(
            @Nullable ModelPath modelPath, @Nullable String clientKey, Consumer<RestReply> receiver) {
        Consumer<@Nullable Failure> onChecked = failure -> receiver.accept(encodeMetadata(modelPath, failure));
        if (modelPath == null) {
            onChecked.accept(Metadata.checkServer(state, clientKey));
        } else if (modelPath.action().equals("stats")) {
            receiver.accept(encodeAnswer(
                    ModelRepository.listStatistics(state, clientKey, modelPath.modelName(), modelPath.version())));
        } else if (isStatisticsListing(modelPath)) {
            receiver.accept(encodeAnswer(ModelRepository.listStatistics(state, clientKey, "", "")));
        } else if (modelPath.action().equals("ready")) {
            onChecked.accept(Metadata.checkModel(state, clientKey, modelPath.modelName(), modelPath.version()));
        } else {
            return Metadata.awaitModel(state, clientKey, modelPath.modelName(), modelPath.version(), onChecked);
        }
        return Router.NO_WAIT;
    }

    private RestReply encodeMetadata(@Nullable ModelPath modelPath, @Nullable Failure failure) {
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
                    state.backend.isModelReady(name, Metadata.resolveVersion(state, name, modelPath.version())));
        }
        ModelMetadataResponse model = Metadata.describeModel(state, name, modelPath.version());
        return modelPath.action().isEmpty()
                ? RestReplies.encodeModelMetadata(model)
                : RestReplies.encodeModelConfig(Metadata.createConfig(model));
    }

    private RestReply encodeAnswer(GrpcMethod.Answer answer) {
        return switch (answer) {
            case GrpcMethod.Refusal refusal -> state.routingLoop.restReplies.encodeFailure(refusal.failure());
            case GrpcMethod.Reply(RepositoryIndexResponse index) -> RestReplies.encodeIndex(index);
            case GrpcMethod.Reply reply -> RestReplies.encodeStatistics((ModelStatisticsResponse) reply.message());
        };
    }

    private QueryQueue.Source<RestReply> callEndpoints(HttpMethod method, QueryStringDecoder uri) {
        HttpCall call = new HttpCall(
                method,
                uri,
                EmptyHttpHeaders.INSTANCE,
                ByteBuffer.allocate(0),
                TlsCredentials.findPeerRole(client.channel));
        return receiver -> {
            endpoints
                    .handleOrFail(call, Runnable::run)
                    .thenAccept(response -> receiver.accept(convertResponse(response)));
            return Router.NO_WAIT;
        };
    }

    private static RestReply convertResponse(FullHttpResponse response) {
        String contentType = response.headers().get(HttpHeaderNames.CONTENT_TYPE);
        RestReply reply = new RestReply(
                response.status().code(), contentType, List.of(), ByteBufUtil.getBytes(response.content()));
        reply.chunks = response instanceof StreamedResponse streamed ? streamed.getChunks() : null;
        response.release();
        return reply;
    }
}
