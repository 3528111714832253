package com.dinvale.modelpool.gateway.coordination;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.gateway.Coordination;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.link.LeaderLink;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.List;

/** Connects a gateway to the leader. Created on, and confined to, the gateway's event loop. Lease and quotas follow. */
public final class GatewayCoordination implements Coordination, MeterBinder, AutoCloseable {
    private final LeaderLink leaderLink;
    private PolicySnapshot policy = PolicySnapshot.NONE;

    public GatewayCoordination(
            Transport transport,
            NodeSettings settings,
            int linkPort,
            int grpcPort,
            List<Address> controllers,
            Listener listener) {
        leaderLink = new LeaderLink(transport, controllers, new LeaderLink.Listener() {
            @Override
            public NodeHello createHello() {
                return NodeHello.newBuilder()
                        .setNodeId(settings.id())
                        .setClusterId(policy.getPolicy().getClusterId())
                        .setGateway(GatewaySpec.newBuilder()
                                .setLinkAddress(
                                        settings.getAdvertisedAddress(linkPort).toString())
                                .setGrpcAddress(
                                        settings.getAdvertisedAddress(grpcPort).toString())
                                .setHttpAddress(settings.getAdvertisedAddress(settings.httpPort())
                                        .toString()))
                        .build();
            }

            @Override
            public long getPolicyRevision() {
                return policy.getRevision();
            }

            @Override
            public void onWelcome(Welcome welcome) {}

            @Override
            public void onLeaderMessage(ControllerMessage message) {
                if (message.hasPolicyUpdate()) {
                    policy = policy.applyUpdate(message.getPolicyUpdate());
                    listener.onPolicy(policy);
                } else if (message.hasWorkerDirectory()) {
                    listener.onWorkerDirectory(message.getWorkerDirectory());
                }
            }
        });
    }

    @Override
    public PolicySnapshot getPolicy() {
        return policy;
    }

    @Override
    public boolean hasLease() {
        return policy.getRevision() > 0;
    }

    @Override
    public void acquireToken(ModelPolicy model, TokenCallback callback) {
        callback.onTokenGranted();
    }

    @Override
    public void reportDemand(DemandReport report) {
        leaderLink.send(NodeMessage.newBuilder().setDemandReport(report));
    }

    @Override
    public void startDrain() {}

    @Override
    public void bindTo(MeterRegistry registry) {}

    @Override
    public void close() {
        leaderLink.close();
    }
}
