package com.dinvale.modelpool.client;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.api.proto.inference.InferParameter;
import com.dinvale.modelpool.api.proto.inference.ModelInferRequest;
import com.dinvale.modelpool.api.proto.inference.ModelInferResponse;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataResponse;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.GrpcParameters;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.client.routing.GatewayResponse;
import com.dinvale.modelpool.client.routing.WireHeaders;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The gRPC encoding of requests, results and failures. */
final class WireFormat {
    /** The compression flag and the length that precede a message. */
    private static final int PREFIX_BYTES = 5;

    static final AsciiString INFER_PATH = AsciiString.cached("/inference.GRPCInferenceService/ModelInfer");
    static final AsciiString HEALTH_PATH = AsciiString.cached("/inference.GRPCInferenceService/ServerLive");

    private static final AsciiString TENANT = AsciiString.cached(Caller.TENANT_HEADER);
    private static final AsciiString PRIORITY = AsciiString.cached(Caller.PRIORITY_HEADER);
    private static final AsciiString BULK = AsciiString.cached("bulk");

    static final AsciiString METADATA_PATH = AsciiString.cached("/inference.GRPCInferenceService/ModelMetadata");

    private WireFormat() {}

    /** Releases the body of {@code response}. */
    static Optional<ModelMetadataResponse> decodeMetadata(GatewayResponse response) {
        try {
            return response.getLastHeaders().contains(WireHeaders.STATUS, "0")
                            && response.body().readableBytes() >= 1 + Integer.BYTES
                    ? Optional.of(ModelMetadataResponse.parseFrom(
                            ByteBufUtil.getBytes(response.body().skipBytes(1 + Integer.BYTES))))
                    : Optional.empty();
        } catch (IOException e) {
            return Optional.empty();
        } finally {
            response.body().release();
        }
    }

    static List<AsciiString> createHeaderFields(@Nullable String clientKey) {
        return Stream.concat(
                        Stream.of("content-type", "application/grpc", "te", "trailers"),
                        clientKey == null ? Stream.empty() : Stream.of("authorization", "Bearer " + clientKey))
                .map(AsciiString::of)
                .toList();
    }

    /** Returns {@code clientFields}, followed by the headers that depend on {@code request}. */
    static List<AsciiString> appendRequestFields(List<AsciiString> clientFields, InferenceRequest request) {
        if (request.tenant().isEmpty() && !request.bulk()) {
            return clientFields;
        }
        List<AsciiString> fields = new ArrayList<>(clientFields);
        if (!request.tenant().isEmpty()) {
            Collections.addAll(fields, TENANT, AsciiString.of(request.tenant()));
        }
        if (request.bulk()) {
            Collections.addAll(fields, PRIORITY, BULK);
        }
        return fields;
    }

    /** Decodes a result with an output and a failure, neither of which a health call returns, to warm that code up. */
    static void decodeSamples() {
        try {
            decodeMessage(ModelInferResponse.newBuilder()
                    .putParameters(
                            "digest",
                            InferParameter.newBuilder().setStringParam("digest").build())
                    .addOutputs(ModelInferResponse.InferOutputTensor.newBuilder()
                            .setName("output")
                            .setDatatype("BYTES")
                            .addShape(1))
                    .addRawOutputContents(ByteString.copyFrom(new byte[Integer.BYTES]))
                    .build()
                    .toByteArray());
            WireHeaders.findFailure(new DefaultHttp2Headers().add(Outcome.REASON_HEADER, Reason.NO_CAPACITY.name()));
        } catch (IOException e) {
            throw new AssertionError("the samples are valid", e);
        }
    }

    /** Returns the prefixed message, which shares the contents of the tensors and needs no release. */
    static ByteBuf encodeRequest(InferenceRequest request) {
        ModelInferRequest.Builder builder = ModelInferRequest.newBuilder()
                .setModelName(request.model())
                .setModelVersion(request.version())
                .setId(request.id());
        putParameters(request, Parameter.Scope.MESSAGE, "", builder::putParameters);
        for (Tensor input : request.inputs()) {
            var tensor = ModelInferRequest.InferInputTensor.newBuilder()
                    .setName(input.getName())
                    .setDatatype(input.getDataType().name());
            for (long dimension : input.getShape()) {
                tensor.addShape(dimension);
            }
            putParameters(request, Parameter.Scope.INPUT, input.getName(), tensor::putParameters);
            builder.addInputs(tensor);
        }
        for (String name : request.outputNames()) {
            var output =
                    ModelInferRequest.InferRequestedOutputTensor.newBuilder().setName(name);
            putParameters(request, Parameter.Scope.OUTPUT, name, output::putParameters);
            builder.addOutputs(output);
        }
        List<ByteBuffer> parts = new ArrayList<>();
        ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
        parts.add(prefix);
        parts.add(ByteBuffer.wrap(builder.build().toByteArray()));
        for (Tensor input : request.inputs()) {
            parts.add(encodeContentsHeader(input.getByteCount()));
            parts.add(input.getData().order(ByteOrder.BIG_ENDIAN));
        }
        ByteBuf message = Unpooled.wrappedBuffer(parts.toArray(ByteBuffer[]::new));
        prefix.putInt(1, message.readableBytes() - PREFIX_BYTES);
        return message;
    }

