package com.dinvale.modelpool.client;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.inference.InferParameter;
import com.dinvale.modelpool.api.proto.inference.ModelInferRequest;
import com.dinvale.modelpool.api.proto.inference.ModelInferResponse;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The gRPC encoding of requests, results and failures. */
final class WireFormat {
    /** The compression flag and the length that precede a message. */
    static final int PREFIX_BYTES = 5;

    static final AsciiString INFER_PATH = AsciiString.cached("/inference.GRPCInferenceService/ModelInfer");
    static final AsciiString HEALTH_PATH = AsciiString.cached("/inference.GRPCInferenceService/ServerLive");

    private WireFormat() {}

    /** Decodes a result with an output and a failure, neither of which a health call returns, to warm that code up. */
    static void decodeSamples() {
        try {
            decodeResult(ModelInferResponse.newBuilder()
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
            decodeFailure(new DefaultHttp2Headers().add(Outcome.REASON_HEADER, Reason.NO_CAPACITY.name()));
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
        for (Tensor input : request.inputs()) {
            var tensor = ModelInferRequest.InferInputTensor.newBuilder()
                    .setName(input.getName())
                    .setDatatype(input.getDataType().name());
            for (long dimension : input.getShape()) {
                tensor.addShape(dimension);
            }
            builder.addInputs(tensor);
        }
        request.outputNames()
                .forEach(name -> builder.addOutputs(ModelInferRequest.InferRequestedOutputTensor.newBuilder()
                        .setName(name)));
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

    /** Returns a result whose tensors share {@code message}. */
    static InferenceReply.Result decodeResult(byte[] message) throws IOException {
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
        return new InferenceReply.Result(response.getModelVersion(), List.copyOf(outputs));
    }

    /** Throws {@link IOException} for trailers that no gateway wrote, such as a proxy's. */
    static Failure decodeFailure(Http2Headers trailers) throws IOException {
        try {
            return new Failure(
                    Reason.valueOf(decodeText(trailers.get(Outcome.REASON_HEADER))),
                    decodeText(trailers.get("grpc-message")),
                    decodeText(trailers.get(Outcome.FALLBACK_HEADER)),
                    Math.max(0, trailers.getInt("grpc-retry-pushback-ms", 0)));
        } catch (IllegalArgumentException e) {
            throw new IOException(
                    "unexpected reply with HTTP status " + trailers.status() + ", gRPC status "
                            + trailers.get("grpc-status") + " and message '" + trailers.get("grpc-message") + "'",
                    e);
        }
    }

    private static String decodeText(@Nullable CharSequence encoded) {
        return encoded == null ? "" : URLDecoder.decode(encoded.toString().replace("+", "%2B"), UTF_8);
    }

    /** Formats a {@code grpc-timeout}, which has at most 8 digits. */
    static String formatTimeout(long nanos) {
        return nanos < 100_000_000_000L ? Math.max(1, nanos / 1000) + "u" : nanos / 1_000_000 + "m";
    }
}
