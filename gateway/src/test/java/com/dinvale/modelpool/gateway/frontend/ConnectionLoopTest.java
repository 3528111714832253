package com.dinvale.modelpool.gateway.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.transport.NodeLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

class ConnectionLoopTest {
    @Test
    void loopIsBackedUpWhileTheRoutingLoopsAnswersWait() {
        try (NodeLoop routingLoop = new NodeLoop("routing");
                NodeLoop ioLoop = new NodeLoop("io")) {
            ConnectionLoop loop = new ConnectionLoop(ioLoop, routingLoop, KeyMode.OPTIONAL, new LongAdder());
            CompletableFuture<Void> resumed = new CompletableFuture<>();
            CompletableFuture<Boolean> drained = new CompletableFuture<>();
            ioLoop.execute(resumed::join);
            boolean backedUp = routingLoop.callAndWait(() -> {
                for (int index = 0; index < 1000; index++) {
                    loop.fromRoutingLoop.execute(() -> {});
                }
                loop.fromRoutingLoop.execute(() -> drained.complete(loop.isBackedUp()));
                return loop.isBackedUp();
            });
            resumed.complete(null);

            assertThat(backedUp).isTrue();
            assertThat(drained.join()).isFalse();
        }
    }
}
