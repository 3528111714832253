package com.dinvale.modelpool.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import com.dinvale.modelpool.transport.link.Link;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class PolicyPublisherTest {
    private final PolicySnapshot base = createSnapshot(1, List.of(1L, 2L));
    private final PolicySnapshot next = createSnapshot(2, List.of(1L, 2L, 3L));

    @Test
    void gatewayWithEveryRevokedIdGetsOnlyTheAddedOnes() throws IOException {
        assertThat(readUpdate(base).getPolicy().getRevokedDigestIdsList()).containsExactly(3L);
    }

    @Test
    void gatewayThatLacksRevokedIdsGetsThemAll() throws IOException {
        PolicySnapshot relayed = createSnapshot(1, List.of(2L));

        assertThat(relayed.applyUpdate(readUpdate(relayed)).getPolicy()).isEqualTo(next.getPolicy());
    }

    private PolicyUpdate readUpdate(PolicySnapshot applied) throws IOException {
        PolicyPublisher publisher = new PolicyPublisher(base);
        publisher.setPolicy(next);
        ByteBuf frame = publisher.getUpdateFrame(1, PolicyLineage.getVersion(applied.getPolicy()));
        ByteBuf emptyFrame = Link.encodeFrame(ControllerMessage.getDefaultInstance());
        try {
            return ControllerMessage.parseFrom(frame.duplicate()
                            .skipBytes(emptyFrame.readableBytes())
                            .nioBuffer())
                    .getPolicyUpdate();
        } finally {
            emptyFrame.release();
            publisher.releaseFrames();
        }
    }

    private static PolicySnapshot createSnapshot(long revision, List<Long> revokedIds) {
        return new PolicySnapshot(Policy.newBuilder()
                .setRevision(revision)
                .addAllRevokedDigestIds(revokedIds)
                .build());
    }
}