    private static void putParameters(
            InferenceRequest request,
            Parameter.Scope scope,
            String tensorName,
            BiConsumer<String, InferParameter> target) {
        Parameter.selectValues(request.parameters(), scope, tensorName)
                .forEach((key, value) -> target.accept(key, GrpcParameters.encodeValue(value)));
    }

    /** Returns the tag and the length of one entry of {@code raw_input_contents}. */
    private static ByteBuffer encodeContentsHeader(int byteCount) {
        byte[] header = new byte[1 + CodedOutputStream.computeUInt32SizeNoTag(byteCount)];
        CodedOutputStream output = CodedOutputStream.newInstance(header);
        try {
            output.writeTag(ModelInferRequest.RAW_INPUT_CONTENTS_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(byteCount);
        } catch (IOException e) {
            throw new AssertionError("the array has the header's size", e);
        }
        return ByteBuffer.wrap(header);
    }

    /** Throws {@link IOException} for a response that no gateway wrote. */
    static InferenceReply.Result decodeResult(GatewayResponse response) throws IOException {
        Http2Headers last = response.getLastHeaders();
        ByteBuf body = response.body();
        int messageBytes = body.readableBytes() - PREFIX_BYTES;
        if (!last.contains(WireHeaders.STATUS, "0")) {
            throw new IOException(
                    "unexpected reply with HTTP status " + response.headers().status() + ", gRPC status "
                            + last.get(WireHeaders.STATUS) + " and message '" + last.get(WireHeaders.MESSAGE) + "'");
        }
        if (messageBytes < 0 || body.getByte(0) != 0 || body.getInt(1) != messageBytes) {
            throw new IOException("the response is not one uncompressed message");
        }
        return decodeMessage(ByteBufUtil.getBytes(body, PREFIX_BYTES, messageBytes));
    }

    /** Returns a result whose tensors share {@code message}. */
    private static InferenceReply.Result decodeMessage(byte[] message) throws IOException {
        CodedInputStream input = UnsafeByteOperations.unsafeWrap(message).newCodedInput();
        input.enableAliasing(true);
        ModelInferResponse response = ModelInferResponse.parseFrom(input);
        if (response.getOutputsCount() != response.getRawOutputContentsCount()) {
            throw new IOException("the result has " + response.getOutputsCount() + " outputs and "
                    + response.getRawOutputContentsCount() + " raw contents");
        }
        List<Tensor> outputs = new ArrayList<>(response.getOutputsCount());
        try {
            for (ModelInferResponse.InferOutputTensor output : response.getOutputsList()) {
                long[] shape = new long[output.getShapeCount()];
                Arrays.setAll(shape, output::getShape);
                outputs.add(new Tensor(
                        output.getName(),
                        DataType.parseName(output.getDatatype()),
                        shape,
                        response.getRawOutputContents(outputs.size()).asReadOnlyByteBuffer()));
            }
        } catch (InvalidInputException e) {
            throw new IOException(e.getMessage(), e);
        }
        return new InferenceReply.Result(
                response.getModelVersion(), new TracedOutputs(outputs, readTrace(response), response));
    }

    private static RequestTrace readTrace(ModelInferResponse response) {
        InferParameter absent = InferParameter.getDefaultInstance();
        return new RequestTrace(
                response.getParametersOrDefault(RequestTrace.WORKER, absent).getStringParam(),
                (int) response.getParametersOrDefault(RequestTrace.ATTEMPTS, absent)
                        .getInt64Param(),
                response.getParametersOrDefault(RequestTrace.GATEWAY_MICROS, absent)
                        .getInt64Param(),
                response.getParametersOrDefault(RequestTrace.QUEUE_MICROS, absent)
                        .getInt64Param(),
                response.getParametersOrDefault(RequestTrace.MODEL_MICROS, absent)
                        .getInt64Param());
    }
}
