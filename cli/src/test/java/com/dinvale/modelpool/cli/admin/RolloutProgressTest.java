package com.dinvale.modelpool.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class RolloutProgressTest {
    @ParameterizedTest
    @CsvSource({
        "canary, halted, false, false",
        "canary, halted, true, false",
        "complete, halted, true, true",
        "complete, held, false, true",
        "complete, held, true, false",
        "halted, held, true, true"
    })
    void waitEndsOnlyWithTheVerdictOnTheCommandsOwnVersions(
            String phase, String canaryPhase, boolean includesCanary, boolean expected) {
        RolloutProgress progress = new RolloutProgress(JsonMapper.shared().readTree("""
                {"rollout": {"phase": "%s"}, "canary": {"phase": "%s", "digest": "c"}, "digests": []}
                """.formatted(phase, canaryPhase)));

        assertThat(progress.hasEnded(includesCanary)).isEqualTo(expected);
    }
}
