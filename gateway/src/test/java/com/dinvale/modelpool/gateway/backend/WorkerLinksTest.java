package com.dinvale.modelpool.gateway.backend;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ReplicaTable;
import com.dinvale.modelpool.api.proto.WorkerAddress;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.core.quota.TokenCallback;
import com.dinvale.modelpool.core.routing.Router;
import com.dinvale.modelpool.core.routing.RouterHost;
import com.dinvale.modelpool.core.routing.RoutingOptions;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.link.Link;
import com.dinvale.modelpool.transport.link.LinkListener;
import io.netty.buffer.ByteBuf;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class WorkerLinksTest {
    @AutoClose
    private final NodeLoop loop = new NodeLoop("test");

    private final Transport transport = new Transport(loop, Security.LOOPBACK);
    private final CountDownLatch secondDial = new CountDownLatch(2);

    private static final class IdleHost implements RouterHost<ByteBuf>, ByteBufPayloads {
        @Override
        public boolean hasLease() {
            return true;
        }

        @Override
        public void acquireToken(ModelPolicy model, boolean duplicate, TokenCallback callback) {}

        @Override
        public void reportDemand(DemandReport report) {}
    }

    private final class NewWorker implements LinkListener<GatewayMessage, WorkerMessage> {
        @Override
        public void onOpened(Link<WorkerMessage> link) {
            secondDial.countDown();
            link.send(WorkerMessage.newBuilder()
                    .setReplicaTable(ReplicaTable.newBuilder().setWorkerId("new"))
                    .build());
        }

        @Override
        public void onMessage(GatewayMessage message, ByteBuf payload) {}

        @Override
        public void onClosed(String cause) {}
    }

    @Test
    void workerAtAnotherOnesAddressDoesNotKeepTheGatewayUnready() throws InterruptedException {
        int port = DispatchChannel.PROTOCOL
                .listen(transport, new Address("127.0.0.1", 0), NewWorker::new)
                .getPort();
        WorkerLinks links = loop.callAndWait(() -> new WorkerLinks(
                transport, new Router<>(loop, new Random(1), new IdleHost(), RoutingOptions.createDefault("gateway"))));
        loop.execute(() -> links.applyDirectory(WorkerDirectory.newBuilder()
                .addAdded(WorkerAddress.newBuilder().setWorkerId("old").setLinkAddress("127.0.0.1:" + port))
                .build()));
        secondDial.await();

        while (!loop.callAndWait(links::hasFinishedFirstDial)) {
            Thread.sleep(10);
        }

        assertThat(loop.callAndWait(links::listUnreachableWorkers)).containsExactly("old");
    }
}
