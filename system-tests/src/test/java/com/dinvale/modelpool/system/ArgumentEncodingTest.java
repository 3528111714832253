package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArgumentEncodingTest {
    @ParameterizedTest
    @ValueSource(strings = {"C", "xx_XX.UTF-8"})
    void utf8ArrivesWithoutAUsableLocale(String locale) {
        assertThat(readErrors(locale, "Caf\\303\\251")).contains("'Café'");
    }

    @Test
    void undecodableArgumentIsRefused() {
        assertThat(readErrors("C.UTF-8", "Caf\\351")).contains("is not valid text");
    }

    /** The usage error quotes the argument, which {@code printf} makes from {@code format}. */
    private static String readErrors(String locale, String format) {
        return CommandResult.runCommand(List.of(
                        "sh",
                        "-c",
                        "LC_ALL=$1 \"$0\" \"$(printf \"$2\")\"",
                        TestCluster.INSTALLATION.getExecutable().toString(),
                        locale,
                        format))
                .errors();
    }
}
