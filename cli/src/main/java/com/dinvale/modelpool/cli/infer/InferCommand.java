package com.dinvale.modelpool.cli.infer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.client.InferenceReply;
import com.dinvale.modelpool.client.InferenceRequest;
import com.dinvale.modelpool.client.ModelPoolClient;
import com.dinvale.modelpool.gateway.frontend.codec.JsonCodec;
import com.dinvale.modelpool.gateway.frontend.codec.RequestCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sends one request through the Java client. */
@Command(name = "infer", description = "Send one inference request, and print the result as JSON.")
public final class InferCommand implements Callable<Integer> {
    static final class Input {
        @Option(names = "--text", paramLabel = "TEXT", description = "The only element of a BYTES tensor.")
        @Nullable
        String text;

        @Option(names = "--data-file", paramLabel = "FILE", description = "As --text, with the bytes of a file.")
        @Nullable
        Path dataFile;

        @Option(
                names = {"-f", "--request-file"},
                paramLabel = "FILE",
                description = "A request in the JSON format of the REST API.")
        @Nullable
        Path requestFile;
    }

    @Mixin
    GatewayOptions gateways = new GatewayOptions();

    @Parameters(paramLabel = "MODEL", description = "Name of the model.")
    String model = "";

    @ArgGroup(multiplicity = "1")
    Input input = new Input();

    @Option(
            names = "--input-name",
            paramLabel = "NAME",
            description = "Tensor name for --text and --data-file. Default: ${DEFAULT-VALUE}.")
    String inputName = "input";

    @Option(
            names = {"--digest", "--label"},
            paramLabel = "VERSION",
            description = "Approved digest, its prefix or its label. Default: any.")
    String digest = "";

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "Timeout, if shorter than the model's deadline. Default: 30s.")
    Duration timeout = Duration.ofSeconds(30);

    @Override
    public Integer call() throws InterruptedException {
        RequestCodec codec = new JsonCodec(model, digest, JsonCodec.WHOLE_BODY);
        InferenceRequest request = input.requestFile != null
                ? InputFiles.readRequest(input.requestFile, codec, timeout)
                : InferenceRequest.create(model, readInputs(), timeout).withVersion(digest);
        try (ModelPoolClient client = gateways.createClientBuilder().build()) {
            switch (client.infer(request)) {
                case InferenceReply.Result result -> {
                    ByteBuf json = Unpooled.buffer();
                    codec.setTrace(result.getTrace());
                    codec.encodeResult(result.digest(), result.outputs(), result.listParameters(), json);
                    System.out.writeBytes(ByteBufUtil.getBytes(json.writeByte('\n')));
                    System.out.flush();
                }
                case InferenceReply.Overload overload -> throw createError(overload.failure());
                case InferenceReply.Fallback fallback -> throw createError(fallback.failure());
            }
        }
        return 0;
    }

    private static OperationFailedException createError(Failure failure) {
        return new OperationFailedException(failure.reason().getOutcome().getHeaderValue() + ": " + failure.message()
                + (failure.fallback().isEmpty() ? "" : " (fallback: " + failure.fallback() + ")"));
    }

    private List<Tensor> readInputs() {
        return input.dataFile != null
                ? InputFiles.readData(input.dataFile, inputName)
                : List.of(Tensor.createBytes(
                        inputName, Objects.requireNonNull(input.text).getBytes(UTF_8)));
    }
}
