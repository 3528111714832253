package com.dinvale.modelpool.cli.infer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.dinvale.modelpool.cli.ClusterOptions;
import com.dinvale.modelpool.client.InferenceReply;
import com.dinvale.modelpool.client.InferenceRequest;
import com.dinvale.modelpool.client.ModelPoolClient;
import com.dinvale.modelpool.gateway.frontend.codec.JsonCodec;
import com.dinvale.modelpool.gateway.frontend.codec.Limits;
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
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options by which a command reaches the gateways. */
final class GatewayOptions {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--gateway-addresses",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "gRPC addresses of the gateways.")
    @Nullable
    List<Address> gateways;

    @Option(names = "--key-file", paramLabel = "FILE", description = "File with a client key, of mode 0600.")
    @Nullable
    Path keyFile;

    ModelPoolClient.Builder createClientBuilder() {
        ModelPoolClient.Builder builder = ModelPoolClient.builder(
                gateways != null
                        ? gateways
                        : cluster.requireManifest("--gateway-addresses").selectNodes(NodeRole.GATEWAY).stream()
                                .map(node -> Address.parseAddress(Objects.requireNonNull(node.grpc())))
                                .toList());
        Path authorityFile = cluster.findAuthorityFile();
        if (authorityFile != null) {
            builder.useTls(authorityFile);
        }
        if (keyFile != null) {
            builder.setClientKey(SecretFiles.readToken(keyFile));
        }
        return builder;
    }
}
