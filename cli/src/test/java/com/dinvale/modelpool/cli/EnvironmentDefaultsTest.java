package com.dinvale.modelpool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EnvironmentDefaultsTest {
    @Test
    void flagStaysTrueWhenItsVariableIsTrueToo() {
        Map<String, String> environment = Map.of("MODELPOOL_DRY_RUN", "true");

        assertThat(parseOption(environment, "--dry-run", "artifacts", "gc", "--dry-run"))
                .isEqualTo(true);
        assertThat(parseOption(environment, "--dry-run", "artifacts", "gc")).isEqualTo(true);
        assertThat(parseOption(environment, "--dry-run", "artifacts", "gc", "--dry-run=false"))
                .isEqualTo(false);
    }

    @Test
    void setChangesOnlyTheFieldsThatItsCommandLineNames() {
        Map<String, String> environment = Map.of("MODELPOOL_SLOTS", "2", "MODELPOOL_RATE", "5");

        assertThat(parseOption(environment, "--slots", "set", "reserve", "model", "--replicas", "3"))
                .isNull();
        assertThat(parseOption(environment, "--rate", "set", "quota", "model", "--burst=3"))
                .isNull();
        assertThat(parseOption(environment, "--rate", "set", "quota", "model")).isEqualTo(5.0);
    }

    private static Object parseOption(Map<String, String> environment, String option, String... arguments) {
        return Main.createCommandLine(arguments)
                .setDefaultValueProvider(new EnvironmentDefaults(environment, List.of(arguments)))
                .parseArgs(arguments)
                .asCommandLineList()
                .getLast()
                .getCommandSpec()
                .findOption(option)
                .getValue();
    }
}
