package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.launcher.*;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** P5 when the packets of the only worker and of one gateway are dropped. Needs network namespaces, and so root. */
class PartitionedWorkerTest {
    private static final String MODEL = "invoice";

    @Test
    void nodesThatMissedARevocationGiveNoResultFromItsDigest(@TempDir Path directory) {
        assumeTrue(NamespaceNetwork.isSupported(), "network namespaces need root");
        try (TestCluster cluster =
                new TestCluster(directory, ClusterSpec.createSmall(1, 2, 1).withNetwork(true, false))) {
            String revoked = cluster.pushModel("revoked", 1, 0);
            String approved = cluster.pushModel("approved", 1, 0);
            approveDigest(cluster, revoked);
            waitForResults(cluster, revoked);

            List<String> partitioned = List.of("worker-0", "gateway-0");
            cluster.getCluster().setPartitioned(partitioned, true);
            approveDigest(cluster, approved);
            assertThat(cluster.sendInference("gateway-1", MODEL, "input").statusCode())
                    .isIn(429, 504);
            cluster.getCluster().setPartitioned(partitioned, false);

            waitForResults(cluster, approved);
        }
    }

    private static void approveDigest(TestCluster cluster, String digest) {
        String pool = """
                models:
                  - {name: %s, approved_digests: ["%s"], memory: 64MiB, deadline: 1s, quota: {rate: 1000}}
                """.formatted(MODEL, digest);
        TestCluster.waitUntil("an acknowledged change", () -> cluster.applyPool(pool) > 0);
    }

    /** Waits for the first result from each gateway, which must come from {@code digest}. */
    private static void waitForResults(TestCluster cluster, String digest) {
        for (String gateway : List.of("gateway-0", "gateway-1")) {
            TestCluster.waitUntil("a result from " + gateway, () -> {
                HttpResponse<String> reply = cluster.sendInference(gateway, MODEL, "input");
                if (reply.statusCode() == 200) {
                    assertThat(reply.body()).contains(cluster.computeExpectedOutput(digest, "input"));
                }
                return reply.statusCode() == 200;
            });
        }
    }
}
