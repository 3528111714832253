package com.dinvale.modelpool.gateway.coordination;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.proto.GatewayDirectory;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The gRPC addresses of the registered gateways. Every event loop of every proxy polls them, so they are kept encoded. */
final class GatewayAddresses {
    private final Map<String, Integer> portsByGateway = new HashMap<>();
    private List<GatewayMember> encodedMembers = List.of();
    private @Nullable ByteString encoded;

    /** Returns 0 if the port is unknown. */
    int getPort(String gatewayId) {
        return portsByGateway.getOrDefault(gatewayId, 0);
    }

    void recordPort(String gatewayId, int port) {
        if (!Objects.equals(portsByGateway.put(gatewayId, port), port)) {
            encoded = null;
        }
    }

    /** Returns a serialized {@link GatewayDirectory} that has only the addresses of {@code members}. */
    ByteString encodeAddresses(List<GatewayMember> members) {
        if (encoded == null || !members.equals(encodedMembers)) {
            GatewayDirectory.Builder directory = GatewayDirectory.newBuilder();
            members.forEach(member -> directory.putGrpcAddresses(member.getId(), formatAddress(member)));
            encoded = directory.build().toByteString();
        }
        encodedMembers = members;
        return encoded;
    }

    private String formatAddress(GatewayMember member) {
        int port = getPort(member.getId());
        String address = member.getLinkAddress();
        return port == 0 || !Address.isValid(address)
                ? ""
                : new Address(Address.parseAddress(address).host(), port).toString();
    }
}
