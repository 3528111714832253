package com.dinvale.modelpool.gateway.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MalformedKeyTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "Bearer", "Basic b25lOg==", "one"})
    void headerWithoutABearerKeyIsNotAnonymous(String authorization) {
        try (FrontendFixture fixture = new FrontendFixture()) {
            HttpRequest.Builder request = fixture.createRequest("/v2/models/echo/infer")
                    .POST(HttpRequest.BodyPublishers.ofString(RestProtocolTest.BODY));
            assertThat(fixture.send(request).statusCode()).isEqualTo(200);
            assertThat(fixture.send(request.header("Authorization", authorization))
                            .statusCode())
                    .isEqualTo(401);
        }
    }
}
