package com.dinvale.modelpool.cli.infer;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.dinvale.modelpool.client.InferenceRequest;
import com.dinvale.modelpool.gateway.frontend.codec.RequestCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** Reads the inputs of a request from a user's file. */
final class InputFiles {
    private InputFiles() {}

    /** Returns one BYTES tensor whose only element is the file. */
    static List<Tensor> readData(Path file, String inputName) {
        return List.of(Tensor.createBytes(inputName, readFile(file)));
    }

    /** Reads a request in the format of {@code codec}. Its timeout is at most {@code maxTimeout}. */
    static InferenceRequest readRequest(Path file, RequestCodec codec, Duration maxTimeout) {
        ByteBuf body = Unpooled.wrappedBuffer(readFile(file));
        ByteBuf batch;
        try {
            codec.readHead(body);
            batch = codec.decodeInputs(body, UnpooledByteBufAllocator.DEFAULT);
        } catch (InvalidInputException e) {
            throw new InvalidInputException(file + ": " + e.getMessage(), e);
        }
        try {
            TensorBatch inputs = TensorBatch.decodeBatch(ByteBuffer.wrap(ByteBufUtil.getBytes(batch)));
            List<Parameter> parameters = ParameterRecords.decodeParameters(inputs.parameterRecords()).stream()
                    .filter(parameter -> !parameter.key().equals(Parameter.REQUEST_ID))
                    .toList();
            return new InferenceRequest(
                    codec.getModelName(),
                    codec.getModelVersion(),
                    codec.getRequestId(),
                    inputs.tensors(),
                    inputs.outputNames(),
                    Collections.min(List.of(maxTimeout, Duration.ofNanos(codec.getTimeoutNanos()))),
                    parameters);
        } finally {
            batch.release();
        }
    }

    private static byte[] readFile(Path file) {
        try (InputStream stream = Files.newInputStream(file)) {
            byte[] contents = stream.readNBytes(ModelSchema.MAX_REQUEST_BYTES + 1);
            if (contents.length > ModelSchema.MAX_REQUEST_BYTES) {
                throw new InvalidInputException(
                        file + " exceeds the limit of " + ModelSchema.MAX_REQUEST_BYTES + " bytes");
            }
            return contents;
        } catch (IOException e) {
            throw new InvalidInputException("cannot read " + file + ": " + ErrorMessages.describeError(e), e);
        }
    }
}
