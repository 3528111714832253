package com.dinvale.modelpool.bench.load;

import com.dinvale.modelpool.api.proto.inference.InferParameter;
import com.dinvale.modelpool.api.proto.inference.ModelInferRequest;
import com.dinvale.modelpool.api.proto.inference.ModelInferResponse;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** The synthetic model's requests and responses as length-prefixed gRPC messages. */
final class GrpcMessages {
    private static final int PREFIX_BYTES = 5;
    private static final int ELEMENT_LENGTH_BYTES = 4;
    private static final int MAX_OVERHEAD_BYTES = 256;
    private static final byte[] INPUT_DESCRIPTION = ModelInferRequest.newBuilder()
            .addInputs(ModelInferRequest.InferInputTensor.newBuilder()
                    .setName("input")
                    .setDatatype("BYTES")
                    .addShape(1))
            .build()
            .toByteArray();

    private GrpcMessages() {}

    /** Returns the message without copying its payload. It need not be released. */
    static ByteBuf encodeRequest(Call call) {
        ByteBuf payload = call.service.createPayload(call);
        int payloadBytes = payload.readableBytes();
        byte[] head = new byte[MAX_OVERHEAD_BYTES];
        CodedOutputStream output = CodedOutputStream.newInstance(head, PREFIX_BYTES, head.length - PREFIX_BYTES);
        try {
            output.writeString(ModelInferRequest.MODEL_NAME_FIELD_NUMBER, call.modelName);
            output.writeString(ModelInferRequest.ID_FIELD_NUMBER, call.requestId);
            output.writeRawBytes(INPUT_DESCRIPTION);
            output.writeTag(ModelInferRequest.RAW_INPUT_CONTENTS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(ELEMENT_LENGTH_BYTES + payloadBytes);
            output.writeFixed32NoTag(payloadBytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        int headBytes = output.getTotalBytesWritten();
        return Unpooled.wrappedBuffer(
                Unpooled.wrappedBuffer(head, 0, PREFIX_BYTES + headBytes).setInt(1, headBytes + payloadBytes), payload);
    }

    static void completeWithResponse(Call call, byte[] body) {
        int extraBytes = body.length < PREFIX_BYTES
                ? -1
                : body.length - PREFIX_BYTES - ByteBuffer.wrap(body).getInt(1);
        if (extraBytes != 0) {
            call.complete(extraBytes > 0 ? ReplyCode.DUPLICATE_REPLY : ReplyCode.MALFORMED_REPLY);
            return;
        }
        try {
            ModelInferResponse response =
                    ModelInferResponse.parser().parseFrom(body, PREFIX_BYTES, body.length - PREFIX_BYTES);
            call.recordTimes(name -> response.getParametersOrDefault(name, InferParameter.getDefaultInstance())
                    .getInt64Param());
            call.service.completeWithAnswer(
                    call,
                    response.getModelVersion(),
                    response.getId().equals(call.requestId) ? readAnswer(response) : "");
        } catch (InvalidProtocolBufferException e) {
            call.complete(ReplyCode.MALFORMED_REPLY);
        }
    }

    private static String readAnswer(ModelInferResponse response) {
        if (response.getOutputsCount() != 1) {
            return "";
        }
        if (response.getRawOutputContentsCount() == 1) {
            ByteString raw = response.getRawOutputContents(0);
            return raw.substring(Math.min(raw.size(), ELEMENT_LENGTH_BYTES)).toStringUtf8();
        }
        return ByteString.copyFrom(response.getOutputs(0).getContents().getBytesContentsList())
                .toStringUtf8();
    }
}
