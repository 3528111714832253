package com.dinvale.modelpool.cli.infer;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.cli.options.ClusterOptions;
import com.dinvale.modelpool.client.ModelPoolClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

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
                        : cluster.requireManifest("--gateway-addresses")
                                .requireLocalAddresses()
                                .getGatewayAddresses());
        builder.setWarmupLimit(Duration.ZERO).setDiscovery(false);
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
