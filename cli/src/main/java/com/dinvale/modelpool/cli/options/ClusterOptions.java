package com.dinvale.modelpool.cli.options;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.launcher.ClusterManifest;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which a client command finds its cluster. Explicit options override what {@code --dir} provides. */
public final class ClusterOptions {
    @Option(names = "--dir", paramLabel = "DIR", description = "Directory of a local cluster, as given to 'up'.")
    @Nullable
    Path directory;

    @Option(
            names = "--controllers",
            split = ",",
            paramLabel = "HOST[:PORT]",
            converter = Converters.ControllerHttpAddress.class,
            description = "HTTP addresses of the controllers (default port: 8100).")
    @Nullable
    List<Address> controllers;

    @Option(names = "--token-file", paramLabel = "FILE", description = "File with an admin token, of mode 0600.")
    @Nullable
    Path tokenFile;

    @Option(names = "--ca-file", paramLabel = "FILE", description = "The cluster's certificate authority; selects TLS.")
    @Nullable
    Path authorityFile;

    private @Nullable ClusterManifest manifest;

    /** Returns the local cluster, or null without {@code --dir}. */
    public @Nullable ClusterManifest findManifest() {
        if (manifest == null && directory != null) {
            manifest = ClusterManifest.readFrom(directory);
        }
        return manifest;
    }

    public String readToken() {
        if (tokenFile != null) {
            return SecretFiles.readToken(tokenFile);
        }
        return requireManifest("--token-file").readAdminToken();
    }

    /** Returns null if the cluster runs without TLS. */
    public @Nullable Path findAuthorityFile() {
        ClusterManifest local = findManifest();
        return authorityFile != null || local == null ? authorityFile : local.findAuthorityFile();
    }

    public boolean hasControllers() {
        return controllers != null || directory != null;
    }

    public AdminClient createAdminClient() {
        List<Address> addresses = controllers != null
                ? controllers
                : requireManifest("--controllers").requireLocalAddresses().getControllerAddresses();
        addresses.forEach(ClusterOptions::checkUrlHost);
        return new AdminClient(addresses, readToken(), findAuthorityFile());
    }

    private static void checkUrlHost(Address controller) {
        String message = "--controllers has '" + controller
                + "', whose host is not a DNS name (letters, digits, '-' and '.') or an IP address";
        try {
            if (new URI("http://" + controller).getPort() != controller.port()) {
                throw new InvalidInputException(message);
            }
        } catch (URISyntaxException e) {
            throw new InvalidInputException(message, e);
        }
    }

    /** Returns the local cluster, or throws that {@code --dir} or {@code alternativeOption} is required. */
    public ClusterManifest requireManifest(String alternativeOption) {
        ClusterManifest local = findManifest();
        if (local == null) {
            throw new InvalidInputException("give --dir for a local cluster, or " + alternativeOption);
        }
        return local;
    }
}
