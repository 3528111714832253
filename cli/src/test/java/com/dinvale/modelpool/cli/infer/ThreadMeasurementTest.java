package com.dinvale.modelpool.cli.infer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.pool.Environments;
import com.dinvale.modelpool.api.pool.ModelEntry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ThreadMeasurementTest {
    @ParameterizedTest
    @ValueSource(strings = {"\"%3$s\"", "{\"%1$s\": \"%3$s\", \"%2$s\": \"%2$s\"}"})
    void copyHasTheEnvironmentOfTheActiveDigest(String environmentJson) {
        String environment = "sha256:" + "e".repeat(64);
        JsonNode entry = JsonMapper.shared()
                .readTree(("{\"runtime\": \"python\", \"active_digest\": \"%1$s\", \"environment\": " + environmentJson
                                + "}")
                        .formatted("sha256:" + "a".repeat(64), "sha256:" + "b".repeat(64), environment));

        byte[] copy = ThreadMeasurement.createCopy(entry, 2).toString().getBytes(UTF_8);

        assertThat(Environments.listDigests(ModelEntry.parseJson("copy", copy))).containsExactly(environment);
    }
}
