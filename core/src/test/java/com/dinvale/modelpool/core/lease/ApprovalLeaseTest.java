package com.dinvale.modelpool.core.lease;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.LeaseGrant;
import com.dinvale.modelpool.api.proto.Policy;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ApprovalLeaseTest {
    private static final long NOW_NANOS = 100_000_000_000L;
    private static final GatewayMember SELF =
            GatewayMember.newBuilder().setId("gateway").setLinkAddress("host:1").build();

    @Test
    void gatewayThatIsDeclaredStoppedHasNoLeaseUntilItIsRegisteredAgain() {
        ApprovalLease lease = new ApprovalLease(SELF, Map.of());
        Policy registered = Policy.newBuilder().setRevision(1).addGateways(SELF).build();
        lease.onPolicy(GatewayRegistry.declareStopped(registered, SELF.getId()), NOW_NANOS);
        lease.onGrant(LeaseGrant.newBuilder()
                .setRevision(1)
                .setRenewalNanos(NOW_NANOS)
                .build());
        assertThat(lease.isValid(NOW_NANOS)).isFalse();

        lease.onPolicy(registered.toBuilder().setRevision(2).build(), NOW_NANOS);
        assertThat(lease.isValid(NOW_NANOS)).isTrue();
    }
}
