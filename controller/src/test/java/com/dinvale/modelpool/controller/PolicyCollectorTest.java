package com.dinvale.modelpool.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.GatewaySpec;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.VirtualScheduler;
import com.dinvale.modelpool.core.policy.GatewayPoll;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PolicyCollectorTest {
    private final VirtualScheduler clock = new VirtualScheduler();
    private final PolicyCollector collector = new PolicyCollector(clock);

    @Test
    void pollIncludesTheNodesThatDialAfterEveryGatewayOfAnOldPolicy() {
        CompletableFuture<GatewayPoll> poll = collector.collectPolicies();
        NodeHello.Builder gateway = NodeHello.newBuilder()
                .setGateway(GatewaySpec.getDefaultInstance())
                .setCaughtUp(true);
        dialCollector(gateway.setNodeId("old"), createPolicy(5));
        clock.advanceBy(Duration.ofSeconds(3).toNanos());

        dialCollector(gateway.setNodeId("new"), createPolicy(6));
        dialCollector(
                NodeHello.newBuilder().setNodeId("worker").setWorker(WorkerSpec.getDefaultInstance()), createPolicy(7));
        clock.advanceBy(Duration.ofMinutes(1).toNanos());

        assertThat(poll.resultNow().policies()).containsExactly(createPolicy(6));
        assertThat(poll.resultNow().listDivergentIds(createPolicy(6))).containsExactly("worker");
    }

    private static Policy createPolicy(long revision) {
        return Policy.newBuilder()
                .setClusterId("cluster")
                .setRevision(revision)
                .addGateways(GatewayMember.newBuilder().setId("old"))
                .build();
    }

    private void dialCollector(NodeHello.Builder hello, Policy policy) {
        NodeConnection connection = new NodeConnection(null, clock, _ -> {}, List::of);
        connection.onMessage(NodeMessage.newBuilder()
                .setHello(hello.setPolicyVersion(PolicyLineage.getVersion(policy)))
                .build());
        if (collector.claimConnection(connection)) {
            connection.onMessage(NodeMessage.newBuilder().setPolicy(policy).build());
        }
    }
}
