package com.dinvale.modelpool.gateway.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class StepAllocatorTest {
    @Test
    void onlyOneStepAtATimeAllocatesMuch() throws IOException {
        try (FrontendFixture fixture = new FrontendFixture();
                RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort())) {
            var request = RawGrpcClient.createRequest("echo", new byte[StepAllocator.MAX_BYTES_WITHOUT_PERMIT]);
            try (StepAllocator other = fixture.state.codecThreads.createAllocator(ByteBufAllocator.DEFAULT, false)) {
                other.directBuffer(StepAllocator.MAX_BYTES_WITHOUT_PERMIT + 1).release();
                assertThat(client.callMethod("ModelInfer", request, "grpc-timeout", "1S")
                                .trailers())
                        .containsEntry("modelpool-reason", "DEADLINE");
                assertThat(client.callMethod("ModelInfer", RawGrpcClient.createRequest("expand", new byte[1]))
                                .trailers())
                        .containsEntry("grpc-status", "0");
            }
            assertThat(client.callMethod("ModelInfer", request).trailers()).containsEntry("grpc-status", "0");
            fixture.waitUntilIdle();
        }
    }
}
