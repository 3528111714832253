package com.dinvale.modelpool.launcher;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.NodeRole;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One entry of {@code cluster.json}. {@code command} runs the node in the foreground, in its namespace. */
public record ClusterNode(
        String id,
        String role,
        long pid,
        List<String> command,
        String dataDir,
        @Nullable String namespace,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String grpc,
        String http,
        String logFile,
        @Nullable String zone) {
    /** Creates a node without a zone. */
    public ClusterNode(
            String id,
            String role,
            long pid,
            List<String> command,
            String dataDir,
            @Nullable String namespace,
            @Nullable String grpc,
            String http,
            String logFile) {
        this(id, role, pid, command, dataDir, namespace, grpc, http, logFile, null);
    }

    public boolean hasRole(NodeRole expected) {
        return role.equals(expected.getLabel());
    }

    public Address parseHttpAddress() {
        return Address.parseAddress(http);
    }

    public Address parseGrpcAddress() {
        return Address.parseAddress(Objects.requireNonNull(grpc, "only gateways and proxies have a gRPC address"));
    }

    /** Returns the node without its command, which has the old paths and which the next start replaces. */
    ClusterNode relocatePaths(UnaryOperator<String> relocatePath) {
        return new ClusterNode(
                id,
                role,
                pid,
                List.of(),
                relocatePath.apply(dataDir),
                namespace,
                grpc,
                http,
                relocatePath.apply(logFile),
                zone);
    }

    ClusterNode withPid(long newPid) {
        return new ClusterNode(id, role, newPid, command, dataDir, namespace, grpc, http, logFile, zone);
    }
}
