package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnusableArgumentsTest {
    @ParameterizedTest
    @CsvSource({
        "'controller --id a --store http://127.0.0.1:1 --admin-token-file FILE --data-dir FILE,v2', has a comma",
        "status --token-file FILE --controllers my_host, is not a DNS name",
        "status --token-file FILE --controllers https://localhost:1, is not a DNS name",
        "certificates --authority-dir FILE-ca --output FILE-tls --role worker --hosts [::1], is not a DNS name"
    })
    void errorNamesTheCause(String arguments, String expectedText, @TempDir Path directory) throws IOException {
        Path tokenFile = Files.writeString(Files.createTempFile(directory, "token", ""), "a".repeat(64));
        List<String> command = new ArrayList<>(List.of(
                "timeout", "60", TestCluster.INSTALLATION.getExecutable().toString()));
        List.of(arguments.split(" ", -1))
                .forEach(argument -> command.add(argument.replace("FILE", tokenFile.toString())));

        assertThat(CommandResult.runCommand(command).toString())
                .contains(expectedText)
                .doesNotContain("Exception");
    }
}
