package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The jars that the launch script gives to each command. */
class ClassPathTest {
    private static final String[] TOOL_JARS = {"/modelpool-bench-", "/modelpool-simulator-", "/modelpool-launcher-"};

    @ParameterizedTest
    @ValueSource(strings = {"controller", "gateway", "worker", "store", "proxy"})
    void nodeHasNoTools(String command) {
        assertThat(readJvmProperties(command)).contains("/modelpool-cli-").doesNotContain(TOOL_JARS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"bench", "up", "proxy --dir cluster", "proxy --dir=cluster"})
    void otherCommandHasTheTools(String command) {
        assertThat(readJvmProperties(command)).contains(TOOL_JARS);
    }

    /** The properties include {@code java.class.path}, with its wildcards expanded. */
    private static String readJvmProperties(String command) {
        List<String> arguments = new ArrayList<>(List.of(
                "env",
                "--unset=MODELPOOL_DIR",
                "MODELPOOL_AUTO_TRAIN=false",
                "MODELPOOL_JAVA_OPTIONS=-XshowSettings:properties",
                TestCluster.INSTALLATION.getExecutable().toString()));
        arguments.addAll(List.of(command.split(" ", -1)));
        arguments.add("--help");
        CommandResult result = CommandResult.runCommand(arguments);
        assertThat(result.requireSuccess()).contains("Usage: modelpool");
        return result.errors();
    }
}
