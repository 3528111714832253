package com.dinvale.modelpool.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.GatewaySpec;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyVersion;
import com.dinvale.modelpool.controller.service.LeaderContext;
import com.dinvale.modelpool.core.VirtualScheduler;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RollbackDetectorTest {
    private static final long SECOND = 1_000_000_000;
    private static final GatewayMember MEMBER =
            GatewayMember.newBuilder().setId("registered").build();

    private final VirtualScheduler clock = new VirtualScheduler();

    private RollbackDetector createDetector(Policy.Builder policy) {
        PolicySnapshot snapshot = new PolicySnapshot(policy.setRevision(5).build());
        Object context = Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LeaderContext.class},
                (_, method, _) -> switch (method.getName()) {
                    case "getPolicy" -> snapshot;
                    case "getScheduler" -> clock;
                    case "readLinearizable" -> CompletableFuture.completedFuture(snapshot);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        return new RollbackDetector((LeaderContext) context, () -> {});
    }

    private static void sendHello(RollbackDetector detector, String gatewayId, long revision) {
        detector.recordHello(
                NodeHello.newBuilder()
                        .setNodeId(gatewayId)
                        .setGateway(GatewaySpec.getDefaultInstance())
                        .build(),
                PolicyVersion.newBuilder().setRevision(revision).build());
    }

    @Test
    void leaderWaitsForGatewaysAlthoughAllHadLeft() {
        RollbackDetector detector = createDetector(Policy.newBuilder().addPreviousGateways(MEMBER));

        clock.advanceBy(SECOND);

        assertThat(detector.awaitFirstCheck()).isNotDone();
    }

    @Test
    void unregisteredGatewayStopsTheLeaderUntilAMajorityConfirms() {
        RollbackDetector detector = createDetector(Policy.newBuilder().addGateways(MEMBER));
        sendHello(detector, "stray", 6);
        clock.advanceBy(3 * SECOND);
        assertThat(detector.getCause()).contains("stray has revision 6");

        sendHello(detector, "registered", 5);

        assertThat(detector.getCause()).isEmpty();
    }
}
