package com.dinvale.modelpool.launcher;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.JsonErrors;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * The file {@code cluster.json} of a local cluster.
 *
 * @param caFile the certificate authority; null without TLS
 * @param store the store's URL
 * @param bootstrapped whether the controllers have had their one bootstrap
 * @param network null without namespaces
 */
public record ClusterManifest(
        int formatVersion,
        @JsonProperty(required = true) String adminTokenFile,
        @Nullable String caFile,
        @JsonProperty(required = true) String store,
        boolean bootstrapped,
        @JsonProperty(required = true) ClusterSpec spec,
        @Nullable NamespaceNetwork network,
        @JsonProperty(required = true) List<ClusterNode> nodes) {
    static final int FORMAT_VERSION = 1;
    private static final String FILE_NAME = "cluster.json";
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    public static boolean existsIn(Path directory) {
        return Files.exists(directory.resolve(FILE_NAME));
    }

    public static ClusterManifest readFrom(Path directory) {
        Path file = directory.resolve(FILE_NAME);
        if (!existsIn(directory)) {
            throw new InvalidInputException(
                    file + " does not exist; start a cluster with: modelpool up --dir " + directory);
        }
        ClusterManifest manifest = parseFile(file);
        Path original = Path.of(manifest.adminTokenFile).resolveSibling(FILE_NAME);
        try {
            if (!Files.exists(original) || Files.isSameFile(original, file)) {
                return manifest;
            }
        } catch (IOException e) {
            throw new InvalidInputException("cannot read " + file + ": " + ErrorMessages.describeError(e), e);
        }
        if (!Collections.disjoint(
                manifest.listHttpAddresses(), parseFile(original).listHttpAddresses())) {
            throw new InvalidInputException(file + " is a copy of " + original
                    + ", or has the same addresses; to use it, stop that cluster and rename its directory,"
                    + " or restore a backup into a new cluster");
        }
        // The recorded paths now name another cluster's token and processes.
        return manifest.relocatePaths(
                original.resolveSibling(""), directory.toAbsolutePath().normalize());
    }

    private static ClusterManifest parseFile(Path file) {
        try {
            int version = MAPPER.readTree(file).path("format_version").asInt(0);
            if (version != FORMAT_VERSION) {
                throw new InvalidInputException(
                        file + " has format_version " + version + "; this release reads " + FORMAT_VERSION);
            }
            return MAPPER.readValue(file, ClusterManifest.class);
        } catch (JacksonException e) {
            throw new InvalidInputException("cannot read " + file + ": " + JsonErrors.describeError(e), e);
        }
    }

    private List<String> listHttpAddresses() {
        return nodes.stream().map(ClusterNode::http).toList();
    }

    private ClusterManifest relocatePaths(Path oldDirectory, Path newDirectory) {
        UnaryOperator<String> relocatePath = path ->
                newDirectory.resolve(oldDirectory.relativize(Path.of(path))).toString();
        return new ClusterManifest(
                formatVersion,
                relocatePath.apply(adminTokenFile),
                caFile == null ? null : relocatePath.apply(caFile),
                store,
                bootstrapped,
                spec,
                network,
                nodes.stream().map(node -> node.relocatePaths(relocatePath)).toList());
    }

    public void writeTo(Path directory) {
        Path temporary = directory.resolve(FILE_NAME + ".new");
        try {
            MAPPER.writerWithDefaultPrettyPrinter().writeValue(temporary, this);
            SecretFiles.syncFile(temporary);
            Files.move(temporary, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException | JacksonException e) {
            throw new OperationFailedException("cannot write " + temporary + ": " + e.getMessage(), e);
        }
    }

    ClusterManifest withState(boolean isBootstrapped, List<ClusterNode> currentNodes) {
        return new ClusterManifest(
                formatVersion, adminTokenFile, caFile, store, isBootstrapped, spec, network, currentNodes);
    }

    /** Returns this manifest, or throws if its namespaces are gone: the default route would lead its addresses to other hosts. */
    public ClusterManifest requireLocalAddresses() {
        if (network != null && !network.hasNamespaces()) {
            throw new OperationFailedException("the cluster is not running; start it with: modelpool up --dir "
                    + Path.of(adminTokenFile).getParent());
        }
        return this;
    }

    public List<ClusterNode> selectNodes(NodeRole role) {
        return nodes.stream().filter(node -> node.hasRole(role)).toList();
    }

    public @Nullable Path findAuthorityFile() {
        return caFile == null ? null : Path.of(caFile);
    }

    public String readAdminToken() {
        return SecretFiles.readToken(Path.of(adminTokenFile));
    }

    @JsonIgnore
    public List<Address> getControllerAddresses() {
        return selectNodes(NodeRole.CONTROLLER).stream()
                .map(ClusterNode::parseHttpAddress)
                .toList();
    }

    /** Returns the gRPC addresses. */
    @JsonIgnore
    public List<Address> getGatewayAddresses() {
        return selectNodes(NodeRole.GATEWAY).stream()
                .map(node -> Address.parseAddress(Objects.requireNonNull(node.grpc())))
                .toList();
    }

    public AdminClient createAdminClient() {
        return new AdminClient(getControllerAddresses(), readAdminToken(), findAuthorityFile());
    }
}
